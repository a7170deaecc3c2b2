package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// An Advance moves one reading of a chain on, if its token is still From.
type Advance struct {
	Publisher peer.ID
	From, To  Token
	Open      bool
	// Sealing is the Fingerprint of what sealed the runs.
	Sealing uint64
	// Published and Acknowledged are those positions as they were at any one time. They let the ledger drop history.
	Published, Acknowledged index.Position
	// Queued are what a walk has found still to do, newest first. The first is Distance from the head.
	Queued   []cid.Cid
	Distance uint64
	// Waypoint makes Queued[0] one of the chain's waypoints, until it reaches its head.
	Waypoint bool
	// Ops are in chain order.
	Ops      []Op
	Progress Progress
	// AtHead says that nothing is left to do after this step.
	AtHead bool
	// Forget stops the publisher from being polled until it is announced again.
	Forget bool
	// Filters name each run at most once.
	Filters []Filter
	// Lacks is a provider of whose debts the publisher has said that it has none, or is empty.
	Lacks peer.ID
	// Restart, if set, is a new head of a publisher that has started again with the same advertisements.
	Restart cid.Cid
	// Goal, if it is chosen, is for a rebuild.
	Goal Goal
	// HeadsChecked tells a rebuild that its draft has all that lookups show under the heads which the publisher serves.
	HeadsChecked bool
	// Through is the Sequence up to which a list has been read, with AtHead.
	Through uint64
	// Misled is a rebuild that must start again, since the publisher has left what it has read. The live chain reports that.
	Misled RebuildID
}

// A Filter says that the worker has left out of a run what its context had at stamp Relies, if that is not zero.
type Filter struct {
	Run    uint32
	Relies Token
	// Stamps makes the step's token the context's stamp.
	Stamps bool
}

func (f *Filter) code(c *coder) {
	number(c, &f.Run)
	f.Relies.code(c)
	c.flag(&f.Stamps)
}

// Fingerprint differs between sealers whose entries would not open with each other's records.
func Fingerprint(sealer seal.Sealer) uint64 {
	entries, _ := sealer.Entries("", nil) // only long IDs fail
	sum := sha256.Sum256(entries.Append(nil, nil))
	return binary.BigEndian.Uint64(sum[:])
}

func (*Advance) kind() uint8 { return advanceKind }

func (a *Advance) code(c *coder) {
	text(c, &a.Publisher)
	a.From.code(c)
	a.To.code(c)
	c.flag(&a.Open)
	number(c, &a.Sealing)
	number(c, &a.Published)
	number(c, &a.Acknowledged)
	list(c, &a.Queued, (*coder).cid)
	number(c, &a.Distance)
	c.flag(&a.Waypoint)
	list(c, &a.Ops, record)
	a.Progress.code(c)
	c.flag(&a.AtHead)
	c.flag(&a.Forget)
	list(c, &a.Filters, record)
	text(c, &a.Lacks)
	c.cid(&a.Restart)
	a.Goal.code(c)
	c.flag(&a.HeadsChecked)
	number(c, &a.Through)
	number(c, &a.Misled)
}

func (a *Advance) apply(x *tx) *Refusal {
	if a.Sealing != Fingerprint(x.sealer) {
		return refuse(Outdated, "the step was sealed for another cluster, or for this one before it was restored")
	}
	if refusal := a.checkSizes(x.rules()); refusal != nil {
		return refusal
	}
	x.fingerprint, x.published, x.acknowledged = a.Sealing, a.Published, a.Acknowledged
	switch reading := x.editReading(a.Publisher); {
	case reading == nil || reading.Token != a.From:
		return refuse(Outdated, "the chain has been moved by another worker or by the operator")
	case x.rebuild != nil:
		return a.advanceDraft(x)
	case x.listOf != "":
		return a.advanceList(x)
	}
	return a.advanceChain(x)
}

// advanceChain applies a step of the live chain.
func (a *Advance) advanceChain(x *tx) *Refusal {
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
	for i, ad := range a.noteQueued(x) {
		x.mark(ad, a.Publisher, mark{Kind: markQueued, Distance: a.Distance + uint64(i)})
	}
	if len(a.Ops) > 0 && a.Ops[0].Action != Refill {
		if reason := x.awaited(a.Publisher); reason != "" {
			return refuse(Outdated, "%s", reason)
		}
	}
	if refusal := a.applyOps(x); refusal != nil {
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
		if ch.Silence == 0 && ch.Presence == Present && (was.Silence > 0 || was.Presence == Unheard) {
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
		ch.Restart = restart{}
	}
	if u := &ch.CatchUp; u.UnderWay() && ch.Unfollowed == "" {
		u.Behind, u.Unheard, u.Awaited, u.Narrowed, u.At = false, false, false, false, x.at
	}
}

// noteQueued keeps the step's waypoint, and returns the advertisements that may be marked. A chain may have no start, so both are bounded.
func (a *Advance) noteQueued(x *tx) []cid.Cid {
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
