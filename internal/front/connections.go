package front

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/poll"
)

const (
	// maxConnections bounds readers' connections. An idle one takes about 15 kB.
	maxConnections = 1 << 15
	// maxHeld bounds the memory of all answers that are not yet sent. From three quarters of it, the
	// connections that have kept the server waiting longest are closed, until half of it is free.
	maxHeld = 128 << 20
	// A connection that has kept the server waiting for less than minStall is not closed for that.
	minStall = 20 * time.Millisecond
	// stallOverhead is what a request takes besides its answer while the server waits for its reader.
	stallOverhead = 48 << 10
	// A connection gets small frames until it has taken provenAfter bytes, which is more than the buffers of a
	// reader that does not read. Such readers then take little enough memory to be left waiting. Once closed, they would come back.
	smallFrame  = 32 << 10
	provenAfter = 1 << 20
)

// A connection is what the server knows of one reader's connection.
type connection struct {
	net.Conn
	// socket is the connection under any TLS.
	socket   poll.Socket
	underTLS tlsSocket
	// unread is what has been read of the next request, by whoever served the connection before.
	unread []byte
	parking
	address netip.Addr
	account admission.Account
	opened  time.Time
	// abort sets dropped and closes gone. The first is cheaper to ask.
	dropped atomic.Bool
	gone    chan struct{}

	// requests counts those under way, and used is when the last one ended, in Unix nanoseconds.
	requests, used atomic.Int64
	// answerSize is the recent size of one answer.
	answerSize atomic.Int64
	// sent counts the bytes of answers that the kernel has taken.
	sent atomic.Int64

	mu sync.Mutex
	// stalled is the memory of the requests that wait, and stalledSince is the sum, over its bytes, of the
	// milliseconds from opened to when each began to. A busy HTTP/2 connection always has some, but none for long.
	stalled, stalledSince int64
}

func newConnection(c net.Conn) *connection {
	conn := &connection{opened: time.Now(), gone: make(chan struct{})}
	conn.Conn = &conn.socket
	conn.socket.Wrap(c)
	conn.socket.Control(limitUnsent)
	if remote, ok := c.RemoteAddr().(*net.TCPAddr); ok {
		conn.address = remote.AddrPort().Addr().Unmap()
	}
	conn.used.Store(time.Now().UnixNano())
	return conn
}

func (c *connection) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *connection) Write(p []byte) (int, error) {
	if secure, ok := c.Conn.(*tls.Conn); ok && len(p) > maxRecord {
		return c.underTLS.writeGathered(secure, p)
	}
	return c.Conn.Write(p)
}

func (c *connection) reader(now time.Time) admission.Reader {
	return admission.Reader{Address: c.address, Connection: &c.account, New: now.Sub(c.opened) < admission.NewFor}
}

// frameSize returns the size at which a frame for c takes no more answers.
func (c *connection) frameSize() int {
	if c.sent.Load() < provenAfter {
		return smallFrame
	}
	return fullFrame
}

// noteAnswer moves answerSize toward one answer's size. Of two changes at once, one is enough.
func (c *connection) noteAnswer(size int) {
	usual := cmp.Or(c.answerSize.Load(), usualAnswer)
	c.answerSize.Store(max(usual+(int64(size)-usual)/16, 1))
}

// stall adds to the memory that has waited since some time, or takes from it.
func (c *connection) stall(bytes int64, since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stalled += bytes
	c.stalledSince += bytes * since.Sub(c.opened).Milliseconds()
}

// stalls returns the memory that waits, and how long it has on average.
func (c *connection) stalls(now time.Time) (bytes int64, waited time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stalled == 0 {
		return 0, 0
	}
	return c.stalled, now.Sub(c.opened) - time.Duration(c.stalledSince/c.stalled)*time.Millisecond
}

