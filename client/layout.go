package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

const (
	// refreshEvery is the least time between two fetches of a layout that is merely old.
	refreshEvery = time.Second
	// maxLayoutAge is how soon a client learns of fronts that have come and gone, which change no map.
	maxLayoutAge = 30 * time.Second
	// askNextAfter is how long one URL has to give the layout before the next is asked too.
	askNextAfter = 25 * time.Millisecond
	// askAgainAfter is the same wait once every URL has been asked.
	askAgainAfter  = 250 * time.Millisecond
	minLayoutTries = 4
	// minTargets is how many streams a client without a layout keeps, so that it can hedge.
	minTargets = 3
)

// newTable follows a layout only if a given URL is, or once was, a server's own and not a balancer's.
// That shows that this reader can reach the servers and is meant to. It needs mu.
func (c *Client) newTable(layout fetchedLayout) *route.Table[lookup.Query] {
	urls := slices.Concat(layout.Groups...)
	c.direct = c.direct || slices.ContainsFunc(c.given, func(u string) bool {
		return slices.Contains(urls, u) || u == layout.source && slices.Contains(layout.Away, lookup.URLDigest(u)) // as a spare's is
	})
	old := c.router.Table()
	fresh := c.streams.NewFresh(c.given[rand.IntN(len(c.given))])
	balanced := len(urls) > 1 && len(slices.Compact(slices.Clone(urls))) == 1 // all have their balancer's URL
	if !c.direct || balanced || c.options.OnlyGivenURLs || slices.ContainsFunc(urls, c.unfit) {
		if old != nil && len(old.Forwarders) == 0 {
			return old
		}
		// A URL may be a load balancer's, where another stream reaches another server.
		var targets []*target
		for i := range max(len(c.given), minTargets) {
			targets = append(targets, c.streams.NewTarget(c.given[i%len(c.given)]))
		}
		return &route.Table[lookup.Query]{Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*target{targets}, Fresh: fresh}
	}
	known := map[string]*target{}
	if old != nil {
		for _, t := range append(slices.Concat(old.Groups...), old.Forwarders...) {
			known[t.Addr] = t
		}
	}
	targetsAt := func(urls []string) (targets []*target) {
		for _, u := range urls {
			if known[u] == nil {
				known[u] = c.streams.NewTarget(u)
			}
			targets = append(targets, known[u])
		}
		return targets
	}
	table := &route.Table[lookup.Query]{Shards: layout.Shards, Forwarders: targetsAt(c.given), Fresh: fresh}
	for _, group := range layout.Groups {
		table.Groups = append(table.Groups, targetsAt(group))
	}
	// A given URL that is down is not listed, so its zone stays as it last was.
	if zone := layout.ZonesOf(c.given); len(zone) > 0 || len(layout.Zones) == 0 {
		c.zone = zone
	}
	if len(c.zone) > 0 {
		table.PreferZone(func(t *target) bool { return c.zone[t.Addr] })
	}
	return table
}

// unfit reports whether a URL from the index would drop TLS, or choose the path of the client's requests.
func (c *Client) unfit(raw string) bool {
	u, err := url.Parse(raw)
	return err != nil || raw != u.Scheme+"://"+u.Host || c.exposesToken(raw) ||
		!slices.ContainsFunc(c.given, func(given string) bool { return strings.HasPrefix(given, u.Scheme+":") })
}

// park holds a lookup until there is a layout, or returns false if there is one now.
func (c *Client) park(l *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.routed.Load() {
		return false
	}
	c.parked = append(c.parked, l)
	c.refresh(c.given)
	return true
}

// learn takes what a frame says about the index.
func (c *Client) learn(h lookup.Header, from string, now time.Time) {
	// Nodes' estimates differ a little. Following each would ask for one hash with two prefix lengths.
	if keys := c.keys.Load(); h.Keys > 0 && (h.Keys/3 > keys/2 || h.Keys/2 < keys/3) {
		c.keys.Store(h.Keys)
	}
	age := now.Sub(c.refreshedAt())
	if age.Abs() > maxLayoutAge || age > refreshEvery && h.MapVersion > c.mapVersion.Load() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.refresh([]string{from})
	}
}

// askGivenURLs refreshes the layout, unless that has just been done.
func (c *Client) askGivenURLs() {
	if time.Since(c.refreshedAt()) >= refreshEvery {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.refresh(c.given)
	}
}

