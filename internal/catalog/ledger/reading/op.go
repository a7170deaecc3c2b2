package reading

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// applyOps applies a step's ops to a reading, which has come this far, and moves it on.
func applyOps(x *rows.Tx, r Reading, at *wire.Reading, a *wire.Advance) *wire.Refusal {
	history.BeginOps(at, a)
	for i := range a.Ops {
		if refusal := applyOp(x, r, at, a, &a.Ops[i]); refusal != nil {
			refusal.Op = uint32(i)
			return refusal
		}
	}
	history.EndOps(at, a)
	if x.Rebuild == nil && x.Under(version.Eighth) {
		reviewChanged(x, a.Ops)
	}
	return nil
}

// reviewChanged hides or shows the providers that some ops have changed. Those may have come from a mirror, while the publisher is silent.
func reviewChanged(x *rows.Tx, ops []wire.Op) {
	var last peer.ID
	for i := range ops {
		if op := &ops[i]; op.Action.Changes() && op.Ad.Provider != last {
			last = op.Ad.Provider
			presence.Review(x, last)
		}
	}
}

func applyOp(x *rows.Tx, r Reading, at *wire.Reading, a *wire.Advance, op *wire.Op) *wire.Refusal {
	if op.Action == wire.Refetch {
		return r.refetch(x, a, op)
	}
	why, refusal := checkOp(x, r, at, op, a.Open)
	if refusal == nil {
		refusal = checkHosted(x, r, op, why)
	}
	if refusal == nil {
		refusal = r.comeTo(x, op)
	}
	if refusal != nil {
		return refusal
	}
	recovery.NoteCatchingUp(x, a.Publisher, op, why.reason)
	switch op.Action {
	case wire.Pass:
		r.pass(x, &op.Ad)
	case wire.Ignore:
		rebuild.Ignore(x, op.Ad.CID, a.Publisher)
	case wire.SkipMissing:
		r.giveUp(x, op.Ad.CID, op.Reason)
	case wire.Defer:
		lists.Add(x, a.Publisher, &op.Ad, "")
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
func checkOp(x *rows.Tx, r Reading, at *wire.Reading, op *wire.Op, open bool) (why rejection, _ *wire.Refusal) {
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
	case op.Action.Changes() && x.Provider(ad.Provider).Refetch.Emptied():
		return why, wire.Refuse(wire.Outdated, "the entries of provider %s are being dropped", ad.Provider)
	case op.Action == due, op.Action.Changes() && due == wire.Apply, op.Action == wire.SkipMissing && due.Changes(),
		op.Action == wire.Defer && due == wire.Apply && r.mayDefer():
		return why, nil
	}
	return why, wire.Refuse(wire.Outdated, "advertisement %s was applied meanwhile, or the policy for it has changed", ad.CID)
}

// checkSkips notes what an op shows about its providers' skips, and refuses a change that could undo what came after one.
// cause is for the refusal of a change that a provisional branch may not make.
func (b *base) checkSkips(x *rows.Tx, op *wire.Op, cause wire.Cause) *wire.Refusal {
	history.TrackSkips(x, b.publisher, op)
	if !op.Action.Changes() {
		return nil
	}
	if refusal := x.Inherited.CheckChange(x, b.publisher, &op.Ad, cause); refusal != nil {
		return refusal
	}
	return history.CheckAfterSkip(x, b.publisher, &op.Ad)
}

// CheckOrder does the same for the order of a provider's chains, which a restore may have lost. A draft has a command of its own.
func checkOrder(x *rows.Tx, r Reading, op *wire.Op) *wire.Refusal {
	switch publisher := r.subject().publisher; {
	case op.Action == wire.Pass:
		recovery.NotePassed(x, publisher, &op.Ad)
	case op.Action.Changes():
		return recovery.CheckOrder(x, publisher, &op.Ad, r.sequenceOf(op.Ad.CID))
	}
	return nil
}

// rejectForGood marks an advertisement that no change of policy would admit.
func (b *base) rejectForGood(x *rows.Tx, ad *wire.Ad, why rejection, sequence uint64) {
	kind := history.Invalid
	if why.kind == wasOvertaken {
		kind = history.Rejected
		lists.NoteGap(b.ownChain())
	}
	history.SetMarkAt(x, ad.CID, b.publisher, sequence, history.Mark{Kind: kind, Reason: why.reason})
	lists.CountRejection(x, b.ownChain(), ad, why.reason)
}

// applyChange applies an advertisement that has been judged sound, or a piece of one.
func applyChange(x *rows.Tx, r Reading, at *wire.Reading, a *wire.Advance, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	if op.Continues && op.Action != wire.Supersede && (at.Partial.Ad != ad.CID || !history.Resumable(x.State, at.Partial)) {
		return wire.Refuse(wire.Outdated, "the first pieces of advertisement %s were removed meanwhile", ad.CID)
	}
	p, sequence := x.EditProvider(ad.Provider), r.sequenceOf(ad.CID)
	firstOfRun, addrs := content.StartsRun(x, op), p.Addrs
	refusal := effect(x, a.Publisher, p, op, sequence)
	if refusal == nil && firstOfRun {
		refusal = content.CheckFilter(x, a, op)
	}
	if refusal != nil {
		return refusal
	}
	if (op.Resume != nil || op.LacksEntries()) && (ad.Extends && !op.Continues || !slices.Equal(addrs, p.Addrs)) {
		content.NoteRelisted(x, p)
	}
	switch {
	case op.Resume != nil:
		r.notePiece(x, ad, a.Progress.Lag)
		history.NoteUnfinishedTurn(x, a.Publisher, p, ad)
		c := x.Context(p.Number, ad.ContextID)
		if hashes := history.NotePiece(at, op, c.Generation); op.Action == wire.Apply {
			refetch.NotePieces(x, ad, c, hashes)
		}
		return nil
	case op.Action == wire.Postpone:
		refetch.Postpone(x, p, ad, at.Partial)
		recovery.Skipped(x.Chain(a.Publisher), ad.CID, true)
	case op.Action != wire.Supersede:
		if refusal := content.NoteLast(x, p, ad.CID); refusal != nil {
			return refusal
		}
	}
	row := history.NewRow(x, a.Publisher, p, op, sequence, at.Gap)
	history.Record(x, p, op, row, sequence, r.place(x, ad, row))
	return nil
}

// effect carries out an advertisement. Doing so again for a later piece changes only entries.
func effect(x *rows.Tx, publisher peer.ID, p *rows.Provider, op *wire.Op, sequence uint64) *wire.Refusal {
	ad := &op.Ad
	if p.Number == 0 {
		content.Begin(x, p)
		history.NoteNewProvider(p)
		recovery.HoldBack(x, ad.Provider)
	}
	history.NoteSpeaker(x, publisher, p, ad, sequence)
	content.UpdateProvider(x, p, ad)
	if op.Action == wire.Supersede {
		return nil
	}
	c := x.EditContext(ad.Provider, ad.ContextID)
	if ad.Remove {
		refetch.CancelDebts(x, ad.Provider, c)
		history.NoteRemoved(x, publisher, p, c, sequence)
		content.Remove(x, p, c)
		return nil
	}
	refusal := content.Update(x, p, c, op)
	if refusal == nil && op.EndsEntries() {
		refetch.Pay(x, ad.Provider, c, ad.Entries)
	}
	return refusal
}
