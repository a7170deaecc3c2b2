package ledger

import (
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A draft is the state that a rebuild fills. Its chains, providers, rows and marks are the rebuild's own.
type draft struct{ *state }

// draftOf returns a rebuild's draft. s is the live state.
func (s *state) draftOf(r *rebuild) draft { return draft{s.drafted(r)} }

func ignoredKey(ad cid.Cid, publisher peer.ID) []byte {
	return key(ignoredSpace, ad.KeyString(), string(publisher))
}

// foreign reports whether ad is of a provider that the rebuild does not name.
func (d draft) foreign(ad *wire.Ad) bool { return ad.Provider != "" && !d.rebuild.names(ad.Provider) }

// ignored reports whether the rebuild has gone past ad on publisher's chain, and left it to the live chain.
func (d draft) ignored(ad cid.Cid, publisher peer.ID) bool { return d.has(ignoredKey(ad, publisher)) }

// goal returns a part's, with the live cursor as it is now.
func (d draft) goal(p *part) wire.Goal {
	goal := p.Goal
	live := d.live.chain(p.Publisher)
	if goal.Cursor = live.Cursor; p.Older && !goal.Chosen && live.Lag > 0 { // Its cursor cannot move, so the swap replaces the chain.
		goal.Head = live.Head
	} else if !goal.Replaces {
		goal.Head = goal.Cursor
	}
	return goal
}

// caughtUp reports whether the draft has all that a part has to give.
func (d draft) caughtUp(p *part) bool {
	live, followed := d.live.chain(p.Publisher), d.followed(p.Publisher)
	switch head := d.goal(p).Head; {
	case p.Goal.Replaces:
		return !head.Defined() || d.contains(p.Publisher, head)
	case live.Restart.Head.Defined():
		return false
	case !head.Defined():
		// A chain that is to be read in its turn may only be waiting for that.
		return !followed || !p.Named && !d.rebuild.Converted || live.Drained > 0 || live.Presence == wire.Unheard && !p.Named && !live.Known()
	default:
		return d.contains(p.Publisher, head)
	}
}

// contains reports whether the draft has all that publisher's chain has up to ad, from that chain or from another that leads through ad.
func (d draft) contains(publisher peer.ID, ad cid.Cid) bool {
	row, applied := d.applied(ad)
	if applied && !d.chain(row.Publisher).MayHaveHoles() {
		return true
	}
	return slices.ContainsFunc(d.rebuild.Parts, func(p part) bool {
		other := p.Publisher
		passed := d.chain(other).Cursor == ad || applied && row.Publisher == other || d.settled(ad, other) || d.ignored(ad, other)
		return passed && !slices.ContainsFunc(d.rebuild.Providers, func(id peer.ID) bool { return d.speaksFor(publisher, id) && !d.speaksFor(other, id) })
	})
}

// comesLast reports whether a part is put after the others, where it is usually found to be contained in one of them. That is
// so if another chain has gone on from it. If that one may since have forked away, the part keeps its place unless it is stuck.
func (d draft) comesLast(p *part) bool {
	live := d.live.chain(p.Publisher)
	if d.absent(p) {
		return true
	}
	if p.Named || p.Older || !live.Cursor.Defined() || live.Tip.Defined() || live.Sequence == 0 && live.Skips > 0 { // pieces make no tip
		return false
	}
	return d.stuck(p) || !slices.ContainsFunc(d.rebuild.Parts, func(other part) bool {
		return other.Publisher != p.Publisher && !d.live.chain(other.Publisher).Forked.IsZero()
	})
}

func (d draft) stuck(p *part) bool {
	return d.chain(p.Publisher).Waiting != "" || !d.followed(p.Publisher)
}

// awaited returns the publisher whose chain must be read before that of part p, or "".
// Publishers that are at the same place in one chain do not wait for each other.
func (d draft) awaited(p *part) peer.ID {
	cursor, earlier := d.live.chain(p.Publisher).Cursor, true
	for i := range d.rebuild.Parts {
		other := &d.rebuild.Parts[i]
		earlier = earlier && other != p
		before := earlier && d.comesLast(other) == d.comesLast(p) || d.comesLast(p) && !d.comesLast(other)
		level := d.live.chain(other.Publisher).Cursor == cursor && cursor != wire.UnknownTip
		if before && !level && (!d.caughtUp(other) || !d.stuck(other) && d.mayBeShort(other)) {
			return other.Publisher
		}
	}
	return ""
}

// unnamed returns why a part may not move its live cursor, or "": other providers would keep content from where the chain no longer leads.
func (d draft) unnamed(p *part) string {
	others := slices.DeleteFunc(d.live.storedBy(p.Publisher), d.rebuild.names)
	if !p.Goal.Replaces || len(others) == 0 {
		return ""
	}
	return fmt.Sprintf("publisher %s no longer serves the chain that was applied, or waits for its order, and that chain also has content of %s; "+
		"name those providers too in `hushdex provider reset --forget`", p.Publisher, others)
}

// barred returns why a part is not read, or "".
func (d draft) barred(p *part, open bool) string {
	for _, id := range d.rebuild.Providers {
		if reason := d.bars(id, open); reason != "" && (!d.rebuild.Converted || d.live.provider(id).Number != 0) { // or its content would be rejected, and lost
			return reason
		}
	}
	if reason := d.state.barred(p.Publisher, open); reason != "" {
		return reason
	}
	return d.unnamed(p)
}

// rebuild_BeginStep takes what a step in the Scope of a rebuild says of its goal, and refuses it if it has ops out of turn.
func (x *tx) rebuild_BeginStep(a *wire.Advance) *wire.Refusal {
	d, p := draft{x.state}, x.rebuild.part(a.Publisher)
	if p == nil {
		return wire.Refuse(wire.Outdated, "the rebuild does not read this publisher's chain")
	}
	afterAllRead := p.Checked.AfterAllRead || p.Goal.Replaces && d.allRead()
	if a.Goal.Chosen {
		first := !p.Goal.Chosen
		if refusal := d.choose(p, a.Goal); refusal != nil {
			return refusal
		}
		if first && a.Goal.Replaces {
			x.noteLeft(x.rebuild)
		}
	}
	if a.HeadsChecked || a.Goal.Replaces {
		p.Checked = headCheck{x.at, d.live.chain(a.Publisher).Head, afterAllRead}
	}
	if len(a.Ops) > 0 && (!p.Goal.Chosen || d.awaited(p) != "" || d.barred(p, a.Open) != "") {
		return wire.Refuse(wire.Outdated, "it is not this chain's turn in the rebuild")
	}
	return nil
}

// rebuild_EndStep follows the ops of such a step. The draft's chain had this reading before them.
func (x *tx) rebuild_EndStep(a *wire.Advance, was *wire.Reading) {
	d, ch, p := draft{x.state}, x.chain(a.Publisher), x.rebuild.part(a.Publisher)
	moved, stopped := ch.Cursor != was.Cursor || a.Goal.Chosen || a.HeadsChecked, was.Waiting == "" && ch.Waiting != ""
	if moved && d.caughtUp(p) || stopped && (d.comesLast(p) || d.caughtUp(p)) {
		x.wakeOtherParts(x.rebuild, a.Publisher)
	}
	x.compareContexts()
	x.saveRebuild(x.rebuild)
}

// rebuild_Ignore takes a draft past another provider's advertisement.
func (x *tx) rebuild_Ignore(ad cid.Cid, publisher peer.ID) { x.set(ignoredKey(ad, publisher)) }

// Describe adds to a publisher's status what the rebuild wants of it.
func (d draft) Describe(p *wire.Publisher, open bool) {
	part := d.rebuild.part(p.ID)
	p.Barred, p.Goal, p.MustPass = d.barred(part, open), d.goal(part), d.rebuild.Converted
	p.ChecksHeads, p.AllRead = d.caughtUp(part) && d.mayBeShort(part), d.allRead()
}

func (x *tx) wakeOtherParts(r *rebuild, publisher peer.ID) {
	for _, other := range r.Parts {
		if other.Publisher != publisher {
			x.wake(other.Publisher)
		}
	}
}

// choose gives a part its goal, or a later head for one that replaces the chain.
func (d draft) choose(p *part, goal wire.Goal) *wire.Refusal {
	live, ch := d.live.chain(p.Publisher), d.chain(p.Publisher)
	switch {
	case goal.Replaces && d.rebuild.Converted:
		return wire.Refuse(wire.Invalid, "only the operator's order lets a rebuild leave the chain that was applied")
	case goal.Replaces && goal.Cursor != live.Cursor, p.Goal.Chosen && goal.Replaces != p.Goal.Replaces:
		return wire.Refuse(wire.Outdated, "the live chain has moved since the rebuild's goal was chosen")
	case !p.Goal.Chosen:
		history_BeginDraft(ch, live, goal.Replaces)
	}
	p.Goal = goal
	return nil
}

// notePlace is for each advertisement that a part comes to.
func (d draft) notePlace(publisher peer.ID, ad cid.Cid) {
	p := d.rebuild.part(publisher)
	if row, found := d.live.applied(ad); found && row.Publisher == publisher {
		p.Place = max(p.Place, row.place())
	} else if m, _ := d.live.markOf(ad, publisher); d.live.settled(ad, publisher) {
		p.Place = max(p.Place, m.Sequence)
	}
}

// compareRow is for the row of an advertisement that a rebuild applies. If lookups show that already, its status is to stay as it is.
func (d draft) compareRow(ad cid.Cid, row *applied) {
	p := d.rebuild.part(row.Publisher)
	if row.Rebuilt, row.Place = true, p.Place; p.Goal.Replaces {
		row.Place = row.Sequence
	}
	if live, found := d.live.applied(ad); found && live.Superseded == "" {
		row.ShownAt, row.Time = max(live.shownAt(d.live.provider(live.Provider)), live.PaidAt), live.Time
	}
	d.checkOrder(ad, row.Publisher, row.Provider)
}
