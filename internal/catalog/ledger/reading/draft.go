package reading

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A draftChain is the reading of a chain by a rebuild. Its state is the draft, so its effects stay out of lookups until the swap.
type draftChain struct{ walk }

func (d *draftChain) asDraft() rebuild.Draft { return rebuild.Draft{State: d.State} }

func (d *draftChain) advance(x *rows.Tx, a *wire.Advance) *wire.Refusal {
	if refusal := rebuild.BeginStep(x, a); refusal != nil {
		return refusal
	}
	ch := d.ownChain()
	was := ch.Reading
	history.NoteQueued(x, a)
	if refusal := applyOps(x, d, &ch.Reading, a); refusal != nil {
		return refusal
	}
	if a.AtHead {
		history.EndWalk(x, d.publisher)
	}
	rebuild.EndStep(x, a, &was)
	return nil
}

// decide leaves other providers' advertisements to the live chain. If the draft is to replace that, it lists them for after the swap.
func (d *draftChain) decide(ad *wire.Ad, open bool) (wire.Action, rejection) {
	foreign := d.asDraft().Foreign(ad)
	if foreign && !d.Rebuild.Part(d.publisher).Goal.Replaces {
		return wire.Ignore, rejection{}
	}
	action, why := d.decideAlone(ad, open)
	switch {
	case action != wire.Apply:
	case foreign:
		action = wire.Defer
	case d.Inherited.TakenBack(d.State, ad):
		action = wire.Supersede
	}
	return action, why
}

func (d *draftChain) verdict(ad *wire.Ad, open bool) *wire.Verdict {
	v := d.walkVerdict(d, ad, open, d.asDraft().Ignored(ad.CID, d.publisher))
	v.InDraft = ad.Provider == "" && d.asDraft().Contains(d.publisher, ad.CID)
	if concernsProvider(v, ad) {
		live, found := history.AnyRow(d.Live, ad.CID)
		v.Live, v.Skipped = found && live.Superseded == "", d.maySkip(ad)
	}
	return v
}

// mayPostpone allows it if the live provider's entries are postponed too. It heeds the policy only if it could drop nothing that lookups show.
func (d *draftChain) mayPostpone(ad *wire.Ad) bool {
	if row, applied := history.Applied(d.Live, ad.CID); applied && row.Postponed && row.Superseded != "" {
		return true
	}
	shown := slices.ContainsFunc(d.Rebuild.Providers, func(id peer.ID) bool { return !d.Live.Provider(id).Erased })
	return !shown && d.walk.mayPostpone(ad)
}

// maySkip allows it if a live chain has given ad up and none has applied it, so that nothing is lost by giving it up again.
func (d *draftChain) maySkip(ad *wire.Ad) bool {
	if ad.Provider == "" {
		return false
	}
	skipped := slices.ContainsFunc(policy.EverSpeakers(d.State, ad.Provider), func(publisher peer.ID) bool {
		return history.Settled(d.Live, ad.CID, publisher) && history.MarkFor(d.Live, ad.CID, publisher).Kind == history.Skipped
	})
	_, applied := history.Applied(d.Live, ad.CID)
	return skipped && !applied
}

func (d *draftChain) comeTo(x *rows.Tx, op *wire.Op) *wire.Refusal {
	if d.branches(op) {
		history.PlaceAfter(x, d.publisher, op.Ad.Previous)
	}
	if refusal := d.checkSkips(x, op, wire.Outdated); refusal != nil {
		return refusal
	}
	d.asDraft().NotePlace(d.publisher, op.Ad.CID)
	rebuild.Compare(x, op)
	return nil
}

func (d *draftChain) notePiece(_ *rows.Tx, ad *wire.Ad, _ uint64) {
	d.asDraft().CheckOrder(ad.CID, d.publisher, ad.Provider)
}

func (d *draftChain) place(x *rows.Tx, ad *wire.Ad, row *history.Row) index.Position {
	at := d.walk.place(x, ad, row)
	history.NoteDrafted(d.State, d.Rebuild.Part(d.publisher), ad.CID, row)
	d.asDraft().CheckOrder(ad.CID, d.publisher, ad.Provider)
	return at
}

func (d *draftChain) skip(x *rows.Tx, dropEarlier bool) *wire.Refusal {
	refusal := d.skipOnChain(x, dropEarlier, func(previous cid.Cid) { history.PlaceAfter(x, d.publisher, previous) })
	if refusal == nil {
		rebuild.WakeOtherParts(x, d.Rebuild, d.publisher)
	}
	return refusal
}

// describe leaves out announces, which concern only the live chain.
func (d *draftChain) describe(open bool, _ index.Position) *wire.Publisher {
	p := &wire.Publisher{ID: d.publisher, Chain: *d.ownChain(), Contact: wire.Contact{Position: 1}}
	d.asDraft().Describe(p, open)
	return p
}
