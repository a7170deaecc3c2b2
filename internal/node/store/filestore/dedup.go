package filestore

import (
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

func (v *view) Dedup(run index.Run) (index.Run, error) {
	if v.contexts.get(run.Generation) == nil {
		return run, nil
	}
	s := deduper{run: run}
	if f := v.filters.of(run.Generation); f != nil {
		s.suspects = f.maybe(run)
	} else {
		s.suspects = make([]int, run.Len())
		for i := range s.suspects {
			s.suspects[i] = i
		}
	}
	for at := 0; at < len(s.suspects); at += window {
		// The first window is a sample: only a run of repeats may be left to merges.
		if at == window && s.twins > window/2 && !v.probing.allows(len(s.suspects)-at, run.Stride()) {
			break
		}
		if at%(8*window) == 7*window {
			yield.ToNetwork()
		}
		if err := s.search(&v.trees[entryTree], s.suspects[at:min(at+window, len(s.suspects))]); err != nil {
			return run, err
		}
	}
	return s.rest(), nil
}

// A probeBudget bounds the disk reads that go to confirming repeats. Each costs over
// 20 µs and competes with lookups, while a twin that is stored costs 2 µs until a merge
// drops it. So a flood of repeats that misses the page cache is let through, and adds to a backlog of merging.
type probeBudget struct {
	cache *cacheGauge
	spent atomic.Int64
	// passed counts the entries let through since the last Apply.
	passed atomic.Int64
	// unsaved is the bytes let through since the last flush, and backlog the bytes of merging that all of them still call for.
	unsaved, backlog atomic.Int64
}

const (
	// probesPerApply comes to about 4,000 a second: a fifth of a small machine's disk.
	probesPerApply = 500
	probeBurst     = 32 * probesPerApply
	// Each byte let through calls for twinCost bytes of merging. So a sweep of the whole store ends
	// before twins of 1/twinCost of it have come, however fast they are offered. At 32, three cold
	// nodes that were busy with lookups no longer kept up with 72,000 repeats a second.
	twinCost = 16
	// A flush is due once the twins in memory weigh 1/unsavedShare of the store.
	unsavedShare = 256
)

// Pressure tolerates a backlog for one piece of twins, so that a steady stream never waits for one merge.
func (s *fileStore) Pressure() store.Pressure {
	unsaved, piece := s.probing.unsaved.Load(), int64(s.piece)
	return store.Pressure{
		Flush: unsaved > piece && unsaved > s.Stats().DiskBytes/unsavedShare,
		Merge: s.probing.backlog.Load() > 0 || s.inflow.Load() >= loadingInflow,
		Wait:  s.probing.backlog.Load() > piece*twinCost,
	}
}

func (b *probeBudget) allows(probes, entrySize int) bool {
	if b.cache.warm() {
		return true
	}
	if b.spent.Load()+int64(probes) > probeBurst {
		b.passed.Add(int64(probes))
		b.unsaved.Add(int64(probes * entrySize))
		b.backlog.Add(int64(probes*entrySize) * twinCost)
		return false
	}
	b.spent.Add(int64(probes))
	return true
}

// refill is for each Apply. It returns how many entries were let through since the last.
func (b *probeBudget) refill() int {
	b.spent.Add(-min(b.spent.Load(), probesPerApply))
	return int(b.passed.Swap(0))
}

// A deduper looks for the twins of a run's entries.
type deduper struct {
	run index.Run
	// suspects are the indexes of the entries that may have one. Those that do are replaced by their complement.
	suspects []int
	twins    int

	batch  batch
	keys   []keyRange
	probes []probe
	askers []*int // the suspect of each probe
}

func (s *deduper) search(t *tree, suspects []int) error {
	g := s.run.Generation
	s.keys, s.probes, s.askers = s.keys[:0], s.probes[:0], s.askers[:0]
	var in *stripe
	for n, i := range suspects {
		k := keyOf(s.run.Entry(i))
		s.keys = append(s.keys, keyRange{k, k})
		if in == nil || k.slot() > in.Last {
			in = &t.stripes[t.stripeOf(k.slot())]
		}
		for _, p := range in.parts {
			if p.lost {
				return p.explain(errDamaged, p.live)
			}
			if p.oldest <= g && g <= p.newest {
				s.probes, s.askers = append(s.probes, probe{part: p, keyRange: keyRange{k, k}}), append(s.askers, &suspects[n])
			}
		}
	}
	prefetch(s.probes)
	for n, p := range s.probes {
		if *s.askers[n] >= 0 && p.size() > 0 {
			s.batch.reset()
			if err := p.part.load(&s.batch, p.extent, p.keyRange); err != nil {
				return err
			}
			s.match(s.askers[n], p.first, s.batch.rows)
		}
	}
	for _, segment := range t.mem.segments {
		if g < segment.oldest || g > segment.newest {
			continue
		}
		segment.prefetch(s.keys)
		for n, r := range s.keys {
			if suspects[n] >= 0 && segment.bitsIn(&r) != 0 {
				s.match(&suspects[n], r.first, segment.from(r.first))
			}
		}
	}
	return nil
}

// match looks for a suspect's twin among rows that start at its key or later.
func (s *deduper) match(suspect *int, k key, rows []row) {
	for ; len(rows) > 0 && rows[0].key() == k; rows = rows[1:] {
		if rows[0].generation() == s.run.Generation {
			*suspect = ^*suspect
			s.twins++
			return
		}
	}
}

func (s *deduper) rest() index.Run {
	if s.twins == 0 {
		return s.run
	}
	rest, from := s.run, 0
	rest.Data = make([]byte, 0, len(s.run.Data)-s.twins*s.run.Stride())
	for _, i := range s.suspects {
		if i < 0 {
			rest.Data = append(rest.Data, s.run.Data[from:^i*s.run.Stride()]...)
			from = (^i + 1) * s.run.Stride()
		}
	}
	rest.Data = append(rest.Data, s.run.Data[from:]...)
	return rest
}
