package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// applyOps applies the step's ops, and moves its reading on.
func applyOps(a *wire.Advance, x *tx) *wire.Refusal {
	reading := x.reading(a.Publisher)
	reading.Gap = a.Progress.Gap // for the rows of its ops
	for i := range a.Ops {
		if refusal := applyOp(a, x, reading, &a.Ops[i]); refusal != nil {
			refusal.Op = uint32(i)
			return refusal
		}
	}
	reading.Token, reading.Progress = a.To, a.Progress
	return nil
}

func applyOp(a *wire.Advance, x *tx, reading *wire.Reading, op *wire.Op) *wire.Refusal {
	ch, ad := x.chain(a.Publisher), &op.Ad
	if op.Action == wire.Refetch && x.live == x.state && x.listOf == "" {
		return refetch(a, x, op)
	}
	reason, refusal := checkOp(a, x, op)
	if refusal == nil {
		refusal = x.checkHarmless(a.Publisher, op)
	}
	if refusal != nil {
		return refusal
	}
	// An invalid or missing advertisement may lack all its fields.
	if ad.Provider != "" || ad.Previous.Defined() {
		x.goOnFrom(a.Publisher, ad.Previous)
	}
	if x.noteCatchingUp(a.Publisher, op, reason); x.rebuild != nil {
		draft{x.state}.notePlace(a.Publisher, ad.CID)
	}
	switch op.Action {
	case wire.Pass:
		x.pass(a.Publisher, ad)
	case wire.Ignore:
		x.set(ignoredKey(ad.CID, a.Publisher))
	case wire.SkipMissing:
		x.giveUpAd(a.Publisher, ad.CID, false, op.Reason)
	case wire.Defer:
		x.enlist(a.Publisher, ad, "")
	case wire.Reject:
		x.reject(a.Publisher, ad, reason)
	default:
		if refusal := applyChange(a, x, reading, op); refusal != nil || op.Resume != nil {
			return refusal
		}
	}
	if x.moveCursor(a.Publisher, ad.CID); x.listOf == "" {
		ch.Walked, ch.Ads = true, ch.Ads+1
	}
	return nil
}

// goOnFrom notes a new branch, if the live chain's next advertisement does not follow its cursor.
func (x *tx) goOnFrom(publisher peer.ID, previous cid.Cid) {
	if ch := x.chain(publisher); x.listOf == "" && x.rebuild == nil && ch.Cursor.Defined() && previous != ch.Cursor {
		ch.Branched = ch.Sequence
		x.abandonAfter(publisher, previous)
	}
}

// checkOp refuses an op that the state no longer calls for. Otherwise it returns why its advertisement is rejected, if it is.
func checkOp(a *wire.Advance, x *tx, op *wire.Op) (reason string, _ *wire.Refusal) {
	ad := &op.Ad
	if !ad.CID.Defined() || op.Action > wire.Postpone || op.Action == wire.Refetch {
		return "", wire.Refuse(wire.Invalid, "an op needs an advertisement and an action")
	} else if op.Action == wire.Postpone && (ad.Remove || !ad.Entries.Defined() || op.Reason == "" || op.Resume != nil) {
		return "", wire.Refuse(wire.Invalid, "an op that postpones needs entries and a reason")
	}
	if x.listOf != "" {
		if _, listed := x.onList(ad.CID, a.Publisher); !listed || ad.Provider != "" && ad.Provider != x.listOf || op.Action == wire.Defer {
			return "", wire.Refuse(wire.Outdated, "advertisement %s was taken off its list meanwhile", ad.CID)
		}
	} else if ch, most := x.chain(a.Publisher), x.quota(a.Publisher).Ads; ch.Ads-min(ch.Forgotten, ch.Ads) >= most {
		return "", wire.Refuse(wire.OverLimit, "the publisher would pass its quota of %d advertisements", most)
	}
	due, reason := x.decide(a.Publisher, ad, a.Open)
	switch {
	case op.Action == wire.SkipMissing && !x.skippedLive(ad) && (!op.Continues || x.reading(a.Publisher).Partial.Ad != ad.CID),
		op.Action == wire.Postpone && !op.Noticed && !x.mayPostpone(a.Publisher, ad):
		return "", wire.Refuse(wire.Outdated, "the order to skip advertisement %s was withdrawn meanwhile", ad.CID)
	case op.Action.Changes() && x.provider(ad.Provider).Refill.emptied():
		return "", wire.Refuse(wire.Outdated, "the entries of provider %s are being dropped", ad.Provider)
	case op.Action == due, op.Action.Changes() && due == wire.Apply, op.Action == wire.SkipMissing && due.Changes():
		return reason, nil
	case op.Action == wire.Defer && due == wire.Apply && x.rebuild == nil: // its list has closed meanwhile, and opens again
		return reason, nil
	}
	return "", wire.Refuse(wire.Outdated, "advertisement %s was applied meanwhile, or the policy for it has changed", ad.CID)
}

