package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

func applyUpkeep(x *tx, u *wire.Upkeep) *wire.Refusal {
	if u.Switch {
		x.content_SwitchTombstones(u.NoTombstones)
		return nil
	} else if u.LostSteps {
		x.loseOrder()
		return nil
	}
	if r := &x.global.Refresh; r.ChangedAt <= u.Settled {
		r.ChangedAt = 0
	}
	if x.global.Denials.Unsent {
		x.refreshDenials()
	} else if x.global.Refresh.Pending {
		x.refresh()
	} else if x.global.Merging != 0 {
		x.merge()
	} else if x.global.tombstonesDue(u.Settled) {
		x.expireTombstones(u.Settled)
	} else if x.global.Sizing.Pending && u.MayConvert {
		x.judgeSizes()
	} else if x.global.sweepDue(u.Settled) {
		x.sweep(u.Settled)
	}
	return nil
}

// Upkeep implements control.Ledger.
func (Ledger) Upkeep(t table.Reader, settled index.Position, mayConvert bool) (command []byte, urgent bool) {
	s := open(t)
	if s.frozen() {
		return rules6.Ledger{}.Upkeep(t, settled, mayConvert)
	}
	next, urgent := s.upkeep_Next(settled, mayConvert)
	if next == nil {
		return nil, false
	}
	return coding.Encode(&wire.Logged{Command: next}), urgent
}

// upkeep_Next returns the step that the leader should log, or nil. It is urgent if lookups or commands wait for it.
func (s *state) upkeep_Next(settled index.Position, mayConvert bool) (next *wire.Upkeep, urgent bool) {
	if s.has(key(lostStepsSpace)) {
		return &wire.Upkeep{LostSteps: true}, true
	}
	g := s.globals()
	if urgent = g.Refresh.Pending || g.Merging != 0 || g.tombstonesDue(settled); !urgent && (!g.Sizing.Pending || !mayConvert) && !g.sweepDue(settled) {
		return nil, false
	}
	return &wire.Upkeep{Settled: settled, MayConvert: mayConvert}, urgent
}

// A refresh is a pass over the records that nodes keep. It sends again those that lack a class or
// have an address that nobody can dial, and those whose extended providers have since been denied or allowed.
// It also prepares refills.
type refresh struct {
	Pending bool
	// Classing makes the pass visit every context, and not only those with extended providers.
	Classing bool
	// Provider and Context are where the pass goes on.
	Provider peer.ID
	Context  string
	// Since is the position of the first step whose effect the pass completes. ChangedAt is that of the last in which it changed a record, or 0 once that is long published.
	Since, ChangedAt index.Position
	// Again means that the pass has left work for another.
	Again bool
	// Holding makes it hold the providers whose notes the sixth rules had ignored. The rise can send nodes nothing.
	Holding bool
}

func (r *refresh) Code(c *coding.Coder) {
	c.Flag(&r.Pending)
	c.Flag(&r.Classing)
	coding.Text(c, &r.Provider)
	coding.Text(c, &r.Context)
	coding.Number(c, &r.Since)
	coding.Number(c, &r.ChangedAt)
	if c.Has(coding.Fifth) {
		c.Flag(&r.Again)
	}
	if c.Has(coding.Seventh) {
		c.Flag(&r.Holding)
	}
}

// restartRefresh has upkeep go through all records from the start.
func (x *tx) restartRefresh() {
	r := &x.global.Refresh
	if !r.Pending && r.ChangedAt == 0 { // Otherwise the last pass may not be visible yet.
		r.Since = x.at
	}
	r.Pending, r.Provider, r.Context = true, "", ""
}

// noteRefreshed says that this step of a refresh changes what nodes have.
func (x *tx) noteRefreshed() { x.global.Refresh.ChangedAt = x.at }

