package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// applyOps applies a step's ops to a reading, which has come this far, and moves it on.
func applyOps(x *tx, r reading_Reading, at *wire.Reading, a *wire.Advance) *wire.Refusal {
	history_BeginOps(at, a)
	for i := range a.Ops {
		if refusal := applyOp(x, r, at, a, &a.Ops[i]); refusal != nil {
			refusal.Op = uint32(i)
			return refusal
		}
	}
	history_EndOps(at, a)
	return nil
}

func applyOp(x *tx, r reading_Reading, at *wire.Reading, a *wire.Advance, op *wire.Op) *wire.Refusal {
	if op.Action == wire.Refetch {
		return r.refetch(x, a, op)
	}
	why, refusal := checkOp(x, r, at, op, a.Open)
	if refusal == nil {
		refusal = r.comeTo(x, op)
	}
	if refusal != nil {
		return refusal
	}
	x.noteCatchingUp(a.Publisher, op, why.reason)
	switch op.Action {
	case wire.Pass:
		r.pass(x, &op.Ad)
	case wire.Ignore:
		x.rebuild_Ignore(op.Ad.CID, a.Publisher)
	case wire.SkipMissing:
		r.giveUp(x, op.Ad.CID, op.Reason)
	case wire.Defer:
		x.enlist(a.Publisher, &op.Ad, "")
	case wire.Reject:
		r.reject(x, &op.Ad, why)
	default:
		if refusal := applyChange(x, r, at, a, op); refusal != nil || op.Resume != nil {
			return refusal
		}
	}
	r.moveCursor(x, op.Ad.CID)
	return nil
}

func incompleteOp() *wire.Refusal {
	return wire.Refuse(wire.Invalid, "an op needs an advertisement and an action")
}

// checkOp refuses an op that the state no longer calls for. Otherwise it returns why its advertisement is rejected, if it is.
func checkOp(x *tx, r reading_Reading, at *wire.Reading, op *wire.Op, open bool) (why rejection, _ *wire.Refusal) {
	ad := &op.Ad
	if !ad.CID.Defined() || op.Action > wire.Postpone {
		return why, incompleteOp()
	} else if op.Action == wire.Postpone && (ad.Remove || !ad.Entries.Defined() || op.Reason == "" || op.Resume != nil) {
		return why, wire.Refuse(wire.Invalid, "an op that postpones needs entries and a reason")
	}
	if refusal := r.admit(x, op); refusal != nil {
		return why, refusal
	}
	due, why := r.decide(ad, open)
	switch {
	case op.Action == wire.SkipMissing && !r.maySkip(ad) && (!op.Continues || at.Partial.Ad != ad.CID),
		op.Action == wire.Postpone && !op.Noticed && !r.mayPostpone(ad):
		return why, wire.Refuse(wire.Outdated, "the order to skip advertisement %s was withdrawn meanwhile", ad.CID)
	case op.Action.Changes() && x.provider(ad.Provider).Refill.emptied():
		return why, wire.Refuse(wire.Outdated, "the entries of provider %s are being dropped", ad.Provider)
	case op.Action == due, op.Action.Changes() && due == wire.Apply, op.Action == wire.SkipMissing && due.Changes(),
		op.Action == wire.Defer && due == wire.Apply && r.mayDefer():
		return why, nil
	}
	return why, wire.Refuse(wire.Outdated, "advertisement %s was applied meanwhile, or the policy for it has changed", ad.CID)
}

// checkSkips notes what an op shows about its providers' skips, and refuses a change that could undo what came after one.
// cause is for the refusal of a change that a provisional branch may not make.
func (b *base) checkSkips(x *tx, op *wire.Op, cause wire.Cause) *wire.Refusal {
	if x.trackPlace(b.publisher, op); !op.Action.Changes() {
		return nil
	}
	if refusal := x.inherited.CheckChange(x, b.publisher, &op.Ad, cause); refusal != nil {
		return refusal
	}
	return x.checkAfterSkip(b.publisher, &op.Ad)
}

