package serve

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/loop"
	"github.com/hushdex/hushdex/internal/wire"
)

const (
	// A peer that says nothing at all for hedgeAfter is passed over until it is heard again.
	hedgeAfter = 10 * time.Millisecond
	// A peer that answers others but not this request gets longer. Hedging it
	// sooner would add load just when all replicas are busy.
	slowAfter = 50 * time.Millisecond
	// After downAfter of silence nobody waits for a peer, so a lost group gives quick refusals.
	downAfter = 500 * time.Millisecond
	// probeEvery is how often a peer that is passed over is asked whether it is back.
	probeEvery = 100 * time.Millisecond
)

// A forwarder asks peers. The mesh reports no failures, so it judges them by their silence.
type forwarder struct {
	server  *Server
	network loop.Network

	// mu is taken before any exchange's.
	mu       sync.Mutex
	serial   uint64
	attempts map[uint64]*attempt
	peers    map[string]*peer // by name
}

type peer struct {
	heard, asked time.Time
	// silentSince is set once the peer has missed hedgeAfter, until it is heard.
	silentSince time.Time
}

// An attempt is one request to one peer.
type attempt struct {
	x    *exchange
	to   index.Node
	sent time.Time
	// ids maps the request's IDs to the exchange's. It holds -1 where the peer has replied.
	ids  []int
	open int
	// rest is who to ask next. It is emptied once they have been asked for everything.
	rest  []index.Node
	timer *time.Timer
}

func newForwarder(s *Server, network loop.Network) *forwarder {
	// The random start keeps a reply meant for this node's last life from matching a request of this one.
	return &forwarder{server: s, network: network, serial: rand.Uint64(), attempts: map[uint64]*attempt{}, peers: map[string]*peer{}}
}

// forward gets lookups answered or refused, by the first of nodes that will.
func (f *forwarder) forward(x *exchange, ids []int, nodes []index.Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	x.expect(ids)
	f.send(x, ids, nodes)
	x.giveUp(ids, wire.Unavailable)
}

// send asks the best of nodes, if any is worth asking. It needs mu.
func (f *forwarder) send(x *exchange, ids []int, nodes []index.Node) {
	now := time.Now()
	if nodes = f.rank(nodes, now); len(nodes) == 0 || len(ids) == 0 {
		return
	}
	x.expect(ids)
	lookups := make([]lookup, len(ids))
	for i, id := range ids {
		lookups[i] = x.lookups[id]
	}
	serial := f.post(nodes[0], lookups, now)
	a := &attempt{x: x, to: nodes[0], sent: now, ids: slices.Clone(ids), open: len(ids), rest: nodes[1:]}
	a.timer = time.AfterFunc(hedgeAfter, func() { f.check(serial) })
	f.attempts[serial] = a
}

func (f *forwarder) post(to index.Node, lookups []lookup, now time.Time) (serial uint64) {
	f.serial++
	f.peers[to.Name].asked = now
	f.network.Send(loop.Addr(to.Mesh), loop.Control, codec.AppendList(appendHead(f.serial, requestMessage), lookups, lookup.append))
	return f.serial
}

// probe tells a peer that is gone from one that is working on a slow answer.
func (f *forwarder) probe(n index.Node, now time.Time) {
	if now.Sub(f.peers[n.Name].asked) > probeEvery {
		f.post(n, nil, now)
	}
}

// rank puts silent nodes last and leaves out those that are down. It probes both.
func (f *forwarder) rank(nodes []index.Node, now time.Time) []index.Node {
	var well, silent []index.Node
	for _, n := range nodes {
		p := f.peers[n.Name]
		if p == nil {
			p = new(peer)
			f.peers[n.Name] = p
		}
		if p.silentSince.IsZero() {
			well = append(well, n)
			continue
		}
		if now.Sub(p.asked) > 2*downAfter { // silence proves nothing while nobody asks
			p.silentSince = now
		}
		f.probe(n, now)
		if now.Sub(p.silentSince) < downAfter {
			silent = append(silent, n)
		}
	}
	return append(well, silent...)
}

// check hedges an attempt that is late, and ends one that is hopeless.
func (f *forwarder) check(serial uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	a := f.attempts[serial]
	if a == nil {
		return
	}
	now, p := time.Now(), f.peers[a.to.Name]
	age := now.Sub(a.sent)
	if silence := min(age, now.Sub(p.heard)); silence >= hedgeAfter && p.silentSince.IsZero() {
		p.silentSince = now.Add(-silence)
	}
	silent := !p.silentSince.IsZero()
	if silent {
		f.probe(a.to, now)
	}
	ids := a.x.unanswered(slices.DeleteFunc(slices.Clone(a.ids), func(id int) bool { return id < 0 }))
	if len(ids) > 0 && len(a.rest) > 0 && (silent || age >= slowAfter) {
		f.server.metrics.hedged.Add(float64(len(ids)))
		f.send(a.x, ids, a.rest)
		a.rest = nil
	}
	if len(ids) == 0 || silent && now.Sub(p.silentSince) >= downAfter {
		delete(f.attempts, serial)
		a.x.giveUp(ids, wire.Unavailable)
		return
	}
	a.timer.Reset(max(hedgeAfter, age/4)) // a node that waits long for many must not spend its time looking
}

// receive takes one frame of a peer's reply.
func (f *forwarder) receive(serial uint64, from string, frame []byte) {
	f.mu.Lock()
	if p := f.peers[from]; p != nil {
		p.heard, p.silentSince = time.Now(), time.Time{}
	}
	a := f.attempts[serial]
	if a == nil {
		f.mu.Unlock()
		return
	}
	ids := slices.Clone(a.ids)
	f.mu.Unlock()

	// Copying entries is the costly part, and is done outside the lock.
	var p wire.Parser
	var replies []wire.Answer
	p.Reset(frame)
	for answer, ok := p.Next(); ok && answer.ID < len(ids); answer, ok = p.Next() {
		replies = append(replies, wire.Answer{ID: answer.ID, Status: answer.Status})
		if answer.ID = ids[answer.ID]; answer.ID >= 0 && !answer.Status.Retryable() {
			a.x.answer(answer)
		}
	}
	f.conclude(serial, replies)
}

// conclude notes what a peer has replied to, and takes its refusals to the next.
func (f *forwarder) conclude(serial uint64, replies []wire.Answer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	a := f.attempts[serial]
	if a == nil {
		return
	}
	var refused []int
	why := wire.Unavailable
	for _, reply := range replies {
		id := a.ids[reply.ID]
		if id < 0 {
			continue
		}
		a.ids[reply.ID] = -1
		a.open--
		if reply.Status.Retryable() {
			refused, why = append(refused, id), min(why, reply.Status)
		}
	}
	if len(refused) > 0 {
		f.send(a.x, refused, a.rest)
		a.x.giveUp(refused, why)
	}
	if a.open == 0 {
		a.timer.Stop()
		delete(f.attempts, serial)
	}
}

// expect notes that one more peer may answer these lookups.
func (x *exchange) expect(ids []int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, id := range ids {
		x.progress[id].asking++
	}
}

// giveUp undoes expect, and refuses the lookups that nobody else may answer.
func (x *exchange) giveUp(ids []int, why wire.Status) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, id := range ids {
		p := &x.progress[id]
		p.overloaded = p.overloaded || why == wire.Overloaded
		if p.asking--; p.asking > 0 {
			continue
		}
		if p.overloaded {
			x.add(wire.Answer{ID: id, Status: wire.Overloaded})
		} else {
			x.add(wire.Answer{ID: id, Status: wire.Unavailable})
		}
	}
}
