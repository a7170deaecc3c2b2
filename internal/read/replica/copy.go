package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/loop"
	"github.com/hushdex/hushdex/internal/protocol"
	"github.com/hushdex/hushdex/internal/read/store"
)

const (
	// pagePatience is how long a source has to give a page before the next source is tried.
	pagePatience = 3 * time.Second
	declinePause = 100 * time.Millisecond
)

// copying is the state of filling a store from other nodes. One mechanism serves
// an empty disk, a node behind the trimmed log, damage, and a shard that moves.
//
// It needs no snapshot. Records are copied first, each page at whatever position
// its source has reached, and replaying the log from the first page's position
// makes them exact. Entries are copied while the node follows the log. They form
// a set that only grows, so any reading of a slot from after the node began to
// follow it, together with the log since, is the whole slot.
type copying struct {
	// At most one of records and entries is set.
	records *recordsCopy
	entries *entriesCopy
	// page waits until the store has reached the position that it was read at.
	page *protocol.EntriesPage

	// request is the ID of the page awaited, or 0. askAt is when to ask again.
	request uint64
	askAt   time.Duration
	source  int

	// While copiedUnflushed is set, a crash could lose any slot beyond heldBeforeCopy.
	copiedUnflushed bool
	heldBeforeCopy  index.Spans
}

type recordsCopy struct {
	next    protocol.RecordsRequest
	sources []index.Node
	page    *protocol.RecordsPage
}

type entriesCopy struct {
	next protocol.EntriesRequest
	span index.Span
}

func (r *Replica) onTrimmed(m protocol.Trimmed) {
	d := r.disk
	if m.Cluster != r.cluster || m.After != d.durable.Position || d.appending || d.records != nil {
		return
	}
	// A member that was rebuilt has a shorter log than the rest, so all get their turn first.
	if d.trimmed++; d.trimmed < len(r.contact.members) {
		d.refetchAt = 0
		return
	}
	d.trimmed = 0
	r.cfg.Log.Info("the catalog's log no longer reaches this node; copying from another", "position", m.After)
	d.records = &recordsCopy{next: protocol.RecordsRequest{Request: protocol.Request{Cluster: r.cluster, AtLeast: m.Oldest}}}
	// Every node has every record. The node's own group goes first, to spread the work.
	d.records.sources = slices.Clone(m.Map.Group(m.Map.GroupOf(r.cfg.Node.Name)).Nodes)
	for _, g := range m.Map.Groups {
		d.records.sources = append(d.records.sources, g.Nodes...)
	}
	d.entries, d.page, d.request, d.askAt, d.source = nil, nil, 0, 0, 0
}

// requestPage asks for the next page, of the next source if the last one failed.
func (r *Replica) requestPage() {
	d, now := r.disk, r.env.Now()
	if now < d.askAt || d.page != nil || d.records != nil && d.records.page != nil {
		return
	}
	if d.request != 0 {
		d.source++
	}
	if d.records != nil {
		d.records.next.ID = r.env.Rand().Uint64() | 1
		r.askSource(d.records.sources, d.records.next.ID, d.records.next)
	} else if r.chooseEntries() {
		d.entries.next.ID = r.env.Rand().Uint64() | 1
		owner := d.note.Map.Overlapping(d.entries.span)[0].Owner
		r.askSource(d.note.Map.Group(owner).Nodes, d.entries.next.ID, d.entries.next)
	}
}

func (r *Replica) askSource(nodes []index.Node, id uint64, m protocol.Message) {
	d := r.disk
	if nodes[d.source%len(nodes)].Name == r.cfg.Node.Name {
		d.source++
	}
	d.request, d.askAt = id, r.env.Now()+pagePatience
	r.send(loop.Addr(nodes[d.source%len(nodes)].Mesh), loop.Bulk, m)
}

// chooseEntries reports whether there are entries to copy, picking a span if none is under way.
func (r *Replica) chooseEntries() bool {
	d := r.disk
	if d.entries != nil {
		return true
	}
	missing := d.note.missing()
	if len(missing) == 0 || !d.note.exact() {
		return false
	}
	// At random, so that slots which nobody can give do not hold up the rest.
	span := missing[r.env.Rand().IntN(len(missing))]
	span.Last = min(span.Last, d.note.Map.Overlapping(span)[0].Last)
	d.source = r.env.Rand().IntN(1 << 16)
	d.entries = &entriesCopy{span: span, next: protocol.EntriesRequest{
		Request: protocol.Request{Cluster: r.cluster, AtLeast: d.position()},
		From:    protocol.Cursor{Key: span.Range().First},
		Last:    span.Last,
	}}
	return true
}

