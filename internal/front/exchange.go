package front

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// answerTimeout outlasts a catalog election, and ends before a client's default timeout.
	answerTimeout = 3 * time.Second
	// A key adds about so many bytes to an answer, if its records are named and if they are whole.
	namedKeySize, wholeKeySize = 64, 512
	// exchangeSize and querySize are about the memory of a request that waits, and of each of its lookups.
	exchangeSize, querySize = 640, 64
	// forwardCost is the time of a core that a lookup takes on its way to a node.
	forwardCost = time.Microsecond
)

// An exchange is the lookups of one request on their way to being answered. As a job in the queue it starts them, a stride
// at each turn, while its connection's window has room. So a reader that does not read costs nothing more, here or at the nodes.
type exchange struct {
	serve.Batch
	server *Server
	conn   *web.Conn
	out    receiver
	// firstID is what a stream's asker calls the first query.
	firstID int
	// mapVersion is that of an asker inside the cluster.
	mapVersion uint64
	// account is the reader's, or nil if the lookups are not counted here. The last overCap of them are to be refused for its cap.
	account *access.Account
	overCap int
	// choosesReplica is set if the asker has a router of its own.
	choosesReplica bool
	// encapsulated is set inside Oblivious HTTP.
	encapsulated bool
	// terms is nil but in protocol 6, where renews is set if the reader wants a renewal.
	terms  *records.Terms
	renews bool

	// The fields from job to memory belong to the job. The queries before started have been set going.
	job     admission.Job
	place   *placement
	started int
	// name goes with the lookups that are passed on, and floods gives them streams of their own.
	name   admission.Name
	floods bool
	// each is the room that a lookup takes in the window, and memory what the exchange holds until all are settled.
	each, memory int

	unsettled atomic.Int32
	// heldUp is as much of the connection's HeldUp as has been allowed for, or came before.
	heldUp atomic.Int64
	large  atomic.Pointer[largeLookups]
	life   lifetime
	// lonePost spares a POST of one lookup an allocation.
	lonePost post
}

// A receiver takes an exchange's answers in the form that its reader wants. A pointer to a result would put each on the heap.
type receiver interface {
	// begin notes that some lookups have started, and reports whether the reader is a forward.Flood.
	begin(p *admission.Pass, lookups int, behind bool) (busy bool)
	// add takes a result that is OK, and completes it with the records that the reader lacks.
	// If that fails as a scan.Scanner does, it has added nothing.
	add(p *admission.Pass, sc *serve.Scratch, x *exchange, r result) error
	// refuse takes a status that is not OK. Only lookup.Later settles nothing.
	refuse(p *admission.Pass, x *exchange, r result)
}

// A result is what has become of one lookup.
type result struct {
	lookup.Reply
	// records is what a node's bucket was made for. If it is nil, the bucket was made for the reader or is whole.
	records *pin
	// budget is as in scan.Scanner.Append, and room what the lookup holds of the window.
	budget, room int
	cause        cause
}

// newExchange returns an exchange with room for n queries. The caller fills them in, sets out and submits it.
func (s *Server) newExchange(conn *web.Conn, reader *admission.Reader, arrived time.Time, n int) *exchange {
	x := unusedExchange(n)
	x.server, x.conn, x.Asker = s, conn, conn
	x.heldUp.Store(int64(conn.HeldUp()))
	x.Ticket = admission.Ticket{Reader: reader, Arrived: arrived, Deadline: arrived.Add(answerTimeout)}
	x.Received, x.Renewed = time.Now(), answerTimeout
	return x
}

func (x *exchange) setQueries(r *lookup.Request) {
	if x.Held = r.Held; r.Protocol == lookup.Protocol6 {
		x.terms, x.renews = x.server.apps.termsFor(r.Claim), r.Claim&lookup.WantsRenewal != 0
		if x.Held = x.terms.Held; x.Held.Providers > 0 {
			x.server.metrics.namingProviders.Add(float64(len(r.Queries)))
		}
	}
	for i, q := range r.Queries {
		x.Queries[i].Query, x.Queries[i].Published = q, r.Published
	}
}

