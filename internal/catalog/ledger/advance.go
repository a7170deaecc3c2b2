package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func applyAdvance(a *wire.Advance, x *tx) *wire.Refusal {
	if a.Sealing != wire.Fingerprint(x.sealer) {
		return wire.Refuse(wire.Outdated, "the step was sealed for another cluster, or for this one before it was restored")
	}
	if refusal := a.CheckSizes(x.rules()); refusal != nil {
		return refusal
	}
	x.fingerprint, x.published, x.acknowledged = a.Sealing, a.Visible, a.Acknowledged
	switch reading := x.editReading(a.Publisher); {
	case reading == nil || reading.Token != a.From:
		return wire.Refuse(wire.Outdated, "the chain has been moved by another worker or by the operator")
	case x.rebuild != nil:
		return advanceDraft(a, x)
	case x.listOf != "":
		return advanceList(a, x)
	}
	return advanceChain(a, x)
}

// advanceChain applies a step of the live chain.
func advanceChain(a *wire.Advance, x *tx) *wire.Refusal {
	ch := x.chain(a.Publisher)
	was, forked := ch.Reading, !a.Progress.Forked.Equal(ch.Forked)
	x.noteProvisional(ch, &a.Progress)
	if a.Progress.Unfollowed != "" || a.Progress.Waiting != "" {
		x.dropSpentAnnounces(a.Publisher)
	}
	if forked {
		ch.Branched = ch.Sequence
	}
	if a.Restart.Defined() {
		x.restartChain(a.Publisher, a.Restart)
	}
	for i, ad := range noteQueued(a, x) {
		x.mark(ad, a.Publisher, mark{Kind: markQueued, Distance: a.Distance + uint64(i)})
	}
	if len(a.Ops) > 0 && a.Ops[0].Action != wire.Refetch {
		if reason := x.awaited(a.Publisher); reason != "" {
			return wire.Refuse(wire.Outdated, "%s", reason)
		}
	}
	if refusal := applyOps(a, x); refusal != nil {
		return refusal
	}
	x.reviewLeftOut(a.Publisher, false)
	if ch.Blocked.Defined() {
		x.markOpen(ch.Blocked, a.Publisher, mark{Kind: markQueued, Distance: max(ch.Lag, 1) - 1})
	}
	if a.AtHead {
		x.reachHead(a.Publisher)
	}
	if a.Lacks != "" {
		x.noteLacking(a.Publisher, a.Lacks)
	}
	if ch.Presence != was.Presence {
		for _, id := range x.spokenFor(a.Publisher) {
			x.review(id, true)
		}
	}
	if a.AtHead || ch.Waiting != "" {
		for _, d := range x.debtors(a.Publisher) {
			x.noteCaughtUp(d.Provider)
		}
	}
	if r := x.rebuildByID(a.Misled); r != nil {
		x.restartRebuild(r)
	}
	if x.global.LastRebuild > 0 {
		x.noteMoved(a.Publisher, forked || a.Restart.Defined())
		if ch.Silence == 0 && ch.Presence == wire.Present && (was.Silence > 0 || was.Presence == wire.Unheard) {
			x.noteReturn(a.Publisher)
		}
		for _, r := range x.rebuildsReading(a.Publisher) {
			if ch.Silence > 0 && was.Silence == 0 && !r.Converted {
				x.wakeOtherParts(r, a.Publisher)
			}
			if len(a.Ops) == 0 { // or the step's own changes would belong to the old providers
				x.swapIfReady(r)
			}
		}
	}
	if a.Forget {
		x.forget(a.Publisher)
	}
	return nil
}

func (x *tx) reachHead(publisher peer.ID) {
	ch := x.chain(publisher)
	x.dropWaypoints(publisher)
	if ch.Marked = 0; ch.Drained == 0 {
		for _, r := range x.rebuildsReading(publisher) {
			x.wakeOtherParts(r, publisher) // which may have waited to see whether this chain is empty
		}
	}
	if ch.Drained = x.at; ch.Cursor.Defined() {
		ch.Restart = wire.Restart{}
	}
	if u := &ch.CatchUp; u.UnderWay() && ch.Unfollowed == "" {
		u.Behind, u.Unheard, u.Awaited, u.Narrowed, u.At = false, false, false, false, x.at
	}
}

// noteQueued keeps the step's waypoint, and returns the advertisements that may be marked. A chain may have no start, so both are bounded.
func noteQueued(a *wire.Advance, x *tx) []cid.Cid {
	ch, queued, most := x.chain(a.Publisher), a.Queued, x.rules().QueuedMarks
	if len(queued) == 0 || ch.Marked >= 2*most {
		return nil
	} else if ch.Marked >= most {
		queued = queued[:1]
	}
	if ch.Marked += uint64(len(queued)); a.Waypoint {
		x.set(key(waypointSpace, string(a.Publisher), ordered(x.at), queued[0].KeyString()))
	}
	return queued
}

func (x *tx) dropWaypoints(publisher peer.ID) {
	x.scan(key(waypointSpace, string(publisher)), "", func(string, []byte) bool {
		x.deleteAll(key(waypointSpace, string(publisher))) // only if needed: range deletions slow reads
		return false
	})
}
