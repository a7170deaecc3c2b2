package serve

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// A message and its reply cost as much as ten lookups. So a peer that is in demand gets
	// one every hold, with the lookups of all readers. Lookups that come one at a time never wait.
	hold     = 2 * time.Millisecond
	maxBatch = 256
	// With more than longQueue lookups at peers, their wait counts toward shedding this node's requests.
	// Fewer may be waiting for one slow group or for the catalog, and refusing others would not help them.
	longQueue = 2048

	// A peer that answers others but not this request gets slowAfter. Hedging it
	// sooner would add load just when all replicas are busy.
	slowAfter = 50 * time.Millisecond
	// After freeHedgeAfter a request is more likely lost than queued, and is hedged regardless.
	freeHedgeAfter = 250 * time.Millisecond
)

// A forwarder asks peers.
type forwarder struct {
	server  *Server
	network loop.Network

	// mu guards the peers and attempts too, and is taken before any exchange's.
	mu       sync.Mutex
	serial   uint64
	attempts map[uint64]*attempt
	peers    map[string]*peer // by name
	due      []*peer          // whose waiting lookups leave at unlock
	spare    lookup.Budget

	// open counts the lookups at peers, and lag is how long the latest reply took, in nanoseconds.
	open, lag atomic.Int64
}

// An errand is one lookup on its way round the replicas that can answer it.
type errand struct {
	x         *exchange
	id        int
	replicas  []index.Node
	preferred int
	tried     uint64 // a bit for each replica
	replied   bool
}

// An attempt is one request to one peer. A lookup's ID there is its errand's place.
type attempt struct {
	to      *peer
	sent    time.Time
	errands []errand
	open    int // without a reply
	timer   *time.Timer
}

func newForwarder(s *Server, network loop.Network) *forwarder {
	// The random start keeps a reply meant for this node's last life from matching a request of this one.
	return &forwarder{server: s, network: network, serial: rand.Uint64(), attempts: map[uint64]*attempt{}, peers: map[string]*peer{}}
}

// backlog returns how long a new lookup would wait behind those that were forwarded before it.
func (f *forwarder) backlog() time.Duration {
	if f.open.Load() <= longQueue {
		return 0
	}
	return time.Duration(f.lag.Load())
}

// unlock sends what is due, and gives up mu.
func (f *forwarder) unlock() {
	for _, p := range f.due {
		f.release(p)
	}
	f.due = f.due[:0]
	f.mu.Unlock()
}

// forward gets each lookup answered or refused, by the first of its replicas that will.
func (f *forwarder) forward(errands []errand) {
	f.mu.Lock()
	defer f.unlock()
	f.spare.Earn(len(errands))
	now := time.Now()
	for _, e := range errands {
		if !f.try(e, now) {
			e.x.answer(lookup.Answer{ID: e.id, Status: lookup.Unavailable})
		}
	}
}

// afford takes a second try from the budget, if it has one. It needs mu.
func (f *forwarder) afford() bool {
	if !f.spare.Available() {
		return false
	}
	f.spare.Spend()
	return true
}

// try asks an errand's next replica, if any is worth asking. It needs mu.
func (f *forwarder) try(e errand, now time.Time) bool {
	p := f.choose(&e, now)
	if p == nil {
		return false
	}
	e.x.expect(e.id)
	if !e.x.lookups[e.id].sheddable() { // a peer sheds whole requests
		f.launch(p, []errand{e})
		return true
	}
	p.waiting = append(p.waiting, e)
	switch {
	case len(p.waiting) == maxBatch:
		f.release(p)
	case len(p.waiting) > 1:
	case !p.inDemand || now.Sub(p.asked) >= hold:
		f.due = append(f.due, p)
	default:
		p.holding = time.AfterFunc(hold-now.Sub(p.asked), func() {
			f.mu.Lock()
			defer f.unlock()
			f.release(p)
		})
	}
	return true
}

// release sends the lookups that wait for a peer. It needs mu.
func (f *forwarder) release(p *peer) {
	if p.holding != nil {
		p.holding.Stop()
	}
	if len(p.waiting) > 0 {
		f.launch(p, p.waiting)
	}
	p.waiting, p.holding = nil, nil
}

// launch needs mu.
func (f *forwarder) launch(to *peer, errands []errand) {
	now := time.Now()
	serial := f.post(to, errands, now)
	to.inDemand, to.shared = true, len(errands) > 1
	f.open.Add(int64(len(errands)))
	f.attempts[serial] = &attempt{to, now, errands, len(errands), time.AfterFunc(hedgeAfter, func() { f.check(serial) })}
}

