package rebuild

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// A walk ends at what a mirror has applied, so a chain's cursor may be short of what its publisher serves. A rebuild then gets that stretch
// from the mirror, unless the mirror has left it. So if any publisher may have left what it applied, the swap waits until the worker of
// each other one has checked its heads: the draft must have all that lookups show under them. If it serves none, its last head counts.

// othersMayHaveLeft reports whether the rebuild may not find something on the chain that applied it, other than publisher's.
func (d Draft) othersMayHaveLeft(publisher peer.ID) bool {
	return slices.ContainsFunc(d.Rebuild.Providers, func(id peer.ID) bool {
		return slices.ContainsFunc(policy.EverSpeakers(d.State, id), func(other peer.ID) bool {
			p, ch := d.Rebuild.Part(other), d.Live.Chain(other)
			return other != publisher && ch.Walked && (p == nil || p.Goal.Replaces || ch.Branched > 0 || d.absent(p))
		})
	})
}

// absent reports whether a part has served no head to the rebuild. The others are read meanwhile, since one may contain it.
func (d Draft) absent(p *rows.Part) bool {
	return !d.Rebuild.Converted && !p.Named && !p.Older && !p.Goal.Chosen && (!d.Followed(p.Publisher) || d.Live.Chain(p.Publisher).Silence > 0)
}

// noteReturn starts the rebuilds again that need a publisher's chain after all, and have read a later one in its absence.
func noteReturn(x *rows.Tx, publisher peer.ID) {
	for _, r := range Reading(x.State, publisher) {
		d, p := draftOf(x.State, r), r.Part(publisher)
		overtaken := slices.ContainsFunc(r.Parts[r.Place(publisher)+1:], func(later rows.Part) bool { return later.Goal.Chosen })
		if overtaken && !r.Converted && !p.Goal.Chosen && !d.caughtUp(p) && !d.comesLast(p) {
			restartRebuild(x, r)
		}
	}
}

// mayBeShort reports whether the swap must wait for a check of a part's heads.
func (d Draft) mayBeShort(p *rows.Part) bool {
	ch := d.Live.Chain(p.Publisher)
	switch {
	case p.Goal.Replaces && !p.Checked.AfterAllRead && d.allRead():
		return true // the head that it goes by may have been served only for a moment, and long ago
	case d.Rebuild.Converted || !ch.Known() && ch.Presence == wire.Unheard || !d.othersMayHaveLeft(p.Publisher):
		return false
	case p.Checked.At > d.Rebuild.LeftAt || p.Goal.Replaces:
		_, shown := history.Applied(d.Live, ch.Head)
		return shown && ch.Head != p.Checked.Head && ch.Head != ch.Cursor && !d.Contains(p.Publisher, ch.Head)
	case d.Followed(p.Publisher) && ch.Silence == 0 && policy.Standing(d.State, p.Publisher) != operator.Denied:
		return true
	}
	return ch.Head.Defined() && !d.Contains(p.Publisher, ch.Head)
}

func (d Draft) allRead() bool {
	return !slices.ContainsFunc(d.Rebuild.Parts, func(p rows.Part) bool { return !d.caughtUp(&p) })
}

// noteLeft has all heads checked again, since a chain has left what it applied.
func noteLeft(x *rows.Tx, r *rows.Rebuild) {
	r.LeftAt = x.At
	WakeOtherParts(x, r, "")
	saveRebuild(x, r)
}
