package front

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

type (
	nodeRequest = route.Request[forward.Query]
	nodeTarget  = route.Target[forward.Query]
	nodeRouter  = route.Router[forward.Query]
)

var errBadReply = errors.New("an answer that was not asked for")

// A forwarder carries routers' requests over the mesh. Large lookups have a router and a lane
// of their own, so that they neither hold up the others nor make a node seem slow.
type forwarder struct {
	server       *Server
	usual, large *nodeRouter
	// fronts routes to other fronts, by a table made from listed. A node's has none.
	fronts *nodeRouter
	listed []index.Node
	// routed is the map that the routers' tables were made from.
	routed   *index.Map
	baseline baseline
	// open counts the lookups that the routers have.
	open atomic.Int64
	// keys is the estimate in the latest reply that had one.
	keys atomic.Uint64

	mu      sync.Mutex
	closed  bool
	serial  uint64
	flights map[uint64]*flight
}

// A destination is what a router's requests are for.
type destination uint8

const (
	toNode destination = iota
	toLargeQueue
	toFront
)

// A flight is a request that has been sent.
type flight struct {
	timer *time.Timer
	// records completes the answers. It is nil if the front has none.
	records *pin

	mu      sync.Mutex
	request *nodeRequest // nil once ended
}

// A pin keeps a version of the records until all answers that name them are complete.
type pin struct {
	*replica.Records
	// asked is what the request said that the front holds.
	asked lookup.Held
	refs  atomic.Int32
}

// release does nothing to a nil pin.
func (p *pin) release() {
	if p != nil && p.refs.Add(-1) == 0 {
		p.Release()
	}
}

func newForwarder(s *Server) *forwarder {
	// The random start keeps a reply meant for this process's last incarnation from matching a request of this one.
	f := &forwarder{server: s, serial: rand.Uint64(), flights: map[uint64]*flight{}}
	router := func(to destination) *nodeRouter {
		return route.New(route.Config[forward.Query]{
			Send: func(r *nodeRequest) { f.send(r, to) }, TrustSilence: true, Hedged: s.metrics.hedged.Inc,
		})
	}
	f.usual, f.large, f.fronts = router(toNode), router(toLargeQueue), router(toFront)
	return f
}

// targets keeps what a router knows of each address from one table to the next.
type targets map[string]*nodeTarget

func targetsOf(router *nodeRouter) targets {
	known := targets{}
	if old := router.Table(); old != nil {
		for _, t := range slices.Concat(old.Groups...) {
			known[t.Addr] = t
		}
	}
	return known
}

func (known targets) get(router *nodeRouter, addr string) *nodeTarget {
	if known[addr] == nil {
		known[addr] = router.NewTarget(addr)
	}
	return known[addr]
}

// follow makes the routers' tables from m, unless they are from it already. It needs the server's placing.
func (f *forwarder) follow(m *index.Map) {
	if f.routed == m {
		return
	}
	shards := lookup.NewLayout(m, 0).Shards
	for _, router := range [...]*nodeRouter{f.usual, f.large} {
		known := targetsOf(router)
		table := &route.Table[forward.Query]{Shards: shards, Groups: make([][]*nodeTarget, len(m.Groups))}
		for i, group := range m.Groups {
			for _, n := range group.Nodes {
				if n.Name != f.server.name {
					table.Groups[i] = append(table.Groups[i], known.get(router, n.Mesh))
				}
			}
		}
		router.SetTable(table)
	}
	f.routed = m
}

