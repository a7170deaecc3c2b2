package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// A walk ends at what a mirror has applied, so a chain's cursor may be short of what its publisher serves. A rebuild then gets that
// stretch from the mirror, unless the mirror has left it. If it may have, the live chain first passes the stretch itself.

// mayHaveLeft reports whether a rebuild may not find on publisher's chain what that has applied at a Sequence. r may be nil.
func (s *state) mayHaveLeft(r *rebuild, publisher peer.ID, sequence uint64) bool {
	if r == nil {
		return false
	}
	p, ch := r.part(publisher), s.chain(publisher)
	return ch.Walked && (p == nil || p.Goal.Replaces || ch.Branched > 0 && sequence <= ch.Branched)
}

// mustLookAgain reports whether a live chain has yet to look for such a stretch.
func (s *state) mustLookAgain(r *rebuild, publisher peer.ID) bool {
	if ch := s.chain(publisher); ch.Drained > r.LookAfter || !ch.known() || !s.followed(publisher) {
		return false
	}
	return !r.Converted && slices.ContainsFunc(r.Providers, func(id peer.ID) bool {
		return slices.ContainsFunc(s.everSpeakers(id), func(other peer.ID) bool { return other != publisher && s.mayHaveLeft(r, other, 0) })
	})
}

// mayBeShort reports whether the swap must wait for a part's live chain. It also waits for one that is stuck, and may have a stretch to pass.
func (d draft) mayBeShort(p *part) bool {
	ch := d.live.chain(p.Publisher)
	level := ch.Tip.Defined() || ch.Head == ch.Cursor || d.contains(p.Publisher, ch.Head)
	return d.live.mustLookAgain(d.rebuild, p.Publisher) && (ch.Waiting == "" || !level && !p.Goal.Replaces)
}