// decide returns what publisher's chain is to do with ad if its entries can be had, and the reason for a Reject.
func (s *state) decide(publisher peer.ID, ad *wire.Ad, open bool) (wire.Action, string) {
	if s.foreign(ad) && !s.rebuild.part(publisher).Goal.Replaces {
		return wire.Ignore, ""
	}
	if row, done := s.applied(ad.CID); done && !s.repeats(publisher, &row) {
		return wire.Pass, ""
	}
	l := s.openList(publisher, ad.Provider)
	switch reason := s.judge(publisher, ad, open); {
	case reason != "":
		return wire.Reject, reason
	case s.foreign(ad), s.listOf == "" && (l != nil || s.otherListsPending(publisher, ad.Provider)):
		return wire.Defer, ""
	case l != nil && overtakes(l, s.markFor(ad.CID, publisher)):
		return wire.Reject, wire.Overtaken
	case s.takenBack(ad):
		return wire.Supersede, ""
	}
	return wire.Apply, ""
}

func (x *tx) moveCursor(publisher peer.ID, ad cid.Cid) {
	reading, ch := x.reading(publisher), x.chain(publisher)
	if reading.Cursor, reading.Partial = ad, (wire.Partial{}); ad == ch.Restart.Head {
		ch.Restart = wire.Restart{}
	}
	if x.listOf == "" && x.rebuild == nil {
		ch.AcceptedHead = cid.Undef
	}
}

// pass goes past an advertisement that some chain has applied.
func (x *tx) pass(publisher peer.ID, ad *wire.Ad) {
	row, _ := x.applied(ad.CID)
	if ch := x.chain(publisher); x.listOf != "" {
		m, _ := x.markOf(ad.CID, publisher)
		x.uncountRejection(publisher, ad.CID, &m)
	} else if x.emptyList(publisher, row.Provider); ad.Previous.Defined() && ad.Previous == ch.Tip && row.Publisher != publisher {
		ch.Tip = cid.Undef
	}
}

// giveUpAd marks an advertisement as skipped. If it is missing itself, so are all between it and the cursor.
func (x *tx) giveUpAd(publisher peer.ID, ad cid.Cid, missing bool, reason string) {
	ch := x.chain(publisher)
	if x.listOf != "" {
		x.delist(publisher, ad)
	} else if missing {
		ch.Blind, ch.BlindStart, ch.MissedAt = ch.Sequence+1, ch.BlindStart || !ch.Cursor.Defined(), x.at
		ch.Missed = ad
		x.readListsAgain(publisher) // The chain may have forked there.
	}
	ch.Skips++
	x.mark(ad, publisher, mark{Kind: markSkipped, Reason: reason})
}

func (x *tx) reject(publisher peer.ID, ad *wire.Ad, reason string) {
	ch, final := x.chain(publisher), x.flaw(ad) != "" || reason == wire.Overtaken
	if x.listOf != "" && !final {
		return // it stays on its list
	} else if x.listOf != "" {
		x.delist(publisher, ad.CID)
	}
	switch {
	case x.flaw(ad) != "":
		x.mark(ad.CID, publisher, mark{Kind: markInvalid, Reason: reason})
	case final:
		ch.Gaps = true
		x.mark(ad.CID, publisher, mark{Kind: markRejected, Reason: reason})
	default:
		x.enlist(publisher, ad, reason)
	}
	ch.Rejections = wire.Rejections{Count: ch.Rejections.Count + 1, Last: ad.CID, Provider: ad.Provider, Reason: reason, Time: x.now}
}

