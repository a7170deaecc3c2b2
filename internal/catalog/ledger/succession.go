package ledger

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A provider's later publisher may remove what an earlier one added, or use its context IDs again.
// So if the operator has named their order, a chain that has yet to start waits for the earlier ones.

// awaited returns why a publisher's chain must wait for an earlier one or for a rebuild, or "".
func (s *state) awaited(publisher peer.ID) string {
	if s.chain(publisher).Walked {
		return s.inherited.Awaited(s, publisher)
	}
	for _, id := range s.spokenFor(publisher) {
		policy := s.policy(id)
		for _, earlier := range policy.Succession[:max(slices.Index(policy.Succession, publisher), 0)] {
			other := s.chain(earlier)
			barred := slices.Contains(policy.Revoked, earlier) || s.policy(earlier).Standing == wire.Denied || policy.Standing == wire.Denied
			if read := other.Walked && (other.Drained > 0 || !s.followed(earlier)); !barred && !read {
				return fmt.Sprintf("its chain is read after that of %s, an earlier publisher of %s, unless the operator revokes that one", earlier, id)
			}
		}
	}
	return ""
}
