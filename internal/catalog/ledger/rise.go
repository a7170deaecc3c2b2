package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// rise brings a table from rules 6 to today's. Every member runs it at the same place in the log, so it must depend on the table alone.
// It writes the globals in today's encoding, which keeps earlier releases from opening the table.
func rise(t table.Writer) {
	x := restoring(t)
	if lineage.Refounded(t) || x.hasRestoredProvider() {
		x.guardAll()
	}
	x.commit()
}

// hasRestoredProvider reports whether the ledger's own rows show a reindex.
func (s *state) hasRestoredProvider() (found bool) {
	s.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		found = s.provider(peer.ID(id)).Refill.Restored
		return !found
	})
	return found
}
