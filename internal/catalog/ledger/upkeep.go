package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

func applyUpkeep(u *wire.Upkeep, x *tx) *wire.Refusal {
	if u.Switch {
		x.global.NoTombstones = u.NoTombstones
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
	} else if x.global.Sweep.due(u.Settled) {
		x.sweep(u.Settled)
	}
	return nil
}

// Upkeep implements control.Ledger.
func (l Ledger) Upkeep(t table.Reader, settled index.Position, mayConvert bool) (command []byte, urgent bool) {
	s := newState(t)
	if s.frozen() {
		return rules6.Ledger{}.Upkeep(t, settled, mayConvert)
	}
	if l.LostSteps(t) {
		return coding.Encode(&wire.Logged{Command: &wire.Upkeep{LostSteps: true}}), true
	}
	g := s.globals()
	if urgent = g.Refresh.Pending || g.Merging != 0 || g.tombstonesDue(settled); !urgent && (!g.Sizing.Pending || !mayConvert) && !g.Sweep.due(settled) {
		return nil, false
	}
	return coding.Encode(&wire.Logged{Command: &wire.Upkeep{Settled: settled, MayConvert: mayConvert}}), urgent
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

func (r *refresh) restart(at index.Position) {
	if !r.Pending && r.ChangedAt == 0 { // or the last pass may not be published yet
		r.Since = at
	}
	r.Pending, r.Provider, r.Context = true, "", ""
}

// An allowance is how much one step of a refresh may still read and send.
type allowance struct{ rows, bytes int }

// takeRow reports whether another row may be read.
func (a *allowance) takeRow() bool {
	a.rows--
	return a.rows >= 0 && a.bytes > 0
}

// refresh takes the pass a step further.
func (x *tx) refresh() {
	r, left, finished := &x.global.Refresh, &allowance{int(x.rules().RefreshRows), int(x.rules().RefreshBytes)}, true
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
	p := x.provider(r.Provider)
	if p.Number == 0 {
		return true
	}
	if r.Holding {
		x.holdIfShort(r.Provider)
	}
	if p.StillShown {
		x.editProvider(r.Provider).StillShown, r.ChangedAt = false, x.at
	}
	if p.Refill.Stage != noStage && !x.prepareRefill(r, left) {
		return false
	}
	if r.Classing && x.dropUndialable(r.Provider) || !slices.Equal(p.Withheld, x.denied(p.Extended)) {
		x.editProvider(r.Provider).touch(x.at, x.now)
		r.ChangedAt, left.bytes = x.at, left.bytes-len(coding.Encode(&p.listing))
	}
	space := byte(extensionSpace)
	if r.Classing || p.Merged {
		space = contextSpace
	}
	finished = true
	x.scanFrom(key(space, ordered(p.Number)), r.Context, func(id string, _ []byte) bool {
		r.Context, finished = id, left.takeRow()
		if !finished {
			return false
		}
		c := x.context(p.Number, []byte(id))
		trimmed := r.Classing && x.dropUndialableOf(r.Provider, []byte(id))
		relisted := c.Generation != 0 && (trimmed || !slices.Equal(c.Withheld, x.denied(c.Extension.Providers)))
		if relisted || trimmed {
			x.editProvider(r.Provider).touch(x.at, x.now)
		}
		unmarked := c.MisleadsStock != x.misleadsStock([]byte(id), &c.description)
		if relisted || c.Generation != 0 && (unmarked || p.Merged && !x.keepsClass(p, c) || r.Classing && c.Class == index.Unclassed) {
			// A provider that already has too many classes keeps the rest of its contexts unclassed, and so in every answer.
			x.classify(x.editProvider(r.Provider), x.editContext(r.Provider, []byte(id)))
			r.ChangedAt, left.bytes = x.at, left.bytes-len(coding.Encode(&c.description))
		}
		return true
	})
	if finished && p.Merged {
		x.editProvider(r.Provider).Merged = false
	}
	return finished
}

// dropUndialable drops the addresses that nobody can dial from a provider's record, and reports whether it had any.
func (x *tx) dropUndialable(id peer.ID) bool {
	p := x.provider(id)
	addrs := address.Dialable(p.Addrs)
	extended, dropped := wire.DialableExtended(p.Extended)
	if !dropped && len(addrs) == len(p.Addrs) {
		return false
	}
	p = x.editProvider(id)
	p.Addrs, p.Extended = addrs, extended
	return true
}

// dropUndialableOf does the same for one of a provider's contexts.
func (x *tx) dropUndialableOf(id peer.ID, contextID []byte) bool {
	extended, dropped := wire.DialableExtended(x.context(x.provider(id).Number, contextID).Extension.Providers)
	if dropped {
		p, c := x.editProvider(id), x.editContext(id, contextID)
		p.ExtendedBytes -= c.Extension.Size()
		c.Extension.Providers = extended
		p.ExtendedBytes += c.Extension.Size()
	}
	return dropped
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
