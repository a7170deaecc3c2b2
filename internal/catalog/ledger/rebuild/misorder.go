package rebuild

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/index"
)

// A rebuild reads each chain whole, which may not be the order in which their advertisements came. This file finds out whether it is.

// afterAllApplied is added to the position of an advertisement that the live chains have only listed. Lookups show nothing of it to compare with.
const afterAllApplied index.Position = 1 << 62

// CheckOrder notes if an advertisement that a rebuild applies for a provider may have come before one that another part has applied.
func (d Draft) CheckOrder(ad cid.Cid, publisher, id peer.ID) {
	r, p := d.Rebuild, d.Rebuild.Part(publisher)
	live, applied := history.Applied(d.Live, ad)
	_, once := history.AnyRow(d.Live, ad)
	var at index.Position
	switch {
	case applied, once && d.Live.Chain(publisher).TipUnknown():
		at = live.Position
	case !r.Converted:
		if listed := listedAt(d.Live, ad, id); listed != 0 {
			at = afterAllApplied + listed
			if !recovery.InOrder(d.Live, publisher, id) {
				r.OrderInDoubt = id
			}
		}
	}
	if !r.Converted {
		*Latest(r, p, id), p.Undated = max(*Latest(r, p, id), at), p.Goal.Replaces && !once
	} else if d.Inherited.CheckOrder(d.State, ad, p, id); d.Live.Provider(id).Erased {
		return // it has no answers to compare with
	}
	for _, l := range d.Provider(id).Furthest {
		other := r.Part(l.Publisher)
		if other == p || p.Named && other.Named {
			continue
		}
		later := at != 0 && *Latest(r, other, id) > at || at == 0 && r.Place(l.Publisher) > r.Place(publisher)
		// The rows that would show it may have been swept, so publishers that have ever taken turns count as misordered.
		if (later || d.Live.Provider(id).TookTurns) && !slices.Contains(r.TookTurns, id) {
			r.TookTurns = append(r.TookTurns, id)
		}
		if other.Undated && (p.Older || !other.Older) || later && *Latest(r, other, id) > afterAllApplied {
			r.OrderInDoubt = id
		}
	}
}

// listedAt returns when an advertisement was first put on one of a provider's lists, or 0 if it is on none.
func listedAt(s *rows.State, ad cid.Cid, id peer.ID) (at index.Position) {
	for _, publisher := range policy.Speakers(s, id) {
		if m, listed := lists.Listed(s, ad, publisher); listed {
			at = min(cmp.Or(at, m.Position), m.Position)
		}
	}
	return at
}
