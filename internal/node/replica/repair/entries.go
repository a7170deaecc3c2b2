package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// lanes is how many pages are awaited at once: two from each other member of a
	// group, so that a source reads one while it sends another.
	lanes = 4
	// A transfer is meant to have transferSize bytes, the size of the store's files. One that
	// turns out larger, as a single slot may, is written out every maxTransferMemory bytes.
	transferSize      = 8 << 20
	maxTransferMemory = 4 * transferSize
	// maxUnwritten bounds the transfers in memory, and maxTransfers those that the store has yet to take.
	maxUnwritten = lanes + 2
	maxTransfers = 256
	// storeEvery spaces the writes that take transfers or drop slots, each of which is a flush.
	storeEvery = time.Second
	// importRetry is the pause after an import has failed.
	importRetry = 500 * time.Millisecond
)

// An Importer starts store.Store.Import off the loop, after any earlier one, and calls done on the loop.
type Importer func(span index.Span, pages [][]byte, done func(store.Import, error))

// An entriesCopy copies the slots that a node lacks, in transfers. Entries form a set that only grows, so any
// reading of a slot from after the node began to follow it, together with the log since, is the whole slot.
// A transfer's pages are in order, so they become a file as they are, and are never deduped or sorted.
type entriesCopy struct {
	pager    *pager
	stored   *manifest.Manifest
	importer Importer
	archive  *archival.Reader

	transfers []*transfer
	lanes     [lanes]lane
	// since, unless 0, is a position from which the node has followed all missing slots.
	since index.Position
	// stride is how many slots the next transfer takes, less one.
	stride  int
	storeAt time.Duration
}

// A lane fetches one transfer at a time.
type lane struct {
	pageStream
	transfer *transfer
}

// A transfer is the entries of some slots, on their way into the store.
type transfer struct {
	span index.Span
	next replication.EntriesRequest
	// archived is set if span is a piece of the archive, which may have more slots than the node needs.
	archived bool
	// fetched is set once no page is to come. abandoned is set if the slots were dropped meanwhile.
	fetched, abandoned bool
	// readAt is the newest position of its pages, which the store must reach first.
	readAt index.Position
	// readOn is where its pages were read, which must turn out to lie on the node's own log.
	readOn replication.History
	size   int

	// pages, of pagesSize bytes, are those that are not imported yet.
	pages     [][]byte
	pagesSize int
	importing bool
	imports   []store.Import
}

func (t *transfer) written() bool { return t.fetched && len(t.pages) == 0 }

// advance starts the requests and imports that have become possible.
func (c *entriesCopy) advance(cluster replication.ClusterID, sources func(index.Span) []Source) {
	now := c.pager.env.Now()
	for _, t := range c.transfers {
		if len(t.pages) > 0 && (t.fetched || t.pagesSize >= maxTransferMemory) && !t.importing {
			c.importPages(t)
		}
	}
	for i := range c.lanes {
		l := &c.lanes[i]
		if l.transfer == nil && now >= l.askAt {
			l.transfer = c.nextTransfer(cluster)
			if now >= l.fallbackUntil {
				l.source = i
			}
		}
		if t := l.transfer; t != nil && t.pagesSize < maxTransferMemory && c.pager.due(&l.pageStream) {
			from := []Source{c.archive}
			if !t.archived {
				from = sources(t.span)
			}
			c.pager.askEntries(&l.pageStream, from, t.next)
		}
	}
}

