package front

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/stream"
)

// nodeSilence is longer than a node takes over a lookup in doubt while a leader is elected. One that takes longer on an idle stream is sent again.
const nodeSilence = 2 * time.Second

type nodeTarget = route.Target[forward.Query]

// A forwarder asks nodes for the lookups that this process cannot answer.
type forwarder struct {
	server *Server
	// A node shares itself equally between streams. So large lookups, and those of readers with hundreds under
	// way, have streams of their own: they neither hold up the usual ones nor get them refused.
	// So have those within a floor, which would otherwise wait for room on a stream behind the rest.
	usual, bulk, assured lane
	baseline             baseline
	watermark            lookup.Watermark
	// keys is the estimate in the latest frame that had one, and heard is set by any.
	keys  atomic.Uint64
	heard atomic.Bool
	// manyCores is set if the process has more than one.
	manyCores bool
}

// A lane is a router with a stream to each node.
type lane struct {
	router  *route.Router[forward.Query]
	streams *stream.Pool[forward.Query, *pin]
	own     *nodeTarget
}

// A pin keeps a version of the records until all answers that name them are complete.
type pin struct {
	serve.Pin
	records *replica.Records
	// asked is what the request said that the front holds.
	asked lookup.Held
}

func newForwarder(s *Server, dial func(context.Context, string, string) (net.Conn, error), secure *tls.Config) *forwarder {
	f := &forwarder{server: s, manyCores: runtime.GOMAXPROCS(0) > 1}
	for _, l := range f.lanes() {
		l.router = route.New(route.Config[forward.Query]{Send: l.send, Room: s.queue.Room, Hedged: s.metrics.hedged.Inc})
		l.own = l.router.NewOwn()
		l.streams = stream.NewPool(stream.Config[forward.Query, *pin]{
			User: f, Router: l.router, Dial: dial, TLS: secure, Silence: nodeSilence, LastStatus: lookup.OverBudget, Admit: s.admit, Contain: contain.Abort,
			Watermark: &f.watermark,
		})
	}
	return f
}

func (f *forwarder) lanes() [3]*lane { return [...]*lane{&f.usual, &f.bulk, &f.assured} }

const meshScheme = "https://"

// follow makes the routers' tables from m, and keeps what they know of each address.
func (f *forwarder) follow(m *index.Map) {
	shards, zones := lookup.NewLayout(m, 0).Shards, map[string]string{}
	for _, l := range f.lanes() {
		known := map[string]*nodeTarget{}
		if old := l.router.Table(); old != nil {
			for _, t := range slices.Concat(old.Groups...) {
				known[t.Addr] = t
			}
		}
		table := &route.Table[forward.Query]{Shards: shards, Groups: make([][]*nodeTarget, len(m.Groups))}
		for i, group := range m.Groups {
			for _, n := range group.Nodes {
				zones[meshScheme+n.Mesh] = n.Zone
				if url := meshScheme + n.Mesh; n.Name != f.server.name && known[url] != nil {
					table.Groups[i] = append(table.Groups[i], known[url])
				} else if n.Name != f.server.name {
					table.Groups[i] = append(table.Groups[i], l.streams.NewTarget(url))
				}
			}
		}
		if own := f.server.ownZone; own != "" {
			table.PreferZone(func(t *nodeTarget) bool { return strings.EqualFold(zones[t.Addr], own) })
		}
		l.router.SetTable(table)
	}
	f.usual.streams.ConnectAhead()
}

// lane returns that of the exchange's lookups of the usual size. busy is as in receiver.begin.
func (x *exchange) lane(busy bool) *lane {
	f := x.server.forwarder
	switch {
	case x.name.Assured:
		return &f.assured
	case busy || x.floods:
		return &f.bulk
	}
	return &f.usual
}

func (l *lane) send(r *route.Request[forward.Query]) {
	if r.To == l.own {
		(*ownRead)(r.Caller().(*forwarded)).comeBack(r)
	} else {
		l.streams.Send(r)
	}
}

// Finish implements admission.Finisher.
func (l *lane) Finish(*admission.Pass) { l.router.Flush() }

// published returns the newest position that this process has heard to be published, from the catalog or from nodes.
func (f *forwarder) published() index.Position {
	f.watermark.Follow(f.server.replica.Published())
	return f.watermark.Position()
}

