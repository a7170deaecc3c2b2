package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// DeniedProviders implements control.Ledger.
func (Ledger) DeniedProviders(t table.Reader) (numbers []index.ProviderNumber) {
	s := newState(t)
	if s.frozen() {
		return nil
	}
	s.scan(key(policySpace), "", func(id string, _ []byte) bool {
		if s.policy(peer.ID(id)).Standing == wire.Denied && s.provider(peer.ID(id)).Number != 0 {
			numbers = append(numbers, s.provider(peer.ID(id)).Number)
		}
		return true
	})
	slices.Sort(numbers)
	return numbers
}
