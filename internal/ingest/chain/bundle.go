package chain

import (
	"slices"
	"sync/atomic"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	batches "github.com/hushdex/hushdex/internal/proto/batch"
)

// fewestBundled is how many advertisements make a bundle worth asking for. Fewer are all fetched at once anyway.
const fewestBundled = 2 * firstWindow

// A bundle is the first pieces of many advertisements' entries, from a publisher that offers batches. It may lack any of them.
type bundle struct {
	wait func()
	// The fields below are a task's until done is set or wait returns.
	done   atomic.Bool
	pieces map[cid.Cid]fetch.Piece
	charge int
}

// bundles reports whether the next advertisements' entries are worth asking for in bundles.
// They are not while the chain is stuck, since each of its rounds would fetch them again.
func (a *applier) bundles() bool {
	return a.Shortcuts != nil && a.Shortcuts.SendsEntryBatches() && a.adSize <= lightWork && !a.progress.Blocked.Defined() &&
		a.widestWindow == 0 && a.Turns.canKeep(ownPrefetch)
}

// startBundles may be called from any task.
func (a *applier) startBundles(roots []cid.Cid) (started []*bundle) {
	if len(roots) < fewestBundled {
		return nil
	}
	for roots := range slices.Chunk(roots, batches.MaxEntries) {
		b := &bundle{}
		b.wait = a.Runtime.Start(func() {
			defer b.done.Store(true)
			pieces := a.Shortcuts.PeekEntries(a.fetching, roots)
			if size := sizeOf(pieces); a.budget.hold(size) {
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

// useBundles waits for the bundles of the next jobs, and releases the last ones.
func (a *applier) useBundles(bundles []*bundle) error {
	a.release(a.bundled)
	a.bundled = bundles
	for _, b := range bundles {
		if !b.done.Load() {
			if err := a.awaitPublisher(b.wait); err != nil {
				return err
			}
		}
	}
	return nil
}

// bundledPiece returns the first piece under a root, if the present bundles have it.
func (a *applier) bundledPiece(root cid.Cid) (fetch.Piece, bool) {
	for _, b := range a.bundled {
		if piece, ok := b.pieces[root]; ok {
			return piece, true
		}
	}
	return fetch.Piece{}, false
}

func (a *applier) release(bundles []*bundle) {
	for _, b := range bundles {
		b.wait()
		a.budget.charge(-b.charge)
	}
}
