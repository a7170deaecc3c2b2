package disk

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

const (
	keepRemovedFor = forward.RemovalMemory
	// batchSpan is how long one batch takes records, and maxBuffered how many of their bytes it keeps in memory. So all keep about 32 MiB.
	batchSpan, maxBuffered = 10 * time.Second, 4 << 20
)

var (
	// ErrMustWait means that a removed context is on disk, and the caller may not wait for that.
	ErrMustWait = errors.New("the removed context has to be read from the disk")

	errRemovedUnknown = errors.New("this node could not read a context that was removed just now")
)

// removedContexts keeps every context for a while after its removal, by alias. IPNI's own reader asks for each context's metadata
// after it has the entries, and leaves out any that has gone: content that moved between contexts would be nobody's.
//
// Only a removal that has left no tombstone in the log needs this.
// What is kept under an alias is the last record of its provider that had it. So it was live at some instant since any lookup found its entries.
//
// The store's writer calls note, add and spill. Any goroutine may call the rest.
type removedContexts struct {
	// mu guards the batches too, and is never held across a call to the disk.
	mu sync.Mutex
	// batches has the oldest first.
	batches []*removedBatch
	// incompleteUntil is when the last record that could not be read would have been forgotten.
	incompleteUntil time.Duration
}

// note keeps the contexts that some changes are about to remove from a view. One whose provider is hidden could not be served either.
func (rc *removedContexts) note(view store.View, changes []index.Change, now time.Duration) {
	var removed []index.Generation
	for _, change := range changes {
		removed = append(removed, change.Removed...)
	}
	if len(removed) == 0 && rc.empty() {
		return
	}
	stored, err := view.ContextsOf(removed)
	if err != nil {
		rc.mu.Lock()
		rc.incompleteUntil = now + keepRemovedFor
		rc.mu.Unlock()
	}
	last := map[index.Generation]*index.Context{}
	for i := range stored {
		last[stored[i].Generation] = &stored[i]
	}
	hidden := map[index.ProviderNumber]bool{}
	keep := func(c *index.Context) {
		isHidden, changed := hidden[c.Provider]
		if p, _ := view.Provider(c.Provider); !isHidden && (changed || !p.Hidden) {
			rc.add(c, now)
		}
	}
	for _, change := range changes {
		for _, p := range change.Providers {
			hidden[p.Number] = p.Hidden
		}
		// A small context's removal brings its record to the nodes that have its alias.
		records := slices.Concat(change.Contexts, change.Inline)
		for i := range records {
			c := &records[i]
			if len(c.Alias) == 0 {
				continue
			}
			if last[c.Generation] = c; rc.hasEarlier(c) { // its next removal may come while its provider is hidden
				rc.add(c, now)
			}
		}
		for _, g := range change.Removed {
			if c := last[g]; c != nil && len(c.Alias) > 0 {
				keep(c)
			}
		}
	}
}

// add copies a context.
func (rc *removedContexts) add(c *index.Context, now time.Duration) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if n := len(rc.batches); n == 0 || now-rc.batches[n-1].began >= batchSpan {
		rc.batches = append(rc.batches, &removedBatch{began: now, places: map[index.Key]removedPlace{}})
	}
	rc.batches[len(rc.batches)-1].add(c, now+keepRemovedFor)
}

// spill moves the newest batch's records to a file if they take too much memory. After an error they stay in memory.
func (rc *removedContexts) spill(fs vfs.FS, name string) error {
	rc.mu.Lock()
	var b *removedBatch
	if n := len(rc.batches); n > 0 {
		b = rc.batches[n-1]
	}
	rc.mu.Unlock()
	if b == nil || len(b.buffered) <= maxBuffered {
		return nil
	}
	if err := b.file.write(fs, name, b.buffered, b.spilled); err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	b.spilled, b.buffered = b.spilled+int64(len(b.buffered)), nil
	return nil
}

// expire forgets the batches that are too old, and returns the files that they used. The caller closes those.
func (rc *removedContexts) expire(now time.Duration) (unused []*scratchFile) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	for len(rc.batches) > 0 && now >= rc.batches[0].until {
		if b := rc.batches[0]; b.size() > maxBuffered {
			unused = append(unused, &b.file)
		}
		rc.batches = slices.Delete(rc.batches, 0, 1)
	}
	return unused
}

func (rc *removedContexts) empty() bool {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	return len(rc.batches) == 0
}

// hasEarlier reports whether what is kept under a context's alias is of the same provider.
func (rc *removedContexts) hasEarlier(c *index.Context) bool {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	b, at := rc.locate(c.Alias)
	return b != nil && at.provider == c.Provider
}

// locate returns the last batch that has an alias, or nil. It needs the mutex.
func (rc *removedContexts) locate(alias []byte) (*removedBatch, removedPlace) {
	key := index.AliasKey(alias)
	for _, b := range slices.Backward(rc.batches) {
		if at, found := b.places[key]; found {
			return b, at
		}
	}
	return nil, removedPlace{}
}

func (rc *removedContexts) find(alias []byte, now time.Duration, mayWait bool) (c index.Context, found bool, _ error) {
	rc.mu.Lock()
	b, at := rc.locate(alias)
	incomplete, kept := now < rc.incompleteUntil, b != nil && now < at.until
	var record []byte
	if kept {
		record = b.inMemory(at)
	}
	rc.mu.Unlock()
	switch {
	case incomplete:
		return c, false, errRemovedUnknown
	case !kept:
		return c, false, nil
	case record == nil && !mayWait:
		return c, false, ErrMustWait
	case record == nil:
		record = make([]byte, at.size)
		if b.file.read(record, at.offset) != nil {
			return c, false, errRemovedUnknown // The disk's error would be taken for damage to the store.
		}
	}
	return at.decode(record, alias)
}
