package page

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// A summary is kept for keptAtLeast, and longer in a large cluster, whose status costs the leader more: 51 s at 1,000 nodes.
	keptAtLeast, keptPerNode = time.Second, 50 * time.Millisecond
	statusWait               = 2 * time.Second
	// maxFindURLs is enough for one to be up.
	maxFindURLs = 3
)

var errUncounted = errors.New("some group has no node that could count its entries")

// A summary is what the page and /stats need of the cluster's status.
type summary struct {
	name     string
	findURLs []string
	// keysOnly is set for a private index.
	keysOnly bool
	// entries is valid if counted is set.
	entries int64
	counted bool
}

func summarize(status control.Status) summary {
	s := summary{name: status.Name, keysOnly: status.Readers.KeysOnly, counted: status.Map != nil}
	var fronts, nodes []string
	add := func(to *[]string, url string) {
		if _, err := origin(url); err == nil {
			*to = append(*to, url)
		}
	}
	for _, f := range status.Fronts {
		if f.State == "serving" {
			add(&fronts, f.URL)
		}
	}
	entries := map[index.GroupID]uint64{}
	for _, n := range status.Nodes {
		if n.Group != 0 && n.Up && n.Complete {
			entries[n.Group] = max(entries[n.Group], n.Entries)
			add(&nodes, n.URL)
		}
	}
	if s.findURLs = fronts; len(fronts) == 0 {
		s.findURLs = nodes
	}
	rand.Shuffle(len(s.findURLs), func(i, j int) { s.findURLs[i], s.findURLs[j] = s.findURLs[j], s.findURLs[i] })
	s.findURLs = s.findURLs[:min(len(s.findURLs), maxFindURLs)]
	if status.Map != nil {
		for _, shard := range status.Map.Shards {
			_, has := entries[shard.Owner]
			s.counted = s.counted && has
		}
	}
	for _, n := range entries {
		s.entries += int64(n)
	}
	return s
}

// summaries keeps the last summary, so that no number of visitors costs the catalog more than one does.
type summaries struct {
	status func(done func(control.Status, error))
	asking singleflight.Group

	mu   sync.Mutex
	last summary
	// err is why the last attempt gave no newer one.
	err   error
	until time.Time
}

// get returns the last summary, which may be zero, also with an error.
func (s *summaries) get(ctx context.Context) (summary, error) {
	_, _, _ = s.asking.Do("", func() (any, error) {
		s.refresh(context.WithoutCancel(ctx))
		return nil, nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last, s.err
}

func (s *summaries) refresh(ctx context.Context) {
	if time.Now().Before(s.until) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	status, err := wire.Promise(s.status)(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Now().Add(keptAtLeast + time.Duration(len(status.Nodes))*keptPerNode)
	if s.err = err; err == nil {
		s.last = summarize(status)
	} else if ctx.Err() != nil {
		s.err = control.ErrUnavailable
	}
}
