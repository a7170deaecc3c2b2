package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// rebuild_ChainMoved brings the rebuilds in line with a step of a live chain, which had this reading before it.
func (x *tx) rebuild_ChainMoved(a *wire.Advance, was *wire.Reading, forked bool) {
	if r := x.rebuildByID(a.Misled); r != nil {
		x.restartRebuild(r)
	}
	if x.global.LastRebuild == 0 {
		return
	}
	ch := x.chain(a.Publisher)
	x.noteMoved(a.Publisher, forked || a.Restart.Defined())
	if ch.Silence == 0 && ch.Presence == wire.Present && (was.Silence > 0 || was.Presence == wire.Unheard) {
		x.noteReturn(a.Publisher)
	}
	for _, r := range x.rebuildsReading(a.Publisher) {
		if ch.Silence > 0 && was.Silence == 0 && !r.Converted {
			x.wakeOtherParts(r, a.Publisher)
		}
		if len(a.Ops) == 0 { // Otherwise the step's own changes would belong to the old providers.
			x.swapIfReady(r)
		}
	}
}

// rebuild_ReachedFirstHead wakes the other parts, which may have waited to see whether this live chain is empty.
func (x *tx) rebuild_ReachedFirstHead(publisher peer.ID) {
	for _, r := range x.rebuildsReading(publisher) {
		x.wakeOtherParts(r, publisher)
	}
}

// rebuild_EntriesDropped interrupts the rebuild of a provider whose entries are dropped, if it has one.
func (x *tx) rebuild_EntriesDropped(id peer.ID) {
	if r := x.rebuildOf(id); r != nil {
		x.interruptRebuild(r)
	}
}

// rebuild_Reindexed interrupts every rebuild.
func (x *tx) rebuild_Reindexed() {
	for _, r := range x.allRebuilds() {
		for _, p := range r.Parts {
			if !r.Converted && x.chain(p.Publisher).Known() {
				recovery_LostRebuild(x.editChain(p.Publisher))
			}
		}
		x.interruptRebuild(r)
	}
}

// rebuild_PolicyKept gives each rebuild the publishers that a restore has taken from a newer policy.
func (x *tx) rebuild_PolicyKept() {
	for _, r := range x.allRebuilds() {
		x.addParts(r)
	}
}
