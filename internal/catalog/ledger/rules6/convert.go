package rules6

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/legacy"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// Up to version 4 of the rules, a chain could be rewound, and read again into live state. This file is all that today's ledger
// knows of that. It converts a table once, when the log starts version 5, and package legacy has first brought it to version 4.
// It writes every chain and provider again. Other rows are too many, and are read in their old encodings until they next change.

// An oldChain is what a chain of an earlier release has beyond today's fields.
type oldChain struct {
	// Rewound was set until the chain had reached its head again.
	Rewound bool
	// Former was its tip before a provider was erased, until it had passed that again.
	Former cid.Cid
	// Restarted, or else Harmless, was its first Sequence since then. Restarted means that it had taken something back.
	Restarted, Harmless uint64
	// Left and LeftTip were its cursor and tip before a wider policy made it start again.
	Left, LeftTip cid.Cid
	// Continued means that another chain had gone on from it.
	Continued bool
	// It had yet to pass other providers' rows after Reached, up to Unreached.
	Reached, Unreached uint64
	// Rank is when it had first applied the last advertisement that it has read again, or 0.
	Rank index.Position
	// SkippedAt is when it last skipped an advertisement.
	SkippedAt index.Position
}

// unknownTip is the Former of a chain whose tip release 92966d8 did not keep. No advertisement has this CID, so no head leads through it.
var unknownTip = cid.MustParse("bafkqaaa")

// TipUnknown reports whether the chain's old heads cannot be told from its newest, because release 92966d8 made it start again.
func (ch *Chain) TipUnknown() bool { return ch.Cursor == unknownTip }

// readOld decodes a chain of an earlier release, and returns its cursor to the furthest advertisement that it names.
func (ch *Chain) readOld(c *coder) {
	old := new(oldChain)
	ch.Reading.code(c)
	number(c, &ch.Ads)
	number(c, &ch.Drained)
	number(c, &ch.Epoch)
	c.flag(&old.Rewound)
	c.flag(&ch.Gaps)
	if c.has(secondEncoding) {
		ch.Rejections.code(c)
		c.skipNumbers(1)
		number(c, &ch.Sequence)
		c.cid(&ch.Tip)
		number(c, &ch.Horizon)
		c.flag(&ch.Retracts)
		number(c, &old.Restarted)
		number(c, &old.Harmless)
		c.cid(&old.Former)
		number(c, &ch.Branched)
		c.flag(&ch.Walked)
	}
	if c.has(fourthEncoding) {
		c.skipNumbers(1)
		number(c, &ch.Blind)
		c.flag(&ch.BlindStart)
		number(c, &ch.Opened)
		ch.CatchUp.code(c)
		c.cid(&old.Left)
		c.cid(&old.LeftTip)
		c.skipNumbers(1)
		number(c, &ch.Skips)
		number(c, &old.SkippedAt)
		number(c, &ch.Restart.At)
		number(c, &old.Rank)
		c.flag(&old.Continued)
		number(c, &old.Reached)
		number(c, &old.Unreached)
		number(c, &ch.Inherited)
	}
	ch.old, ch.OldRejections, ch.Erased = old, ch.Gaps, old.Restarted > 0
	switch {
	case old.Left.Defined():
		ch.jumpTo(old.Left, old.LeftTip)
		old.Rewound = false
	case ch.Restart.At != 0 && old.Former.Defined():
		ch.Restart.Head, old.Former, old.Rewound = old.Former, cid.Undef, false
	case !ch.Walked && !ch.Head.Defined():
		old.Former = cid.Undef // it has served nothing, and had been given another's
	case old.Former.Defined():
		ch.jumpTo(old.Former, old.Former)
	}
	if !ch.restarting() {
		ch.Restart = restart{}
	}
}

