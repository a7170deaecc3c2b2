package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
)

// An Action is what an Op does with its advertisement.
type Action uint8

const (
	// Apply gives the advertisement its effect.
	Apply Action = iota
	// Reuse is Apply for entries that this generation already has. The ledger checks that it does.
	Reuse
	// Supersede leaves the context alone, because a later advertisement removes it.
	Supersede
	// Reject records why the advertisement has no effect.
	Reject
	// Pass goes past an advertisement that is applied already.
	Pass
	// SkipMissing gives up an advertisement for good. It repeats the operator's skip in a rebuild or, with Continues, ends one at a block that can never be read.
	SkipMissing
	// Refill pays a Debt. Its Ad has only a provider, a context ID and entries.
	Refill
	// Defer puts the advertisement at the end of its provider's list, which is being read.
	Defer
	// Ignore takes a rebuild past another provider's advertisement.
	Ignore
	// Postpone is Apply for an advertisement whose entries are missing. They become a debt. It takes a standing order, or a notice.
	Postpone
)

// Changes reports whether the action lets its advertisement change the provider now.
func (a Action) Changes() bool { return a == Apply || a == Reuse || a == Supersede || a == Postpone }

// An Op is one advertisement, or one piece of a large one.
type Op struct {
	Action Action
	Ad     Ad
	// Reason says why, for Supersede and Postpone.
	Reason string
	// Run is 1 more than the index of the run that holds the op's entries, or 0.
	// Ops of one generation share a run.
	Run uint32
	// Hashes is how many the op brings, repeats included.
	Hashes uint64
	// Continues is set on every piece but the first.
	Continues bool
	// Resume is set on every piece but the last, and becomes Partial.Resume.
	Resume []byte
	// From is the Resume of the piece before, for Refill.
	From []byte
	// Debt is the Bookmark of the postponed entries that a Refill brings, or is empty.
	Debt string
	// Noticed means, for Postpone, that a later advertisement gives notice that the context is being replaced.
	Noticed bool
}

func (op *Op) code(c *coder) {
	number(c, &op.Action)
	op.Ad.code(c)
	text(c, &op.Reason)
	number(c, &op.Run)
	number(c, &op.Hashes)
	c.flag(&op.Continues)
	c.bytes(&op.Resume)
	c.bytes(&op.From)
	if c.has(seventhEncoding) {
		text(c, &op.Debt)
		c.flag(&op.Noticed)
	}
}

func (op *Op) lacksEntries() bool { return op.Action == Supersede || op.Action == Postpone }

// applyOps applies the step's ops, and moves its reading on.
func (a *Advance) applyOps(x *tx) *Refusal {
	reading := x.reading(a.Publisher)
	reading.Gap = a.Progress.Gap // for the rows of its ops
	for i := range a.Ops {
		if refusal := a.applyOp(x, reading, &a.Ops[i]); refusal != nil {
			refusal.Op = uint32(i)
			return refusal
		}
	}
	reading.Token, reading.Progress = a.To, a.Progress
	return nil
}

