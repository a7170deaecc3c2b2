package upkeep

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/classes"
	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
)

// Refresh takes the pass a step further.
func Refresh(x *rows.Tx) {
	r, left, finished := &x.Global.Refresh, x.NewAllowance(), true
	x.ScanFrom(rows.Key(rows.ProviderSpace), string(r.Provider), func(id string, _ []byte) bool {
		if peer.ID(id) != r.Provider {
			r.Provider, r.Context = peer.ID(id), ""
		}
		finished = left.TakeRow() && refreshProvider(x, r, left)
		return finished
	})
	if finished && !x.Global.Denials.Unsent {
		*r = rows.Refresh{Pending: r.Again, Since: r.Since, ChangedAt: r.ChangedAt}
	}
}

// Reindexed starts a refresh that holds back every later step from counting as shown, since nodes start empty.
func Reindexed(x *rows.Tx) {
	x.Global.Refresh = rows.Refresh{Pending: true, Since: rows.RestoredAt, Classing: x.Global.Refresh.Classing}
}

func refreshProvider(x *rows.Tx, r *rows.Refresh, left *rows.Allowance) (finished bool) {
	id, p := r.Provider, x.Provider(r.Provider)
	if p.Number == 0 {
		return true
	}
	x.Inherited.BeginRefresh(x, id)
	if p.Refetch.Stage != rows.NoStage {
		if !refetch.Prepare(x, id, left) {
			return false
		}
		r.Again = r.Again || p.Refetch.Stage != rows.NoStage
	}
	if x.Inherited.TrimProvider(x, id) || !slices.Equal(p.Withheld, policy.Denied(x.State, p.Extended)) {
		content.Touch(x, x.EditProvider(id))
		x.NoteRefreshed()
		left.Spend(coding.Size(&p.Listing))
	}
	space := byte(rows.ExtensionSpace)
	if x.Inherited.RefreshesAll(x, p) {
		space = rows.ContextSpace
	}
	finished = true
	x.ScanFrom(rows.Key(space, rows.Ordered(p.Number)), r.Context, func(contextID string, _ []byte) bool {
		r.Context, finished = contextID, left.TakeRow()
		if finished {
			refreshContext(x, id, []byte(contextID), left)
		}
		return finished
	})
	if finished {
		x.Inherited.EndRefresh(x, id)
	}
	return finished
}

func refreshContext(x *rows.Tx, id peer.ID, contextID []byte, left *rows.Allowance) {
	p := x.Provider(id)
	c := x.Context(p.Number, contextID)
	trimmed := x.Inherited.TrimContext(x, id, contextID)
	relisted := c.Generation != 0 && (trimmed || !slices.Equal(c.Withheld, policy.Denied(x.State, c.Extension.Providers)))
	if relisted || trimmed {
		content.Touch(x, x.EditProvider(id))
	}
	unmarked := c.MisleadsStock != content.MisleadsStock(x, contextID, &c.Description)
	if relisted || c.Generation != 0 && (unmarked || x.Inherited.Misclassed(x, p, c)) {
		// A provider that already has too many classes keeps the rest of its contexts unclassed, and so in every answer.
		classes.Classify(x, x.EditProvider(id), x.EditContext(id, contextID))
		x.NoteRefreshed()
		left.Spend(coding.Size(&c.Description))
	}
}
