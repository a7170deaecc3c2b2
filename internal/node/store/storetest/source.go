package storetest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// aliases is how many aliases there are: few, so that they are reused.
const aliases = 12

func alias(i int) []byte {
	if i < aliases/3 {
		return fmt.Appendf(nil, "alias %d", i)
	}
	return fmt.Appendf(nil, "%c shares its key, alias %d", 'a'+i/2, i)
}

// A Source makes random updates that keep to the contract.
type Source struct {
	*rand.Rand
	keys       []index.Key
	position   index.Position
	generation index.Generation
	provider   index.ProviderNumber
}

// NewSource returns a source over a pool of keys, most uniform and some crowded or extreme.
func NewSource(seed uint64) *Source {
	s := &Source{Rand: rand.New(rand.NewPCG(seed, 0))}
	s.generation = []index.Generation{0, 0, 1<<23 - 2000, 1<<30 - 2000}[seed%4] // a store may keep later ones in other tables
	all := index.Everything.Range()
	s.keys = []index.Key{all.First, all.Last}
	for range 400 {
		k := index.Key(s.bytes(index.KeySize))
		if s.IntN(3) == 0 {
			near := s.Key()
			copy(k[:1+s.IntN(index.KeySize-1)], near[:])
		}
		s.keys = append(s.keys, k)
	}
	return s
}

func (s *Source) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(s.Uint32())
	}
	return b
}

// Key returns a key that entries may have.
func (s *Source) Key() index.Key { return s.keys[s.IntN(len(s.keys))] }

// Range returns one key, a bucket or any range.
func (s *Source) Range() index.Range {
	a, b := s.Key(), s.Key()
	switch {
	case s.IntN(3) == 0:
		return index.Exact(a)
	case s.IntN(2) == 0 || a.Compare(b) > 0:
		return index.Bucket(a, s.IntN(1+s.IntN(index.KeyBits+1)))
	}
	return index.Range{First: a, Last: b}
}

// MakeRun returns a run with these keys, which it sorts, and the values that they fix.
func MakeRun(g index.Generation, valueSize uint8, keys []index.Key) index.Run {
	slices.SortFunc(keys, index.Key.Compare)
	keys = slices.Compact(keys)
	run := index.Run{Generation: g, ValueSize: valueSize}
	run.Data = make([]byte, 0, len(keys)*run.Stride()+8)
	for _, k := range keys {
		end := len(run.Data) + run.Stride()
		run.Data = append(run.Data, k[:]...)
		for noise := *rand.NewPCG(k.Head(), uint64(g)); len(run.Data) < end; {
			run.Data = binary.LittleEndian.AppendUint64(run.Data, noise.Uint64())
		}
		run.Data = run.Data[:end]
	}
	return run
}

func (s *Source) run(g index.Generation) index.Run {
	keys := make([]index.Key, s.IntN(1+s.IntN(200)))
	for i := range keys {
		keys[i] = s.Key()
	}
	sizes := []uint8{16, 16, 16, 90, 16, 0, index.MaxValueSize}
	return MakeRun(g, sizes[int(g)%len(sizes)], keys)
}

// pick returns a key of m, or at times one up to highest that may be gone.
func pick[K ~uint32 | ~uint64, V any](s *Source, m map[K]V, highest K) K {
	if len(m) == 0 || s.IntN(8) == 0 {
		return 1 + K(s.Uint64N(uint64(max(highest, 1))))
	}
	return slices.Sorted(maps.Keys(m))[s.IntN(len(m))]
}

// Update returns an update that may follow m.
func (s *Source) Update(m Model) store.Update {
	s.position += 1 + index.Position(s.IntN(3))
	u := store.Update{State: store.State{Position: s.position, Note: s.bytes(s.IntN(9))}}
	for s.IntN(8) == 0 {
		u.Drop = u.Drop.With(s.Range().Span())
	}
	for range s.IntN(4) {
		c := s.change(m.After(u))
		c.Position = s.position
		u.Changes = append(u.Changes, c)
	}
	return u
}

func (s *Source) change(m Model) (c index.Change) {
	// Each part is drawn against what the parts before it leave.
	now := func() Model { return m.After(store.Update{Changes: []index.Change{c}}) }
	n := pick(s, m.providers, s.provider)
	if _, known := m.providers[n]; !known {
		s.provider++
		n = s.provider
	}
	if n == s.provider || s.IntN(4) == 0 {
		c.Providers = []index.Provider{{Number: n, Hidden: s.IntN(4) == 0, Sealed: s.bytes(1 + s.IntN(40))}}
	}
	var replaced []index.Generation
	for _, i := range s.Perm(aliases * 3 / 2)[:s.IntN(4)] {
		s.generation += 1 + index.Generation(s.IntN(1+s.IntN(2)*s.IntN(2)*s.IntN(3000)))
		record := index.Context{Generation: s.generation, Provider: pick(s, m.providers, s.provider), Sealed: s.bytes(s.IntN(150))}
		record.Class = index.Class(i % (index.MaxClasses + 1))
		if _, known := m.providers[record.Provider]; known && i < aliases {
			record.Alias = alias(i)
			if old, held := m.holder(record.Alias); held {
				replaced = append(replaced, old.Generation)
			}
		}
		if s.IntN(2) == 0 {
			c.Small.Add(record.Generation)
			c.Inline = append(c.Inline, record)
		} else {
			c.Contexts = append(c.Contexts, record)
		}
	}
	if record, live := m.contexts[pick(s, m.contexts, s.generation)]; live && s.IntN(2) == 0 && !slices.Contains(replaced, record.Generation) {
		record.Sealed, record.Class = s.bytes(s.IntN(150)), index.Class(s.IntN(index.MaxClasses+1))
		c.Contexts = append(c.Contexts, record)
		if s.IntN(3) > 0 { // it stays or becomes small
			born := c.Small
			c.Small = index.GenerationSet{{First: record.Generation, Last: record.Generation}}
			for _, r := range born {
				c.Small.AddRange(r)
			}
			if !m.small[record.Generation] {
				addInline(&c, record)
			}
		}
	}
	for range s.IntN(4) {
		m := now()
		run := s.run(pick(s, m.contexts, s.generation))
		record, live := m.contexts[run.Generation]
		if live && m.small[run.Generation] {
			addInline(&c, record) // and twins stay, with what may be another record
		} else {
			run = m.dedup(run)
		}
		c.Runs = append(c.Runs, run)
	}
	for c.Removed = replaced; s.IntN(4) == 0; {
		c.Removed = append(c.Removed, pick(s, m.contexts, s.generation))
	}
	if s.IntN(20) == 0 {
		c.RemovedProviders = []index.ProviderNumber{pick(s, m.providers, s.provider)}
	}
	return c
}

func addInline(c *index.Change, record index.Context) {
	if i, found := c.FindInline(record.Generation); !found {
		c.Inline = slices.Insert(c.Inline, i, record)
	}
}
