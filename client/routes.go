package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// maxLayoutSize is five times the layout of 1,000 nodes with a shard for every slot.
	maxLayoutSize = 8 << 20
	// refreshEvery is the least time between two fetches of a layout that is merely old.
	refreshEvery = time.Second
	// askNextAfter is how long one URL has to give the layout before the next is asked too.
	askNextAfter = 25 * time.Millisecond
)

// routes says which nodes to ask for which slots. It never changes once shared.
type routes struct {
	mapVersion uint64
	shards     []lookup.Shard
	groups     [][]*link
	// nodes holds every link if the client goes straight to the nodes, and is empty if it keeps to the given URLs.
	nodes []*link
}

// A reach is how far to look for a node to ask.
type reach uint8

const (
	soundReplica reach = iota // a replica that is not suspect
	soundNode                 // or a neighbour, which can forward
	anyReplica                // or a suspect replica
	anyNode                   // or any node that can forward
)

func (r *routes) group(slot index.Slot) int {
	return r.shards[sort.Search(len(r.shards), func(i int) bool { return r.shards[i].Last >= slot })].Group
}

func (r *routes) replicas(slot index.Slot) []*link { return r.groups[r.group(slot)] }

// neighbours returns the nodes that forward for a slot's group: the next group, if there is one.
// If any node did, a cluster in which many are slow would connect each to every other, and be slower still.
func (r *routes) neighbours(slot index.Slot) []*link {
	if len(r.groups) == 1 {
		return r.nodes
	}
	return r.groups[(r.group(slot)+1)%len(r.groups)]
}

// tolerance returns how much slower than another replica the preferred one may be, from 1 to 5 ms.
// It depends on the slot, so that a slow machine loses load by degrees, and all clients move the same slots.
func tolerance(slot index.Slot) time.Duration {
	return time.Millisecond + time.Duration(slot%64)*60*time.Microsecond
}

// pick returns the best node for a slot that has not been tried, or nil.
func (r *routes) pick(slot index.Slot, tried []*link, within reach) *link {
	replicas := r.replicas(slot)
	var best, suspect *link
	full := false
	first := lookup.Preferred(slot, len(replicas))
	for i := range replicas {
		switch l := replicas[(first+i)%len(replicas)]; {
		case slices.Contains(tried, l):
		case !l.sound():
			l.probe()
			if suspect == nil || !suspect.hopeful() && l.hopeful() {
				suspect = l
			}
		case l.throttle.full(l.load.Load()):
			full = true
		// Leaving the preferred replica costs cache, so it takes a clear difference, such as a hot key makes.
		case best == nil || best.load.Load() > 2*l.load.Load()+maxBatch/4:
			best = l
		case best.delay() > l.delay()+tolerance(slot):
			if best.load.Load() == 0 {
				best.probe() // or it would never be seen to recover
			}
			best = l
		}
	}
	switch {
	case best != nil || full:
		return best
	case len(r.nodes) == 0 && suspect == nil:
		// Behind a load balancer, the same URL may lead to another node.
		return replicas[(first+len(tried))%len(replicas)]
	case within == soundReplica:
		return nil
	case within >= anyReplica && suspect != nil && suspect.hopeful():
		return suspect // a neighbour would wait for the same replicas
	}
	if l := outsider(r.neighbours(slot), replicas, tried); l != nil {
		return l
	}
	switch {
	case within == soundNode:
		return nil
	case suspect != nil || within == anyReplica:
		return suspect
	}
	return outsider(r.nodes, replicas, tried)
}

// outsider returns a sound one of nodes that is not a replica, unless one such has been tried. It may know a newer map.
func outsider(nodes, replicas, tried []*link) *link {
	if len(nodes) == 0 || slices.ContainsFunc(tried, func(l *link) bool { return !slices.Contains(replicas, l) }) {
		return nil
	}
	first := rand.IntN(len(nodes))
	for i := range nodes {
		if l := nodes[(first+i)%len(nodes)]; l.sound() && !slices.Contains(replicas, l) {
			return l
		}
	}
	return nil
}

