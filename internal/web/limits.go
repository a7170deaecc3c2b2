package web

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
)

const (
	// maxConnections bounds clients' connections. An idle one takes about 10 kB. One that fills every
	// buffer of TLS and HTTP takes connectionMemory, and all of those may have half of the memory.
	maxConnections   = 1 << 15
	connectionMemory = 64 << 10
	// leastMemory is what a smaller container is taken to have, so that the largest answer still fits.
	leastMemory = 512 << 20
)

// connections keeps clients' connections, and the memory that they hold, within bounds.
// It makes room by closing those that take the most, so that they cannot shut others out.
type connections struct {
	limit int
	// count is how many are being served.
	count atomic.Int64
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
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // fails only for a bad argument
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		memory = math.MaxInt64
	}
	memory = max(memory, leastMemory)
	// A quarter of the process's files are left to its store and its peers.
	cs.limit, cs.open = int(min(files.Cur/4*3, memory/2/connectionMemory, maxConnections)), map[*Conn]struct{}{}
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
		cs.closeIdlest()
	}
	return !closed
}

// remove ends a connection whose client has gone, or has had all its answers.
func (cs *connections) remove(c *Conn) {
	c.end()
	c.socket.Close()
	c.socket.Wait()
	c.Release(0) // for its waiters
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

// watch closes the connections that have run out of time. It spares each request the setting of deadlines.
func (cs *connections) watch(life context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-life.Done():
			return
		case <-ticker.C:
		}
		now := time.Now().UnixNano()
		past := func(since *atomic.Int64, limit time.Duration) bool {
			t := since.Load()
			return t != 0 && now-t > int64(limit)
		}
		for _, c := range cs.list() {
			if past(&c.begun, readTimeout) || c.unsent.Load() > 0 && past(&c.progress, writeTimeout) {
				c.Abort()
			} else {
				c.closeIfUnused(idleTimeout)
			}
		}
	}
}

// closeIdlest closes a hundredth of the connections: those unused for longest, from the addresses that have the most.
func (cs *connections) closeIdlest() {
	type candidate struct {
		*Conn
		used int64
		// newer is how many connections its address has used since, for each of its shares.
		newer int
	}
	var all []candidate
	for _, c := range cs.list() {
		used := c.used.Load()
		if c.requests.Load() > 0 && c.begun.Load() == 0 && c.unsent.Load() == 0 { // it waits for the server
			used = math.MaxInt64
		}
		all = append(all, candidate{Conn: c, used: used})
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(b.used, a.used) })
	counts := map[*admission.Network]int{}
	for i, c := range all {
		shares := max(c.network.Weight, 1)
		if c.proxy {
			shares = max(shares, peerWeight)
		}
		all[i].newer = counts[c.network] / shares
		counts[c.network]++
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(b.newer-a.newer, cmp.Compare(a.used, b.used)) })
	for _, c := range all[:(len(all)+99)/100] {
		cs.evict(c.Conn)
		cs.mu.Lock()
		delete(cs.open, c.Conn) // or the next to be accepted would find the server full again
		cs.mu.Unlock()
	}
}

func (cs *connections) evict(c *Conn) {
	cs.evictedAt.Store(time.Now().UnixNano())
	c.Abort()
	cs.evicted.Inc()
}