func (f *forwarder) send(r *nodeRequest, to destination) {
	large := to == toLargeQueue
	message := forward.Request{Large: large, Queries: r.Queries}
	sent := &flight{request: r}
	f.mu.Lock()
	if f.closed {
		f.mu.Unlock()
		go r.End(route.ErrRefused)
		return
	}
	if records := f.server.replica.Records(); records != nil {
		old := f.baseline.forNodes.Load()
		if to == toFront {
			old = f.baseline.forFronts.Load()
		}
		message.Held = heldAs(old, records)
		sent.records = &pin{Records: records, asked: message.Held}
		sent.records.refs.Store(1)
	}
	f.serial++
	serial := f.serial
	f.flights[serial], message.Serial = sent, serial
	sent.timer = time.AfterFunc(answerTimeout, func() { f.abandon(serial, sent) })
	f.mu.Unlock()
	lane := loop.Control
	if large {
		lane = loop.Bulk
	}
	f.server.network.Send(loop.Addr(r.To.Addr), lane, message.Encode())
}

// receive takes one of a node's replies.
func (f *forwarder) receive(payload []byte) error {
	p := forward.ParseReply(payload)
	f.mu.Lock()
	sent := f.flights[p.Serial]
	f.mu.Unlock()
	if p.Err() != nil || sent == nil {
		return p.Err()
	}
	if p.Keys > 0 && !p.Behind {
		f.keys.Store(p.Keys)
	}
	sent.mu.Lock()
	defer sent.mu.Unlock()
	if sent.request == nil {
		return nil
	}
	sent.request.Heard(!p.Behind)
	err := sent.deliver(p)
	if err != nil || sent.request.Done() {
		f.end(p.Serial, sent)
	}
	return err
}

// deliver needs mu.
func (sent *flight) deliver(p forward.ReplyParser) error {
	r := sent.request
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		switch {
		case !r.Awaits(a.ID):
			return errBadReply
		case a.Status == lookup.Overloaded:
			r.Refused(a.ID, route.ErrOverloaded)
		case a.Status == lookup.Unavailable:
			r.Refused(a.ID, route.ErrRefused)
		default:
			for caller := range r.Answered(a.ID) {
				if sent.records != nil {
					sent.records.refs.Add(1)
				}
				caller.(answerer).answer(a, sent.records)
			}
		}
	}
	return p.Err()
}

func (f *forwarder) abandon(serial uint64, sent *flight) {
	sent.mu.Lock()
	defer sent.mu.Unlock()
	if sent.request != nil {
		f.end(serial, sent)
	}
}

// end needs sent.mu.
func (f *forwarder) end(serial uint64, sent *flight) {
	f.mu.Lock()
	delete(f.flights, serial)
	sent.timer.Stop()
	f.mu.Unlock()
	sent.request.End(route.ErrRefused)
	sent.request = nil
	sent.records.release()
}

// close refuses all that is under way, and all that comes later.
func (f *forwarder) close() {
	f.mu.Lock()
	flights := f.flights
	f.closed, f.flights = true, nil
	f.mu.Unlock()
	for serial, sent := range flights {
		f.abandon(serial, sent)
	}
	f.fronts.Wait()
	f.usual.Wait()
	f.large.Wait()
}

// An answerer is a route.Caller that takes a reply, whose bucket is part of a message, and must release its records.
type answerer interface {
	answer(lookup.Reply, *pin)
}

// A forwarded is one of an exchange's lookups, while a router has it.
type forwarded struct {
	route.Call[forward.Query]
	exchange *exchange
	id       int
	large    bool
	turn     *turn
}

func (l *forwarded) answer(a lookup.Reply, records *pin) {
	a.ID = l.id
	if x := l.exchange; x.unproven && len(x.batch.Queries) > 1 {
		a.Bucket = bytes.Clone(a.Bucket) // or a reader that does not read would keep the node's whole message
	}
	l.exchange.server.forwarder.open.Add(-1)
	l.exchange.post(result{Reply: a, records: records, large: l.large, turn: l.turn})
}

// Fail implements route.Caller.
func (l *forwarded) Fail(err error) { l.answer(failedReply(err), nil) }

func failedReply(err error) lookup.Reply {
	if errors.Is(err, route.ErrOverloaded) {
		return lookup.Reply{Status: lookup.Overloaded}
	}
	return lookup.Reply{Status: lookup.Unavailable}
}
