package content

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// NoteLast makes ad the provider's last advertisement, once this step is acknowledged.
func NoteLast(x *rows.Tx, p *rows.Provider, ad cid.Cid) *wire.Refusal {
	trimHistory(p, x.Visible, x.Acknowledged)
	tick(p, x.Now)
	last := p.MilestoneAt(x.At)
	if last.Position == x.At {
		p.Milestones = p.Milestones[:len(p.Milestones)-1]
	} else if limit := x.Rules().History; uint64(len(p.Milestones)) >= limit {
		return wire.Refuse(wire.Outdated, "the provider is at its limit of %d unpublished steps", limit)
	}
	p.Milestones = append(p.Milestones, rows.Milestone{Position: x.At, Ad: ad, Time: p.Clock, Count: last.Count + 1})
	return nil
}

// NoteRelisted is touch for an op that changes what /providers says, without becoming the last advertisement.
func NoteRelisted(x *rows.Tx, p *rows.Provider) {
	trimHistory(p, x.Visible, x.Acknowledged)
	Touch(x, p)
}

// Touch gives a provider's last advertisement a later time from this step on, so that go-libipni's reader replaces its copy of the provider.
func Touch(x *rows.Tx, p *rows.Provider) {
	if last := p.MilestoneAt(x.At); last.Position != x.At && last.Ad.Defined() {
		tick(p, x.Now)
		p.Milestones = append(p.Milestones, rows.Milestone{Position: x.At, Ad: last.Ad, Time: p.Clock, Count: last.Count})
	}
}

// trimHistory keeps the last milestone that is acknowledged, the last that is visible, and all later ones. Those between will
// be acknowledged together. So however long acknowledgements wait for a group, the history does not fill and stop a removal.
func trimHistory(p *rows.Provider, visible, acknowledged index.Position) {
	reported, shown := p.MilestoneAt(acknowledged).Position, p.MilestoneAt(visible).Position
	p.Milestones = slices.DeleteFunc(slices.Clone(p.Milestones), func(m rows.Milestone) bool { return m.Position < shown && m.Position != reported })
}

func tick(p *rows.Provider, now time.Time) {
	p.Clock = p.Clock.Add(time.Microsecond)
	if now.After(p.Clock) {
		p.Clock = now
	}
}