// Encode implements stream.User. The pin is nil if the process has no records.
func (f *forwarder) Encode(dst []byte, queries []forward.Query, deadline time.Time) (_ []byte, kept *pin) {
	s := f.server
	request := forward.Request{TimeLeft: time.Until(deadline), MapVersion: s.placement.Load().Version, Published: f.published(), Queries: queries}
	if records := s.replica.Records(); records != nil {
		request.Held = f.baseline.of(records)
		kept = &pin{records: records, asked: request.Held}
		s.local.Pin(&kept.Pin, records)
	}
	return request.Append(dst), kept
}

// Forget implements stream.User.
func (f *forwarder) Forget(kept *pin) {
	if kept != nil {
		kept.Release()
	}
}

// Unsent implements stream.User.
func (f *forwarder) Unsent(r *route.Request[forward.Query], why error) { r.End(why) }

// Receive implements stream.User. Answers are completed and sent without the queue: they have had their turn.
func (f *forwarder) Receive(frame *stream.Frame[forward.Query, *pin]) error {
	if frame.Keys > 0 && !frame.Behind && frame.Keys != f.keys.Load() {
		f.keys.Store(frame.Keys)
	}
	if !f.heard.Load() {
		f.heard.Store(true)
	}
	p := admission.Begin(time.Now())
	defer p.End()
	var later *spill
	lone := 0
	for request, records, reply := frame.Next(); request != nil; request, records, reply = frame.Next() {
		for caller := range request.Answered(reply.ID) {
			if c, usual := caller.(*forwarded); usual && f.manyCores && c.exchange.lone() {
				if lone++; lone > spillSize {
					later = later.with(c, reply, records)
					continue
				}
			}
			caller.(answerer).answer(p, reply, records)
		}
		if later != nil && len(later.replies) >= spillSize { // not before the loop above has ended, since a call that is answered is used again
			go later.answerApart()
			later = nil
		}
	}
	if later != nil {
		later.answer(p)
	}
	return nil
}

// An answerer is a route.Caller that takes a reply, whose bucket and records are only lent.
type answerer interface {
	answer(*admission.Pass, lookup.Reply, *pin)
}

// A forwarded is one of an exchange's lookups, while a router has it.
type forwarded struct {
	route.Call[forward.Query]
	exchange *exchange
	id       int
	// lane and request, its try at this node, are for an ownRead.
	lane    *lane
	request *route.Request[forward.Query]
}

// forward sends a lookup of the usual size to the group that owns it.
func (x *exchange) forward(p *admission.Pass, id int, busy bool) {
	s, c := x.server, x.newCall(id, p.Now)
	// A process that is short of CPU saves itself and the nodes messages. Once half its readers are waiting, few more could join them.
	// Encapsulated lookups have been gathered already, by an encapsulatedBatch.
	c.Gathers = !x.encapsulated && !x.name.Assured && s.queue.Room() == 1 && 2*s.open.Load() < x.conn.Siblings()
	l := x.lane(busy)
	s.metrics.forwarded.Inc()
	l.router.Start(&c.Call, p.Now)
	p.Once(l)
}

func (x *exchange) newCall(id int, now time.Time) *forwarded {
	c := calls.Get().(*forwarded)
	c.exchange, c.id, c.IfPostponed = x, id, x.LastDeadline()
	c.Query, c.Slot, c.Deadline, c.Caller = x.passedOn(x.Queries[id]), x.Queries[id].Key.Slot(), x.TicketAt(now).Deadline, c
	return c
}

// passedOn returns q as another node is to get it. A position that the request will state anyway would only keep lookups from sharing a query.
func (x *exchange) passedOn(q forward.Query) forward.Query {
	if q.For = x.name; q.Published <= x.server.forwarder.watermark.Position() {
		q.Published = 0
	}
	return q
}

func (c *forwarded) answer(p *admission.Pass, r lookup.Reply, records *pin) {
	if c.Reusable() {
		p.Finally(c)
	} else {
		c.exchange.life.usual.Store(false)
	}
	r.ID = c.id
	c.exchange.take(p, r, records)
}

// Fail implements route.Caller.
func (c *forwarded) Fail(err error) {
	p := admission.Begin(time.Now())
	defer p.End()
	c.exchange.life.usual.Store(false)
	r := failedResult(err)
	r.ID, r.room = c.id, c.exchange.each
	c.exchange.settle(p, nil, &r)
}
