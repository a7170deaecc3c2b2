package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A liveChain is the reading whose effects lookups show.
type liveChain struct{ walk }

func (l *liveChain) advance(x *tx, a *wire.Advance) *wire.Refusal {
	ch := l.ownChain()
	was, forked := ch.Reading, !a.Progress.Forked.Equal(ch.Forked)
	if refusal := l.beforeOps(x, a, forked); refusal != nil {
		return refusal
	}
	if refusal := applyOps(x, l, &ch.Reading, a); refusal != nil {
		return refusal
	}
	l.afterOps(x, a, &was)
	if x.rebuild_ChainMoved(a, &was, forked); a.Forget {
		x.forget(l.publisher)
	}
	return nil
}

// beforeOps takes what the worker's walk has found.
func (l *liveChain) beforeOps(x *tx, a *wire.Advance, forked bool) *wire.Refusal {
	ch := l.ownChain()
	x.inherited.NoteProgress(x, ch, &a.Progress)
	if a.Progress.Unfollowed != "" || a.Progress.Waiting != "" {
		x.dropSpentAnnounces(l.publisher)
	}
	if forked {
		history_NoteBranch(ch)
	}
	if a.Restart.Defined() {
		x.lists_Restarted(l.publisher)
		x.restartChain(l.publisher, a.Restart)
		recovery_NoRejections(ch)
	}
	for i, ad := range noteQueued(x, a) {
		x.mark(ad, l.publisher, mark{Kind: markQueued, Distance: a.Distance + uint64(i)})
	}
	if len(a.Ops) > 0 && a.Ops[0].Action != wire.Refetch {
		if reason := x.awaited(l.publisher); reason != "" {
			return wire.Refuse(wire.Outdated, "%s", reason)
		}
	}
	return nil
}

// afterOps acts on where the step has left the chain, which had this reading before.
func (l *liveChain) afterOps(x *tx, a *wire.Advance, was *wire.Reading) {
	ch := l.ownChain()
	x.recovery_ChainMoved(l.publisher)
	if ch.Blocked.Defined() {
		x.markOpen(ch.Blocked, l.publisher, mark{Kind: markQueued, Distance: max(ch.Lag, 1) - 1})
	}
	if a.AtHead {
		if ch.Drained == 0 {
			x.rebuild_ReachedFirstHead(l.publisher)
		}
		x.history_ReachedHead(l.publisher)
		x.recovery_ReachedHead(ch)
	}
	if a.Lacks != "" {
		x.noteLacking(l.publisher, a.Lacks)
	}
	if ch.Presence != was.Presence {
		for _, id := range x.spokenFor(l.publisher) {
			if x.presence_DeleteIfGone(id) {
				x.rebuild_EntriesDropped(id)
			}
			x.review(id)
		}
	}
	if a.AtHead || ch.Waiting != "" {
		for _, d := range x.debtors(l.publisher) {
			x.noteCaughtUp(d.Provider)
		}
	}
}

// decide puts a provider's advertisements behind those that still wait on one of its lists.
func (l *liveChain) decide(ad *wire.Ad, open bool) (wire.Action, rejection) {
	action, why := l.decideAlone(ad, open)
	if action == wire.Apply && (l.openList(l.publisher, ad.Provider) != nil || l.otherListsPending(l.publisher, ad.Provider)) {
		action = wire.Defer
	}
	return action, why
}

func (l *liveChain) verdict(ad *wire.Ad, open bool) *wire.Verdict {
	return l.walkVerdict(l, ad, open, false)
}

func (*liveChain) mayDefer() bool { return true }

func (*liveChain) refetch(x *tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	return applyRefetch(x, a, op)
}

func (l *liveChain) comeTo(x *tx, op *wire.Op) *wire.Refusal {
	if l.branches(op) {
		l.goOnAfter(x, op.Ad.Previous)
	}
	if refusal := l.checkSkips(x, op, wire.Outdated); refusal != nil {
		return refusal
	}
	if refusal := checkOrder(x, l, op); refusal != nil {
		return refusal
	}
	if namesPrevious(&op.Ad) {
		l.noteFork(x, op.Ad.Previous)
	}
	return nil
}

// goOnAfter is for a chain that goes on from another advertisement than its cursor.
func (l *liveChain) goOnAfter(x *tx, previous cid.Cid) {
	x.recovery_PlaceAfter(l.publisher, previous)
	x.placeAfter(l.publisher, previous)
}

// noteFork starts a new branch, if the next advertisement does not follow the cursor.
func (l *liveChain) noteFork(x *tx, previous cid.Cid) {
	if ch := l.ownChain(); ch.Cursor.Defined() && previous != ch.Cursor {
		history_NoteBranch(ch)
		x.abandonAfter(l.publisher, previous)
	}
}

func (l *liveChain) notePiece(x *tx, ad *wire.Ad, lag uint64) {
	x.mark(ad.CID, l.publisher, mark{Kind: markQueued, Distance: max(lag, 1) - 1})
}

func (l *liveChain) moveCursor(x *tx, ad cid.Cid) {
	l.walk.moveCursor(x, ad)
	history_SpendAcceptedHead(l.ownChain())
}

func (l *liveChain) skip(x *tx, dropEarlier bool) *wire.Refusal {
	refusal := l.skipOnChain(x, dropEarlier, func(previous cid.Cid) {
		l.goOnAfter(x, previous)
		l.noteFork(x, previous)
	})
	if refusal == nil {
		history_SpendAcceptedHead(l.ownChain())
		x.noteMoved(l.publisher, false)
	}
	return refusal
}

func (l *liveChain) describe(open bool, acknowledged index.Position) *wire.Publisher {
	s, id := l.state, l.publisher
	p := &wire.Publisher{ID: id, Barred: s.barred(id, open), Chain: *s.chain(id)}
	if p.Barred == "" {
		p.Barred = s.awaited(id)
		p.Awaits = p.Barred != ""
	}
	var known bool
	if p.Contact, known = s.contact(id); !known {
		p.NoRoom = s.noRoom(id, s.globals().Contacts)
	}
	p.Debtors, p.Lists, p.Rebuilds = s.debtors(id), s.openLists(id), s.rebuildTasks(id)
	p.Postponers = s.postponers(id, open)
	p.AfterSkip = slices.ContainsFunc(s.sharingWith(id), func(other peer.ID) bool { return s.chain(other).Blind > 0 })
	for _, d := range p.Debtors {
		if p.Held.State == "" && s.provider(d.Provider).Refill.Gate == heldForChains {
			p.Held = s.heldProblem(d.Provider)
		}
	}
	if row, ok := s.applied(p.Cursor); ok {
		p.Provider = row.Provider
	}
	if !p.Refetching() {
		p.RefetchWaiting = ""
	}
	p.Unacknowledged = max(p.Drained, p.ListClosedAt) > acknowledged ||
		slices.ContainsFunc(s.spokenFor(id), func(provider peer.ID) bool { return s.provider(provider).Refill.WholeAt > acknowledged })
	if p.Cursor.Defined() {
		p.CursorAge = l.verdict(&wire.Ad{CID: p.Cursor}, open).Age
	}
	return p
}