func (ch *Chain) jumpTo(cursor, tip cid.Cid) {
	ch.Cursor, ch.Tip, ch.Partial, ch.Walked = cursor, tip, Partial{}, true
	ch.Lag, ch.Gap, ch.Waiting, ch.Blocked, ch.Walking = 0, Gap{}, "", cid.Undef, false
}

// An oldProvider is what a provider of an earlier release has beyond today's fields.
type oldProvider struct {
	// Unread are the publishers that had yet to be read again since it was erased, in order.
	Unread []peer.ID
	// ErasedAt is 0 unless release f9691e9 has erased it.
	ErasedAt index.Position
}

// readOld decodes a provider of an earlier release.
func (p *provider) readOld(c *coder) {
	p.old = new(oldProvider)
	p.listing.code(c)
	text(c, &p.Publisher)
	p.usage.code(c)
	list(c, &p.History, record)
	c.time(&p.Clock)
	if c.has(secondEncoding) {
		number(c, &p.HiddenAt)
		number(c, &p.Handover)
		list(c, (*[]class)(&p.Classes), record)
		list(c, (*[]uint64)(&p.Recent), number)
		text(c, &p.Signer)
		p.Sampled.code(c)
	}
	if !c.has(fourthEncoding) {
		return
	}
	r := &p.Refill
	c.flag(&r.Restored)
	number(c, &r.Stage) // a flag, and 1 is dropping
	text(c, &r.Link)
	c.flag(&r.Unsent)
	number(c, &r.Owed)
	c.flag(&r.Behind)
	list(c, &r.Lacking, text)
	c.flag(&r.GivenUp)
	number(c, &r.WholeAt)
	list(c, &p.Furthest, record)
	list(c, &p.old.Unread, text)
	c.cid(&p.AddrsBy)
	c.cid(&p.ExtendedBy)
	c.skipNumbers(1)
	number(c, &p.old.ErasedAt)
	text(c, &p.CaughtUpBy)
	c.flag(&p.Opaque)
	c.skipNumbers(4)
	c.flag(&p.Merged)
	number(c, &p.UnclassedBytes)
}

// convert brings a table that is under the rules of an earlier release to today's.
func convert(t table.Writer, rules *RuleSet) error {
	if newState(t).rules().Version < legacy.Version {
		if err := legacy.Adopt(t, legacy.LastRules().Encode()); err != nil {
			return err
		}
	}
	x := restoring(t)
	x.inForce = rules
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		x.global.Contexts += x.provider(peer.ID(id)).Contexts
		x.convertRefill(peer.ID(id))
		x.guardEarlierSkips(peer.ID(id))
		if p := x.editProvider(peer.ID(id)); p.Opaque { // its classes may hide protocols
			p.Merged = true
			x.global.Refresh.restart(x.at)
		}
		return true
	})
	x.global.Sizing = sizing{Pending: x.global.Contexts > 0, Upgrade: true}
	unfinished := map[peer.ID]bool{}
	var providers []peer.ID
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		for _, id := range x.convertChain(peer.ID(publisher)) {
			if x.chain(peer.ID(publisher)).Guess.Defined() {
				x.editProvider(id).Guessed = append(x.provider(id).Guessed, peer.ID(publisher))
			}
			if !unfinished[id] {
				unfinished[id], providers = true, append(providers, id)
			}
		}
		return true
	})
	for _, id := range providers {
		x.finishErasure(id)
	}
	x.commit()
	return nil
}

// convertRefill leaves an unfinished refill as it is, and has its contexts put in order.
func (x *tx) convertRefill(id peer.ID) {
	p := x.editProvider(id)
	p.TookTurns = len(p.Furthest)+len(x.oldOf(id).Unread) > 1 // for all that is known
	r := &p.Refill
	if r.Stage == dropping && r.Link != "" { // of the first context that it had not finished
		x.scan(key(contextSpace, ordered(p.Number)), "", func(contextID string, value []byte) bool {
			var c contextRecord
			mustDecode(value, &c)
			r.Context = contextID
			return c.Generation == 0
		})
	} else if r.Stage == noStage && r.Owed > 0 && r.pending() {
		x.startStage(p, numbering)
	}
}