func (a *Advance) applyOp(x *tx, reading *Reading, op *Op) *Refusal {
	ch, ad := x.chain(a.Publisher), &op.Ad
	if op.Action == Refill && x.live == x.state && x.listOf == "" {
		return a.refill(x, op)
	}
	reason, refusal := a.checkOp(x, op)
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
	case Pass:
		x.pass(a.Publisher, ad)
	case Ignore:
		x.set(ignoredKey(ad.CID, a.Publisher))
	case SkipMissing:
		x.giveUpAd(a.Publisher, ad.CID, false, op.Reason)
	case Defer:
		x.enlist(a.Publisher, ad, "")
	case Reject:
		x.reject(a.Publisher, ad, reason)
	default:
		if refusal := a.change(x, reading, op); refusal != nil || op.Resume != nil {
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
func (a *Advance) checkOp(x *tx, op *Op) (reason string, _ *Refusal) {
	ad := &op.Ad
	if !ad.CID.Defined() || op.Action > Postpone || op.Action == Refill {
		return "", refuse(Invalid, "an op needs an advertisement and an action")
	} else if op.Action == Postpone && (ad.Remove || !ad.Entries.Defined() || op.Reason == "" || op.Resume != nil) {
		return "", refuse(Invalid, "an op that postpones needs entries and a reason")
	}
	if x.listOf != "" {
		if _, listed := x.onList(ad.CID, a.Publisher); !listed || ad.Provider != "" && ad.Provider != x.listOf || op.Action == Defer {
			return "", refuse(Outdated, "advertisement %s was taken off its list meanwhile", ad.CID)
		}
	} else if ch, most := x.chain(a.Publisher), x.quota(a.Publisher).Ads; ch.Ads-min(ch.Forgotten, ch.Ads) >= most {
		return "", refuse(OverLimit, "the publisher would pass its quota of %d advertisements", most)
	}
	due, reason := x.decide(a.Publisher, ad, a.Open)
	switch {
	case op.Action == SkipMissing && !x.skippedLive(ad) && (!op.Continues || x.reading(a.Publisher).Partial.Ad != ad.CID),
		op.Action == Postpone && !op.Noticed && !x.mayPostpone(a.Publisher, ad):
		return "", refuse(Outdated, "the order to skip advertisement %s was withdrawn meanwhile", ad.CID)
	case op.Action.Changes() && x.provider(ad.Provider).Refill.emptied():
		return "", refuse(Outdated, "the entries of provider %s are being dropped", ad.Provider)
	case op.Action == due, op.Action.Changes() && due == Apply, op.Action == SkipMissing && due.Changes():
		return reason, nil
	case op.Action == Defer && due == Apply && x.rebuild == nil: // its list has closed meanwhile, and opens again
		return reason, nil
	}
	return "", refuse(Outdated, "advertisement %s was applied meanwhile, or the policy for it has changed", ad.CID)
}

// decide returns what publisher's chain is to do with ad if its entries can be had, and the reason for a Reject.
func (s *state) decide(publisher peer.ID, ad *Ad, open bool) (Action, string) {
	if s.foreign(ad) && !s.rebuild.part(publisher).Goal.Replaces {
		return Ignore, ""
	}
	if row, done := s.applied(ad.CID); done && !s.repeats(publisher, &row) {
		return Pass, ""
	}
	l := s.openList(publisher, ad.Provider)
	switch reason := s.judge(publisher, ad, open); {
	case reason != "":
		return Reject, reason
	case s.foreign(ad), s.listOf == "" && (l != nil || s.otherListsPending(publisher, ad.Provider)):
		return Defer, ""
	case l != nil && l.overtakes(s.markFor(ad.CID, publisher)):
		return Reject, Overtaken
	case s.takenBack(ad):
		return Supersede, ""
	}
	return Apply, ""
}

func (x *tx) moveCursor(publisher peer.ID, ad cid.Cid) {
	reading, ch := x.reading(publisher), x.chain(publisher)
	if reading.Cursor, reading.Partial = ad, (Partial{}); ad == ch.Restart.Head {
		ch.Restart = restart{}
	}
	if x.listOf == "" && x.rebuild == nil {
		ch.AcceptedHead = cid.Undef
	}
}

// pass goes past an advertisement that some chain has applied.
func (x *tx) pass(publisher peer.ID, ad *Ad) {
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

func (x *tx) reject(publisher peer.ID, ad *Ad, reason string) {
	ch, final := x.chain(publisher), x.flaw(ad) != "" || reason == Overtaken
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
	ch.Rejections = Rejections{Count: ch.Rejections.Count + 1, Last: ad.CID, Provider: ad.Provider, Reason: reason, Time: x.now}
}

// change applies an advertisement that has been judged sound, or a piece of one.
func (a *Advance) change(x *tx, reading *Reading, op *Op) *Refusal {
	ad := &op.Ad
	if x.listOf != "" {
		if refusal := x.checkListTurn(a.Publisher, ad.CID); refusal != nil {
			return refusal
		}
	}
	if op.Continues && op.Action != Supersede && (reading.Partial.Ad != ad.CID || !x.resumable(reading.Partial)) {
		return refuse(Outdated, "the first pieces of advertisement %s were removed meanwhile", ad.CID)
	}
	sequence := x.sequenceOf(a.Publisher, ad.CID)
	firstOfRun, addrs := x.startsRun(op), x.provider(ad.Provider).Addrs
	p, refusal := x.effect(a.Publisher, op, sequence)
	if refusal == nil && firstOfRun {
		refusal = a.checkFilter(x, op)
	}
	if refusal != nil {
		return refusal
	}
	// These do not become the provider's last advertisement, but may change what /providers says of it.
	if (op.Resume != nil || op.lacksEntries()) && (ad.Extends && !op.Continues || !slices.Equal(addrs, p.Addrs)) {
		p.trimHistory(x.published, x.acknowledged)
		p.touch(x.at, x.now)
	}
	if op.Resume != nil {
		x.noteUnfinishedTurn(a.Publisher, p, ad)
		c, hashes := x.context(p.Number, ad.ContextID), op.Hashes
		if op.Continues {
			hashes += reading.Partial.Hashes
		}
		reading.Partial = Partial{ad.CID, op.Resume, ad.Provider, ad.ContextID, c.Generation, hashes}
		if op.Action == Apply {
			x.notePieces(ad, c, hashes)
		}
		if x.listOf == "" && x.rebuild == nil {
			x.mark(ad.CID, a.Publisher, mark{Kind: markQueued, Distance: max(a.Progress.Lag, 1) - 1})
		}
		return nil
	}
	if op.Action == Postpone {
		x.postpone(a.Publisher, p, ad, reading.Partial)
	}
	if !op.lacksEntries() {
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

func (x *tx) startsRun(op *Op) bool {
	return op.Run > 0 && int(op.Run) <= len(x.owners) && x.owners[op.Run-1] == nil
}

// checkFilter is for the first op of a run, once that has its context.
func (a *Advance) checkFilter(x *tx, op *Op) *Refusal {
	i, c := slices.IndexFunc(a.Filters, func(f Filter) bool { return f.Run == op.Run }), x.owners[op.Run-1]
	switch {
	case i < 0 || c == nil:
	case a.Filters[i].Relies != Token{} && a.Filters[i].Relies != c.Stamp:
		return refuse(Outdated, "the context of advertisement %s has changed since its repeats were dropped", op.Ad.CID)
	case a.Filters[i].Stamps:
		c.Stamp = a.To
	}
	return nil
}

// effect carries out an advertisement. Doing so again for a later piece changes only entries.
func (x *tx) effect(publisher peer.ID, op *Op, sequence uint64) (*provider, *Refusal) {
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
		p.Addrs, p.AddrsBy = fitAddrs(addrs, x.rules().Addrs), ad.CID
	}
	if ad.Extends && len(ad.ContextID) == 0 {
		p.Extended, p.ExtendedBy = x.extensionOf(ad).Providers, ad.CID
	}
	if op.Action == Supersede {
		return p, nil
	}
	return p, x.changeContext(p, op)
}

// extensionOf returns the extended providers that ad lists, as they are kept.
func (s *state) extensionOf(ad *Ad) Extension {
	e, _ := s.rules().fitExtension(ad)
	return s.withoutTakenBack(ad, e)
}
