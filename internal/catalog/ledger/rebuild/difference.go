package rebuild

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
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
	return rows.Key(rows.DifferenceSpace, string(provider), string(contextID))
}

func liveContext(s *rows.State, provider peer.ID, id []byte) *rows.Context {
	return s.Live.Context(s.Live.Provider(provider).Number, id)
}

// comparisons holds the differences that a step has read or changed.
type comparisons struct{ rows.Map[string, *difference] }

// Compare notes whether an op that a draft is about to apply gives a context other entries than it has live. A rebuild with one publisher
// cannot misorder anything.
func Compare(x *rows.Tx, op *wire.Op) {
	switch ad := &op.Ad; {
	case len(x.Rebuild.Parts) < 2 || !op.Action.Changes() || op.Action == wire.Supersede:
	case ad.Remove:
		compareRemoval(x, ad.Provider, ad.ContextID)
	case ad.Entries.Defined() && op.Action != wire.Postpone && !isLive(x.State, ad.Provider, ad.ContextID, ad.Entries):
		differenceOf(x, ad.Provider, ad.ContextID).OtherEntries = true
	}
}

// differenceOf returns a context's, as the step has left it.
func differenceOf(x *rows.Tx, provider peer.ID, id []byte) *difference {
	k, compared := differenceKey(provider, id), rows.Local[comparisons](x.State)
	d := compared.Map[string(k)]
	if d == nil {
		d = new(difference)
		x.Load(k, d)
		compared.Set(string(k), d)
	}
	return d
}

// compareRemoval is for a draft's context that is about to be removed. It reads only the first links, so any others count as live.
func compareRemoval(x *rows.Tx, provider peer.ID, id []byte) {
	c, d := x.Context(x.Provider(provider).Number, id), differenceOf(x, provider, id)
	live := func(link cid.Cid) bool { return isLive(x.State, provider, id, link) }
	*d = difference{Dropped: d.Dropped || content.MaySpill(c) || slices.ContainsFunc(c.Links, live)}
}

// isLive reports whether a live context has ingested a link, or its first pieces.
func isLive(s *rows.State, provider peer.ID, id []byte, link cid.Cid) bool {
	number, c := s.Live.Provider(provider).Number, liveContext(s, provider, id)
	return content.HasLink(s, number, c, link) || refetch.HasDebt(s, number, c, link)
}

// compareContexts notes whether each context that the step has changed now differs.
func compareContexts(x *rows.Tx) {
	if len(x.Rebuild.Parts) < 2 {
		return
	}
	for _, c := range x.EditedContexts() {
		k, d := differenceKey(c.Provider, c.ID), differenceOf(x, c.Provider, c.ID)
		if d.describe(liveContext(x.State, c.Provider, c.ID), c.Now) != "" {
			x.Set(k, d)
		} else if x.Has(k) {
			x.Delete(k)
		}
	}
}

// describe says what the swap would do to a context, or returns "".
func (d *difference) describe(live, next *rows.Context) string {
	fewer := uint64(len(next.Links))+next.Cuts < uint64(len(live.Links))+live.Cuts+live.Owed || content.MaySpill(next) && (d.Dropped || next.Cuts < live.Cuts)
	switch {
	case live.Life() != 0 && next.Life() == 0:
		return "would be removed"
	case live.Life() == 0 && next.Life() != 0:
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
func (d Draft) differences(limit int) (found []string) {
	for _, p := range d.Rebuild.Parts {
		if p.Older { // The operator may have asked for the rebuild for another reason.
			found = append(found, fmt.Sprintf("the waiting chain of publisher %s would count as older than the others", p.Publisher))
		}
	}
	if d.Rebuild.OrderInDoubt != "" {
		found = append(found, fmt.Sprintf("%s may differ in any context: lookups show too little to compare with", d.Rebuild.OrderInDoubt))
	}
	for _, id := range d.Rebuild.TookTurns {
		live, next := d.Live.Provider(id), d.Provider(id)
		if len(next.Addrs) > 0 && !slices.Equal(live.Addrs, next.Addrs) {
			found = append(found, fmt.Sprintf("%s would have the addresses %q", id, next.Addrs))
		}
		if next.ExtendedBy.Defined() && !bytes.Equal(coding.Encode(&wire.Extension{Providers: live.Extended}), coding.Encode(&wire.Extension{Providers: next.Extended})) {
			found = append(found, fmt.Sprintf("%s would have other extended providers", id))
		}
		d.Scan(differenceKey(id, nil), "", func(contextID string, value []byte) bool {
			var row difference
			rows.MustDecode(value, &row)
			liveContext := liveContext(d.State, id, []byte(contextID))
			if d.Rebuild.Converted && liveContext.Life() == 0 {
				return true // which is what it is there for
			}
			what := row.describe(liveContext, d.Context(next.Number, []byte(contextID)))
			found = append(found, fmt.Sprintf("%s context %q: %s", id, contextID, cmp.Or(what, "has changed since it was compared")))
			return len(found) < limit
		})
	}
	return found[:min(len(found), limit)]
}
