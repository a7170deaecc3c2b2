package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	importQueue loop.Queue = "copied entries"

	// lanes is how many pages are awaited at once: two from each other member of a
	// group, so that a source reads one while it sends another.
	lanes = 4
	// A haul is meant to have haulSize bytes, the size of the store's files. One that
	// turns out larger, as a single slot may, is written out every maxHaulMemory bytes.
	haulSize      = 8 << 20
	maxHaulMemory = 4 * haulSize
	// maxUnwritten bounds the hauls in memory, and maxHauls those that the store has yet to take.
	maxUnwritten = lanes + 2
	maxHauls     = 256
	// storeEvery spaces the writes that take hauls, each of which is a flush.
	storeEvery = time.Second
	// sourceGrudge is how long a lane stays away from a source that failed it.
	sourceGrudge = 30 * time.Second
)

// entriesCopy is the state of copying the slots that a node lacks, in hauls. A haul's
// pages are in order, so they become a file as they are, and are never deduped or sorted.
type entriesCopy struct {
	hauls []*haul
	lanes [lanes]lane
	// since, unless 0, is a position from which the node has followed all missing slots.
	since index.Position
	// stride is how many slots the next haul takes, less one.
	stride  int
	storeAt time.Duration
}

// A lane fetches one haul at a time.
type lane struct {
	asking
	haul *haul
}

// A haul is the entries of some slots, on their way into the store.
type haul struct {
	span index.Span
	next replication.EntriesRequest
	// fetched is set once no page is to come. abandoned is set if the slots were dropped meanwhile.
	fetched, abandoned bool
	// readAt is the newest position of its pages, which the store must reach first.
	readAt index.Position
	size   int

	// pages, of pagesSize bytes, are those that are in no parcel yet.
	pages     [][]byte
	pagesSize int
	importing bool
	parcels   []store.Parcel
}

func (h *haul) written() bool { return h.fetched && len(h.pages) == 0 }

// copyEntries starts the requests and imports that have become possible.
func (r *Replica) copyEntries() {
	d, now := r.disk, r.env.Now()
	for _, h := range d.hauls {
		if len(h.pages) > 0 && (h.fetched || h.pagesSize >= maxHaulMemory) && !h.importing {
			r.importHaul(h)
		}
	}
	for i := range d.lanes {
		l := &d.lanes[i]
		if l.haul == nil && now >= l.askAt {
			l.haul = r.nextHaul()
			if now >= l.strayUntil {
				l.source = i
			}
		}
		if h := l.haul; h != nil && h.pagesSize < maxHaulMemory && now >= l.askAt {
			owner := d.note.Map.Overlapping(h.span)[0].Owner
			r.askSource(&l.asking, d.note.Map.Group(owner).Nodes, &h.next.Request, &h.next)
		}
	}
}

// nextHaul claims some missing slots of one shard, or returns nil.
func (r *Replica) nextHaul() *haul {
	d := r.disk
	free, unwritten := d.note.missing(), 0
	if len(free) == 0 || !d.note.exact() || len(d.hauls) >= maxHauls {
		return nil
	}
	var claimed []index.Span
	for _, h := range d.hauls {
		claimed = append(claimed, h.span)
		if !h.written() {
			unwritten++
		}
	}
	free = free.Without(index.Spans{}.With(claimed...))
	if len(free) == 0 || unwritten >= maxUnwritten {
		return nil
	}
	// At random, so that slots which nobody can give do not hold up the rest.
	span := free[r.env.Rand().IntN(len(free))]
	span.Last = min(span.First+index.Slot(min(d.stride, span.Len()-1)), d.note.Map.Overlapping(span)[0].Last)
	d.since = cmp.Or(d.since, d.position())
	h := &haul{span: span, next: replication.EntriesRequest{
		Request: replication.Request{Cluster: r.cluster, AtLeast: d.since},
		From:    index.Cursor{Key: span.Range().First},
		Last:    span.Last,
	}}
	d.hauls = append(d.hauls, h)
	return h
}

// laneAwaiting returns the lane that sent a request, or nil.
func (c *entriesCopy) laneAwaiting(id uint64) *lane {
	for i := range c.lanes {
		if l := &c.lanes[i]; l.haul != nil && l.request == id {
			return l
		}
	}
	return nil
}