// abort closes the connection at once, and frees what the kernel still holds for it. It may be called once.
func (c *connection) abort() {
	c.dropped.Store(true)
	close(c.gone)
	c.socket.Control(func(fd int) {
		_ = syscall.SetsockoptLinger(fd, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	c.socket.Close()
}

func (c *connection) aborted() bool { return c.dropped.Load() }

// connections keeps readers' connections, and the memory that they hold, within bounds.
// It makes room by closing those that take the most, so that they cannot shut others out.
type connections struct {
	limit int
	held  atomic.Int64
	// parked counts those that event loops have.
	parked  atomic.Int64
	evicted func()

	mu      sync.Mutex
	open    map[*connection]struct{}
	scanned time.Time // when memory was last looked for
}

// connectionLimit leaves a quarter of the process's file descriptors to its store and its peers.
func connectionLimit() int { return int(min(descriptorLimit()/4*3, maxConnections)) }

func (cs *connections) add(c *connection) {
	cs.mu.Lock()
	cs.open[c] = struct{}{}
	full := len(cs.open) > cs.limit
	cs.mu.Unlock()
	if full {
		cs.closeIdlest()
	}
}

func (cs *connections) remove(c *connection) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.open, c)
}

func (cs *connections) count() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.open)
}

// closeIf closes the connections that are chosen, and returns how many others there are.
func (cs *connections) closeIf(chosen func(*connection) bool) int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for c := range cs.open {
		if chosen(c) {
			c.socket.Close()
			delete(cs.open, c)
		}
	}
	return len(cs.open)
}

// closeIdlest closes a hundredth of the connections: those unused for longest, from the addresses that have the most.
func (cs *connections) closeIdlest() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	type candidate struct {
		*connection
		network netip.Addr
		used    int64
	}
	counts, all := map[netip.Addr]int{}, make([]candidate, 0, len(cs.open))
	for c := range cs.open {
		network := admission.Network(c.address)
		counts[network]++
		all = append(all, candidate{c, network, c.used.Load()})
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(counts[b.network]-counts[a.network], cmp.Compare(a.used, b.used))
	})
	for _, c := range all[:(len(all)+99)/100] {
		cs.evict(c.connection)
	}
}

// evict needs mu.
func (cs *connections) evict(c *connection) {
	c.abort()
	delete(cs.open, c)
	cs.evicted()
}

// hold counts memory against maxHeld, or gives it back.
func (cs *connections) hold(bytes int64) {
	if cs.held.Add(bytes) > maxHeld*3/4 && bytes > 0 && cs.mu.TryLock() {
		defer cs.mu.Unlock()
		cs.closeStalled(time.Now())
	}
}

func (cs *connections) full() bool { return cs.held.Load() > maxHeld }

// closeStalled needs mu.
func (cs *connections) closeStalled(now time.Time) {
	if now.Sub(cs.scanned) < minStall {
		return
	}
	cs.scanned = now
	type candidate struct {
		*connection
		bytes  int64
		waited time.Duration
	}
	var stalled []candidate
	excess := int64(-maxHeld / 2) // held still counts connections that were closed a moment ago
	for c := range cs.open {
		bytes, waited := c.stalls(now)
		excess += bytes
		if waited >= minStall {
			stalled = append(stalled, candidate{c, bytes, waited})
		}
	}
	slices.SortFunc(stalled, func(a, b candidate) int { return cmp.Compare(b.waited, a.waited) })
	for ; excess > 0 && len(stalled) > 0; stalled = stalled[1:] {
		excess -= stalled[0].bytes
		cs.evict(stalled[0].connection)
	}
}

// await runs f, which waits for c's reader to send or take some bytes.
func (cs *connections) await(c *connection, bytes int, f func() error) error {
	size, since := int64(bytes)+stallOverhead, time.Now()
	c.stall(size, since)
	cs.hold(size)
	defer cs.hold(-size)
	defer c.stall(-size, since)
	return f()
}

// awaitTurn waits until ready is closed or c is aborted. The bound on connections does not keep streams few, so they count as memory.
func (cs *connections) awaitTurn(c *connection, ready <-chan struct{}) {
	wait := func() error {
		select {
		case <-ready:
		case <-c.gone:
		}
		return nil
	}
	if c.requests.Load() > 1 {
		_ = cs.await(c, 0, wait)
	} else {
		_ = wait()
	}
}
