package client

import (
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
	// maxLayoutSize is five times the layout of 1,000 nodes with a shard for every slot.
	maxLayoutSize = 8 << 20
	// refreshEvery is the least time between two fetches of a layout that is merely old.
	refreshEvery = time.Second
	// maxLayoutAge is how soon a client learns of fronts that have come and gone, which change no map.
	maxLayoutAge = 30 * time.Second
	// askNextAfter is how long one URL has to give the layout before the next is asked too.
	askNextAfter = 25 * time.Millisecond
	// askAgainAfter is the same wait once every URL has been asked.
	askAgainAfter  = 250 * time.Millisecond
	minLayoutTries = 4
)

// newTable follows a layout only if a given URL is one of those that it names, now or
// earlier, which shows that this reader can reach them and is meant to. It needs mu.
func (c *Client) newTable(layout lookup.Layout) *route.Table[lookup.Query] {
	known := map[string]*target{}
	direct := false
	if old := c.router.Table(); old != nil {
		for _, t := range old.Forwarders {
			known[t.Addr], direct = t, true
		}
	}
	urls := slices.Concat(layout.Groups...)
	for _, t := range c.given {
		known[t.Addr], direct = t, direct || slices.Contains(urls, t.Addr)
	}
	if !direct || c.options.OnlyGivenURLs || slices.ContainsFunc(urls, c.unfit) {
		return &route.Table[lookup.Query]{Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*target{c.given}, Balanced: true}
	}
	table := &route.Table[lookup.Query]{Shards: layout.Shards, Forwarders: slices.Clone(c.given)}
	for _, group := range layout.Groups {
		var replicas []*target
		for _, u := range group {
			if known[u] == nil {
				known[u] = c.router.NewTarget(u)
			}
			replicas = append(replicas, known[u])
		}
		table.Groups, table.Forwarders = append(table.Groups, replicas), append(table.Forwarders, replicas...)
	}
	return table
}

// unfit reports whether a URL from the index would drop TLS, or choose the path of the client's requests.
func (c *Client) unfit(raw string) bool {
	u, err := url.Parse(raw)
	return err != nil || raw != u.Scheme+"://"+u.Host ||
		!slices.ContainsFunc(c.given, func(t *target) bool { return strings.HasPrefix(t.Addr, u.Scheme+":") })
}

// park holds a lookup until there is a layout, or returns false if there is one now.
func (c *Client) park(l *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.router.Table() != nil {
		return false
	}
	c.parked = append(c.parked, l)
	var urls []string
	for _, t := range c.given {
		urls = append(urls, t.Addr)
	}
	c.refresh(urls)
	return true
}

// learn takes what a frame says about the index.
func (c *Client) learn(h lookup.Header, from string) {
	// Nodes' estimates differ a little. Following each would ask for one hash with two prefix lengths.
	if keys := c.keys.Load(); h.Keys > 0 && (h.Keys/3 > keys/2 || h.Keys/2 < keys/3) {
		c.keys.Store(h.Keys)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if age := time.Since(c.fetchedAt); age > maxLayoutAge || age > refreshEvery && h.MapVersion > c.mapVersion {
		c.refresh([]string{from})
	}
}

// refresh fetches the layout in the background, unless that is under way. It needs mu.
func (c *Client) refresh(sources []string) {
	if c.fetching {
		return
	}
	c.fetching = true
	go func() {
		layout, err := c.firstLayout(sources)
		c.mu.Lock()
		if err == nil {
			if c.router.Table() == nil {
				c.keys.Store(layout.Keys)
			}
			c.mapVersion = layout.MapVersion
			c.router.SetTable(c.newTable(layout))
		}
		parked := c.parked
		c.parked, c.fetching, c.fetchedAt = nil, false, time.Now()
		c.mu.Unlock()
		for _, l := range parked {
			if err == nil {
				l.start()
			} else {
				l.Fail(err)
			}
		}
	}()
}

// firstLayout returns the first layout that any of the sources gives. Few sources
// are asked again, since behind a load balancer the same URL may lead to another node.
func (c *Client) firstLayout(sources []string) (lookup.Layout, error) {
	ctx, cancel := context.WithTimeout(c.life, c.options.Timeout)
	defer cancel()
	type result struct {
		layout lookup.Layout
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

func (c *Client) fetchLayout(ctx context.Context, url string) (layout lookup.Layout, err error) {
	body, err := c.fetch(ctx, http.MethodGet, url, lookup.LayoutPath, lookup.ContentType, nil, maxLayoutSize)
	if err != nil {
		return layout, err
	}
	if err = json.Unmarshal(body, &layout); err == nil {
		err = layout.Check()
	}
	if err != nil {
		return layout, fmt.Errorf("%w: is %s a find URL? Its layout: %w", ErrBadAnswer, url, err)
	}
	return layout, nil
}
