package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/lineage"
)

// inherited_Data implements rows.Inherited, which describes its methods.
type inherited_Data struct{}

// inherited_Reindexed is for a table whose nodes start empty, and so show no erased provider.
func (x *tx) inherited_Reindexed() {
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if x.provider(peer.ID(id)).Number != 0 {
			x.editProvider(peer.ID(id)).StillShown = false
		}
		return true
	})
}

// inherited_Rise brings a table from rules 6 to today's. Every member runs it at the same place in the log, so it must depend on the table alone.
func (x *tx) inherited_Rise() {
	if lineage.Refounded(x.t) {
		x.loseOrder()
		x.restartRefresh()
		x.global.Refresh.Holding = true
	}
}
