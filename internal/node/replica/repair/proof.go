package repair

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// proofLife is how long a proof may go without a page. What it had proved by then must be proved again.
const proofLife = time.Minute

// A proof has sources read what the node would copy from them, before it deletes its own.
type proof struct {
	pageStream
	pager *pager
	// whole is set if it is for the whole store, and not for lost slots.
	whole bool
	// atLeast is the oldest position that a replacement may have.
	atLeast index.Position
	// slots and records are what has been proved.
	slots   index.Spans
	records bool
	// provedAt is when the last page came.
	provedAt time.Duration
	// next is the request for entries. It is resumed only after a page that ended inside a slot.
	next   replication.EntriesRequest
	resume bool
}

// awaits reports whether p, which may be nil, sent a request.
func (p *proof) awaits(id uint64) bool { return p != nil && p.request == id }

// ofSlots reports whether p, which may be nil, is for lost slots.
func (p *proof) ofSlots() bool { return p != nil && !p.whole }

// stale reports whether p, which may be nil, has proved something and then stalled.
func (p *proof) stale() bool {
	return p != nil && (p.records || len(p.slots) > 0) && p.pager.env.Now()-p.provedAt >= proofLife
}

// askForSlots asks for the next page of the needed slots, if that is due.
func (p *proof) askForSlots(cluster replication.ClusterID, needed index.Spans, sources func(index.Span) []Source) {
	unproved, random := needed.Without(p.slots), p.pager.env.Rand()
	if len(unproved) == 0 || !p.pager.due(&p.pageStream) {
		return
	}
	if failed := p.request != 0; failed || !p.resume {
		span := unproved[random.IntN(len(unproved))]
		if failed { // so that a slot which nobody can give does not hold up the rest
			span.First += index.Slot(random.IntN(span.Len()))
		}
		p.next.From, p.next.Last = index.Cursor{Key: span.Range().First}, span.Last
	}
	p.next.Request, p.next.Proof = replication.Request{Cluster: cluster, AtLeast: p.atLeast}, true
	p.pager.askEntries(&p.pageStream, sources(index.Span{First: p.next.From.Key.Slot(), Last: p.next.Last}), p.next)
}

func (p *proof) onEntriesPage(m replication.EntriesPage) {
	p.pager.received(&p.pageStream, 0)
	p.provedAt = p.pager.env.Now()
	first, reached := p.next.From.Key.Slot(), m.Page.Next.Key.Slot()
	if m.Page.Done {
		p.slots = p.slots.With(index.Span{First: first, Last: m.Last})
	} else if reached > first {
		p.slots = p.slots.With(index.Span{First: first, Last: reached - 1})
	}
	p.next.From, p.resume = m.Page.Next, !m.Page.Done
}

func (p *proof) onRecordsPage() {
	p.pager.received(&p.pageStream, 0)
	p.records, p.provedAt = true, p.pager.env.Now()
}