// guardEarlierSkips gives a provider an afterSkip if a chain of it has skipped a missing advertisement.
// Publishers that have advertised since that skip go on as they were.
func (x *tx) guardEarlierSkips(id peer.ID) {
	p := x.editProvider(id)
	for _, last := range p.Furthest {
		ch := x.chain(last.Publisher)
		if ch.Blind == 0 || last.Sequence < ch.Blind || last.At == 0 {
			continue
		}
		p.AfterSkip = afterSkip{Position: last.At, Sequence: last.Sequence, Past: []peer.ID{last.Publisher}}
		for _, other := range p.Furthest {
			if other.Publisher != last.Publisher && other.At > min(ch.old.SkippedAt, last.At) {
				p.AfterSkip.Separate = append(p.AfterSkip.Separate, other.Publisher)
			}
		}
	}
}

// convertChain ends a chain's second reading, and returns the providers that may lack something because of that.
func (x *tx) convertChain(publisher peer.ID) (unfinished []peer.ID) {
	ch := x.editChain(publisher)
	old := cmp.Or(ch.old, &oldChain{})
	if ch.Token = (Token{}); ch.Sequence < ch.Blind { // it has applied nothing since
		ch.MissedAt = old.SkippedAt
	}
	if old.Left.Defined() {
		for _, id := range x.spokenFor(publisher) {
			x.readList(publisher, id, true)
		}
	}
	jumped := old.Former.Defined() || x.passOthers(publisher, old)
	if row, found := x.row(ch.Cursor); jumped && (old.Continued || found && row.Publisher != publisher) {
		ch.Tip = cid.Undef
	}
	if !jumped && !old.Rewound {
		return x.erasedAndRejected(publisher)
	}
	if ch.Drained = 0; jumped && ch.Gaps { // Rewinding has voided its marks, so a head that it once rejected would look like a fork.
		ch.Sequence++
		ch.Horizon, ch.Unordered = ch.Sequence, ch.Sequence
	}
	// Only release f9691e9 says which provider of a chain it has erased.
	unsure := ch.Guess.Defined() || !slices.ContainsFunc(x.spokenFor(publisher), func(id peer.ID) bool { return x.oldOf(id).ErasedAt != 0 })
	return slices.DeleteFunc(x.spokenFor(publisher), func(id peer.ID) bool {
		p, erasure := x.provider(id), x.oldOf(id)
		switch {
		case p.Number != 0 && old.Continued:
			return true // another chain has all that this one has
		case p.Number != 0 && !x.followed(publisher):
			return !jumped && len(erasure.Unread) == 0 // it has returned through another publisher, and shows what that one has
		case !jumped && len(erasure.Unread) < 2:
			return true // its one chain goes on as if for the first time
		case p.Number == 0 && (unsure || erasure.ErasedAt != 0), slices.Contains(erasure.Unread, publisher):
			x.editProvider(id).Erased, p.StillShown = true, p.Number != 0
			return false
		}
		return !unsure && (old.Rewound || erasure.ErasedAt == 0)
	})
}

// erasedAndRejected returns the providers that a chain has rejected throughout when it was read again.
// Applied from a list, their advertisements would show for a while what they have long since taken back.
func (x *tx) erasedAndRejected(publisher peer.ID) []peer.ID {
	ch := x.chain(publisher)
	return slices.DeleteFunc(x.spokenFor(publisher), func(id peer.ID) bool {
		if p := x.provider(id); !ch.Erased || !ch.Gaps || p.Number != 0 || p.Clock.IsZero() && x.policy(id).Standing != Denied {
			return true
		}
		x.editProvider(id).Erased = true
		return false
	})
}