// newRoutes follows a layout only if a given URL is one of its nodes, which
// shows that this reader can reach nodes and is meant to.
func (c *Client) newRoutes(layout lookup.Layout, old *routes) *routes {
	known := map[string]*link{}
	direct := false
	if old != nil {
		for _, l := range old.nodes {
			known[l.url], direct = l, true
		}
	}
	urls := slices.Concat(layout.Groups...)
	for _, l := range c.given {
		known[l.url], direct = l, direct || slices.Contains(urls, l.url)
	}
	if !direct || c.options.OnlyGivenURLs || slices.ContainsFunc(urls, c.unfit) {
		return &routes{mapVersion: layout.MapVersion, shards: []lookup.Shard{{Last: index.Slots - 1}}, groups: [][]*link{c.given}}
	}
	r := &routes{mapVersion: layout.MapVersion, shards: layout.Shards, nodes: slices.Clone(c.given)}
	for _, group := range layout.Groups {
		var replicas []*link
		for _, u := range group {
			if known[u] == nil {
				known[u] = &link{client: c, url: u}
			}
			replicas = append(replicas, known[u])
		}
		r.groups, r.nodes = append(r.groups, replicas), append(r.nodes, replicas...)
	}
	return r
}

// unfit reports whether a URL from the index would drop TLS, or choose the path of the client's requests.
func (c *Client) unfit(raw string) bool {
	u, err := url.Parse(raw)
	return err != nil || raw != u.Scheme+"://"+u.Host ||
		!slices.ContainsFunc(c.given, func(l *link) bool { return l.scheme() == u.Scheme })
}

// park holds a lookup until there are routes, or returns false if there are some now.
func (c *Client) park(l *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.routes.Load() != nil {
		return false
	}
	c.parked = append(c.parked, l)
	c.refresh(c.given)
	return true
}

// learn takes what a frame says about the index.
func (c *Client) learn(h lookup.Header, from *link) {
	// Nodes' estimates differ a little. Following each would ask for one hash with two prefix lengths.
	if keys := c.keys.Load(); h.Keys > 0 && (h.Keys/3 > keys/2 || h.Keys/2 < keys/3) {
		c.keys.Store(h.Keys)
	}
	if h.MapVersion > c.routes.Load().mapVersion {
		c.mu.Lock()
		defer c.mu.Unlock()
		if time.Since(c.fetchedAt) > refreshEvery {
			c.refresh([]*link{from})
		}
	}
}

// refresh fetches the layout in the background, unless that is under way. It needs mu.
func (c *Client) refresh(sources []*link) {
	if c.fetching {
		return
	}
	c.fetching = true
	go func() {
		layout, err := c.firstLayout(sources)
		c.mu.Lock()
		if old := c.routes.Load(); err == nil {
			if old == nil {
				c.keys.Store(layout.Keys)
			}
			c.routes.Store(c.newRoutes(layout, old))
		}
		parked := c.parked
		c.parked, c.fetching, c.fetchedAt = nil, false, time.Now()
		c.mu.Unlock()
		for _, l := range parked {
			switch {
			case err == nil:
				l.start()
			case c.life.Err() != nil:
				l.finish(nil, ErrClosed)
			default:
				l.finish(nil, err)
			}
		}
	}()
}

// firstLayout returns the first layout that any of the sources gives. Few sources
// are asked again, since behind a load balancer the same URL may lead to another node.
func (c *Client) firstLayout(sources []*link) (lookup.Layout, error) {
	ctx, cancel := context.WithTimeout(c.life, c.options.Timeout)
	defer cancel()
	type result struct {
		layout lookup.Layout
		err    error
	}
	tries := max(len(sources), maxTries)
	results := make(chan result, tries)
	first := rand.IntN(len(sources))
	for asked, failed := 0, 0; ; {
		var next <-chan time.Time
		if asked < tries {
			source, patience := sources[(first+asked)%len(sources)], askNextAfter
			asked++
			if asked >= len(sources) {
				patience = freeHedgeAfter
			}
			next = time.After(patience)
			go func() {
				layout, err := source.layout(ctx)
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

func (l *link) layout(ctx context.Context) (layout lookup.Layout, err error) {
	response, err := l.request(ctx, http.MethodGet, lookup.LayoutPath, nil)
	if err != nil {
		return layout, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return layout, statusError(l.url, response.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxLayoutSize))
	if err != nil {
		return layout, l.unreachable(err)
	}
	if err = json.Unmarshal(body, &layout); err == nil {
		err = layout.Check()
	}
	if err != nil {
		return layout, fmt.Errorf("%w: is %s a find URL? Its layout: %w", ErrBadAnswer, l.url, err)
	}
	return layout, nil
}
