package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A rebuild reads each chain whole. If publishers took turns, an old removal by one may then defeat a later addition by another.
// That can only affect contexts which the rebuild has touched. So each step compares those that it changes with the live ones.

// A difference is the row of a context that differs.
type difference struct {
	// OtherEntries means that the draft's context has an entries link which the live one lacked.
	OtherEntries bool
	// Dropped means that a removal in the draft may have taken a link which the live one has.
	Dropped bool
}

func (d *difference) Code(c *coding.Coder) {
	c.Flag(&d.OtherEntries)
	c.Flag(&d.Dropped)
}

func differenceKey(provider peer.ID, contextID []byte) []byte {
	return key(differenceSpace, string(provider), string(contextID))
}

func (s *state) liveContext(provider peer.ID, id []byte) *contextRecord {
	return s.live.context(s.live.provider(provider).Number, id)
}

// comparisons holds the differences that a step has read or changed.
type comparisons struct{ Map[string, *difference] }

// rebuild_Compare is for an op that a draft is about to apply. A rebuild with one publisher cannot misorder anything.
func (x *tx) rebuild_Compare(op *wire.Op) {
	switch ad := &op.Ad; {
	case len(x.rebuild.Parts) < 2 || !op.Action.Changes() || op.Action == wire.Supersede:
	case ad.Remove:
		x.compareRemoval(ad.Provider, ad.ContextID)
	case ad.Entries.Defined() && op.Action != wire.Postpone && !x.isLive(ad.Provider, ad.ContextID, ad.Entries):
		x.differenceOf(ad.Provider, ad.ContextID).OtherEntries = true
	}
}

// differenceOf returns a context's, as the step has left it.
func (x *tx) differenceOf(provider peer.ID, id []byte) *difference {
	k, compared := differenceKey(provider, id), local[comparisons](x.state)
	d := compared.Map[string(k)]
	if d == nil {
		d = new(difference)
		x.load(k, d)
		compared.Set(string(k), d)
	}
	return d
}

// compareRemoval is for a draft's context that is about to be removed. It reads only the first links, so any others count as live.
func (x *tx) compareRemoval(provider peer.ID, id []byte) {
	c, d := x.context(x.provider(provider).Number, id), x.differenceOf(provider, id)
	live := func(link cid.Cid) bool { return x.isLive(provider, id, link) }
	*d = difference{Dropped: d.Dropped || content_MaySpill(c) || slices.ContainsFunc(c.Links, live)}
}

// isLive reports whether a live context has ingested a link, or its first pieces.
func (s *state) isLive(provider peer.ID, id []byte, link cid.Cid) bool {
	number, c := s.live.provider(provider).Number, s.liveContext(provider, id)
	return s.hasLink(number, c, link) || s.refetch_HasDebt(number, c, link)
}

// compareContexts notes whether each context that the step has changed now differs.
func (x *tx) compareContexts() {
	if len(x.rebuild.Parts) < 2 {
		return
	}
	for _, c := range x.editedContexts() {
		k, d := differenceKey(c.provider, c.id), x.differenceOf(c.provider, c.id)
		if d.describe(x.liveContext(c.provider, c.id), c.now) != "" {
			x.set(k, d)
		} else if x.has(k) {
			x.delete(k)
		}
	}
}

// describe says what the swap would do to a context, or returns "".
func (d *difference) describe(live, next *contextRecord) string {
	fewer := uint64(len(next.Links))+next.Cuts < uint64(len(live.Links))+live.Cuts+live.Owed || content_MaySpill(next) && (d.Dropped || next.Cuts < live.Cuts)
	switch {
	case live.life() != 0 && next.life() == 0:
		return "would be removed"
	case live.life() == 0 && next.life() != 0:
		return "would be added"
	case d.OtherEntries || fewer:
		return "would have other entries"
	case !bytes.Equal(live.Metadata, next.Metadata):
		return "would have other metadata"
	case !bytes.Equal(coding.Encode(&live.Extension), coding.Encode(&next.Extension)):
		return "would have other extended providers"
	}
	return ""
}

// differences describes up to limit of the ways in which the swap would change what the rebuild has touched, of the providers whose publishers took turns.
func (d draft) differences(limit int) (found []string) {
	for _, p := range d.rebuild.Parts {
		if p.Older { // The operator may have ordered the rebuild for another reason.
			found = append(found, fmt.Sprintf("the waiting chain of publisher %s would count as older than the others", p.Publisher))
		}
	}
	if d.rebuild.OrderInDoubt != "" {
		found = append(found, fmt.Sprintf("%s may differ in any context: lookups show too little to compare with", d.rebuild.OrderInDoubt))
	}
	for _, id := range d.rebuild.TookTurns {
		live, next := d.live.provider(id), d.provider(id)
		if len(next.Addrs) > 0 && !slices.Equal(live.Addrs, next.Addrs) {
			found = append(found, fmt.Sprintf("%s would have the addresses %q", id, next.Addrs))
		}
		if next.ExtendedBy.Defined() && !bytes.Equal(coding.Encode(&wire.Extension{Providers: live.Extended}), coding.Encode(&wire.Extension{Providers: next.Extended})) {
			found = append(found, fmt.Sprintf("%s would have other extended providers", id))
		}
		d.scan(differenceKey(id, nil), "", func(contextID string, value []byte) bool {
			var row difference
			mustDecode(value, &row)
			liveContext := d.liveContext(id, []byte(contextID))
			if d.rebuild.Converted && liveContext.life() == 0 {
				return true // which is what it is there for
			}
			what := row.describe(liveContext, d.context(next.Number, []byte(contextID)))
			found = append(found, fmt.Sprintf("%s context %q: %s", id, contextID, cmp.Or(what, "has changed since it was compared")))
			return len(found) < limit
		})
	}
	return found[:min(len(found), limit)]
}
