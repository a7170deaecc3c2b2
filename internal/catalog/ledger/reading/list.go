package reading

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A list is the reading of what a chain has rejected for one provider, after a change of policy.
// Its advertisements keep their places in the chain, and the chain's cursor stays where it is.
type list struct {
	base
	// owner is that provider.
	owner peer.ID
}

// opened returns the list's row, or nil if it has closed.
func (l *list) opened() *wire.OpenList { return lists.Opened(l.State, l.publisher, l.owner) }

func (l *list) edit(x *rows.Tx) *wire.Reading {
	x.EditChain(l.publisher)
	if row := lists.Edit(x, l.publisher, l.owner); row != nil {
		return &row.Reading
	}
	return nil
}

func (l *list) advance(x *rows.Tx, a *wire.Advance) *wire.Refusal {
	if lists.AwaitReopening(x.State, l.owner, a.Open) {
		return wire.Refuse(wire.Outdated, "the list must be read from its start, since the index has been opened")
	} else if !a.Open {
		lists.NoteClosed(x, l.owner)
	}
	row := l.opened()
	lists.DropPassed(x, a, row)
	if refusal := applyOps(x, l, &row.Reading, a); refusal != nil {
		return refusal
	}
	if len(a.Ops) > 0 || a.AtHead {
		lists.WakeOthers(x, l.publisher, l.owner)
	}
	if a.AtHead && lists.EndPass(x, l.publisher, row, a.Through) {
		if ch := l.ownChain(); ch.Rejections.Count == 0 {
			recovery.NoRejections(ch)
		}
		recovery.NoteCaughtUp(x, l.owner)
	}
	return nil
}

func (l *list) decide(ad *wire.Ad, open bool) (wire.Action, rejection) {
	action, why := l.decideAlone(ad, open)
	row := lists.Opened(l.State, l.publisher, ad.Provider)
	if action == wire.Apply && row != nil && lists.Overtakes(row, history.MarkFor(l.State, ad.CID, l.publisher)) {
		return wire.Reject, overtakenAd
	}
	return action, why
}

func (l *list) verdict(ad *wire.Ad, open bool) *wire.Verdict {
	v, _, _ := l.beginVerdict(ad)
	_, listed := lists.Listed(l.State, ad.CID, l.publisher)
	v.Done = !listed
	if listed {
		endVerdict(l, v, ad, open)
	}
	return v
}

func (l *list) sequenceOf(ad cid.Cid) uint64 {
	return history.MarkFor(l.State, ad, l.publisher).Sequence
}

func (l *list) admit(_ *rows.Tx, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	if _, listed := lists.Listed(l.State, ad.CID, l.publisher); !listed || ad.Provider != "" && ad.Provider != l.owner || op.Action == wire.Defer {
		return wire.Refuse(wire.Outdated, "advertisement %s was taken off its list meanwhile", ad.CID)
	}
	return nil
}

func (l *list) comeTo(x *rows.Tx, op *wire.Op) *wire.Refusal {
	if op.Action.Changes() && lists.MayBeAbandoned(x.State, l.publisher, l.opened(), op.Ad.CID) {
		return wire.Refuse(wire.InDoubt, "it was rejected before a missing advertisement was skipped, where the chain may have forked and abandoned it; "+
			"if the provider confirms that the chain has not, `hushdex provider accept %s` applies all that were rejected; "+
			"otherwise `hushdex provider skip %[1]s --ad %s` leaves this one out", l.publisher, op.Ad.CID)
	}
	if refusal := l.checkSkips(x, op, wire.Forbidden); refusal != nil {
		return refusal
	}
	if refusal := checkOrder(x, l, op); refusal != nil || !op.Action.Changes() {
		return refusal
	}
	return lists.CheckTurn(x, l.publisher, l.owner, op.Ad.CID)
}

func (l *list) pass(x *rows.Tx, ad *wire.Ad) { lists.UncountRejection(x, l.publisher, ad.CID) }

func (l *list) giveUp(x *rows.Tx, ad cid.Cid, reason string) {
	lists.Remove(x, l.publisher, ad)
	history.NoteSkipped(x, l.publisher, ad, l.sequenceOf(ad), reason)
}

// reject leaves an advertisement on the list if it still lacks a permission.
func (l *list) reject(x *rows.Tx, ad *wire.Ad, why rejection) {
	if why.kind != forbidden {
		lists.Remove(x, l.publisher, ad.CID)
		l.rejectForGood(x, ad, why, l.sequenceOf(ad.CID))
	}
}

// notePiece leaves the advertisement's mark alone, since that keeps it on the list.
func (*list) notePiece(*rows.Tx, *wire.Ad, uint64) {}

func (l *list) place(x *rows.Tx, ad *wire.Ad, row *history.Row) index.Position {
	history.Insert(x, ad, row)
	lists.Remove(x, l.publisher, ad.CID)
	return history.MarkFor(l.State, ad.CID, l.publisher).Position
}

func (l *list) moveCursor(_ *rows.Tx, ad cid.Cid) {
	history.MoveCursor(l.ownChain(), &l.opened().Reading, ad)
}

func (l *list) skip(x *rows.Tx, _ bool) *wire.Refusal {
	at := &l.opened().Reading
	ad := at.Blocked
	l.giveUp(x, ad, skipReason(at))
	recovery.Skipped(l.ownChain(), ad, false)
	l.moveCursor(x, ad)
	l.endWait(x, at)
	rebuild.NoteMoved(x, l.publisher, false)
	return nil
}

func (l *list) acceptAbandoned(ad cid.Cid) bool {
	doubted := lists.MayBeAbandoned(l.State, l.publisher, l.opened(), ad)
	if doubted {
		lists.AcceptAbandoned(l.opened())
	}
	return doubted
}

// describe leaves out announces, which concern only the live chain.
func (l *list) describe(open bool, _ index.Position) *wire.Publisher {
	p := &wire.Publisher{ID: l.publisher, Chain: *l.ownChain()}
	if row := l.opened(); row != nil {
		p.Barred, p.Goal.Cursor, p.Lists, p.Reading = policy.Barred(l.State, l.publisher, open), p.Cursor, []wire.OpenList{*row}, row.Reading
		p.Gap, p.Contact.Position = lists.Gap(l.State, l.publisher, l.owner), 1
	}
	return p
}