// firstSpoke returns when a chain first applied what it had come to before a deletion for silence, or 0 if that is not known.
func (s *state) firstSpoke(publisher peer.ID) index.Position {
	old := cmp.Or(s.chain(publisher).old, &oldChain{})
	if row, found := s.row(old.Former); found {
		return row.Position
	}
	return old.Rank
}

func (s *state) oldOf(id peer.ID) *oldProvider { return cmp.Or(s.provider(id).old, &oldProvider{}) }

// passOthers takes a rewound chain that kept no former tip past the advertisements that are still applied. It reports whether there are any.
func (x *tx) passOthers(publisher peer.ID, old *oldChain) bool {
	ch, rewoundAt := x.chain(publisher), max(old.Restarted, old.Harmless)
	if ch.Gaps { // a wider policy may have rewound it since, which left no record
		rewoundAt = 0
	}
	var furthest cid.Cid
	var last applied
	for _, id := range x.spokenFor(publisher) {
		ad := x.provider(id).furthestOn(publisher).Ad
		row, found := x.applied(ad)
		ahead := old.Reached < row.Sequence && row.Sequence <= old.Unreached
		if old.Unreached == 0 && x.oldOf(id).ErasedAt == 0 { // an earlier release rewound it, if any did
			ahead = old.Rewound && (rewoundAt == 0 || row.Sequence < rewoundAt)
		}
		if found && ahead && cmp.Or(cmp.Compare(row.Sequence, last.Sequence), cmp.Compare(row.Position, last.Position)) > 0 {
			furthest, last = ad, row
		}
	}
	if !furthest.Defined() {
		return false
	}
	// If nothing says which rows are from before it was rewound, its head is the best guess. All its providers are then rebuilt.
	row, found := x.row(ch.Head)
	switch {
	case !old.Rewound || !ch.Head.Defined():
	case rewoundAt+old.Unreached == 0:
		furthest, ch.Guess = ch.Head, ch.Head
	case found && row.Publisher == publisher && row.Position >= last.Position && row.Sequence >= last.Sequence:
		furthest = ch.Head
	}
	ch.jumpTo(furthest, furthest)
	return true
}

// finishErasure has a rebuild read what an earlier release had yet to read again, in the order that it would have.
func (x *tx) finishErasure(id peer.ID) {
	r := &rebuild{Providers: []peer.ID{id}, Converted: true}
	unread := x.oldOf(id).Unread
	for _, l := range x.provider(id).Furthest {
		if !slices.Contains(unread, l.Publisher) {
			r.Parts = append(r.Parts, part{Publisher: l.Publisher})
		}
	}
	for _, publisher := range unread {
		r.Parts = append(r.Parts, part{Publisher: publisher})
	}
	// Release f9691e9's `reset --forget`, which cleared its chains' histories, was the operator's order to read each one whole.
	r.Accepted = x.provider(id).Erased && x.oldOf(id).ErasedAt != 0 && !slices.ContainsFunc(r.Parts, func(p part) bool {
		old := cmp.Or(x.chain(p.Publisher).old, &oldChain{})
		return old.Restarted+old.Harmless > 0
	})
	// After a deletion, publishers were read as they returned.
	if !slices.ContainsFunc(r.Parts, func(p part) bool { return x.firstSpoke(p.Publisher) == 0 }) {
		slices.SortStableFunc(r.Parts, func(a, b part) int { return cmp.Compare(x.firstSpoke(a.Publisher), x.firstSpoke(b.Publisher)) })
	}
	named := x.policy(id).Succession
	r.Parts = slices.DeleteFunc(r.Parts, func(p part) bool { return slices.Contains(named, p.Publisher) })
	for _, publisher := range slices.Backward(named) {
		r.Parts = slices.Insert(r.Parts, 0, part{Publisher: publisher, Named: true})
	}
	x.startRebuild(r)
	if x.provider(id).StillShown {
		x.global.Refresh.restart(x.at)
	}
}