func (r *Replica) onEntriesPage(m replication.EntriesPage) {
	d := r.disk
	l := d.laneAwaiting(m.ID)
	if l == nil || m.Last < l.haul.span.First {
		return
	}
	h, size := l.haul, len(m.Page.Data)
	r.received(&l.asking, size)
	h.pages, h.pagesSize, h.size = append(h.pages, m.Page.Data), h.pagesSize+size, h.size+size
	h.readAt, h.next.From = max(h.readAt, m.Position), m.Page.Next
	if m.Page.Done {
		h.fetched, h.span.Last, l.haul = true, min(h.span.Last, m.Last), nil
		// A few slots say little of the rest, so the stride grows by steps.
		d.stride = min(int(int64(h.span.Len())*haulSize/int64(h.size+1)), 32*(d.stride+1), index.Slots) - 1
		d.stride = max(d.stride, 0)
	}
}

// declined frees a lane whose haul has not begun, since nothing is lost by trying other slots.
func (c *entriesCopy) declined(l *lane) {
	if l.haul.size == 0 {
		c.hauls = slices.DeleteFunc(c.hauls, func(h *haul) bool { return h == l.haul })
		l.haul = nil
	}
}

func (r *Replica) importHaul(h *haul) {
	d, span, pages := r.disk, h.span, h.pages
	h.importing = true
	var parcel store.Parcel
	r.job(importQueue, func(store.View) (err error) {
		parcel, err = d.store.Import(span, pages)
		return err
	}, func(err error) {
		h.importing = false
		if err != nil {
			d.abandon(h) // the pages may be what is wrong
			for i := range d.lanes {
				d.lanes[i].askAt = max(d.lanes[i].askAt, r.env.Now()+diskRetry)
			}
		} else if parcel != nil {
			h.parcels = append(h.parcels, parcel)
		}
		h.pages, h.pagesSize = nil, 0
	})
}

// abandon stops a haul. Its parcels still go to the store, which alone can dispose of them.
func (c *entriesCopy) abandon(h *haul) {
	h.fetched, h.abandoned = true, true
	if !h.importing {
		h.pages, h.pagesSize = nil, 0
	}
	for i := range c.lanes {
		if l := &c.lanes[i]; l.haul == h {
			l.haul, l.request, l.askAt = nil, 0, 0
		}
	}
}

// abandonEntries is for a new shard map or dropped slots: pages from before them no longer make a slot whole.
func (c *entriesCopy) abandonEntries(dropped index.Spans) {
	c.since = 0
	for _, h := range c.hauls {
		if len(dropped.Within(index.Spans{h.span})) > 0 {
			c.abandon(h)
		}
	}
}

// storable reports whether the store can take a haul now.
func (d *disk) storable(h *haul) bool { return h.written() && h.readAt <= d.position() }

// haulsDue reports whether to store hauls. The last ones do not wait.
func (d *disk) haulsDue(now time.Duration) bool {
	return slices.ContainsFunc(d.hauls, d.storable) &&
		(now >= d.storeAt || !slices.ContainsFunc(d.hauls, func(h *haul) bool { return !h.written() }))
}

func (r *Replica) storeHauls() {
	d := r.disk
	u, next := store.Update{}, d.note
	var taken []*haul
	for _, h := range d.hauls {
		if !d.storable(h) {
			continue
		}
		taken, u.Parcels = append(taken, h), append(u.Parcels, h.parcels...)
		if h.abandoned {
			u.Drop = u.Drop.With(index.Spans{h.span}.Without(next.wanted)...)
		} else {
			next.Held = next.Held.With(h.span)
		}
		// Should the write fail, the parcels are gone, and the slots are to be copied again.
		h.parcels, h.abandoned = nil, true
	}
	d.storeAt = r.env.Now() + storeEvery
	if !d.copiedUnflushed {
		d.copiedUnflushed, d.heldBeforeCopy = true, d.note.Held
	}
	r.apply(u, next, func() {
		d.hauls = slices.DeleteFunc(d.hauls, func(h *haul) bool { return slices.Contains(taken, h) })
	})
}
