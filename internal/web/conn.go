package web

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

// maxRecord is the most plaintext that a TLS record holds.
const maxRecord = 16 << 10

// A Conn is one client's connection.
type Conn struct {
	server *Server
	socket *socket.Conn
	// stream is the socket, or TLS over it.
	stream      net.Conn
	address     netip.Addr
	proxy, peer bool
	network     *admission.Network
	lifetime

	// protocol reads what arrives, and first what is unread.
	protocol protocol
	unread   []byte
	// arrived is when the kernel got the last bytes read, and working since when the connection has not had to wait.
	arrived, working time.Time
	// steps counts the frames or requests that have been taken from those bytes.
	steps int
	// behind is set if they had waited long, and queued if the frame that is being taken has given the queue a job.
	behind, queued bool
	// inTLS is how long the stream's reads have taken while it was behind, since it last had to wait.
	inTLS time.Duration
	// shaking is set during the handshake, and shook is what that has cost, until the first job takes it over as welcomed.
	shaking         bool
	shook, welcomed time.Duration
	// guarantee is nil unless a reader with a floor has used the connection.
	guarantee atomic.Pointer[Guarantee]
	readFirst atomic.Bool
	// timed is what TLS runs over. It is here so that it is no object of its own for the collector.
	timed timedSocket

	// requests counts those that are not yet answered. The times are in Unix nanoseconds: when the last request ended,
	// when the one that is being read began if there is one, and when the client last took a piece of what is unsent.
	requests, used, begun, progress atomic.Int64
	// reads and writes time begun and progress, and belong to connections.watch.
	reads, writes waitClock
	// served is set once a request has ended.
	served atomic.Bool
	// held is all the memory that the connection accounts for. Of that, unsent is answers.
	// written counts all that was ever given to the socket, and taken all that has left unsent.
	held, unsent, written, taken atomic.Int64
	backlogged                   backlogClock
	// farewell is set once the protocol has a way to say that the connection will end, and the flags once it has been used.
	farewell                atomic.Value
	toldOfStop, toldOfClose atomic.Bool

	// writing keeps messages whole and in order. HTTP/2 has its state under it too.
	writing sync.Mutex

	mu       sync.Mutex
	reserved int
	waiters  []Waiter
	// widening is set while widenUnlessWritten is due, and widenedTo is what that last made of written.
	widening  bool
	widenedTo int64

	reader admission.Reader
}

func (s *Server) newConn(raw *socket.Conn, network *admission.Network) *Conn {
	now := time.Now()
	c := &Conn{server: s, socket: raw, stream: raw, network: network, arrived: now, working: now}
	c.reader.Parent = &network.Reader
	c.used.Store(now.UnixNano())
	s.poller.Add(raw)
	raw.Adopt((*socketOwner)(c))
	return c
}

// Peer reports whether the client is a process of the cluster.
func (c *Conn) Peer() bool { return c.peer }

// Siblings returns how many connections the server has, with this one.
func (c *Conn) Siblings() int64 { return c.server.conns.count.Load() }

// Prefetch may be called while a request is under way, some microseconds before its answer. One
// of thousands of connections is not in the processor's cache, and its parts would be missed one by one.
func (c *Conn) Prefetch() {
	prefetch.Value(c)
	prefetch.Value(c.socket)
	if secure, ok := c.stream.(*tls.Conn); ok {
		prefetch.Value(secure)
	}
	switch p := c.protocol.(type) {
	case *http1Conn:
		prefetch.Value(p)
	case *http2Conn:
		prefetch.Value(p)
	}
}

// Abort ends the connection at once. It never blocks.
func (c *Conn) Abort() {
	c.end()
	c.socket.Abort()
}

// Go runs f on a goroutine that Server.Close waits for. Its context ends with the server, and not with the connection.
// Once the server has closed, f runs on the caller's goroutine. Its panic ends the connection.
func (c *Conn) Go(f func(context.Context)) {
	s := c.server
	run := func() {
		defer contain.Abort(c)
		f(s.work)
	}
	s.conns.mu.Lock()
	closed := s.conns.closed
	if !closed {
		s.serving.Go(run)
	}
	s.conns.mu.Unlock()
	if closed {
		run()
	}
}

// A farewell tells a client that the server is stopping, or that its unused connection is about to be closed.
type farewell interface {
	stopping()
	closingUnused()
}

// stop closes the connection of a stopping server if it is not in use.
func (c *Conn) stop() {
	if f, ok := c.farewell.Load().(farewell); ok && !c.toldOfStop.Swap(true) {
		f.stopping()
	}
	c.closeIfUnused(quietAfter)
}

func (c *Conn) endRequest() {
	c.used.Store(time.Now().UnixNano())
	c.served.Store(true)
	c.requests.Add(-1)
}

// write sends some bytes and then more. It needs writing.
func (c *Conn) write(first, rest []byte) {
	c.written.Add(int64(len(first) + len(rest)))
	if len(first) > maxRecord || len(rest) > 0 {
		c.socket.Gather()
		defer c.socket.Flush()
	}
	_, err := c.stream.Write(first)
	if len(rest) > 0 {
		_, err = c.stream.Write(rest)
	}
	if err != nil {
		c.Abort()
	}
}

// Hold counts memory that is kept for the client, or with a negative number gives it back. That may close connections, this one too.
func (c *Conn) Hold(bytes int) {
	c.held.Add(int64(bytes))
	c.server.conns.hold(int64(bytes))
}

// keep counts answers that wait for the client.
func (c *Conn) keep(bytes int) {
	if c.unsent.Load() == 0 { // first, or the last backlog's time could be taken for this one's
		c.progress.Store(time.Now().UnixNano())
	}
	c.unsent.Add(int64(bytes))
	c.backlogged.add(bytes)
	c.Hold(bytes)
}

// sent undoes keep for bytes that the client has taken. A byte now and then is no progress.
func (c *Conn) sent(bytes int) {
	if taken := c.taken.Add(int64(bytes)); taken/maxRecord != (taken-int64(bytes))/maxRecord {
		c.progress.Store(time.Now().UnixNano())
	}
	c.dropped(bytes)
}

// dropped undoes keep. The caller must not hold writing.
func (c *Conn) dropped(bytes int) {
	c.unsent.Add(-int64(bytes))
	c.backlogged.add(-bytes)
	c.Hold(-bytes)
	c.Release(0)
}

// A socketOwner is a Conn as its socket sees it.
type socketOwner Conn

func (o *socketOwner) Backlogged(bytes int) { (*Conn)(o).keep(bytes) }
func (o *socketOwner) Drained(bytes int)    { (*Conn)(o).sent(bytes) }

func (o *socketOwner) Received(arrived, now time.Time, waited bool) {
	c := (*Conn)(o)
	c.reviewGuarantee()
	if c.arrived, c.steps, c.behind = arrived, 0, now.Sub(arrived) > behindAfter; waited {
		c.working, c.inTLS = now, 0
	} else {
		c.pace(now, admission.Stint)
	}
}