// post needs mu.
func (f *forwarder) post(to *peer, errands []errand, now time.Time) (serial uint64) {
	f.serial++
	to.asked = now
	message := codec.AppendList(appendHead(f.serial, requestMessage), errands, func(e errand, dst []byte) []byte {
		return e.x.lookups[e.id].append(dst)
	})
	f.network.Send(loop.Addr(to.mesh), loop.Control, message)
	return f.serial
}

// check hedges an attempt that is late, and ends one that is hopeless.
func (f *forwarder) check(serial uint64) {
	f.mu.Lock()
	defer f.unlock()
	a := f.attempts[serial]
	if a == nil {
		return
	}
	now, p := time.Now(), a.to
	age := now.Sub(a.sent)
	if silence := min(age, now.Sub(p.heard)); silence >= hedgeAfter && !p.silent() {
		p.silentSince = now.Add(-silence)
	}
	if p.silent() {
		f.probe(p, now)
	}
	late, down, wanted := p.silent() || age >= slowAfter, p.silent() && now.Sub(p.silentSince) >= downAfter, false
	for i := range a.errands {
		e := &a.errands[i]
		if e.replied || !e.x.awaits(e.id) {
			continue
		}
		if late && e.tried != math.MaxUint64 && (down || age >= freeHedgeAfter || f.afford()) {
			if f.try(*e, now) {
				f.server.metrics.hedged.Inc()
			}
			e.tried = math.MaxUint64 // the hedge goes on to the others
		}
		wanted = true
		if down {
			e.x.giveUp(e.id, lookup.Unavailable)
		}
	}
	if !wanted || down {
		delete(f.attempts, serial)
		f.open.Add(-int64(a.open))
		return
	}
	// A node that waits long for many must not spend its time looking, but must probe well within downAfter.
	a.timer.Reset(min(max(hedgeAfter, age/4), probeEvery))
}

// receive takes one frame of a peer's reply.
func (f *forwarder) receive(serial uint64, from string, frame []byte) {
	f.mu.Lock()
	if p := f.peers[from]; p != nil {
		p.heard, p.silentSince, p.inDemand = time.Now(), time.Time{}, p.shared
	}
	a := f.attempts[serial]
	f.unlock()
	if a == nil {
		return
	}

	// Copying entries is the costly part, and is done outside the lock. An errand's lookup never changes.
	p := parsers.Get().(*lookup.Parser)
	defer parsers.Put(p)
	replies := make([]reply, 0, len(a.errands))
	p.Reset(frame)
	for answer, ok := p.Next(); ok && answer.ID < len(a.errands); answer, ok = p.Next() {
		e := &a.errands[answer.ID]
		replies = append(replies, reply{e, answer.Status})
		answer.ID = e.id
		if !answer.Status.Retryable() {
			e.x.answer(answer)
		}
	}
	f.conclude(serial, replies)
}

var parsers = sync.Pool{New: func() any { return new(lookup.Parser) }}

type reply struct {
	*errand
	status lookup.Status
}

// conclude notes what a peer has replied to, and takes its refusals to the next.
func (f *forwarder) conclude(serial uint64, replies []reply) {
	f.mu.Lock()
	defer f.unlock()
	a := f.attempts[serial]
	if a == nil {
		return
	}
	now := time.Now()
	f.lag.Store(int64(now.Sub(a.sent)))
	for _, r := range replies {
		if r.replied {
			continue
		}
		if r.status == lookup.Unavailable || r.status == lookup.Overloaded && f.afford() {
			f.try(*r.errand, now)
		}
		if r.status.Retryable() {
			r.x.giveUp(r.id, r.status)
		}
		r.replied = true
		a.open--
		f.open.Add(-1)
	}
	if a.open == 0 {
		a.timer.Stop()
		delete(f.attempts, serial)
	}
}

// expect notes that one more peer may answer a lookup.
func (x *exchange) expect(id int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.progress[id].asking++
}

// giveUp undoes expect, and refuses the lookup if nobody else may answer it.
func (x *exchange) giveUp(id int, why lookup.Status) {
	x.mu.Lock()
	defer x.mu.Unlock()
	p := &x.progress[id]
	p.overloaded = p.overloaded || why == lookup.Overloaded
	if p.overloaded {
		why = lookup.Overloaded
	}
	p.asking--
	if p.asking == 0 {
		x.add(lookup.Answer{ID: id, Status: why})
	}
}
