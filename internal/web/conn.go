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
	"github.com/hushdex/hushdex/internal/platform/socket"
)

const (
	// A connection's window bounds its answers, both those that are being made and those that wait for the client. It starts at
	// firstWindow, and grows by a quarter of what the client has taken. So one that never reads gets little more than its own buffers hold.
	firstWindow = 128 << 10
	maxWindow   = 4 << 20
	heldUpAfter = 10 * time.Millisecond
	// maxRecord is the most plaintext that a TLS record holds.
	maxRecord = 16 << 10
)

// A Conn is one client's connection.
type Conn struct {
	server *Server
	socket *socket.Conn
	// stream is the socket, or TLS over it.
	stream      net.Conn
	address     netip.Addr
	proxy, peer bool
	network     *admission.Network
	// life ends with the connection.
	life context.Context
	end  context.CancelFunc

	// arrived is when the kernel got the last bytes read, and working since when the connection's goroutine has not had to wait.
	arrived, working time.Time

	// requests counts those that are not yet answered. The times are in Unix nanoseconds: when the last request ended,
	// when the one that is being read began if there is one, and when the client last took a piece of what is unsent.
	requests, used, begun, progress atomic.Int64
	// held is all the memory that the connection accounts for. Of that, unsent is answers.
	// written counts all that was ever given to the socket, and taken all that has left unsent.
	held, unsent, written, taken atomic.Int64
	// onStop, if set, tells the client that the server is stopping.
	onStop atomic.Pointer[func()]

	// writing keeps messages whole and in order. HTTP/2 has its state under it too.
	writing sync.Mutex

	mu       sync.Mutex
	reserved int
	waiters  []Waiter

	reader admission.Reader
}

func (s *Server) newConn(raw *socket.Conn, network *admission.Network) *Conn {
	now := time.Now()
	c := &Conn{server: s, socket: raw, stream: raw, network: network, arrived: now, working: now}
	c.reader.Parent = &network.Reader
	c.life, c.end = context.WithCancel(context.WithValue(context.Background(), connKey{}, c))
	c.used.Store(now.UnixNano())
	raw.Adopt((*socketOwner)(c))
	return c
}

func (c *Conn) serve() {
	defer c.server.conns.remove(c)
	if config := c.server.config.TLS; config != nil && !c.peer {
		secure := tls.Server(c.socket, config)
		c.begun.Store(c.arrived.UnixNano())
		if secure.HandshakeContext(context.WithoutCancel(c.life)) != nil { // its error can name the client
			return
		}
		c.begun.Store(0)
		c.stream = secure
		if secure.ConnectionState().NegotiatedProtocol == http2Name {
			serveHTTP2(c)
			return
		}
	}
	serveHTTP1(c)
}

// Peer reports whether the client is a process of the cluster.
func (c *Conn) Peer() bool { return c.peer }

// Closed reports whether the connection has ended, so that work for it is in vain.
func (c *Conn) Closed() bool { return c.life.Err() != nil }

// Abort ends the connection at once. It never blocks.
func (c *Conn) Abort() {
	c.end()
	c.socket.Abort()
	go c.Release(0) // for its waiters
}

// stop closes the connection of a stopping server if it is not in use.
func (c *Conn) stop() {
	if tell := c.onStop.Swap(nil); tell != nil {
		(*tell)()
	}
	if c.requests.Load() == 0 && time.Since(time.Unix(0, c.used.Load())) > quietAfter {
		c.socket.CloseWhenSent()
	}
}

func (c *Conn) endRequest() {
	c.used.Store(time.Now().UnixNano())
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
	if c.held.Add(int64(bytes)) == int64(bytes) {
		c.progress.Store(time.Now().UnixNano())
	}
	c.server.conns.hold(int64(bytes))
}

// keep counts answers that wait for the client.
func (c *Conn) keep(bytes int) {
	if c.unsent.Add(int64(bytes)) == int64(bytes) {
		c.progress.Store(time.Now().UnixNano())
	}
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
	c.Hold(-bytes)
	c.Release(0)
}

// A Waiter waits for room in a connection's window.
type Waiter interface {
	// Resume says that Reserve may now succeed, or that the connection has closed. It must not block.
	Resume()
}

// Reserve takes room in the window for answers that are about to be made: as many as fit of the most that
// are wanted, and one if there is any room. If there is none it returns 0, and w is resumed later.
func (c *Conn) Reserve(each, most int, w Waiter) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	room := c.room()
	if room <= 0 && !c.Closed() {
		if c.waiters = append(c.waiters, w); len(c.waiters) == 1 && c.unsent.Load() == 0 {
			written := c.written.Load()
			time.AfterFunc(heldUpAfter, func() { c.widenUnlessWritten(written) })
		}
		return 0
	}
	n := min(max(room/each, 1), most)
	c.reserved += n * each
	return n
}

// widenUnlessWritten doubles a window that is full of answers which do not come, as from a frozen group. They must not hold up the rest.
func (c *Conn) widenUnlessWritten(written int64) {
	c.mu.Lock()
	c.written.CompareAndSwap(written, written+4*int64(c.reserved))
	c.mu.Unlock()
	c.Release(0)
}

// awaitRoom waits until the client has taken enough to be sent more, and returns false if the connection has closed.
func (c *Conn) awaitRoom() bool {
	for c.unsent.Load() > firstWindow && !c.Closed() {
		resumed := make(signal)
		if c.Reserve(1, 1, resumed) > 0 {
			c.Release(1)
			break
		}
		<-resumed
	}
	return !c.Closed()
}

type signal chan struct{}

func (s signal) Resume() { close(s) }

// room needs mu.
func (c *Conn) room() int {
	unsent := int(c.unsent.Load())
	window := maxWindow
	if !c.peer {
		window = min(firstWindow+(int(c.written.Load())-unsent)/4, maxWindow)
	}
	return window - c.reserved - unsent
}

// Release gives back room, once the answers that it was for have been sent to the Conn.
// The caller must hold no lock that a Waiter takes.
func (c *Conn) Release(bytes int) {
	c.mu.Lock()
	c.reserved -= bytes
	waiters := c.waiters
	if len(waiters) > 0 && (c.room() >= firstWindow/4 || c.Closed()) { // less would wake many for little
		c.waiters = nil
	} else {
		waiters = nil
	}
	c.mu.Unlock()
	for _, w := range waiters {
		w.Resume()
	}
}

// A socketOwner is a Conn as its socket sees it.
type socketOwner Conn

func (o *socketOwner) Backlogged(bytes int) { (*Conn)(o).keep(bytes) }
func (o *socketOwner) Drained(bytes int)    { (*Conn)(o).sent(bytes) }

// Received makes a connection that always has more to read take turns, whatever it is that it sends.
func (o *socketOwner) Received(arrived, now time.Time, waited bool) {
	c := (*Conn)(o)
	c.arrived = arrived
	if waited {
		c.working = now
	} else if worked := now.Sub(c.working); worked > admission.Stint && !c.peer {
		// It may have spent some of that time waiting for a core or an answer.
		c.server.config.Queue.Wait(patiently(&c.reader, now), min(worked, 2*admission.Stint))
		c.working = time.Now()
	}
}