func (c *Client) refreshedAt() time.Time { return time.Unix(0, c.refreshed.Load()) }

// refresh fetches the layout in the background, unless that is under way. It needs mu.
func (c *Client) refresh(sources []string) {
	if c.fetching {
		return
	}
	c.fetching = true
	go func() {
		layout, err := c.ownLayout(sources)
		c.mu.Lock()
		if err == nil {
			if before := c.cluster.Load(); before == nil || before.id != layout.Cluster {
				c.keys.Store(layout.Keys)
				c.watermark.Reset()
				c.providers.Drop()
			}
			c.keys.CompareAndSwap(0, layout.Keys)
			c.cluster.Store(clusterOf(layout))
			c.mapVersion.Store(layout.MapVersion)
			c.router.SetTable(c.newTable(layout))
			c.routed.Store(true)
			c.streams.ConnectAhead()
		}
		parked := c.parked
		c.parked, c.fetching = nil, false
		c.refreshed.Store(time.Now().UnixNano())
		c.mu.Unlock()
		for _, l := range parked {
			if err == nil {
				l.start(time.Now())
			} else {
				l.Fail(err)
			}
		}
	}()
}

// ownLayout returns a layout of the client's index, once it is known which that is.
func (c *Client) ownLayout(sources []string) (fetchedLayout, error) {
	ctx, cancel := c.withDeadline(time.Now())
	defer cancel()
	if c.tally.Expects() && len(c.given) > 1 && !c.routed.Load() { // The tally will ask nobody, and any URL may be a local copy.
		go func() {
			ctx, cancel := c.withDeadline(time.Now())
			defer cancel()
			_ = c.AskSources(ctx) // lookups get that error
		}()
	}
	layout, err := c.firstLayout(ctx, sources)
	if !slices.Equal(sources, c.given) && (err != nil || layout.Cluster != c.cluster.Load().id) {
		layout, err = c.firstLayout(ctx, c.given) // only those say which cluster is meant
	}
	if err != nil {
		return layout, cmp.Or(c.stopped(), err)
	}
	err = c.tally.Settle(ctx, func(url string) {
		ctx, cancel := c.withDeadline(time.Now())
		defer cancel()
		_, _ = c.firstLayout(ctx, []string{url}) // the tally says what is lacking
	})
	if err = cmp.Or(err, c.tally.Check(layout.source, layout.Identity)); err != nil {
		return layout, asLookupError(err)
	}
	return layout, c.settleSources(ctx)
}

// firstLayout returns the first layout that any of the sources gives. Few sources
// are asked again, since behind a load balancer the same URL may lead to another node.
func (c *Client) firstLayout(ctx context.Context, sources []string) (fetchedLayout, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		layout fetchedLayout
		err    error
	}
	tries := max(len(sources), minLayoutTries)
	results := make(chan result, tries)
	first := rand.IntN(len(sources))
	for asked, failed := 0, 0; ; {
		var next <-chan time.Time
		if asked < tries {
			source, wait := sources[(first+asked)%len(sources)], askNextAfter
			asked++
			if asked >= len(sources) {
				wait = askAgainAfter
			}
			next = time.After(wait)
			go func() {
				layout, err := c.fetchLayout(ctx, source)
				results <- result{layout, err}
			}()
		}
		select {
		case r := <-results:
			failed++
			pointless := failed == asked && asked >= len(sources) && !errors.Is(r.err, ErrUnavailable)
			if r.err == nil || failed == tries || pointless {
				return r.layout, r.err
			}
		case <-next:
		}
	}
}

// A fetchedLayout is a layout with the URL that gave it, and the lookup.ClusterHeader of its response.
type fetchedLayout struct {
	lookup.Layout
	source, header string
}

func (c *Client) fetchLayout(ctx context.Context, url string) (layout fetchedLayout, err error) {
	body, header, err := c.fetch(ctx, http.MethodGet, url, lookup.LayoutPath, lookup.ContentType, nil, lookup.MaxLayoutSize, func() {})
	if err != nil {
		return layout, err
	}
	if err = json.Unmarshal(body, &layout.Layout); err == nil {
		err = layout.Check()
	}
	if err != nil {
		return layout, fmt.Errorf("%w: is %s a find URL? Its layout: %w", ErrBadAnswer, url, err)
	}
	c.tally.Note(url, layout.Identity)
	c.noteListed(layout.Layout)
	layout.source, layout.header = url, header.Get(lookup.ClusterHeader)
	return layout, nil
}
