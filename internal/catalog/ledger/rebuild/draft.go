package rebuild

import (
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A Draft is the state that a rebuild fills. Its chains, providers, rows and marks are the rebuild's own.
type Draft struct{ *rows.State }

// draftOf returns a rebuild's draft. s is the live state.
func draftOf(s *rows.State, r *rows.Rebuild) Draft { return Draft{s.DraftOf(r)} }

func ignoredKey(ad cid.Cid, publisher peer.ID) []byte {
	return rows.Key(rows.IgnoredSpace, ad.KeyString(), string(publisher))
}

// Foreign reports whether ad is of a provider that the rebuild does not name.
func (d Draft) Foreign(ad *wire.Ad) bool { return ad.Provider != "" && !d.Rebuild.Names(ad.Provider) }

// Ignored reports whether the rebuild has gone past ad on publisher's chain, and left it to the live chain.
func (d Draft) Ignored(ad cid.Cid, publisher peer.ID) bool { return d.Has(ignoredKey(ad, publisher)) }

// goal returns a part's, with the live cursor as it is now.
func (d Draft) goal(p *rows.Part) wire.Goal {
	goal := p.Goal
	live := d.Live.Chain(p.Publisher)
	goal.Cursor = live.Cursor
	if p.Older && !goal.Chosen && live.Lag > 0 { // Its cursor cannot move, so the swap replaces the chain.
		goal.Head = live.Head
	} else if !goal.Replaces {
		goal.Head = goal.Cursor
	}
	return goal
}

// caughtUp reports whether the draft has all that a part has to give.
func (d Draft) caughtUp(p *rows.Part) bool {
	live, followed := d.Live.Chain(p.Publisher), d.Followed(p.Publisher)
	switch head := d.goal(p).Head; {
	case p.Goal.Replaces:
		return !head.Defined() || d.Contains(p.Publisher, head)
	case live.Restart.Head.Defined():
		return false
	case !head.Defined():
		// A chain that is to be read in its turn may only be waiting for that.
		return !followed || !p.Named && !d.Rebuild.Converted || live.Drained > 0 || live.Presence == wire.Unheard && !p.Named && !live.Known()
	default:
		return d.Contains(p.Publisher, head)
	}
}

// Contains reports whether the draft has all that publisher's chain has up to ad, from that chain or from another that leads through ad.
func (d Draft) Contains(publisher peer.ID, ad cid.Cid) bool {
	row, applied := history.Applied(d.State, ad)
	if applied && !d.Chain(row.Publisher).MayHaveHoles() {
		return true
	}
	return slices.ContainsFunc(d.Rebuild.Parts, func(p rows.Part) bool {
		other := p.Publisher
		passed := d.Chain(other).Cursor == ad || applied && row.Publisher == other || history.Settled(d.State, ad, other) || d.Ignored(ad, other)
		return passed && !slices.ContainsFunc(d.Rebuild.Providers, func(id peer.ID) bool {
			return policy.SpeaksFor(d.State, publisher, id) && !policy.SpeaksFor(d.State, other, id)
		})
	})
}

// comesLast reports whether a part is put after the others, where it is usually found to be contained in one of them. That is
// so if another chain has gone on from it. If that one may since have forked away, the part keeps its place unless it is stuck.
func (d Draft) comesLast(p *rows.Part) bool {
	live := d.Live.Chain(p.Publisher)
	if d.absent(p) {
		return true
	}
	if p.Named || p.Older || !live.Cursor.Defined() || live.Tip.Defined() || live.Sequence == 0 && live.Skips > 0 { // pieces make no tip
		return false
	}
	return d.stuck(p) || !slices.ContainsFunc(d.Rebuild.Parts, func(other rows.Part) bool {
		return other.Publisher != p.Publisher && !d.Live.Chain(other.Publisher).Forked.IsZero()
	})
}

func (d Draft) stuck(p *rows.Part) bool {
	return d.Chain(p.Publisher).Waiting != "" || !d.Followed(p.Publisher)
}

// awaited returns the publisher whose chain must be read before that of part p, or "".
// Publishers that are at the same place in one chain do not wait for each other.
func (d Draft) awaited(p *rows.Part) peer.ID {
	cursor, earlier := d.Live.Chain(p.Publisher).Cursor, true
	for i := range d.Rebuild.Parts {
		other := &d.Rebuild.Parts[i]
		earlier = earlier && other != p
		before := earlier && d.comesLast(other) == d.comesLast(p) || d.comesLast(p) && !d.comesLast(other)
		level := d.Live.Chain(other.Publisher).Cursor == cursor && cursor != wire.UnknownTip
		if before && !level && (!d.caughtUp(other) || !d.stuck(other) && d.mayBeShort(other)) {
			return other.Publisher
		}
	}
	return ""
}

// unnamed returns why a part may not move its live cursor, or "": other providers would keep content from where the chain no longer leads.
func (d Draft) unnamed(p *rows.Part) string {
	others := slices.DeleteFunc(storedBy(d.Live, p.Publisher), d.Rebuild.Names)
	if !p.Goal.Replaces || len(others) == 0 {
		return ""
	}
	return fmt.Sprintf("publisher %s no longer serves the chain that was applied, or waits for its order, and that chain also has content of %s; "+
		"name those providers too in `hushdex provider reset --forget`", p.Publisher, others)
}

// barred returns why a part is not read, or "".
func (d Draft) barred(p *rows.Part, open bool) string {
	for _, id := range d.Rebuild.Providers {
		// A barred provider's content would be rejected, and lost.
		if reason := policy.Bars(d.State, id, open); reason != "" && (!d.Rebuild.Converted || d.Live.Provider(id).Number != 0) {
			return reason
		}
	}
	if reason := policy.Barred(d.State, p.Publisher, open); reason != "" {
		return reason
	}
	return d.unnamed(p)
}

// BeginStep takes what a step in the Scope of a rebuild says of its goal, and refuses it if it has ops out of turn.
func BeginStep(x *rows.Tx, a *wire.Advance) *wire.Refusal {
	d, p := Draft{x.State}, x.Rebuild.Part(a.Publisher)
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
			noteLeft(x, x.Rebuild)
		}
	}
	if a.HeadsChecked || a.Goal.Replaces {
		p.Checked = rows.HeadCheck{At: x.At, Head: d.Live.Chain(a.Publisher).Head, AfterAllRead: afterAllRead}
	}
	if len(a.Ops) > 0 && (!p.Goal.Chosen || d.awaited(p) != "" || d.barred(p, a.Open) != "") {
		return wire.Refuse(wire.Outdated, "it is not this chain's turn in the rebuild")
	}
	return nil
}

