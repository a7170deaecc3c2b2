package filestore

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

func (v *view) Dedup(run index.Run) (index.Run, error) {
	if !v.mayBeLive(run.Generation) {
		return run, nil
	}
	s := deduper{run: run, tree: &v.trees[entryTree]}
	var suspects []int
	if f := v.filters.of(run.Generation); f != nil {
		suspects = f.maybe(run)
	} else {
		suspects = make([]int, run.Len())
		for i := range suspects {
			suspects[i] = i
		}
	}
	// What memory cannot decide takes the place of suspects that are done with.
	undecided := suspects[:0]
	done := yield.Counter{Budget: new(yield.Budget)}
	for some := range slices.Chunk(suspects, window) {
		done.Add(4 * len(some))
		s.searchSegments(some)
		onDisk, err := s.searchFiles(some, nil)
		if err != nil {
			return run, err
		}
		for n, i := range some {
			if onDisk>>n&1 != 0 && !s.isTwin(i) {
				undecided = append(undecided, i)
			}
		}
	}
	if err := v.searchDisk(&s, undecided); err != nil {
		return run, err
	}
	return s.rest(), nil
}

// dedupSample is how many of a run's entries are looked for on disk before it is judged.
const dedupSample = 16

// searchDisk reads on past a sample only if that is mostly repeats, and lookups are not using the disk. Workers drop most of those, so a run that
// gets here is usually new, and a read for each entry would find nothing. Twins that are left in call for merging.
func (v *view) searchDisk(s *deduper, suspects []int) error {
	search := func(suspects []int) error {
		for some := range slices.Chunk(suspects, window) {
			err := v.together(&s.fetch, func(via *fetch) error {
				_, err := s.searchFiles(some, via)
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	budget, before, sample := &v.store.probing, s.twins, min(len(suspects), dedupSample)
	contended := budget.contended.Load()
	if contended && !budget.allows(sample*contendedCost) {
		sample = min(sample, 1)
	}
	if err := search(suspects[:sample]); err != nil || len(suspects) == sample {
		return err
	}
	found, rest := s.twins-before, suspects[sample:]
	if found > sample/2 && !contended && budget.allows(len(rest)) {
		return search(rest)
	}
	budget.letThrough(len(rest)*found/sample, s.run.Stride())
	return nil
}

// A probeBudget bounds the disk reads that go to confirming repeats. Each costs about
// 8 µs and competes with lookups, while a twin that is stored costs 2 µs until a merge
// drops it. So a flood of repeats that is not in memory is let through, and adds to a backlog of merging.
type probeBudget struct {
	spent atomic.Int64
	// contended is set if lookups read the disk between the last two Applies, by the first of which they had made lookupReads.
	contended   atomic.Bool
	lookupReads int64
	// passed counts the entries let through since the last Apply.
	passed atomic.Int64
	// unsaved is the bytes let through since the last flush, and backlog the bytes of merging that all of them still call for.
	unsaved, backlog atomic.Int64
}

const (
	// probesPerApply comes to about 4,000 a second: a fifth of a small machine's disk.
	probesPerApply = 500
	probeBurst     = 32 * probesPerApply
	// While lookups make over fewReads between Applies, a sample's reads count contendedCost times.
	fewReads      = 16
	contendedCost = 16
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
		Merge: s.probing.backlog.Load() > 0 || s.inflow.Load() >= loadingInflow || s.reclaiming.Load(),
		Wait:  s.probing.backlog.Load() > piece*twinCost,
	}
}

func (b *probeBudget) allows(probes int) bool {
	if b.spent.Load()+int64(probes) > probeBurst {
		return false
	}
	b.spent.Add(int64(probes))
	return true
}

func (b *probeBudget) letThrough(twins, entrySize int) {
	b.passed.Add(int64(twins))
	b.unsaved.Add(int64(twins * entrySize))
	b.backlog.Add(int64(twins*entrySize) * twinCost)
}

// refill is for each Apply. It returns how many entries were let through since the last.
func (b *probeBudget) refill(lookupReads int64) int {
	b.contended.Store(lookupReads-b.lookupReads > fewReads)
	b.lookupReads = lookupReads
	b.spent.Add(-min(b.spent.Load(), probesPerApply))
	return int(b.passed.Swap(0))
}

// A deduper looks for the twins of a run's entries. Its methods take up to a window of suspects, which are indexes in the run.
type deduper struct {
	run  index.Run
	tree *tree
	// twin says which entries have one. It is nil until one does.
	twin  []bool
	twins int

	batch  batch
	fetch  store.Fetch
	keys   []keyRange
	probes []probe
	unread []unreadProbe
}

// An unreadProbe is a key that a file on disk may have, with its suspect's place in the window.
type unreadProbe struct {
	part  *part
	key   key
	place int
}

func (s *deduper) isTwin(suspect int) bool { return s.twin != nil && s.twin[suspect] }

// searchFiles searches only resident files unless it has a fetch, and returns a bit for each suspect that others could hold.
func (s *deduper) searchFiles(suspects []int, via *fetch) (onDisk uint64, err error) {
	g := s.run.Generation
	s.probes, s.unread, s.batch.fetch = s.probes[:0], s.unread[:0], via
	var in *stripe
	for n, i := range suspects {
		k := keyOf(s.run.Entry(i))
		if in == nil || k.slot() > in.Last {
			in = &s.tree.stripes[s.tree.stripeOf(k.slot())]
		}
		for _, p := range in.parts {
			switch {
			case p.lost:
				return 0, p.explain(errDamaged, p.live)
			case g < p.oldest || g > p.newest:
			case via == nil && p.inMemory() == nil:
				p.prefetchCell(p.starts, k)
				s.unread = append(s.unread, unreadProbe{p, k, n})
			default:
				s.probes = append(s.probes, probe{part: p, keyRange: keyRange{k, k}, asker: i})
			}
		}
	}
	prefetchProbes(s.probes)
	for _, u := range s.unread {
		if u.part.find(keyRange{u.key, u.key}).size() > 0 { // or it would take a place in the sample, which could then end without a read
			onDisk |= 1 << u.place
		}
	}
	for _, p := range s.probes {
		if p.size() > 2*blockBytes {
			p.extent = p.part.narrowInsideKey(p.extent, p.first, g, g)
		}
		if s.isTwin(p.asker) || p.size() == 0 {
			continue
		}
		s.batch.reset()
		switch failure := p.part.load(&s.batch, p.extent, p.keyRange); {
		case failure == nil:
			s.match(p.asker, p.first, s.batch.rows)
		case errors.Is(failure, store.ErrNotFetched):
			err = failure
		default:
			return 0, failure
		}
	}
	return onDisk, err
}

func (s *deduper) searchSegments(suspects []int) {
	s.keys = s.keys[:0]
	for _, i := range suspects {
		k := keyOf(s.run.Entry(i))
		s.keys = append(s.keys, keyRange{k, k})
	}
	for _, segment := range s.tree.mem.segments {
		if g := s.run.Generation; g < segment.oldest || g > segment.newest {
			continue
		}
		segment.prefetch(s.keys)
		for n, r := range s.keys {
			if !s.isTwin(suspects[n]) && segment.bitsIn(&r) != 0 {
				s.match(suspects[n], r.first, segment.fromEntry(r.first, s.run.Generation))
			}
		}
	}
}

// match looks for a suspect's twin among rows that start at its key or later.
func (s *deduper) match(suspect int, k key, rows []row) {
	for ; len(rows) > 0 && rows[0].key() == k; rows = rows[1:] {
		if rows[0].generation() == s.run.Generation {
			if s.twin == nil {
				s.twin = make([]bool, s.run.Len())
			}
			s.twin[suspect] = true
			s.twins++
			return
		}
	}
}

func (s *deduper) rest() index.Run {
	if s.twins == 0 {
		return s.run
	}
	rest := s.run
	rest.Data = make([]byte, 0, len(s.run.Data)-s.twins*s.run.Stride())
	for i, twin := range s.twin {
		if !twin {
			rest.Data = append(rest.Data, s.run.Entry(i)...)
		}
	}
	return rest
}
