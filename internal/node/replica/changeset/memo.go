package changeset

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A bucket with very many entries takes long to read, and its answer is short. So the answer is kept until a change
// touches what was read, by the same test that puts an answer in doubt. See journal/bounded-buckets.md.

const (
	// maxMemoBytes holds dozens of the largest answers.
	maxMemoBytes = 64 << 20
	// A memo is checked against the changes since its last use. These bound the ones kept
	// for that: 8 s of rounds, and in a bulk load 4 MiB of keys. Past them the bucket is read again.
	maxRecentSlices = 64
	maxRecentItems  = 1 << 19
)

// A Footprint is what the scans of one range have met. Changes that touch none of it leave their result as it is.
type Footprint struct {
	keys index.Range
	// generations has the low bits of each, and is sorted once the footprint is remembered. Those that share them only cause a needless reading.
	generations []uint32
	providers   residues
}

// NewFootprint returns an empty one for some keys.
func NewFootprint(keys index.Range) *Footprint { return &Footprint{keys: keys} }

// Add notes the result of a scan without a filter.
func (f *Footprint) Add(buf *store.Buffer) {
	for i := range buf.Matches {
		m := &buf.Matches[i]
		f.generations = append(f.generations, uint32(m.Generation))
		f.providers.add(uint64(m.Provider))
	}
	for _, n := range buf.Hidden {
		f.providers.add(uint64(n))
	}
}

func (f *Footprint) has(g index.Generation) bool {
	_, found := slices.BinarySearch(f.generations, uint32(g))
	return found
}

func (f *Footprint) touchedBy(s *Set) bool {
	return s.TouchesAnswer(f.keys, nil) ||
		slices.ContainsFunc(s.Providers, func(n index.ProviderNumber) bool { return f.providers.has(uint64(n)) }) ||
		slices.ContainsFunc(s.Generations, f.has)
}

// Recent covers all that the store got past one position and through another. Snapshots share its list, so that is never changed.
type Recent struct {
	since, through index.Position
	list           []storedChanges // oldest first
}

type storedChanges struct {
	*Set
	through index.Position
}

// With returns c once the store has gone from one position to another, by changes in some sets.
func (c Recent) With(from, to index.Position, sets []*Set) Recent {
	if c.through != from {
		c = Recent{since: from}
	}
	c.through = to
	for _, s := range sets {
		c.list = append(slices.Clip(c.list), storedChanges{s, to})
	}
	items := 0
	for i, s := range slices.Backward(c.list) {
		items += len(s.added.heads) + len(s.Generations)
		if items > maxRecentItems || len(c.list)-i > maxRecentSlices {
			c.since, c.list = s.through, slices.Clone(c.list[i+1:])
			break
		}
	}
	return c
}

// leave reports whether f is known to be untouched between two positions.
func (c *Recent) leave(f *Footprint, since, through index.Position) bool {
	return c.since <= since && c.through == through &&
		!slices.ContainsFunc(c.list, func(s storedChanges) bool { return s.through > since && f.touchedBy(s.Set) })
}

// Memos are the answers remembered of one store. The zero value has none, and is safe for concurrent use.
type Memos struct {
	mu    sync.Mutex
	of    map[index.Range]*memo
	bytes int
	uses  uint64
	// near counts the memos by the second byte of their keys, so that most lookups need no lock to learn that they have none.
	near [256]atomic.Int32
}

type memo struct {
	*Footprint
	value any
	bytes int
	// The value is right at every position from first to last. The mutex of Memos covers last and used.
	first, last index.Position
	used        uint64
}

// Remember keeps a value of about so many bytes, which was made from scans at a position and must not change.
func (ms *Memos) Remember(f *Footprint, at index.Position, value any, bytes int) {
	slices.Sort(f.generations)
	f.generations = slices.Clone(slices.Compact(f.generations))
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.of == nil {
		ms.of = map[index.Range]*memo{}
	}
	if old := ms.of[f.keys]; old != nil {
		ms.forget(old)
	}
	ms.uses++
	m := &memo{Footprint: f, value: value, bytes: bytes + 4*len(f.generations), first: at, last: at, used: ms.uses}
	ms.of[f.keys], ms.bytes = m, ms.bytes+m.bytes
	ms.near[f.keys.First[1]].Add(1)
	for ms.bytes > maxMemoBytes && len(ms.of) > 1 {
		oldest := m
		for _, other := range ms.of {
			if other.used < oldest.used {
				oldest = other
			}
		}
		ms.forget(oldest)
	}
}

func (ms *Memos) forget(m *memo) {
	delete(ms.of, m.keys)
	ms.bytes -= m.bytes
	ms.near[m.keys.First[1]].Add(-1)
}

// MayHave is false for most keys of which nothing is remembered.
func (ms *Memos) MayHave(keys index.Range) bool { return ms.near[keys.First[1]].Load() > 0 }

// Recall returns the value that was remembered for some keys, if it holds at the position that recent leads to, and through doubted. Otherwise it returns nil.
func (ms *Memos) Recall(keys index.Range, at index.Position, recent *Recent, doubted []*Set) any {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.of[keys]
	if m == nil || at < m.first || slices.ContainsFunc(doubted, m.touchedBy) {
		return nil
	}
	if at > m.last && !recent.leave(m.Footprint, m.last, at) {
		return nil // and earlier readings may still use it
	}
	ms.uses++
	m.last, m.used = max(m.last, at), ms.uses
	return m.value
}
