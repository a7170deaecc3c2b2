package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// listContexts adds a provider's contexts in order of ID, from the first that is not before from.
func listContexts(s *state, p *wire.Page, provider peer.ID, from string) {
	owner := s.provider(provider).Number
	s.scanFrom(key(contextSpace, ordered(owner)), from, func(id string, _ []byte) bool {
		if c := s.context(owner, []byte(id)); c.life() != 0 {
			p.Add(&wire.ContextStatus{ID: []byte(id), Metadata: c.Metadata, Hashes: c.Hashes, Recounting: c.Resends > 0})
		}
		return len(p.Items) < wire.ContextsPerPage
	})
}
