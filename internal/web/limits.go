package web

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
)

const (
	// maxConnections bounds clients' connections. An idle one takes about 15 kB.
	maxConnections = 1 << 15
	// MaxHeld bounds the memory of all requests and answers. Past it, connections are closed until a quarter is free.
	MaxHeld = 256 << 20
	// stallAfter is how long a client may take nothing without being the first to be closed. At 10 Mbit/s it takes a piece every 13 ms.
	stallAfter = 200 * time.Millisecond
)

// connections keeps clients' connections, and the memory that they hold, within bounds.
// It makes room by closing those that take the most, so that they cannot shut others out.
type connections struct {
	limit   int
	held    atomic.Int64
	evicted prometheus.Counter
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
	// A quarter of the process's files are left to its store and its peers.
	cs.limit, cs.open = int(min(files.Cur/4*3, maxConnections)), map[*Conn]struct{}{}
	factory := promauto.With(registry)
	cs.evicted = factory.NewCounter(prometheus.CounterOpts{
		Name: "hushdex_reader_connections_evicted_total", Help: "Clients' connections closed to keep within the bounds on connections and memory.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hushdex_reader_connections",
		Help: "Clients' connections. Past 32,768, or three quarters of the limit on open files, idle ones of the address with the most are closed.",
	}, func() float64 { return float64(len(cs.list())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hushdex_lookups_held_bytes", Help: "Memory of requests, and of answers that wait for their clients. At 256 MiB those that have stalled are closed.",
	}, func() float64 { return float64(cs.held.Load()) })
}

// add returns false if the server has closed.
func (cs *connections) add(c *Conn) bool {
	cs.mu.Lock()
	closed, full := cs.closed, len(cs.open) >= cs.limit
	if !closed {
		cs.open[c] = struct{}{}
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
	c.Release(0)
	cs.mu.Lock()
	delete(cs.open, c)
	cs.mu.Unlock()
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
			switch {
			case past(&c.begun, readTimeout), c.unsent.Load() > 0 && past(&c.progress, writeTimeout):
				c.Abort()
			case c.requests.Load() == 0 && past(&c.used, idleTimeout):
				c.socket.CloseWhenSent()
			}
		}
	}
}

// closeIdlest closes a hundredth of the connections: those unused for longest, from the addresses that have the most.
func (cs *connections) closeIdlest() {
	type candidate struct {
		*Conn
		used int64
	}
	var all []candidate
	counts := map[*admission.Network]int{}
	for _, c := range cs.list() {
		counts[c.network]++
		all = append(all, candidate{c, c.used.Load()})
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(counts[b.network]-counts[a.network], cmp.Compare(a.used, b.used))
	})
	for _, c := range all[:(len(all)+99)/100] {
		cs.evict(c.Conn)
		cs.mu.Lock()
		delete(cs.open, c.Conn) // or the next to be accepted would find the server full again
		cs.mu.Unlock()
	}
}

func (cs *connections) evict(c *Conn) {
	c.Abort()
	cs.evicted.Inc()
}

func (cs *connections) hold(bytes int64) {
	if cs.held.Add(bytes) > MaxHeld && bytes > 0 {
		cs.free(MaxHeld*3/4, 0)
	}
}

// HasMemory reports whether there is memory for a large answer, if need be by closing connections that have stalled.
func (c *Conn) HasMemory() bool {
	cs := &c.server.conns
	return cs.held.Load() < MaxHeld*3/4 || cs.free(MaxHeld/2, stallAfter) < MaxHeld*3/4
}

// free closes connections that have stalled for some time at least, until no more than a goal is held, and returns how much is.
// It goes by bytes held times time stalled, so a client that takes its answer comes last however large that is.
func (cs *connections) free(goal int64, atLeast time.Duration) (held int64) {
	if !cs.evicting.TryLock() {
		return cs.held.Load()
	}
	defer cs.evicting.Unlock()
	type candidate struct {
		*Conn
		bytes, harm int64
	}
	var holders []candidate
	now := time.Now()
	for _, c := range cs.list() {
		bytes, stalled := c.held.Load(), now.Sub(time.Unix(0, c.progress.Load()))
		held += bytes
		if bytes > 0 && stalled >= atLeast {
			holders = append(holders, candidate{c, bytes, bytes * max(stalled-stallAfter, time.Millisecond).Milliseconds()})
		}
	}
	slices.SortFunc(holders, func(a, b candidate) int { return cmp.Compare(b.harm, a.harm) })
	for ; held > goal && len(holders) > 0; holders = holders[1:] {
		held -= holders[0].bytes
		cs.evict(holders[0].Conn)
	}
	return held
}
