package upkeep

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// deleteQueued takes the deletion of queued rows a step further. Beyond its fixed share, a step takes twice as many rows as
// have been queued since the last, so it keeps up however seldom steps come.
func deleteQueued(x *rows.Tx, settled index.Position) {
	g, r := &x.Global, x.Rules()
	if g.Deletion.Stage == 0 { // Those have come over a long time.
		g.Queued = 0
	}
	most := r.SweepRows + min(2*g.Queued, r.RefreshRows)
	g.Queued = 0
	x.Continue(&g.Deletion, []rows.Section{
		{Space: rows.UnsampledSpace, Visit: crowding.DeleteSamples},
		{Space: rows.RetiredSpace, Visit: history.QueueRetired},
		{Space: rows.RemovedSpace, Visit: history.QueueLaterAds},
		{Space: rows.QueueSpace, Visit: func(x *rows.Tx, rest string, _ []byte, _ *rows.Allowance) rows.Visited {
			return history.Dequeue(x, rest, settled, func(key rows.AdKey, row *history.Row) { tellChains(x, key, row) })
		}},
	}, most)
}

// tellChains tells a provider's chains that a row has been deleted, if it still counted.
func tellChains(x *rows.Tx, key rows.AdKey, row *history.Row) {
	if history.Void(x.State, row) {
		return
	}
	recovery.StopExpecting(x, row.Provider, key)
	for _, other := range policy.Speakers(x.State, row.Provider) {
		// Its worker may hold the advertisement from an earlier walk, and would now take it for new.
		if ch := x.Chain(other); other != row.Publisher && ch.Lag > 0 && ch.Token != (wire.Token{Step: uint64(x.At)}) {
			contacts.Fence(x, other)
		}
	}
}