// applyChange applies an advertisement that has been judged sound, or a piece of one.
func applyChange(a *wire.Advance, x *tx, reading *wire.Reading, op *wire.Op) *wire.Refusal {
	ad := &op.Ad
	if x.listOf != "" {
		if refusal := x.checkListTurn(a.Publisher, ad.CID); refusal != nil {
			return refusal
		}
	}
	if op.Continues && op.Action != wire.Supersede && (reading.Partial.Ad != ad.CID || !x.resumable(reading.Partial)) {
		return wire.Refuse(wire.Outdated, "the first pieces of advertisement %s were removed meanwhile", ad.CID)
	}
	sequence := x.sequenceOf(a.Publisher, ad.CID)
	firstOfRun, addrs := x.startsRun(op), x.provider(ad.Provider).Addrs
	p, refusal := x.effect(a.Publisher, op, sequence)
	if refusal == nil && firstOfRun {
		refusal = checkFilter(a, x, op)
	}
	if refusal != nil {
		return refusal
	}
	// These do not become the provider's last advertisement, but may change what /providers says of it.
	if (op.Resume != nil || op.LacksEntries()) && (ad.Extends && !op.Continues || !slices.Equal(addrs, p.Addrs)) {
		p.trimHistory(x.published, x.acknowledged)
		p.touch(x.at, x.now)
	}
	if op.Resume != nil {
		x.noteUnfinishedTurn(a.Publisher, p, ad)
		c, hashes := x.context(p.Number, ad.ContextID), op.Hashes
		if op.Continues {
			hashes += reading.Partial.Hashes
		}
		reading.Partial = wire.Partial{Ad: ad.CID, Resume: op.Resume, Provider: ad.Provider, ContextID: ad.ContextID, Generation: c.Generation, Hashes: hashes}
		if op.Action == wire.Apply {
			x.notePieces(ad, c, hashes)
		}
		if x.listOf == "" && x.rebuild == nil {
			x.mark(ad.CID, a.Publisher, mark{Kind: markQueued, Distance: max(a.Progress.Lag, 1) - 1})
		}
		return nil
	}
	if op.Action == wire.Postpone {
		x.postpone(a.Publisher, p, ad, reading.Partial)
	}
	if !op.LacksEntries() {
		p.trimHistory(x.published, x.acknowledged)
		if refusal := p.note(ad.CID, x.at, x.now, x.rules().History); refusal != nil {
			return refusal
		}
	}
	x.recordApplied(a.Publisher, p, op, sequence)
	return nil
}

// sequenceOf returns the Sequence that the next advertisement of a reading gets. A listed one keeps its place in the chain.
func (s *state) sequenceOf(publisher peer.ID, ad cid.Cid) uint64 {
	if s.listOf != "" {
		return s.markFor(ad, publisher).Sequence
	}
	return s.chain(publisher).Sequence + 1
}

func (x *tx) startsRun(op *wire.Op) bool {
	return op.Run > 0 && int(op.Run) <= len(x.owners) && x.owners[op.Run-1] == nil
}

// checkFilter is for the first op of a run, once that has its context.
func checkFilter(a *wire.Advance, x *tx, op *wire.Op) *wire.Refusal {
	i, c := slices.IndexFunc(a.Filters, func(f wire.Filter) bool { return f.Run == op.Run }), x.owners[op.Run-1]
	switch {
	case i < 0 || c == nil:
	case a.Filters[i].Relies != wire.Token{} && a.Filters[i].Relies != c.Stamp:
		return wire.Refuse(wire.Outdated, "the context of advertisement %s has changed since its repeats were dropped", op.Ad.CID)
	case a.Filters[i].Stamps:
		c.Stamp = a.To
	}
	return nil
}

// effect carries out an advertisement. Doing so again for a later piece changes only entries.
func (x *tx) effect(publisher peer.ID, op *wire.Op, sequence uint64) (*provider, *wire.Refusal) {
	ad := &op.Ad
	p := x.editProvider(ad.Provider)
	if p.Number == 0 {
		x.global.LastProvider++
		p.Number, p.Draft, p.Lacking = x.global.LastProvider, x.rebuild != nil, lackingContexts{Known: true}
		x.holdBack(ad.Provider)
	}
	x.noteRetraction(publisher, p, ad, sequence)
	p.Publisher, p.Hidden = publisher, false
	addrs := ad.Addrs
	if !slices.Equal(addrs, p.Addrs) { // they rarely change, and parsing them takes microseconds
		addrs = address.Dialable(addrs)
	}
	if len(addrs) > 0 {
		p.Addrs, p.AddrsBy = wire.FitAddrs(addrs, x.rules().Addrs), ad.CID
	}
	if ad.Extends && len(ad.ContextID) == 0 {
		p.Extended, p.ExtendedBy = x.extensionOf(ad).Providers, ad.CID
	}
	if op.Action == wire.Supersede {
		return p, nil
	}
	return p, x.changeContext(p, op)
}

// extensionOf returns the extended providers that ad lists, as they are kept.
func (s *state) extensionOf(ad *wire.Ad) wire.Extension {
	e, _ := s.rules().FitExtension(ad)
	return s.withoutTakenBack(ad, e)
}
