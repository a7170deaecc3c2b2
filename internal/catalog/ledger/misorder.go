package ledger

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// A rebuild reads each chain whole, which may not be the order in which their advertisements came. This file finds out whether it is.

// afterAllApplied is added to the position of an advertisement that the live chains have only listed. Lookups show nothing of it to compare with.
const afterAllApplied index.Position = 1 << 62

// checkOrder notes if an advertisement that a rebuild applies for a provider may have come before one that another part has applied.
func (d draft) checkOrder(ad cid.Cid, publisher, id peer.ID) {
	r, p := d.rebuild, d.rebuild.part(publisher)
	live, applied := d.live.applied(ad)
	_, once := d.live.row(ad)
	var at index.Position
	switch {
	case applied, once && d.live.chain(publisher).TipUnknown():
		at = live.Position
	case !r.Converted:
		if listed := d.live.listedAt(ad, id); listed != 0 {
			if at = afterAllApplied + listed; !d.live.inOrder(publisher, id) {
				r.OrderInDoubt = id
			}
		}
	}
	if !r.Converted {
		*r.latest(p, id), p.Undated = max(*r.latest(p, id), at), p.Goal.Replaces && !once
	} else if d.inherited.CheckOrder(d.state, ad, p, id); d.live.provider(id).Erased {
		return // it has no answers to compare with
	}
	for _, l := range d.provider(id).Furthest {
		other := r.part(l.Publisher)
		if other == p || p.Named && other.Named {
			continue
		}
		later := at != 0 && *r.latest(other, id) > at || at == 0 && r.place(l.Publisher) > r.place(publisher)
		// The rows that would show it may have been swept, so publishers that have ever taken turns count as misordered.
		if (later || d.live.provider(id).TookTurns) && !slices.Contains(r.TookTurns, id) {
			r.TookTurns = append(r.TookTurns, id)
		}
		if other.Undated && (p.Older || !other.Older) || later && *r.latest(other, id) > afterAllApplied {
			r.OrderInDoubt = id
		}
	}
}

// listedAt returns when an advertisement was first put on one of a provider's lists, or 0 if it is on none.
func (s *state) listedAt(ad cid.Cid, id peer.ID) (at index.Position) {
	for _, publisher := range s.speakers(id) {
		if m, listed := s.onList(ad, publisher); listed {
			at = min(cmp.Or(at, m.Position), m.Position)
		}
	}
	return at
}
