package front

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

// largeRoom is what a large lookup takes of its connection's window. Its memory is bounded by its slot, and then as any that waits for a reader.
const largeRoom = 64 << 10

// largeRoom is next to nothing on a relay's connection, where one reader's large lookups would otherwise keep all others' waiting.
func (x *exchange) largeRoom() int {
	if x.encapsulated {
		return 1
	}
	return largeRoom
}

// largeLookups are those of an exchange that read thousands of entries, or span shards. They
// are answered one at a time, each in a slot for large work, where it may block.
type largeLookups struct {
	exchange *exchange
	job      admission.Job

	mu sync.Mutex
	// The first of ids is under way.
	ids []int
}

func (x *exchange) addLarge(id int) {
	x.life.usual.Store(false)
	x.large.CompareAndSwap(nil, &largeLookups{exchange: x})
	l := x.large.Load()
	l.mu.Lock()
	l.ids = append(l.ids, id)
	first := len(l.ids) == 1
	l.mu.Unlock()
	if first {
		l.Resume()
	}
}

func (l *largeLookups) first() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ids[0]
}

// Resume queues the first lookup if the window has room. It implements web.Waiter.
func (l *largeLookups) Resume() {
	x := l.exchange
	if x.conn.Reserve(x.largeRoom(), 1, l) == 0 {
		return
	}
	x.allowForReader()
	slot, bulk := admission.Large, admission.Bulk
	if x.conn.Peer() {
		slot, bulk = admission.PeerLarge, admission.PeerBulk
	}
	l.job = admission.Job{Ticket: x.TicketAt(time.Now()), Task: l, Cost: serve.Cost(serve.LargeAt, 0)}
	if x.Queries[l.first()].Greedy(x.server.keys()) {
		slot, l.job.Spare = bulk, true
	}
	x.server.queue.Add(slot, &l.job, nil)
}

// Run implements admission.Task.
func (l *largeLookups) Run(p *admission.Pass) (cost time.Duration) {
	defer contain.Abort(l.exchange.conn)
	x, ticket := l.exchange, patient(l.job.Ticket)
	if x.conn.Closed() || !x.conn.HasMemory() {
		l.refuseAll(p, memoryShort)
		return -l.job.Cost // or the slot would rest for work that was not done
	}
	if !x.server.queue.Wait(ticket, l.job.Cost) {
		l.refuseAll(p, cpuShort)
		return 0
	}
	serve.WithLargeScratch(func(sc *serve.Scratch) {
		var r result
		r, cost = x.resolve(sc, l.first(), ticket.Deadline)
		if r.records != nil {
			defer r.records.Release()
			cost = serve.Cost(len(r.Bucket)/lookup.NamedEntrySize, len(r.Bucket)*x.keySize()/namedKeySize)
		}
		x.server.queue.Charge(ticket, cost)
		if p.Now = time.Now(); r.Status == lookup.OK { // they are answered in turn, however many the reader wants
			x.Extend(p.Now)
		}
		l.settle(p, sc, r)
	})
	return cost
}

// Refuse implements admission.Task.
func (l *largeLookups) Refuse(p *admission.Pass, _ admission.Resource, _ admission.Verdict) {
	l.refuseAll(p, largeSlotsShort)
}

// refuseAll ends the lookups that wait with the first. One by one, each with a deadline of its own, they would keep their memory for minutes.
func (l *largeLookups) refuseAll(p *admission.Pass, why cause) {
	l.mu.Lock()
	rest := l.ids[1:]
	l.ids = l.ids[:1:1]
	l.mu.Unlock()
	for _, id := range rest {
		r := refused(lookup.Overloaded, why)
		r.ID = id
		l.exchange.settle(p, nil, &r)
	}
	l.settle(p, nil, refused(lookup.Overloaded, why))
}

func (l *largeLookups) settle(p *admission.Pass, sc *serve.Scratch, r result) {
	r.ID, r.budget, r.room = l.first(), scan.MaxBudget, l.exchange.largeRoom()
	l.exchange.settle(p, sc, &r)
	p.Finally(l)
}

// Finish goes on to the next lookup, once this one's answer has been sent. It implements admission.Finisher.
func (l *largeLookups) Finish(*admission.Pass) {
	l.mu.Lock()
	l.ids = l.ids[1:]
	more := len(l.ids) > 0
	l.mu.Unlock()
	if more {
		l.Resume()
	}
}