// upkeep_Reindexed starts a refresh that holds back every later step from counting as shown, since nodes start empty.
func (x *tx) upkeep_Reindexed() {
	x.global.Refresh = refresh{Pending: true, Since: restoredAt, Classing: x.global.Refresh.Classing}
}

// newAllowance returns that of one step.
func (s *state) newAllowance() *allowance {
	return &allowance{int(s.rules().RefreshRows), int(s.rules().RefreshBytes)}
}

// spend counts bytes that the step sends to nodes.
func (a *allowance) spend(bytes int) { a.bytes -= bytes }

// An allowance is how much one step of a refresh may still read and send.
type allowance struct{ rows, bytes int }

// takeRow reports whether another row may be read.
func (a *allowance) takeRow() bool {
	a.rows--
	return a.rows >= 0 && a.bytes > 0
}

// refresh takes the pass a step further.
func (x *tx) refresh() {
	r, left, finished := &x.global.Refresh, x.newAllowance(), true
	x.scanFrom(key(providerSpace), string(r.Provider), func(id string, _ []byte) bool {
		if peer.ID(id) != r.Provider {
			r.Provider, r.Context = peer.ID(id), ""
		}
		finished = left.takeRow() && x.refreshProvider(r, left)
		return finished
	})
	if finished && !x.global.Denials.Unsent {
		*r = refresh{Pending: r.Again, Since: r.Since, ChangedAt: r.ChangedAt}
	}
}

func (x *tx) refreshProvider(r *refresh, left *allowance) (finished bool) {
	id, p := r.Provider, x.provider(r.Provider)
	if p.Number == 0 {
		return true
	}
	x.inherited.BeginRefresh(x, id)
	if p.Refill.Stage != noStage {
		if !x.prepareRefill(id, left) {
			return false
		}
		r.Again = r.Again || p.Refill.Stage != noStage
	}
	if x.inherited.TrimProvider(x, id) || !slices.Equal(p.Withheld, x.denied(p.Extended)) {
		x.touch(x.editProvider(id))
		x.noteRefreshed()
		left.spend(coding.Size(&p.listing))
	}
	space := byte(extensionSpace)
	if x.inherited.RefreshesAll(x, p) {
		space = contextSpace
	}
	finished = true
	x.scanFrom(key(space, ordered(p.Number)), r.Context, func(contextID string, _ []byte) bool {
		if r.Context, finished = contextID, left.takeRow(); finished {
			x.refreshContext(id, []byte(contextID), left)
		}
		return finished
	})
	if finished {
		x.inherited.EndRefresh(x, id)
	}
	return finished
}

func (x *tx) refreshContext(id peer.ID, contextID []byte, left *allowance) {
	p := x.provider(id)
	c := x.context(p.Number, contextID)
	trimmed := x.inherited.TrimContext(x, id, contextID)
	relisted := c.Generation != 0 && (trimmed || !slices.Equal(c.Withheld, x.denied(c.Extension.Providers)))
	if relisted || trimmed {
		x.touch(x.editProvider(id))
	}
	unmarked := c.MisleadsStock != x.misleadsStock(contextID, &c.description)
	if relisted || c.Generation != 0 && (unmarked || x.inherited.Misclassed(x, p, c)) {
		// A provider that already has too many classes keeps the rest of its contexts unclassed, and so in every answer.
		x.classify(x.editProvider(id), x.editContext(id, contextID))
		x.noteRefreshed()
		left.spend(coding.Size(&c.description))
	}
}

// denied returns those of some extended providers that the operator has denied.
func (s *state) denied(extended []seal.Extended) (ids []peer.ID) {
	for _, e := range extended {
		if s.policy(e.ID).Standing == wire.Denied {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func without(extended []seal.Extended, withheld []peer.ID) []seal.Extended {
	if len(withheld) == 0 {
		return extended
	}
	return slices.DeleteFunc(slices.Clone(extended), func(e seal.Extended) bool { return slices.Contains(withheld, e.ID) })
}
