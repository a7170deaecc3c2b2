package download

import (
	"slices"
	"sync/atomic"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/batch"
)

// fewestBundled is how many advertisements make a bundle worth asking for. Fewer are all fetched at once anyway.
const fewestBundled = 2 * firstWindow

// Bundles have the first pieces of many advertisements' entries, from a publisher that offers batches. They may lack any of them.
// They must be used or released.
type Bundles []*bundle

type bundle struct {
	wait func()
	// The fields below are a task's until done is set or wait returns.
	done   atomic.Bool
	pieces map[cid.Cid]fetch.Piece
	charge int
}

// WantsBundles reports whether the next advertisements' entries are worth asking for in bundles.
func (w *Window) WantsBundles() bool {
	r := w.round
	return r.Shortcuts != nil && r.Shortcuts.SendsEntryBatches() && w.adSize <= limits.LightWork && w.state.widest == 0 && r.Turns.CanKeep(limits.OwnPrefetch)
}

// StartBundles asks for the first pieces under roots. It may be called from any task.
func (w *Window) StartBundles(roots []cid.Cid) (started Bundles) {
	if len(roots) < fewestBundled {
		return nil
	}
	for roots := range slices.Chunk(roots, batch.MaxEntries) {
		b := &bundle{}
		b.wait = w.round.Runtime.Start(func() {
			defer b.done.Store(true)
			pieces := w.round.Shortcuts.PeekEntries(w.ctx, roots)
			if size := sizeOf(pieces); w.budget.Hold(size) {
				b.pieces, b.charge = pieces, size
			}
		})
		started = append(started, b)
	}
	return started
}

// sizeOf is about the memory that pieces take, with the blocks that they were decoded from.
func sizeOf(pieces map[cid.Cid]fetch.Piece) (size int) {
	for _, p := range pieces {
		size += 200
		for _, hash := range p.Hashes {
			size += 64 + 2*len(hash)
		}
	}
	return size
}

// Use releases the last bundles, and has later downloads begin with these. It gives await the wait for each that has yet to come.
func (w *Window) Use(bundles Bundles, await func(wait func()) error) error {
	w.Release(w.bundles)
	w.bundles = bundles
	for _, b := range bundles {
		if !b.done.Load() {
			if err := await(b.wait); err != nil {
				return err
			}
		}
	}
	return nil
}

// Release waits for bundles, and gives back what they have of the budget.
func (w *Window) Release(bundles Bundles) {
	for _, b := range bundles {
		b.wait()
		w.budget.Charge(-b.charge)
	}
}

// piece returns the first piece under a root, if the bundles have it.
func (bundles Bundles) piece(root cid.Cid) (fetch.Piece, bool) {
	for _, b := range bundles {
		if piece, ok := b.pieces[root]; ok {
			return piece, true
		}
	}
	return fetch.Piece{}, false
}
