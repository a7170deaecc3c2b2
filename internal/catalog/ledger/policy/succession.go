package policy

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// A provider's later publisher may remove what an earlier one added, or use its context IDs again.
// So if the operator has named their order, a chain that has yet to start waits for the earlier ones.

// Awaited returns why a publisher's chain must wait for an earlier one or for a rebuild, or "".
func Awaited(s *rows.State, publisher peer.ID) string {
	if s.Chain(publisher).Walked {
		return s.Inherited.Awaited(s, publisher)
	}
	for _, id := range SpokenFor(s, publisher) {
		policy := s.Policy(id)
		for _, earlier := range policy.Succession[:max(slices.Index(policy.Succession, publisher), 0)] {
			other := s.Chain(earlier)
			barred := slices.Contains(policy.Revoked, earlier) || s.Policy(earlier).Standing == operator.Denied || policy.Standing == operator.Denied
			if read := other.Walked && (other.Drained > 0 || !s.Followed(earlier)); !barred && !read {
				return fmt.Sprintf("its chain is read after that of %s, an earlier publisher of %s, unless the operator revokes that one", earlier, id)
			}
		}
	}
	return ""
}
