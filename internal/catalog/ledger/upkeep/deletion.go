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

// queues returns the sections of the deletion. The others fill the last.
func queues(settled index.Position) []rows.Section {
	return []rows.Section{
		{Space: rows.UnsampledSpace, Visit: crowding.DeleteSamples},
		{Space: rows.RetiredSpace, Visit: history.QueueRetired},
		{Space: rows.RemovedSpace, Visit: history.QueueLaterAds},
		{Space: rows.QueueSpace, Visit: func(x *rows.Tx, rest string, _ []byte, _ *rows.Allowance) rows.Visited {
			return history.Dequeue(x, rest, settled, func(key rows.AdKey, row *history.Row) { tellChains(x, key, row) })
		}},
	}
}

// deletionRows bounds the next step of the deletion. Beyond a fixed share, it takes twice as many
// rows as have been queued since the last step of the same pass, so it keeps up however seldom steps come.
func deletionRows(r *wire.RuleSet, g *rows.Globals) uint64 {
	if g.Deletion.Stage == 0 {
		return r.SweepRows
	}
	return r.SweepRows + min(2*g.Queued, r.RefreshRows)
}

func deleteQueued(x *rows.Tx, settled index.Position) {
	most := deletionRows(x.Rules(), &x.Global)
	x.Global.Queued = 0
	x.Continue(&x.Global.Deletion, queues(settled), most)
}

func deletionReads(s *rows.State, g *rows.Globals) (keys [][]byte) {
	s.Preview(g.Deletion, queues(0), deletionRows(s.Rules(), g), rows.Section{
		Space: rows.QueueSpace,
		Visit: func(_ *rows.Tx, rest string, _ []byte, _ *rows.Allowance) rows.Visited {
			return history.DequeueReads(s, rest, &keys)
		},
	})
	return keys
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
