package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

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
func (l *list) opened() *wire.OpenList { return l.openList(l.publisher, l.owner) }

func (l *list) edit(x *tx) *wire.Reading {
	x.editChain(l.publisher)
	if row := x.lists_Edit(l.publisher, l.owner); row != nil {
		return &row.Reading
	}
	return nil
}

func (l *list) advance(x *tx, a *wire.Advance) *wire.Refusal {
	row := l.opened()
	dropPassed(x, a, row)
	if refusal := applyOps(x, l, &row.Reading, a); refusal != nil {
		return refusal
	}
	if len(a.Ops) > 0 || a.AtHead {
		x.wakeOtherLists(l.publisher, l.owner)
	}
	if a.AtHead && x.lists_EndPass(l.publisher, row, a.Through) {
		if ch := l.ownChain(); ch.Rejections.Count == 0 {
			recovery_NoRejections(ch)
		}
		x.noteCaughtUp(l.owner)
	}
	return nil
}

func (l *list) decide(ad *wire.Ad, open bool) (wire.Action, rejection) {
	action, why := l.decideAlone(ad, open)
	if row := l.openList(l.publisher, ad.Provider); action == wire.Apply && row != nil && overtakes(row, l.markFor(ad.CID, l.publisher)) {
		return wire.Reject, overtakenAd
	}
	return action, why
}

func (l *list) verdict(ad *wire.Ad, open bool) *wire.Verdict {
	v, _, _ := l.beginVerdict(ad)
	_, listed := l.onList(ad.CID, l.publisher)
	if v.Done = !listed; listed {
		endVerdict(l, v, ad, open)
	}
	return v
}

func (l *list) sequenceOf(ad cid.Cid) uint64 { return l.markFor(ad, l.publisher).Sequence }

func (l *list) admit(_ *tx, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	if _, listed := l.onList(ad.CID, l.publisher); !listed || ad.Provider != "" && ad.Provider != l.owner || op.Action == wire.Defer {
		return wire.Refuse(wire.Outdated, "advertisement %s was taken off its list meanwhile", ad.CID)
	}
	return nil
}

func (l *list) comeTo(x *tx, op *wire.Op) *wire.Refusal {
	if op.Action.Changes() && x.mayBeAbandoned(l.publisher, l.opened(), op.Ad.CID) {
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
	return x.checkListTurn(l.publisher, l.owner, op.Ad.CID)
}

func (l *list) pass(x *tx, ad *wire.Ad) { x.uncountRejection(l.publisher, ad.CID) }

func (l *list) giveUp(x *tx, ad cid.Cid, reason string) {
	x.delist(l.publisher, ad)
	x.history_NoteSkipped(l.publisher, ad, l.sequenceOf(ad), reason)
}

// reject leaves an advertisement on the list if it still lacks a permission.
func (l *list) reject(x *tx, ad *wire.Ad, why rejection) {
	if why.kind != forbidden {
		x.delist(l.publisher, ad.CID)
		l.rejectForGood(x, ad, why, l.sequenceOf(ad.CID))
	}
}

// notePiece leaves the advertisement's mark alone, since that keeps it on the list.
func (*list) notePiece(*tx, *wire.Ad, uint64) {}

func (l *list) place(x *tx, ad *wire.Ad, row *applied) index.Position {
	x.history_Insert(ad, row)
	x.delist(l.publisher, ad.CID)
	return l.markFor(ad.CID, l.publisher).Position
}

func (l *list) moveCursor(_ *tx, ad cid.Cid) {
	history_MoveCursor(l.ownChain(), &l.opened().Reading, ad)
}

func (l *list) skip(x *tx, _ bool) *wire.Refusal {
	at := &l.opened().Reading
	ad := at.Blocked
	l.giveUp(x, ad, skipReason(at))
	recovery_Skipped(l.ownChain(), ad, false)
	l.moveCursor(x, ad)
	l.endWait(x, at)
	x.noteMoved(l.publisher, false)
	return nil
}

func (l *list) acceptAbandoned(ad cid.Cid) bool {
	doubted := l.mayBeAbandoned(l.publisher, l.opened(), ad)
	if doubted {
		lists_AcceptAbandoned(l.opened())
	}
	return doubted
}

// describe leaves out announces, which concern only the live chain.
func (l *list) describe(open bool, _ index.Position) *wire.Publisher {
	p := &wire.Publisher{ID: l.publisher, Chain: *l.ownChain()}
	if row := l.opened(); row != nil {
		p.Barred, p.Goal.Cursor, p.Lists, p.Reading = l.barred(l.publisher, open), p.Cursor, []wire.OpenList{*row}, row.Reading
		p.Gap, p.Contact.Position = l.listGap(l.publisher, l.owner), 1
	}
	return p
}
