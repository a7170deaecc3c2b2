package serve

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// The median of 5 samples of 128 keys is usually within 5% of the truth, and
	// ignores a spot that someone has aimed hashes at.
	samples    = 5
	sampleKeys = 128
	// censusEvery is how old an estimate gets while lookups come.
	censusEvery = 2 * time.Second
	// freshCensus is how old it may be for a new reader.
	freshCensus = 100 * time.Millisecond
)

// A census estimates the index's distinct keys, from which readers size their
// prefixes. Keys are uniform, so the density at a few spots gives the total.
type census struct {
	keys  atomic.Uint64
	taken atomic.Pointer[time.Time] // when the last one began

	mu sync.Mutex // held while one is taken
}

func (c *census) since(t time.Time) bool {
	taken := c.taken.Load()
	return taken != nil && taken.After(t)
}

// refreshCensus renews an old estimate in the background.
func (s *Server) refreshCensus(now time.Time) {
	if c := &s.census; !c.since(now.Add(-censusEvery)) && c.mu.TryLock() {
		c.taken.Store(&now)
		if !s.spawn(func() { defer c.mu.Unlock(); s.count() }) {
			c.mu.Unlock()
		}
	}
}

// awaitCensus returns once the estimate is no older than t, or could not be renewed.
func (s *Server) awaitCensus(t time.Time) {
	c := &s.census
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); !c.since(t) {
		c.taken.Store(&now)
		s.count()
	}
}

// count samples this node's own shards if it has any, so that it rarely needs a peer. Failing that it turns to
// the next group alone: when many nodes are in trouble at once, they must not all connect to each other.
func (s *Server) count() {
	m := s.shardMap()
	if m == nil {
		return
	}
	own := m.GroupOf(s.name)
	first := slices.IndexFunc(m.Shards, func(shard index.Shard) bool { return shard.Owner == own })
	if first < 0 {
		s.countFrom(m.Shards)
		return
	}
	var ours, next []index.Shard
	for _, shard := range slices.Concat(m.Shards[first:], m.Shards[:first]) {
		if shard.Owner == own {
			ours = append(ours, shard)
		} else if len(next) == 0 || shard.Owner == next[0].Owner {
			next = append(next, shard)
		}
	}
	if !s.countFrom(ours) && len(next) > 0 {
		s.countFrom(next)
	}
}

func (s *Server) countFrom(shards []index.Shard) (counted bool) {
	lookups := make([]query, samples)
	for i := range lookups {
		r := shards[rand.IntN(len(shards))].Range()
		binary.BigEndian.PutUint64(r.First[:], r.First.Head()+rand.Uint64N((r.Last.Head()-r.First.Head())/2))
		lookups[i] = query{kind: sample, Range: r}
	}
	var estimates []float64
	for i, a := range s.ask(fromSelf, lookups, time.Now()) {
		if a.Status != lookup.OK {
			continue
		}
		r := lookups[i].Range
		if len(a.Entries) == sampleKeys {
			r.Last = a.Entries[sampleKeys-1].Key
		}
		share := (float64(r.Last.Head()-r.First.Head()) + 1) / math.Exp2(64)
		estimates = append(estimates, float64(len(a.Entries))/share)
	}
	slices.Sort(estimates)
	if len(estimates) > 0 {
		// 0 is kept for having no estimate.
		s.census.keys.Store(uint64(min(estimates[len(estimates)/2], 1<<62)) + 1)
	}
	return len(estimates) > 0
}

// expectedKeys returns how many keys a range probably holds.
func (c *census) expectedKeys(r index.Range) float64 {
	return float64(c.keys.Load()) * float64(r.Last.Head()-r.First.Head()) * 0x1p-64
}