// prepare readies the exchange's job.
func (x *exchange) prepare() *admission.Job {
	bits := uint8(index.KeyBits)
	for i := range x.Queries {
		bits = min(bits, x.Queries[i].Bits)
	}
	if !x.conn.Peer() {
		x.server.prefixes.note(bits, x.encapsulated, x.server.keys(), x.Arrived)
	}
	if x.account != nil && !x.encapsulated { // An encapsulated request was graded before it was opened.
		size := x.server.sizeOf(bits)
		size.Sequel = len(x.Queries) == 1 && x.Queries[0].ByAlias
		x.overCap = grade(x.account, &x.Ticket, len(x.Queries), size)
	}
	if x.account != nil {
		x.account.Count(len(x.Queries))
	}
	x.each = int(min(x.server.keys()>>bits, serve.LargeAt/2)+1) * x.keySize()
	x.place, x.job = x.server.place(), admission.Job{Ticket: x.Ticket, Task: x, Cost: web.RequestCost, Lone: x.lone()}
	x.unsettled.Store(int32(len(x.Queries)))
	x.server.open.Add(int64(len(x.Queries)))
	name, ofNetwork := x.Reader.Open(len(x.Queries))
	x.name, x.floods = name, forward.Floods(name, ofNetwork)
	if len(x.Queries) > 1 || x.choosesReplica { // the bounds on connections and streams cover other lone lookups
		x.memory = exchangeSize + len(x.Queries)*querySize
		x.conn.Hold(x.memory)
	}
	return &x.job
}

// lone reports whether the request is an app's, whose one lookup has a response to itself.
func (x *exchange) lone() bool { return len(x.Queries) == 1 && !x.choosesReplica }

func (x *exchange) keySize() int {
	if len(x.Held.Ranges()) == 0 {
		return wholeKeySize
	}
	return namedKeySize
}

// Run implements admission.Task.
func (x *exchange) Run(p *admission.Pass) (cost time.Duration) {
	defer contain.Abort(x.conn)
	s, left := x.server, len(x.Queries)-x.started
	if left == 0 || x.place == nil || x.conn.Closed() {
		x.refuseRest(p, refused(lookup.Unavailable, notServing))
		return 0
	}
	switch {
	case left <= x.overCap:
		x.refuseRest(p, refused(lookup.Overloaded, overCap))
		return 0
	case x.lapsed(p.Now):
		x.refuseRest(p, refused(lookup.Unavailable, outdatedReaders))
		return 0
	}
	n := x.conn.Reserve(x.each, min(left-x.overCap, serve.Stride), x)
	if n == 0 {
		return 0
	}
	from := x.started
	busy := x.out.begin(p, n, x.behind(p))
	for keys := s.keys(); x.started < from+n && cost < admission.Stint; {
		cost += x.start(p, from+n, keys, busy)
	}
	if unstarted := from + n - x.started; unstarted > 0 {
		x.out.begin(p, -unstarted, x.behind(p))
		x.conn.Release(unstarted * x.each)
	}
	if x.started < len(x.Queries) {
		s.queue.Add(admission.CPU, &x.job, nil)
	} else {
		x.release()
	}
	return cost
}

// allowForReader makes up for the time that the reader has taken over its answers.
func (x *exchange) allowForReader() {
	total := x.conn.HeldUp()
	x.Allow(total - time.Duration(x.heldUp.Swap(int64(total))))
}

// Resume implements web.Waiter. The time that a reader takes over its answers is not the queue's.
func (x *exchange) Resume() {
	x.allowForReader()
	x.job.Ticket = x.TicketAt(time.Now())
	x.server.queue.Add(admission.CPU, &x.job, nil)
}

// Refuse implements admission.Task.
func (x *exchange) Refuse(p *admission.Pass, _ admission.Resource, _ admission.Verdict) {
	x.refuseRest(p, refused(lookup.Overloaded, cpuShort))
}

func (x *exchange) refuseRest(p *admission.Pass, r result) {
	x.out.begin(p, len(x.Queries)-x.started, x.behind(p))
	for r.ID = x.started; r.ID < len(x.Queries); r.ID++ {
		if r.ID >= len(x.Queries)-x.overCap {
			r.Status, r.cause = lookup.Overloaded, overCap
		}
		x.settle(p, nil, &r)
	}
	if len(x.Queries) == 0 {
		x.end()
	}
	x.release()
}

func (x *exchange) end() {
	if x.memory > 0 {
		x.conn.Hold(-x.memory)
	}
}

// behind reports whether the reader would be better off with another node or front.
func (x *exchange) behind(p *admission.Pass) bool {
	if x.place != nil && x.place.grouped {
		return x.server.local.Behind(p, &x.Batch)
	}
	return x.server.catchingUp.Load()
}

// start sets the next query going, or a run of them that the replica takes at once.
func (x *exchange) start(p *admission.Pass, to int, keys uint64, busy bool) (cost time.Duration) {
	usual := func(id int) bool {
		q := &x.Queries[id]
		return !q.Large && q.ExpectedKeys(keys) <= serve.LargeAt/2 && x.place.within(q.Query)
	}
	id, end := x.started, x.started
	for end < to && x.place.grouped && usual(end) {
		end++
	}
	if end > id {
		x.started, cost = x.server.local.Read(p, &x.Batch, x, id, end)
		return cost
	}
	x.started++
	switch {
	case x.Queries[id].ExpectedKeys(keys) > lookup.MaxCandidates*5/4: // with a margin for the estimate's error
		x.take(p, lookup.Reply{ID: id, Status: lookup.TooLarge}, nil)
	case !usual(id):
		x.take(p, lookup.Reply{ID: id, Status: lookup.OverBudget}, nil)
	case x.mayForward(id):
		x.forward(p, id, busy)
		return forwardCost + serve.Cost(0, x.each)
	default:
		x.take(p, lookup.Reply{ID: id, Status: lookup.Unavailable}, nil)
	}
	return 0
}

