package disk

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
)

const (
	// The median of 7 samples of about 200 keys is usually within 4% of the
	// truth, and ignores a spot that someone has aimed hashes at.
	estimateSamples  = 7
	sampleEntries    = 384
	maxSampleSkipped = 4 << 10
	// maxSkippedPerKey keeps the estimate up while nearly all that is stored is hidden or dead.
	// Prefixes would otherwise get so short that a lookup had to pass millions of entries.
	maxSkippedPerKey = 64
	// The median also ignores a large part of a small index, if all of that is in one place. From manyEntries on, a bucket
	// could then hold more than an answer can. So there is taken to be a key for every maxEntriesPerKey.
	manyEntries, maxEntriesPerKey = 1 << 18, 256
	// A node that has copied under an eighth of its slots goes only by samples of at least minSampleEntries.
	minSampleEntries = 32
	// An estimate stands until an entry has been added for every keysPerResample keys, which is within its error.
	keysPerResample = 64
)

// An Estimator estimates the index's distinct visible keys, from which readers size their
// prefixes. Keys are uniform, so the density at a few spots gives the total.
type Estimator struct {
	keys atomic.Uint64
	// seed picks the spots. They stay the same, so they stay cached and the estimate does not flicker.
	seed uint64
	// held is what the node held at the last estimate, and added counts the entries since.
	held  index.Spans
	added uint64
	// While outdated is set, the next estimate waits for the store to reach dueAt.
	outdated bool
	dueAt    index.Position
}

// NewEstimator returns one that knows nothing yet.
func NewEstimator(seed uint64) *Estimator { return &Estimator{seed: seed} }

// Keys returns the estimate, or 0 if the node holds too little to say. Any goroutine may call it.
func (e *Estimator) Keys() uint64 { return e.keys.Load() }

// outdatedBy counts a write, and reports whether the estimate may now be off. Most rounds add little and take nothing away.
func (e *Estimator) outdatedBy(u store.Update, held index.Spans) bool {
	outdated := len(u.Imports)+len(u.Drop) > 0 || !slices.Equal(held, e.held)
	for _, c := range u.Changes {
		outdated = outdated || len(c.Removed)+len(c.RemovedProviders)+len(c.Providers) > 0
		for _, run := range c.Runs {
			e.added += uint64(run.Len())
		}
	}
	return outdated || e.outgrown(held)
}

func (e *Estimator) outgrown(held index.Spans) bool {
	return e.added > e.keys.Load()/index.Slots*uint64(held.Len())/keysPerResample
}

// dueAfter counts a write that brings the store to a position, and reports whether Update should follow it. Each change that hides or
// removes a provider has a write of its own, and a round may have thousands. So one estimate serves for all that is published by then.
func (e *Estimator) dueAfter(u store.Update, held index.Spans, reached, published index.Position) bool {
	if e.outdatedBy(u, held) && !e.outdated {
		e.outdated, e.dueAt = true, published
	}
	return e.outdated && (reached >= e.dueAt || len(u.Imports)+len(u.Drop) > 0 || !slices.Equal(held, e.held) || e.outgrown(held))
}

// Update takes 0.1 to 0.5 ms, or several times that where most entries are hidden, and may wait for the disk. Only the store's one writer calls it.
func (e *Estimator) Update(view store.View, entries int64, d manifest.Assignment) {
	held := d.Held
	e.held, e.added, e.outdated = held, 0, false
	if len(held) == 0 {
		e.keys.Store(0)
		return
	}
	buf := sampleBuffers.Get().(*store.Buffer)
	defer sampleBuffers.Put(buf)
	random := rand.New(rand.NewPCG(e.seed, 0))
	var estimates []float64
	sparse := 8*held.Len() < d.Wanted.Len()
	for range estimateSamples {
		r := spanOf(held, random.IntN(held.Len())).Range()
		binary.BigEndian.PutUint64(r.First[:], r.First.Head()+random.Uint64N((r.Last.Head()-r.First.Head())/2))
		// Damage is for lookups and the scrub to report. The other samples will do.
		if estimate, err := sample(view, r, buf); err == nil && (!sparse || len(buf.Matches) >= minSampleEntries) {
			estimates = append(estimates, estimate)
		}
	}
	if len(estimates) > 0 {
		slices.Sort(estimates)
		keys := estimates[len(estimates)/2]
		if entries >= manyEntries {
			keys = max(keys, float64(entries)/maxEntriesPerKey*index.Slots/float64(max(held.Len(), d.Wanted.Len())))
		}
		e.keys.Store(uint64(min(keys, 1<<62)) + 1)
	} else if sparse {
		e.keys.Store(0)
	}
}

// spanOf returns the span that has the nth of some slots.
func spanOf(slots index.Spans, n int) index.Span {
	for n >= slots[0].Len() {
		slots, n = slots[1:], n-slots[0].Len()
	}
	return slots[0]
}

var sampleBuffers = sync.Pool{New: func() any { return new(store.Buffer) }}

// sample scales the keys at the start of r to the whole index.
func sample(view store.View, r index.Range, buf *store.Buffer) (float64, error) {
	if _, err := view.Scan(r, store.Limit{Matches: sampleEntries, Skipped: maxSampleSkipped}, buf); err != nil {
		return 0, err
	}
	keys := 0
	for i := range buf.Matches {
		if i == 0 || buf.Matches[i].Key != buf.Matches[i-1].Key {
			keys++
		}
	}
	share := math.Ldexp(float64(buf.Through.Head()-r.First.Head())+1, -64)
	return max(float64(keys), float64(buf.Skipped)/maxSkippedPerKey) / share, nil
}
