package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A draftChain is the reading of a chain by a rebuild. Its state is the draft, so its effects stay out of lookups until the swap.
type draftChain struct{ walk }

func (d *draftChain) asDraft() draft { return draft{d.state} }

func (d *draftChain) advance(x *tx, a *wire.Advance) *wire.Refusal {
	if refusal := x.rebuild_BeginStep(a); refusal != nil {
		return refusal
	}
	ch := d.ownChain()
	was := ch.Reading
	noteQueued(x, a)
	if refusal := applyOps(x, d, &ch.Reading, a); refusal != nil {
		return refusal
	}
	if a.AtHead {
		x.history_EndWalk(d.publisher)
	}
	x.rebuild_EndStep(a, &was)
	return nil
}

// decide leaves other providers' advertisements to the live chain. If the draft is to replace that, it lists them for after the swap.
func (d *draftChain) decide(ad *wire.Ad, open bool) (wire.Action, rejection) {
	foreign := d.asDraft().foreign(ad)
	if foreign && !d.rebuild.part(d.publisher).Goal.Replaces {
		return wire.Ignore, rejection{}
	}
	action, why := d.decideAlone(ad, open)
	switch {
	case action != wire.Apply:
	case foreign:
		action = wire.Defer
	case d.inherited.TakenBack(d.state, ad):
		action = wire.Supersede
	}
	return action, why
}

func (d *draftChain) verdict(ad *wire.Ad, open bool) *wire.Verdict {
	v := d.walkVerdict(d, ad, open, d.asDraft().ignored(ad.CID, d.publisher))
	v.InDraft = ad.Provider == "" && d.asDraft().contains(d.publisher, ad.CID)
	if concernsProvider(v, ad) {
		live, found := d.live.row(ad.CID)
		v.Live, v.Skipped = found && live.Superseded == "", d.maySkip(ad)
	}
	return v
}

// mayPostpone allows it if the live provider's entries are postponed too. It heeds the policy only if it could drop nothing that lookups show.
func (d *draftChain) mayPostpone(ad *wire.Ad) bool {
	if row, applied := d.live.applied(ad.CID); applied && row.Postponed && row.Superseded != "" {
		return true
	}
	shown := slices.ContainsFunc(d.rebuild.Providers, func(id peer.ID) bool { return !d.live.provider(id).Erased })
	return !shown && d.walk.mayPostpone(ad)
}

// maySkip allows it if a live chain has given ad up and none has applied it, so that nothing is lost by giving it up again.
func (d *draftChain) maySkip(ad *wire.Ad) bool {
	if ad.Provider == "" {
		return false
	}
	skipped := slices.ContainsFunc(d.everSpeakers(ad.Provider), func(publisher peer.ID) bool {
		return d.live.settled(ad.CID, publisher) && d.live.markFor(ad.CID, publisher).Kind == markSkipped
	})
	_, applied := d.live.applied(ad.CID)
	return skipped && !applied
}

func (d *draftChain) comeTo(x *tx, op *wire.Op) *wire.Refusal {
	if d.branches(op) {
		x.placeAfter(d.publisher, op.Ad.Previous)
	}
	if refusal := d.checkSkips(x, op, wire.Outdated); refusal != nil {
		return refusal
	}
	d.asDraft().notePlace(d.publisher, op.Ad.CID)
	x.rebuild_Compare(op)
	return nil
}

func (d *draftChain) notePiece(_ *tx, ad *wire.Ad, _ uint64) {
	d.asDraft().checkOrder(ad.CID, d.publisher, ad.Provider)
}

func (d *draftChain) place(x *tx, ad *wire.Ad, row *applied) index.Position {
	at := d.walk.place(x, ad, row)
	d.asDraft().compareRow(ad.CID, row)
	return at
}

func (d *draftChain) skip(x *tx, dropEarlier bool) *wire.Refusal {
	refusal := d.skipOnChain(x, dropEarlier, func(previous cid.Cid) { x.placeAfter(d.publisher, previous) })
	if refusal == nil {
		x.wakeOtherParts(d.rebuild, d.publisher)
	}
	return refusal
}

// describe leaves out announces, which concern only the live chain.
func (d *draftChain) describe(open bool, _ index.Position) *wire.Publisher {
	p := &wire.Publisher{ID: d.publisher, Chain: *d.ownChain(), Contact: wire.Contact{Position: 1}}
	d.asDraft().Describe(p, open)
	return p
}
