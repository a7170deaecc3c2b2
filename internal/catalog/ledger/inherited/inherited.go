// Package inherited has the code that serves only what earlier releases have left in a table: old layouts of rows,
// unfinished rebuilds, provisional branches and records that need correcting. The rules reach it only through rows.Inherited.
// They do read a few flags that only earlier releases set, such as Converted, Erased and OldRejections: see journal/ledger-split.md.
package inherited

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
)

// Data implements rows.Inherited, which describes its methods.
type Data struct{}

// Reindexed is for a table whose nodes start empty, and so show no erased provider.
func Reindexed(x *rows.Tx) {
	x.Scan(rows.Key(rows.ProviderSpace), "", func(id string, _ []byte) bool {
		if x.Provider(peer.ID(id)).Number != 0 {
			x.EditProvider(peer.ID(id)).StillShown = false
		}
		return true
	})
}

// Rise brings a table from rules 6 to today's. Every member runs it at the same place in the log, so it must depend on the table alone.
func Rise(x *rows.Tx) {
	planMigration(x)
	noteBars(x)
	if lineage.Refounded(x.Table) {
		recovery.LoseOrder(x)
		x.RestartRefresh()
		x.Global.Refresh.Holding = true
	}
}

// noteBars finds the chains whose workers have met a bar. Earlier rules kept only the words with which they wait.
func noteBars(x *rows.Tx) {
	x.Scan(rows.Key(rows.ChainSpace), "", func(name string, _ []byte) bool {
		id := peer.ID(name)
		if waiting := x.Chain(id).Waiting; waiting != "" && waiting == policy.Barred(x.State, id, false) {
			x.EditChain(id).CatchUp.Bar = policy.ChainBar(x.State, id, false)
		}
		return true
	})
}