// checkOrder does the same for the order of a provider's chains, which a restore may have lost. A draft has an order of its own.
func checkOrder(x *tx, r reading_Reading, op *wire.Op) *wire.Refusal {
	switch publisher := r.subject().publisher; {
	case op.Action == wire.Pass:
		x.recovery_NotePassed(publisher, &op.Ad)
	case op.Action.Changes():
		return x.checkAfterRestore(publisher, &op.Ad, r.sequenceOf(op.Ad.CID))
	}
	return nil
}

// rejectForGood marks an advertisement that no change of policy would admit.
func (b *base) rejectForGood(x *tx, ad *wire.Ad, why rejection, sequence uint64) {
	kind := markInvalid
	if why.kind == wasOvertaken {
		kind = markRejected
		lists_NoteGap(b.ownChain())
	}
	x.markAt(ad.CID, b.publisher, sequence, mark{Kind: kind, Reason: why.reason})
	x.lists_CountRejection(b.ownChain(), ad, why.reason)
}

// applyChange applies an advertisement that has been judged sound, or a piece of one.
func applyChange(x *tx, r reading_Reading, at *wire.Reading, a *wire.Advance, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	if op.Continues && op.Action != wire.Supersede && (at.Partial.Ad != ad.CID || !x.resumable(at.Partial)) {
		return wire.Refuse(wire.Outdated, "the first pieces of advertisement %s were removed meanwhile", ad.CID)
	}
	p, sequence := x.editProvider(ad.Provider), r.sequenceOf(ad.CID)
	firstOfRun, addrs := x.startsRun(op), p.Addrs
	refusal := effect(x, a.Publisher, p, op, sequence)
	if refusal == nil && firstOfRun {
		refusal = x.checkFilter(a, op)
	}
	if refusal != nil {
		return refusal
	}
	if (op.Resume != nil || op.LacksEntries()) && (ad.Extends && !op.Continues || !slices.Equal(addrs, p.Addrs)) {
		x.noteRelisted(p)
	}
	switch {
	case op.Resume != nil:
		r.notePiece(x, ad, a.Progress.Lag)
		x.noteUnfinishedTurn(a.Publisher, p, ad)
		c := x.context(p.Number, ad.ContextID)
		if hashes := history_NotePiece(at, op, c.Generation); op.Action == wire.Apply {
			x.notePieces(ad, c, hashes)
		}
		return nil
	case op.Action == wire.Postpone:
		x.postpone(p, ad, at.Partial)
		recovery_Skipped(x.chain(a.Publisher), ad.CID, true)
	case op.Action != wire.Supersede:
		if refusal := x.noteLast(p, ad.CID); refusal != nil {
			return refusal
		}
	}
	row := x.history_NewRow(a.Publisher, p, op, sequence, at.Gap)
	x.history_Record(p, op, row, sequence, r.place(x, ad, row))
	return nil
}

// effect carries out an advertisement. Doing so again for a later piece changes only entries.
func effect(x *tx, publisher peer.ID, p *provider, op *wire.Op, sequence uint64) *wire.Refusal {
	ad := &op.Ad
	if p.Number == 0 {
		x.content_Begin(p)
		history_NoteNewProvider(p)
		x.holdBack(ad.Provider)
	}
	x.noteRetraction(publisher, p, ad, sequence)
	if x.content_UpdateProvider(p, ad); op.Action == wire.Supersede {
		return nil
	}
	c := x.editContext(ad.Provider, ad.ContextID)
	if ad.Remove {
		x.cancelDebts(ad.Provider, c)
		x.content_Remove(p, c)
		return nil
	}
	refusal := x.content_Update(p, c, op)
	if refusal == nil && op.EndsEntries() {
		x.pay(ad.Provider, c, ad.Entries)
	}
	return refusal
}