// EndStep follows the ops of such a step. The draft's chain had this reading before them.
func EndStep(x *rows.Tx, a *wire.Advance, was *wire.Reading) {
	d, ch, p := Draft{x.State}, x.Chain(a.Publisher), x.Rebuild.Part(a.Publisher)
	moved, stopped := ch.Cursor != was.Cursor || a.Goal.Chosen || a.HeadsChecked, was.Waiting == "" && ch.Waiting != ""
	if moved && d.caughtUp(p) || stopped && (d.comesLast(p) || d.caughtUp(p)) {
		WakeOtherParts(x, x.Rebuild, a.Publisher)
	}
	compareContexts(x)
	saveRebuild(x, x.Rebuild)
}

// Ignore takes a draft past another provider's advertisement.
func Ignore(x *rows.Tx, ad cid.Cid, publisher peer.ID) { x.Set(ignoredKey(ad, publisher)) }

// Describe adds to a publisher's status what the rebuild wants of it.
func (d Draft) Describe(p *wire.Publisher, open bool) {
	part := d.Rebuild.Part(p.ID)
	p.Barred, p.Goal, p.MustPass = d.barred(part, open), d.goal(part), d.Rebuild.Converted
	p.ChecksHeads, p.AllRead = d.caughtUp(part) && d.mayBeShort(part), d.allRead()
}

// WakeOtherParts wakes the workers of a rebuild's other chains.
func WakeOtherParts(x *rows.Tx, r *rows.Rebuild, publisher peer.ID) {
	for _, other := range r.Parts {
		if other.Publisher != publisher {
			contacts.Wake(x, other.Publisher)
		}
	}
}

// choose gives a part its goal, or a later head for one that replaces the chain.
func (d Draft) choose(p *rows.Part, goal wire.Goal) *wire.Refusal {
	live, ch := d.Live.Chain(p.Publisher), d.Chain(p.Publisher)
	switch {
	case goal.Replaces && d.Rebuild.Converted:
		return wire.Refuse(wire.Invalid, "only the operator's order lets a rebuild leave the chain that was applied")
	case goal.Replaces && goal.Cursor != live.Cursor, p.Goal.Chosen && goal.Replaces != p.Goal.Replaces:
		return wire.Refuse(wire.Outdated, "the live chain has moved since the rebuild's goal was chosen")
	case !p.Goal.Chosen:
		history.BeginDraft(ch, live, goal.Replaces)
	}
	p.Goal = goal
	return nil
}

// NotePlace keeps a part's Place up with each advertisement that it comes to.
func (d Draft) NotePlace(publisher peer.ID, ad cid.Cid) {
	p := d.Rebuild.Part(publisher)
	if row, found := history.Applied(d.Live, ad); found && row.Publisher == publisher {
		p.Place = max(p.Place, row.ListPlace())
	} else if m, _ := history.MarkOf(d.Live, ad, publisher); history.Settled(d.Live, ad, publisher) {
		p.Place = max(p.Place, m.Sequence)
	}
}
