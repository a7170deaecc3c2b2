package rebuild

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// ChainMoved brings the rebuilds in line with a step of a live chain, which had this reading before it.
func ChainMoved(x *rows.Tx, a *wire.Advance, was *wire.Reading, forked bool) {
	if r := byID(x.State, a.Misled); r != nil {
		restartRebuild(x, r)
	}
	if x.Global.LastRebuild == 0 {
		return
	}
	ch := x.Chain(a.Publisher)
	NoteMoved(x, a.Publisher, forked || a.Restart.Defined())
	if ch.Silence == 0 && ch.Presence == wire.Present && (was.Silence > 0 || was.Presence == wire.Unheard) {
		noteReturn(x, a.Publisher)
	}
	for _, r := range Reading(x.State, a.Publisher) {
		if ch.Silence > 0 && was.Silence == 0 && !r.Converted {
			WakeOtherParts(x, r, a.Publisher)
		}
		if len(a.Ops) == 0 { // Otherwise the step's own changes would belong to the old providers.
			swapIfReady(x, r)
		}
	}
}

// ReachedFirstHead wakes the other parts, which may have waited to see whether this live chain is empty.
func ReachedFirstHead(x *rows.Tx, publisher peer.ID) {
	for _, r := range Reading(x.State, publisher) {
		WakeOtherParts(x, r, publisher)
	}
}

// EntriesDropped interrupts the rebuild of a provider whose entries are dropped, if it has one.
func EntriesDropped(x *rows.Tx, id peer.ID) {
	if r := Of(x.State, id); r != nil {
		interruptRebuild(x, r)
	}
}

// Reindexed interrupts every rebuild.
func Reindexed(x *rows.Tx) {
	for _, r := range allRebuilds(x.State) {
		for _, p := range r.Parts {
			if !r.Converted && x.Chain(p.Publisher).Known() {
				recovery.LostRebuild(x.EditChain(p.Publisher))
			}
		}
		interruptRebuild(x, r)
	}
}

// PolicyKept gives each rebuild the publishers that a restore has taken from a newer policy.
func PolicyKept(x *rows.Tx) {
	for _, r := range allRebuilds(x.State) {
		addParts(x, r)
	}
}

// NoteMoved restarts the rebuilds that have read something which a live chain has now left, or gone on from in another way.
func NoteMoved(x *rows.Tx, publisher peer.ID, forked bool) {
	for _, r := range Reading(x.State, publisher) {
		if goal := r.Part(publisher).Goal; goal.Chosen && (forked || goal.Replaces && goal.Cursor != x.Chain(publisher).Cursor) {
			restartRebuild(x, r)
		} else if forked {
			noteLeft(x, r)
		}
	}
}

// PolicyChanged brings the rebuilds in line with a command that has changed a policy. One starts again if it might have decided otherwise.
func PolicyChanged(x *rows.Tx, change *policy.Change) {
	o := change.Command
	// A provider's own key cannot lose its permission, so a command about that changes no policy. It still concerns the rebuild.
	if r := Of(x.State, o.Peer); !change.Changed && (r == nil || o.Publisher != o.Peer || (o.Verb == operator.AllowPublisher) != (r.Part(o.Peer) == nil)) {
		return
	}
	for _, r := range allRebuilds(x.State) {
		if hasEnded(x, r) {
			continue // another's swap has restarted it
		}
		d, named := draftOf(x.State, r), r.Names(o.Peer)
		revoked := named && o.Verb == operator.RevokePublisher
		if revoked && o.Publisher == o.Peer {
			r.Without = append(r.Without, o.Publisher)
		} else if named && o.Verb.AllowsPublisher() {
			r.Without = slices.DeleteFunc(r.Without, func(id peer.ID) bool { return id == o.Publisher })
		}
		rejected := slices.ContainsFunc(r.Parts, func(p rows.Part) bool { return d.Chain(p.Publisher).Gaps })
		// No refresh reaches a draft's records.
		extended := slices.ContainsFunc(r.Providers, func(id peer.ID) bool { return d.Provider(id).ExtendedBytes > 0 })
		switch {
		case named && o.Verb == operator.SetSuccession:
			r.Parts = nil
			r = restartRebuild(x, r)
		case revoked, named && change.StopsSigning, change.Widened && rejected && (named || o.Verb == operator.AllowPublisher), change.DenialChanged && extended:
			r = restartRebuild(x, r)
		case named:
			addParts(x, r)
		}
		swapIfReady(x, r)
	}
}
