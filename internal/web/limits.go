package web

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/capacity"
)

const (
	// maxConnections bounds clients' connections. An idle one takes about 10 kB. One that fills every
	// buffer of TLS and HTTP takes connectionMemory, and all of those may have half of the memory.
	maxConnections   = 1 << 15
	connectionMemory = 64 << 10
	// fewConnections is more than a browser opens to one server.
	fewConnections = 8
	// leastMemory is what a smaller container is taken to have, so that the largest answer still fits.
	leastMemory = 512 << 20
)

// connections keeps clients' connections, and the memory that they hold, within bounds.
// It makes room by closing those that take the most, so that they cannot shut others out.
type connections struct {
	limit int
	// count is how many are being served, and guaranteed how many of those have a Guarantee.
	count, guaranteed atomic.Int64
	// held is the memory of all requests and answers, also of connections that have closed.
	held    atomic.Int64
	maxHeld int64
	evicted prometheus.Counter
	// evictedAt is when the last one was, in Unix nanoseconds.
	evictedAt atomic.Int64
	// evicting is held while memory is being looked for.
	evicting sync.Mutex

	mu      sync.Mutex
	open    map[*Conn]struct{}
	closed  bool
	serving sync.WaitGroup
}

func (cs *connections) init(registry prometheus.Registerer) {
	memory, err := capacity.Memory()
	if err != nil {
		memory = math.MaxInt64
	}
	memory = max(memory, leastMemory)
	// A quarter of the process's files are left to its store and its peers.
	cs.limit, cs.open = int(min(capacity.Files()/4*3, memory/2/connectionMemory, maxConnections)), map[*Conn]struct{}{}
	cs.maxHeld = int64(min(memory/8, MaxHeld)) // which the collector can double
	factory := promauto.With(registry)
	cs.evicted = factory.NewCounter(prometheus.CounterOpts{
		Name: "hushdex_reader_connections_evicted_total", Help: "Clients' connections closed to keep within the bounds on connections and memory.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hushdex_reader_connections",
		Help: "Clients' connections. Past 32,768, or fewer if files or memory are short, idle ones of the address with the most are closed.",
	}, func() float64 { return float64(len(cs.list())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hushdex_lookups_held_bytes", Help: "Memory of requests, and of answers that wait for their clients. At 256 MiB, or an eighth of the memory, those that have stalled are closed.",
	}, func() float64 { return float64(cs.held.Load()) })
}

// add returns false if the server has closed.
func (cs *connections) add(c *Conn) bool {
	cs.mu.Lock()
	closed, full := cs.closed, len(cs.open) >= cs.limit
	if !closed {
		cs.open[c] = struct{}{}
		cs.count.Add(1)
		cs.serving.Add(1)
	}
	cs.mu.Unlock()
	if closed {
		c.Abort()
	} else if full {
		cs.closeIdlest(candidate.dispensable)
	}
	return !closed
}

// remove ends a connection whose client has gone, or has had all its answers.
func (cs *connections) remove(c *Conn) {
	c.end()
	c.socket.Close()
	c.socket.Wait()
	c.Release(0) // for its waiters
	if c.endGuarantee(); c.welcomed > 0 {
		c.server.config.Queue.Left(c.welcomed)
	}
	cs.mu.Lock()
	delete(cs.open, c)
	cs.mu.Unlock()
	cs.count.Add(-1)
	cs.serving.Done()
}

// list leaves out the connections that are on their way out.
func (cs *connections) list() []*Conn {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(cs.open)), (*Conn).Closed)
}

func (cs *connections) close() {
	cs.mu.Lock()
	cs.closed = true
	cs.mu.Unlock()
	for _, c := range cs.list() {
		c.end()
		c.socket.Close()
	}
	cs.serving.Wait()
}

// A loss says what closing a connection would cost its client.
type loss int

const (
	// nothing is lost with a connection that has had an answer, and for whose client the server waits.
	nothing loss = iota
	// A laterRequest follows an answer. Clients expect such a connection to close at any time, and repeat a GET (RFC 9112, section 9.3.1).
	laterRequest
	// A connection that has been silent since it opened may be a slow client's, which would not repeat its first request.
	possibleRequest
	// A connection that has just opened is likely to have its first request on the way.
	likelyRequest
	firstRequest
)

func (c *Conn) loss(now time.Time) loss {
	switch waits, served := c.awaitsServer(), c.served.Load(); {
	case waits && served:
		return laterRequest
	case waits:
		return firstRequest
	case served:
		return nothing
	case c.unused(now) < quietAfter:
		return likelyRequest
	}
	return possibleRequest
}

// A candidate is a connection that may be closed to make room.
type candidate struct {
	*Conn
	loss   loss
	unused time.Duration
	// dearer is how many connections its address would rather keep, for each of its shares.
	dearer int
}

func (a candidate) compare(b candidate) int {
	return cmp.Or(cmp.Compare(a.loss, b.loss), cmp.Compare(b.unused, a.unused))
}

// idle reports whether the server has been waiting for the client.
func (a candidate) idle() bool { return a.loss == nothing || a.loss == possibleRequest }

// quiet lets a connection go that is not in use.
func (a candidate) quiet() bool { return a.idle() && a.unused >= quietAfter }

// dispensable lets one go under a request only if its address has many, since that could otherwise shut all others out.
func (a candidate) dispensable() bool { return a.idle() || a.dearer >= fewConnections }

// closeIdlest closes up to a hundredth of the connections: those that may go and are missed least, from the addresses that have the most.
func (cs *connections) closeIdlest(mayGo func(candidate) bool) {
	var all []candidate
	now := time.Now()
	for _, c := range cs.list() {
		all = append(all, candidate{Conn: c, loss: c.loss(now), unused: c.unused(now)})
	}
	slices.SortFunc(all, func(a, b candidate) int { return b.compare(a) })
	counts := map[*admission.Network]int{}
	for i, c := range all {
		shares := max(c.network.Weight, 1)
		if c.proxy {
			shares = max(shares, peerWeight)
		}
		all[i].dearer = counts[c.network] / shares
		counts[c.network]++
	}
	most := (len(all) + 99) / 100
	all = slices.DeleteFunc(all, func(c candidate) bool { return c.guaranteed() != nil || !mayGo(c) })
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(b.dearer-a.dearer, a.compare(b)) })
	for _, c := range all[:min(most, len(all))] {
		cs.evict(c.Conn)
		cs.mu.Lock()
		delete(cs.open, c.Conn) // or the next to be accepted would find the server full again
		cs.mu.Unlock()
	}
}

// awaitRoom returns once the connections are within their limit, or life ends.
func (cs *connections) awaitRoom(life context.Context) {
	for cs.overfull() && life.Err() == nil {
		if time.Sleep(acceptPause); cs.overfull() {
			cs.closeIdlest(candidate.dispensable)
		}
	}
}

func (cs *connections) overfull() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.open) > cs.limit
}

func (cs *connections) evict(c *Conn) {
	cs.evictedAt.Store(time.Now().UnixNano())
	c.Abort()
	cs.evicted.Inc()
}