// nextTransfer claims some missing slots of one shard, or returns nil.
func (c *entriesCopy) nextTransfer(cluster replication.ClusterID) *transfer {
	free, unwritten := c.stored.Missing(), 0
	if len(free) == 0 || !c.stored.Exact() || len(c.transfers) >= maxTransfers {
		return nil
	}
	var claimed []index.Span
	for _, t := range c.transfers {
		claimed = append(claimed, t.span)
		if !t.written() {
			unwritten++
		}
	}
	free = free.Without(index.Spans{}.With(claimed...))
	if len(free) == 0 || unwritten >= maxUnwritten {
		return nil
	}
	if t := c.nextArchived(free); t != nil {
		return t
	}
	// At random, so that slots which nobody can give do not hold up the rest.
	span := free[c.pager.env.Rand().IntN(len(free))]
	span.Last = min(span.First+index.Slot(min(c.stride, span.Len()-1)), c.stored.Map.Overlapping(span)[0].Last)
	c.since = cmp.Or(c.since, c.stored.Position())
	t := &transfer{span: span, next: replication.EntriesRequest{
		Request: replication.Request{Cluster: cluster, AtLeast: c.since},
		From:    index.Cursor{Key: span.Range().First},
		Last:    span.Last,
	}}
	c.transfers = append(c.transfers, t)
	return t
}

// nextArchived claims a piece of the archive that makes some free slots whole, or returns nil.
func (c *entriesCopy) nextArchived(free index.Spans) *transfer {
	offer, readable := c.archive.Offer()
	if free = free.Within(archivedSlots(c.stored, offer)); !readable || len(free) == 0 {
		return nil
	}
	span := append(free.Within(index.Spans{{First: c.firstArchived(), Last: index.Everything.Last}}), free...)[0]
	if random := c.pager.env.Rand(); c.archive.Trouble() != nil { // so that a damaged piece does not hold up the rest
		span = free[random.IntN(len(free))]
		span.First += index.Slot(random.IntN(span.Len()))
	}
	span = archive.SlotsOf(offer.Copy.PieceWith(span.First))
	t := &transfer{span: span, archived: true, next: replication.EntriesRequest{
		Request: replication.Request{AtLeast: c.stored.FollowedFrom}, From: index.Cursor{Key: span.Range().First}, Last: span.Last,
	}}
	c.transfers = append(c.transfers, t)
	return t
}

// firstArchived returns the slot at which a refill begins. Each node of a group has another, so that together they have every slot after a third of the time.
func (c *entriesCopy) firstArchived() index.Slot {
	nodes := c.stored.Map.Group(c.stored.Group).Nodes
	skipped := c.stored.Wanted.Len() * slices.IndexFunc(nodes, func(n index.Node) bool { return n.Name == c.stored.Name }) / len(nodes)
	for _, span := range c.stored.Wanted {
		if skipped < span.Len() {
			return span.First + index.Slot(skipped)
		}
		skipped -= span.Len()
	}
	return 0
}

// laneAwaiting returns the lane that sent a request, or nil.
func (c *entriesCopy) laneAwaiting(id uint64) *lane {
	for i := range c.lanes {
		if l := &c.lanes[i]; l.transfer != nil && l.request == id {
			return l
		}
	}
	return nil
}

func (c *entriesCopy) onPage(l *lane, m replication.EntriesPage) {
	t, size := l.transfer, len(m.Page.Data)
	if m.Last < t.span.First {
		return
	}
	c.pager.received(&l.pageStream, size)
	if size > 0 { // The archive has no data for the time before its first copy.
		t.pages, t.pagesSize, t.size = append(t.pages, m.Page.Data), t.pagesSize+size, t.size+size
	}
	if t.readAt, t.next.From = max(t.readAt, m.ReadAt.Position), m.Page.Next; !t.archived { // The leader has checked those.
		t.readOn = t.readOn.With(m.ReadAt)
	}
	if m.Page.Done {
		t.fetched, t.span.Last, l.transfer = true, min(t.span.Last, m.Last), nil
		// A few slots say little of the rest, so the stride grows by steps.
		c.stride = min(int(int64(t.span.Len())*transferSize/int64(t.size+1)), 32*(c.stride+1), index.Slots) - 1
		c.stride = max(c.stride, 0)
	}
}