// abandonEntries stops the copy under way if some of its slots were dropped.
func (c *copying) abandonEntries(dropped index.Spans) {
	if c.entries != nil && len(dropped.Within(index.Spans{c.entries.span})) > 0 {
		c.entries, c.page, c.request, c.askAt = nil, nil, 0, 0
	}
}

func (r *Replica) onDecline(m protocol.Decline) {
	d := r.disk
	if m.ID != d.request {
		return
	}
	d.askAt = r.env.Now() + declinePause
	if d.entries != nil && d.entries.next.From == (protocol.Cursor{Key: d.entries.span.Range().First}) && d.source%8 == 0 {
		d.entries = nil // nothing is lost by trying other slots now and then
	}
}

// received paces the copy by the size of a page that has arrived.
func (r *Replica) received(page *index.Change) {
	size := page.Size()
	r.metrics.copied.Add(float64(size))
	r.disk.request, r.disk.askAt = 0, r.env.Now()+timeToMove(int64(size), copyRate)
	r.env.After(r.disk.askAt-r.env.Now(), r.advance)
}

func (r *Replica) onRecordsPage(m protocol.RecordsPage) {
	d := r.disk
	if m.ID != d.request || d.records == nil {
		return
	}
	if !d.note.CopyingRecords && d.durable.Position > 0 {
		// Old data is given up only now that a source has shown itself.
		r.startAgain(errors.New("the catalog's log no longer reaches this node"))
		return
	}
	r.received(&m.Records)
	d.records.page = &m
}

func (r *Replica) storeRecordsPage() {
	d := r.disk
	c, next := d.records, d.note
	records := index.Change{Providers: c.page.Records.Providers, Contexts: c.page.Records.Contexts}
	readAt := c.page.Records.Position
	if !next.CopyingRecords {
		next = note{Name: next.Name, Cluster: r.cluster, Mark: protocol.Mark{Position: readAt}, Newest: c.page.Newest}
		next.duties = next.under(c.page.Records.Map, r.cfg.Node.Name)
	}
	// Contexts born since the first page are left to the replay, where they come in order.
	if i := slices.IndexFunc(records.Contexts, func(c index.Context) bool { return c.Generation > next.Newest }); i >= 0 {
		records.Contexts = records.Contexts[:i]
	}
	next.CopyingRecords, next.ExactFrom = !records.Empty(), max(next.ExactFrom, readAt)
	r.apply(store.Update{Changes: []index.Change{records}}, next, func() {
		c.page, c.next.AtLeast = nil, next.Mark.Position
		if n := len(records.Providers); n > 0 {
			c.next.AfterProvider = records.Providers[n-1].Number
		}
		if n := len(records.Contexts); n > 0 {
			c.next.AfterGeneration = records.Contexts[n-1].Generation
		}
		// Reporting the position at once keeps the catalog from trimming what is to be replayed.
		d.durable = next.Mark
		if !next.CopyingRecords {
			d.records, d.refetchAt = nil, 0
		}
	})
}

func (r *Replica) onEntriesPage(m protocol.EntriesPage) {
	if d := r.disk; m.ID == d.request && d.entries != nil {
		r.received(&m.Entries)
		d.page = &m
	}
}

func (r *Replica) storeEntriesPage() {
	d := r.disk
	c, page, next := d.entries, d.page, d.note
	if page.Done {
		next.Held = next.Held.With(c.span)
	} else if reached := page.Next.Key.Slot(); reached > c.span.First {
		next.Held = next.Held.With(index.Span{First: c.span.First, Last: reached - 1})
	}
	if !d.copiedUnflushed {
		d.copiedUnflushed, d.heldBeforeCopy = true, d.note.Held
	}
	r.apply(store.Update{Changes: []index.Change{{Runs: page.Entries.Runs}}}, next, func() {
		d.page, c.next.From = nil, page.Next
		if page.Done {
			d.entries = nil
		}
	})
}
