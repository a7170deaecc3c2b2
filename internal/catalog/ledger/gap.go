package ledger

import (
	"bytes"
	"math"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/index"
)

// A superseded advertisement leaves a gap: until its context is removed, lookups lack entries that the chain has. Content that
// moves through that context would vanish with the removal of the one before. So while a provider has a gap, nodes keep the
// contexts that it removes, and nothing from the first such removal on is acknowledged. They all go with the step that closes the last gap.

const (
	// maxKept bounds the removals that wait for one provider's gaps. Past it, the oldest takes effect.
	maxKept = 4096
	// maxWaits bounds the waits that have ended and are not known to be published. Past it, the oldest two count as one.
	maxWaits = 16
)

type gaps struct {
	// Open counts the contexts whose Gap is Round+1. Round rises when gaps are given up.
	Open, Round uint64
	Kept        []keptContext
	// Last is the newest advertisement that waits for Kept to be removed.
	Last cid.Cid
	// Waits ends with the present one, if anything is kept.
	Waits []wait
}

func (g *gaps) code(c *coder) {
	number(c, &g.Open)
	number(c, &g.Round)
	list(c, &g.Kept, record)
	c.cid(&g.Last)
	list(c, &g.Waits, record)
}

type keptContext struct {
	ID         []byte
	Generation index.Generation
}

func (k *keptContext) code(c *coder) {
	c.bytes(&k.ID)
	number(c, &k.Generation)
}

// A wait says that the advertisements from position From on have their whole effect only at position Until.
type wait struct{ From, Until index.Position }

func (w *wait) code(c *coder) {
	number(c, &w.From)
	number(c, &w.Until)
}

// delay reports whether lookups at published lack a removal that came no later than position at.
func (g *gaps) delay(at, published index.Position) bool {
	return slices.ContainsFunc(g.Waits, func(w wait) bool { return w.From <= at && published < w.Until })
}

func (x *tx) openGap(p *provider, ad *Ad) {
	if c := x.editContext(ad.Provider, ad.ContextID); c.Gap != p.Gaps.Round+1 {
		c.Gap = p.Gaps.Round + 1
		p.Gaps.Open++
	}
}

// closeGap is for a context that is about to be removed. If other gaps are open, nodes keep it.
func (x *tx) closeGap(p *provider, c *contextRecord, id []byte) {
	g := &p.Gaps
	if c.Gap == g.Round+1 {
		g.Open--
	}
	onNodes := c.Generation != 0 && c.Generation == x.oldContexts[contextName(p.Number, id)].Generation
	if g.Open == 0 {
		x.dropKept(p, len(g.Kept))
	} else if onNodes {
		x.keep(p, keptContext{id, c.Generation})
	}
}

func (x *tx) keep(p *provider, k keptContext) {
	g := &p.Gaps
	if len(g.Kept) == 0 {
		g.Waits = slices.DeleteFunc(g.Waits, func(w wait) bool { return w.Until <= x.published })
		if len(g.Waits) == maxWaits {
			g.Waits[1].From, g.Waits = g.Waits[0].From, g.Waits[1:]
		}
		g.Waits = append(g.Waits, wait{x.at, math.MaxUint64})
	}
	g.Kept, x.kept[k.Generation] = append(g.Kept, k), true
	if len(g.Kept) > maxKept {
		x.dropKept(p, 1)
	}
}

// dropKept has nodes remove the first n contexts that they keep for a provider's gaps.
func (x *tx) dropKept(p *provider, n int) {
	g := &p.Gaps
	for _, k := range g.Kept[:n] {
		if x.kept[k.Generation] {
			delete(x.kept, k.Generation)
		} else if !p.Refill.Unsent {
			x.change.Removed = append(x.change.Removed, k.Generation)
		}
	}
	if g.Kept = g.Kept[n:]; n > 0 && len(g.Kept) == 0 {
		g.Waits[len(g.Waits)-1].Until = x.at
		if g.Last.Defined() {
			_ = p.note(g.Last, x.at, x.now, x.published, math.MaxUint64) // which refuses only past its limit
		}
		g.Last = cid.Undef
	}
}

// reuseKept is for a context that is about to get a new generation. Its old entries may not show beside the new.
func (x *tx) reuseKept(p *provider, id []byte) {
	g := &p.Gaps
	if i := slices.IndexFunc(g.Kept, func(k keptContext) bool { return bytes.Equal(k.ID, id) }); i >= 0 {
		g.Kept = slices.Concat(g.Kept[i:i+1], g.Kept[:i], g.Kept[i+1:])
		x.dropKept(p, 1)
	}
}

// forgetGaps is for when the removals that would close them will not come.
func (x *tx) forgetGaps(p *provider) {
	x.dropKept(p, len(p.Gaps.Kept))
	p.Gaps.Open, p.Gaps.Round = 0, p.Gaps.Round+1
}
