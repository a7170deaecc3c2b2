package front

import (
	"bytes"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// forward sends a lookup to the group that owns it, or in parts to several. Any goroutine may call it for a large one.
func (x *exchange) forward(id int, large bool, turn *turn) {
	s, q := x.server, x.batch.Queries[id]
	if !x.place.within(q.Query) {
		s.tasks.Go(func() { x.post(result{Reply: x.gather(id), large: large, turn: turn}) })
		return
	}
	s.metrics.forwarded.Inc()
	s.forwarder.open.Add(1)
	l := x.newForwarded(large)
	l.exchange, l.id, l.large, l.turn = x, id, large, turn
	l.Query, l.Slot, l.Deadline, l.Caller = q, q.Key.Slot(), time.Now().Add(answerTimeout), l
	if large {
		s.forwarder.large.Start(&l.Call)
		return
	}
	if q.Sheddable() {
		l.QueueLimit = x.batch.Limit
	}
	if s.forwarder.passes(l.Slot) {
		s.forwarder.pass(l)
		return
	}
	s.forwarder.usual.Start(&l.Call)
}

func (x *exchange) newForwarded(large bool) *forwarded {
	const atOnce = 32
	if large {
		return new(forwarded)
	}
	if len(x.unused) == 0 {
		x.unused = make([]forwarded, atOnce)
	}
	l := &x.unused[0]
	x.unused = x.unused[1:]
	return l
}

// within reports whether one shard holds all that q asks for.
func (p *placement) within(q lookup.Query) bool {
	return q.Bits >= slotBits || len(p.Overlapping(q.Range().Span())) == 1
}

const slotBits = 16

// appendParts halves q until each part lies within one shard.
func (p *placement) appendParts(parts []forward.Query, q lookup.Query) []forward.Query {
	if p.within(q) {
		return append(parts, forward.Query{Query: q})
	}
	lower, upper := q, q
	lower.Bits++
	upper.Bits, upper.Key = lower.Bits, index.Bucket(q.Range().Last, int(lower.Bits)).First
	return p.appendParts(p.appendParts(parts, lower), upper)
}

// gather answers a lookup that spans shards, with whole records. Every part must succeed,
// because only the reader knows which part it needs. It runs beside the consumer.
func (x *exchange) gather(id int) lookup.Reply {
	q := x.batch.Queries[id].Query
	parts := x.place.appendParts(nil, q)
	buckets := make([]lookup.Bucket, len(parts))
	status, size := lookup.OK, 0
	var w lookup.BucketWriter
	bucketOf := func(entries ...[]lookup.Entry) lookup.Bucket {
		w.Begin(nil, int(q.Bits))
		for _, list := range entries {
			for i := range list {
				w.Add(&list[i])
			}
		}
		return w.End()
	}
	from := x.asker
	from.arrived = time.Now()
	inner := x.server.newExchange(from, len(parts), lookup.Held{}, &visitor{visit: func(a lookup.Answer) {
		if size > lookup.MaxBucketSize {
			return
		}
		buckets[a.ID] = bucketOf(a.Entries)
		size += len(buckets[a.ID])
		status = max(status, a.Status)
	}})
	defer inner.close()
	inner.inner, inner.place = true, x.place
	copy(inner.batch.Queries, parts)
	for !inner.done() && size <= lookup.MaxBucketSize {
		inner.advance()
	}
	if size > lookup.MaxBucketSize {
		status = lookup.TooLarge
	}
	if status != lookup.OK {
		return lookup.Reply{ID: id, Status: status}
	}
	entries := make([][]lookup.Entry, len(parts))
	for i, b := range buckets {
		entries[i], _ = b.AppendEntries(nil) // they were written just above
	}
	return lookup.Reply{ID: id, Bucket: bucketOf(entries...)}
}

// startLarge asks for the next large lookup once it has a turn, unless one is under way.
func (x *exchange) startLarge() {
	if x.largeWaiting || len(x.large) == 0 {
		return
	}
	s, id := x.server, x.large[0]
	x.large, x.largeWaiting, x.shared = x.large[1:], true, true
	q, queue := x.batch.Queries[id], &s.defaultTurns
	if q.Greedy(s.keys()) {
		if x.asker.sealed && q.Wide(s.keys()) {
			x.post(result{Reply: lookup.Reply{ID: id, Status: lookup.TooLarge}, large: true})
			return
		}
		queue = &s.greedyTurns
	}
	if !x.place.within(q.Query) { // its parts take turns of their own
		x.forward(id, true, nil)
		return
	}
	x.pace(0)
	queue.take(x.asker.Address, x.batch.Limit, func(turn *turn) {
		switch {
		case turn == nil:
			x.post(result{Reply: lookup.Reply{ID: id, Status: lookup.Overloaded}, large: true})
		case x.place.owns(s.name, q.Key.Slot()):
			s.local.ReadLarge(&serve.Batch{Queries: x.batch.Queries, Held: &x.held, Arrived: time.Now(), Sink: largeSink{x, turn}}, id)
		default:
			x.forward(id, true, turn)
		}
	})
}

func (p *placement) owns(name string, slot index.Slot) bool {
	return p.grouped && p.Overlapping(index.Span{First: slot, Last: slot})[0].Owner == p.GroupOf(name)
}

// A largeSink takes this replica's reply to a large lookup.
type largeSink struct {
	*exchange
	turn *turn
}

func (l largeSink) Later(r lookup.Reply, _ bool) {
	r.Bucket = bytes.Clone(r.Bucket)
	l.post(result{Reply: r, local: true, large: true, turn: l.turn})
}
