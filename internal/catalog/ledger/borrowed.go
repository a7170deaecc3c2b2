package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A walk ends at what a mirror has applied, so a chain's cursor may be short of what its publisher serves. A rebuild then gets that stretch
// from the mirror, unless the mirror has left it. So if any publisher may have left what it applied, the swap waits until the worker of
// each other one has checked its heads: the draft must have all that lookups show under them. If it serves none, its last head counts.

// A headCheck records that. It is zero until the first.
type headCheck struct {
	At index.Position
	// Head was the live chain's.
	Head cid.Cid
	// AfterAllRead is set once one has been made with every chain read.
	AfterAllRead bool
}

func (h *headCheck) Code(c *coding.Coder) {
	coding.Number(c, &h.At)
	c.CID(&h.Head)
	c.Flag(&h.AfterAllRead)
}

// othersMayHaveLeft reports whether the rebuild may not find something on the chain that applied it, other than publisher's.
func (d draft) othersMayHaveLeft(publisher peer.ID) bool {
	return slices.ContainsFunc(d.rebuild.Providers, func(id peer.ID) bool {
		return slices.ContainsFunc(d.everSpeakers(id), func(other peer.ID) bool {
			p, ch := d.rebuild.part(other), d.live.chain(other)
			return other != publisher && ch.Walked && (p == nil || p.Goal.Replaces || ch.Branched > 0 || d.absent(p))
		})
	})
}

// absent reports whether a part has served no head to the rebuild. The others are read meanwhile, since one may contain it.
func (d draft) absent(p *part) bool {
	return !d.rebuild.Converted && !p.Named && !p.Older && !p.Goal.Chosen && (!d.followed(p.Publisher) || d.live.chain(p.Publisher).Silence > 0)
}

// noteReturn starts the rebuilds again that need a publisher's chain after all, and have read a later one in its absence.
func (x *tx) noteReturn(publisher peer.ID) {
	for _, r := range x.rebuildsReading(publisher) {
		d, p := x.draftOf(r), r.part(publisher)
		overtaken := slices.ContainsFunc(r.Parts[r.place(publisher)+1:], func(later part) bool { return later.Goal.Chosen })
		if overtaken && !r.Converted && !p.Goal.Chosen && !d.caughtUp(p) && !d.comesLast(p) {
			x.restartRebuild(r)
		}
	}
}

// mayBeShort reports whether the swap must wait for a check of a part's heads.
func (d draft) mayBeShort(p *part) bool {
	ch := d.live.chain(p.Publisher)
	switch {
	case p.Goal.Replaces && !p.Checked.AfterAllRead && d.allRead():
		return true // the head that it goes by may have been served only for a moment, and long ago
	case d.rebuild.Converted || !ch.Known() && ch.Presence == wire.Unheard || !d.othersMayHaveLeft(p.Publisher):
		return false
	case p.Checked.At > d.rebuild.LeftAt || p.Goal.Replaces:
		_, shown := d.live.applied(ch.Head)
		return shown && ch.Head != p.Checked.Head && ch.Head != ch.Cursor && !d.contains(p.Publisher, ch.Head)
	case d.followed(p.Publisher) && ch.Silence == 0 && d.standing(p.Publisher) != wire.Denied:
		return true
	}
	return ch.Head.Defined() && !d.contains(p.Publisher, ch.Head)
}

func (d draft) allRead() bool {
	return !slices.ContainsFunc(d.rebuild.Parts, func(p part) bool { return !d.caughtUp(&p) })
}

// noteLeft has all heads checked again, since a chain has left what it applied.
func (x *tx) noteLeft(r *rebuild) {
	r.LeftAt = x.at
	x.wakeOtherParts(r, "")
	x.saveRebuild(r)
}