// mayForward reports whether a lookup that this process cannot answer may go to others. One from inside
// the cluster may if its asker's map is out of date. Otherwise the asker tries the other replicas itself.
func (x *exchange) mayForward(id int) bool {
	return !x.conn.Peer() || x.mapVersion < x.place.Version && !x.place.owns(x.Queries[id].Key.Slot())
}

// Take implements serve.Sink.
func (x *exchange) Take(p *admission.Pass, r lookup.Reply) {
	if r.Status == lookup.Unavailable && x.mayForward(r.ID) {
		x.forward(p, r.ID, false)
	} else {
		x.take(p, r, nil)
	}
}

// take deals with the reply to a lookup of the usual size.
func (x *exchange) take(p *admission.Pass, r lookup.Reply, records *pin) {
	x.settle(p, x.server.local.Scratch(p), &result{Reply: r, records: records, budget: serve.LargeAt, room: x.each})
}

// settle gives the reader a result, unless that turns out to need the disk or to be large. Only one that is OK needs a scratch.
func (x *exchange) settle(p *admission.Pass, sc *serve.Scratch, r *result) {
	defer contain.Abort(x.conn)
	if !x.choosesReplica { // a stream is in constant use
		x.conn.Prefetch()
	}
	if r.Status == lookup.OK && x.conn.Closed() {
		r.Status = lookup.Unavailable
	}
	if r.Status == lookup.OK && x.lapsed(p.Now) {
		r.Status, r.cause = lookup.Unavailable, outdatedReaders
	}
	if r.Status == lookup.OK {
		err := x.out.add(p, sc, x, *r)
		if err == nil {
			if x.account != nil && x.Reader.Assured {
				x.surcharge(r)
			}
			x.count(p)
			return
		}
		if errors.Is(err, store.ErrNotFetched) {
			again := &incomplete{x, *r}
			again.Bucket = bytes.Clone(r.Bucket)
			sc.Await(x.TicketAt(p.Now), &r.records.Pin, again)
			return
		}
		if r.Status = serve.StatusOf(err); r.Status == lookup.Unavailable {
			r.cause = recordsUnreadable
			x.server.warn("could not complete a node's answer", err)
		}
	}
	r.Bucket = nil
	if r.Status == lookup.OverBudget && (r.budget > serve.LargeAt || x.budgeted(r.ID) && !x.onlySpansShards(r.ID)) {
		r.Status = lookup.TooLarge
	}
	if r.Status == lookup.OverBudget && (!x.conn.Peer() || x.Queries[r.ID].Large) {
		x.conn.Release(r.room)
		r.Status = lookup.Later
		defer x.addLarge(r.ID)
	}
	x.countRefusal(r)
	if x.out.refuse(p, x, *r); r.Status != lookup.Later {
		x.count(p)
	}
}

// budgeted reports whether a lookup may read only serve.LargeAt entries. All who use a relay draw on its one share.
func (x *exchange) budgeted(id int) bool {
	return x.encapsulated && x.Queries[id].Wide(x.server.keys())
}

// onlySpansShards reports whether a lookup would be of the usual size if one shard held it all.
func (x *exchange) onlySpansShards(id int) bool {
	q := &x.Queries[id]
	return !x.place.within(q.Query) && q.ExpectedKeys(x.server.keys()) <= serve.LargeAt/2
}

func (x *exchange) count(p *admission.Pass) {
	if x.unsettled.Add(-1) > 0 {
		return
	}
	x.server.open.Add(-int64(len(x.Queries)))
	x.Reader.Close(len(x.Queries))
	x.end()
	if !x.conn.Peer() {
		x.server.metrics.seconds.Observe(p.Now.Sub(x.Arrived).Seconds())
	}
	p.Finally(x)
}

// An incomplete result waits for records from the disk.
type incomplete struct {
	exchange *exchange
	result
}

func (r *incomplete) Retry(p *admission.Pass, sc *serve.Scratch) { r.exchange.settle(p, sc, &r.result) }

func (r *incomplete) Refuse(p *admission.Pass) {
	r.Status = lookup.Overloaded
	r.exchange.settle(p, nil, &r.result)
}
