package reading

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A liveChain is the reading whose effects lookups show.
type liveChain struct{ walk }

func (l *liveChain) advance(x *rows.Tx, a *wire.Advance) *wire.Refusal {
	ch := l.ownChain()
	was, forked := ch.Reading, !a.Progress.Forked.Equal(ch.Forked)
	if refusal := l.beforeOps(x, a, forked); refusal != nil {
		return refusal
	}
	if refusal := applyOps(x, l, &ch.Reading, a); refusal != nil {
		return refusal
	}
	lists.NoteOpenness(x, l.publisher, a.Open)
	l.afterOps(x, a, &was)
	rebuild.ChainMoved(x, a, &was, forked)
	if a.Forget {
		contacts.Forget(x, l.publisher)
	}
	return nil
}

// beforeOps takes what the worker's walk has found.
func (l *liveChain) beforeOps(x *rows.Tx, a *wire.Advance, forked bool) *wire.Refusal {
	ch := l.ownChain()
	x.Inherited.NoteProgress(x, ch, &a.Progress)
	if a.Progress.Unfollowed != "" || a.Progress.Waiting != "" {
		contacts.DropSpentAnnounces(x, l.publisher)
	}
	if forked {
		history.NoteBranch(ch)
	}
	if a.Restart.Defined() {
		lists.Restarted(x, l.publisher)
		history.Restart(x, l.publisher, a.Restart)
		recovery.NoRejections(ch)
	}
	for i, ad := range history.NoteQueued(x, a) {
		history.SetMark(x, ad, l.publisher, history.Mark{Kind: history.Queued, Distance: a.Distance + uint64(i)})
	}
	if len(a.Ops) > 0 && a.Ops[0].Action != wire.Refetch {
		if reason := policy.Awaited(x.State, l.publisher); reason != "" {
			return wire.Refuse(wire.Outdated, "%s", reason)
		}
	}
	return nil
}

// afterOps acts on where the step has left the chain, which had this reading before.
func (l *liveChain) afterOps(x *rows.Tx, a *wire.Advance, was *wire.Reading) {
	ch := l.ownChain()
	recovery.ChainMoved(x, l.publisher)
	recovery.NoteBar(x, l.publisher, a.Open)
	if ch.Blocked.Defined() {
		history.MarkOpen(x, ch.Blocked, l.publisher, history.Mark{Kind: history.Queued, Distance: max(ch.Lag, 1) - 1})
	}
	if a.AtHead {
		if ch.Drained == 0 {
			rebuild.ReachedFirstHead(x, l.publisher)
		}
		history.ReachedHead(x, l.publisher)
		recovery.ReachedHead(x, ch)
	}
	if a.Lacks != "" {
		refetch.NoteLacking(x, l.publisher, a.Lacks)
	}
	if ch.Presence != was.Presence {
		for _, id := range policy.SpokenFor(x.State, l.publisher) {
			if presence.DeleteIfGone(x, id) {
				rebuild.EntriesDropped(x, id)
			}
			presence.Review(x, id)
		}
	}
	if a.AtHead || ch.Waiting != "" {
		for _, d := range refetch.Debtors(x.State, l.publisher) {
			recovery.NoteCaughtUp(x, d.Provider)
		}
	}
}

// decide puts a provider's advertisements behind those that still wait on one of its lists.
func (l *liveChain) decide(ad *wire.Ad, open bool) (wire.Action, rejection) {
	action, why := l.decideAlone(ad, open)
	if action == wire.Apply && (lists.Opened(l.State, l.publisher, ad.Provider) != nil || lists.OthersPending(l.State, l.publisher, ad.Provider) ||
		lists.AwaitReopening(l.State, ad.Provider, open)) {
		action = wire.Defer
	}
	return action, why
}

func (l *liveChain) verdict(ad *wire.Ad, open bool) *wire.Verdict {
	return l.walkVerdict(l, ad, open, false)
}

func (*liveChain) mayDefer() bool { return true }

func (*liveChain) refetch(x *rows.Tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	return refetch.Apply(x, a, op)
}

func (l *liveChain) comeTo(x *rows.Tx, op *wire.Op) *wire.Refusal {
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
func (l *liveChain) goOnAfter(x *rows.Tx, previous cid.Cid) {
	recovery.PlaceAfter(x, l.publisher, previous)
	history.PlaceAfter(x, l.publisher, previous)
}

// noteFork starts a new branch, if the next advertisement does not follow the cursor.
func (l *liveChain) noteFork(x *rows.Tx, previous cid.Cid) {
	if ch := l.ownChain(); ch.Cursor.Defined() && previous != ch.Cursor {
		history.NoteBranch(ch)
		lists.AbandonAfter(x, l.publisher, previous)
	}
}

func (l *liveChain) notePiece(x *rows.Tx, ad *wire.Ad, lag uint64) {
	history.SetMark(x, ad.CID, l.publisher, history.Mark{Kind: history.Queued, Distance: max(lag, 1) - 1})
}

func (l *liveChain) moveCursor(x *rows.Tx, ad cid.Cid) {
	l.walk.moveCursor(x, ad)
	history.SpendAcceptedHead(l.ownChain())
}

func (l *liveChain) skip(x *rows.Tx, dropEarlier bool) *wire.Refusal {
	refusal := l.skipOnChain(x, dropEarlier, func(previous cid.Cid) {
		l.goOnAfter(x, previous)
		l.noteFork(x, previous)
	})
	if refusal == nil {
		history.SpendAcceptedHead(l.ownChain())
		rebuild.NoteMoved(x, l.publisher, false)
	}
	return refusal
}

func (l *liveChain) describe(open bool, acknowledged index.Position) *wire.Publisher {
	s, id := l.State, l.publisher
	p := &wire.Publisher{ID: id, Barred: policy.Barred(s, id, open), Chain: *s.Chain(id)}
	if p.Barred == "" {
		p.Barred = policy.Awaited(s, id)
		p.Awaits = p.Barred != ""
	}
	var known bool
	p.Contact, known = s.Contact(id)
	if !known {
		p.NoRoom = contacts.NoRoom(s, id, s.Globals().Contacts)
	}
	p.Debtors, p.Lists, p.Rebuilds = refetch.Debtors(s, id), lists.AllOpened(s, id), rebuild.Tasks(s, id)
	p.Postponers, p.Reopens = refetch.Postponers(s, id, open), lists.AnyAwaitReopening(s, id, open)
	p.AfterSkip = slices.ContainsFunc(policy.SharingWith(s, id), func(other peer.ID) bool { return s.Chain(other).Blind > 0 })
	for _, d := range p.Debtors {
		if p.Held.State == "" && s.Provider(d.Provider).Refetch.Gate == rows.HeldForChains {
			p.Held = recovery.HeldProblem(s, d.Provider)
		}
	}
	if row, ok := history.Applied(s, p.Cursor); ok {
		p.Provider = row.Provider
	}
	if !p.Refetching() {
		p.RefetchWaiting = ""
	}
	p.Unacknowledged = max(p.Drained, p.ListClosedAt) > acknowledged ||
		slices.ContainsFunc(policy.SpokenFor(s, id), func(provider peer.ID) bool { return s.Provider(provider).Refetch.WholeAt > acknowledged })
	if p.Cursor.Defined() {
		p.CursorAge = l.verdict(&wire.Ad{CID: p.Cursor}, open).Age
	}
	return p
}