// onDecline frees a lane whose transfer has not begun, since nothing is lost by trying other slots.
func (c *entriesCopy) onDecline(l *lane) {
	c.pager.declined(&l.pageStream)
	if l.fallbackUntil = l.askAt + sourceBackoff; l.transfer.size == 0 {
		c.transfers = slices.DeleteFunc(c.transfers, func(t *transfer) bool { return t == l.transfer })
		l.transfer = nil
	} else if l.transfer.archived { // No other source has the same pages.
		c.abandon(l.transfer)
	}
}

// waitLonger gives the pages that are awaited more time.
func (c *entriesCopy) waitLonger(more time.Duration) {
	for i := range c.lanes {
		if l := &c.lanes[i]; l.request != 0 {
			l.askAt += more
		}
	}
}

func (c *entriesCopy) importPages(t *transfer) {
	t.importing = true
	c.importer(t.span, t.pages, func(imported store.Import, err error) {
		t.importing = false
		if err != nil {
			c.abandon(t) // the pages may be what is wrong
			for i := range c.lanes {
				c.lanes[i].askAt = max(c.lanes[i].askAt, c.pager.env.Now()+importRetry)
			}
		} else if imported != nil {
			t.imports = append(t.imports, imported)
		}
		t.pages, t.pagesSize = nil, 0
	})
}

// abandon stops a transfer. Its imports still go to the store, which alone can dispose of them.
func (c *entriesCopy) abandon(t *transfer) {
	t.fetched, t.abandoned = true, true
	if !t.importing {
		t.pages, t.pagesSize = nil, 0
	}
	for i := range c.lanes {
		if l := &c.lanes[i]; l.transfer == t {
			l.transfer, l.request, l.askAt = nil, 0, 0
		}
	}
}

// abandonSlots is for a new shard map or dropped slots: pages from before them no longer make a slot whole.
func (c *entriesCopy) abandonSlots(dropped index.Spans) {
	c.since = 0
	for _, t := range c.transfers {
		if len(dropped.Within(index.Spans{t.span})) > 0 {
			c.abandon(t)
		}
	}
}

// storable reports whether the store can take a transfer now.
func (c *entriesCopy) storable(t *transfer) bool {
	return t.written() && t.readAt <= c.stored.Position()
}

// due reports whether to store transfers. The last ones do not wait.
func (c *entriesCopy) due() bool {
	return slices.ContainsFunc(c.transfers, c.storable) &&
		(c.pager.env.Now() >= c.storeAt || !slices.ContainsFunc(c.transfers, func(t *transfer) bool { return !t.written() }))
}

// take returns the update for the storable transfers, and turns next into the manifest for it. Once it is stored, stored must be called.
func (c *entriesCopy) take(next *manifest.Manifest, own replication.History) (u store.Update, stored func()) {
	var taken []*transfer
	staying := next.Maintained()
	for _, t := range c.transfers {
		if !c.storable(t) {
			continue
		}
		taken, u.Imports = append(taken, t), append(u.Imports, t.imports...)
		if !own.Covers(t.readOn) { // its generations stand for other contexts
			u.Drop = u.Drop.With(t.span)
		} else if t.abandoned {
			u.Drop = u.Drop.With(index.Spans{t.span}.Without(staying)...)
		} else if slots := (index.Spans{t.span}); t.archived {
			u.Drop, next.Held = u.Drop.With(slots.Without(staying)...), next.Held.With(slots.Within(next.Followed)...)
		} else {
			next.Held = next.Held.With(t.span)
		}
		// Should the write fail, the imports are gone, and the slots are to be copied again.
		t.imports, t.readOn, t.abandoned = nil, nil, true
	}
	next.Held, next.Kept = next.Held.Without(u.Drop), next.Kept.Without(u.Drop) // An archived piece may overlap another transfer.
	next.Followed = next.Followed.Without(next.Held).Without(u.Drop)
	c.storeAt = c.pager.env.Now() + storeEvery
	return u, func() {
		c.transfers = slices.DeleteFunc(c.transfers, func(t *transfer) bool { return slices.Contains(taken, t) })
		if len(u.Drop) > 0 {
			c.abandonSlots(u.Drop)
		}
	}
}
