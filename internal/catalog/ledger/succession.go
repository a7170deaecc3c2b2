package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/peer"
)

// A provider's later publisher may remove what an earlier one added, or use its context IDs again. So chains that are read
// from their start are read in the order in which they spoke: those that the operator has named, and then the others as before an erasure.

const readAfter = "its chain is read after that of"

// succession returns the order in which a provider's publishers have spoken. Those that have yet to be read again keep their places at the end.
func (p *provider) succession() (order []peer.ID) {
	for _, l := range p.Furthest {
		order = append(order, l.Publisher)
	}
	for _, publisher := range p.Succession {
		if !slices.Contains(order, publisher) {
			order = append(order, publisher)
		}
	}
	return order
}

// awaited returns why a publisher's chain must wait for an earlier one, or "".
func (s *state) awaited(publisher peer.ID) string {
	ch := s.chain(publisher)
	if ch.Walked && !ch.Rewound || ch.Rejudging.Left.Defined() {
		return ""
	}
	for _, id := range s.spokenFor(publisher) {
		policy := s.policy(id)
		order := slices.Concat(policy.Succession, s.provider(id).Succession)
		for _, earlier := range order[:max(slices.Index(order, publisher), 0)] {
			other := s.chain(earlier)
			switch {
			case slices.Contains(policy.Revoked, earlier) || s.policy(earlier).Standing == Denied || policy.Standing == Denied:
			case other.Walked && !s.followed(earlier), other.Walked && other.Drained > 0 && !other.Rewound:
			case slices.Contains(policy.Succession, earlier) || other.Waiting == "" || strings.HasPrefix(other.Waiting, readAfter): // one that is stuck may be a mirror that is gone
				return fmt.Sprintf("%s %s, an earlier publisher of %s, unless the operator revokes that one", readAfter, earlier, id)
			}
		}
	}
	return ""
}