// resolve gets a large lookup's bucket from this replica or from others. The caller must release its records.
func (x *exchange) resolve(sc *serve.Scratch, id int, deadline time.Time) (r result, cost time.Duration) {
	q := x.Queries[id]
	if !x.place.within(q.Query) {
		return x.gather(sc, q, x.budgeted(id), deadline)
	}
	r.Status = lookup.Unavailable
	if x.place.owns(q.Key.Slot()) {
		r.Reply, cost = x.server.local.ReadLarge(sc, &q, &x.Held, x.Received, deadline)
	}
	if r.Status == lookup.Unavailable && x.mayForward(id) {
		r = <-x.askLarge(q, deadline)
	}
	return r, cost
}

// partsAtOnce bounds the memory of a lookup that spans shards, and still brings a thousand parts in time.
const partsAtOnce = 16

// gather answers a lookup that spans shards, with whole records. Every part must succeed, because only the reader knows which part it needs.
func (x *exchange) gather(sc *serve.Scratch, q forward.Query, budgeted bool, deadline time.Time) (_ result, cost time.Duration) {
	var w lookup.BucketWriter
	w.Begin(nil, int(q.Bits))
	status, why, count := lookup.OK, unstated, 0
	add := func(r result) {
		if r.Status > status {
			status, why = r.Status, r.cause
		}
		if status == lookup.OK {
			r.budget = scan.MaxBudget
			entries, err := whole(sc, &r)
			for _, e := range entries {
				e.Context, e.Provider = bytes.Clone(e.Context), bytes.Clone(e.Provider) // which w needs until its end
				w.Add(&e)
			}
			count += len(entries)
			if status = serve.StatusOf(err); w.Len() > lookup.MaxBucketSize || budgeted && count > serve.LargeAt {
				status = lookup.TooLarge
			}
		}
		if r.records != nil {
			r.records.Release()
		}
	}
	for parts := range slices.Chunk(x.place.appendParts(nil, q), partsAtOnce) {
		asked := make([]<-chan result, len(parts))
		for i, part := range parts {
			if status == lookup.OK && !x.place.owns(part.Key.Slot()) {
				asked[i] = x.askLarge(part, deadline)
			}
		}
		for i, part := range parts {
			if asked[i] != nil {
				add(<-asked[i])
			} else if status != lookup.OK {
				continue
			} else if own, _ := x.server.local.ReadLarge(sc, &part, new(lookup.Held), x.Received, deadline); own.Status != lookup.Unavailable {
				add(result{Reply: own})
			} else {
				add(<-x.askLarge(part, deadline))
			}
		}
	}
	bucket := w.End()
	return result{Reply: lookup.Reply{Status: status, Bucket: bucket}, cause: why}, serve.Cost(0, 2*len(bucket))
}

// within reports whether one shard holds all that q asks for.
func (p *placement) within(q lookup.Query) bool {
	const slotBits = 16
	return q.Bits >= slotBits || len(p.Overlapping(q.Range().Span())) == 1
}

// appendParts halves q until each part lies within one shard.
func (p *placement) appendParts(parts []forward.Query, q forward.Query) []forward.Query {
	if p.within(q.Query) {
		return append(parts, q)
	}
	lower, upper := q, q
	lower.Bits++
	upper.Bits, upper.Key = lower.Bits, index.Bucket(q.Range().Last, int(lower.Bits)).First
	return p.appendParts(p.appendParts(parts, lower), upper)
}

// A largeCall is a lookup whose slot waits for a node.
type largeCall struct {
	route.Call[forward.Query]
	done chan result
}

// askLarge has the group that owns q answer it however much that takes. The result's records must be released.
func (x *exchange) askLarge(q forward.Query, deadline time.Time) <-chan result {
	f := x.server.forwarder
	q.Large = true
	c := &largeCall{done: make(chan result, 1)}
	c.Query, c.Slot, c.Deadline, c.Caller = x.passedOn(q), q.Key.Slot(), deadline, c
	f.server.metrics.forwarded.Inc()
	f.bulk.router.Start(&c.Call, time.Now())
	f.bulk.router.Flush()
	return c.done
}

func (c *largeCall) answer(_ *admission.Pass, r lookup.Reply, records *pin) {
	if records != nil {
		records.Retain()
	}
	r.Bucket = bytes.Clone(r.Bucket)
	c.done <- result{Reply: r, records: records}
}

// Fail implements route.Caller.
func (c *largeCall) Fail(err error) { c.done <- failedResult(err) }
