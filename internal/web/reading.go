package web

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// lingerTimeout is how long a client is still read after its last answer. Closing on unread bytes would reset the connection, and could lose that answer.
const lingerTimeout = 500 * time.Millisecond

const (
	// Connections are read in the order of their bytes' arrival, and only the queue is fair. So once those have waited for behindAfter, work
	// that is no job gets only a briefStint. With a stint each, thousands of one address's connections would hold up all others for seconds.
	behindAfter = admission.Timely / 4
	briefStint  = 4 * RequestCost
)

// A protocol reads a connection's input.
type protocol interface {
	// serve takes requests or frames until nothing is unread, and waits for the rest of any that has begun. It reports whether more may follow.
	serve() (open bool)
	// hangUp is called in its place if the input has ended.
	hangUp(why error)
}

// begin makes the handshake, and serves the connection until it is first idle.
func (c *Conn) begin() {
	c.working = time.Now()
	name, ok := c.shakeHands()
	if !ok {
		c.server.conns.remove(c)
		return
	}
	if name == http2Name {
		c.protocol = newHTTP2(c)
	} else {
		c.protocol = &http1Conn{Conn: c}
	}
	c.socket.Serve((*socketOwner)(c))
}

func (c *Conn) shakeHands() (protocol string, ok bool) {
	if c.server.config.TLS == nil || c.peer {
		return "", true
	}
	c.timed = timedSocket{c.socket, c}
	secure := tls.Server(&c.timed, c.server.config.TLS)
	c.begun.Store(c.arrived.UnixNano())
	c.shaking = true
	if err := secure.HandshakeContext(context.WithValue(context.Background(), connKey{}, c)); err != nil { // which can name the client, and is not logged
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
			c.finish()
		}
		return "", false
	}
	c.begun.Store(0)
	c.stream, c.shaking = secure, false
	return secure.ConnectionState().NegotiatedProtocol, true
}

// firstReads hold all of a usual request. Where no poller watches it, an idle connection keeps one.
var firstReads = sync.Pool{New: func() any { return new([1 << 10]byte) }}

// Readable implements socket.Handler.
func (o *socketOwner) Readable() (open bool) {
	c, buffer := (*Conn)(o), firstReads.Get().(*[1 << 10]byte)
	defer firstReads.Put(buffer)
	c.Prefetch()
	for open = true; open; c.unread = nil {
		n, err := c.socket.TryRead((*pacedStream)(c), buffer[:])
		if err != nil {
			c.protocol.hangUp(err)
			break
		} else if n == 0 {
			return true
		}
		c.unread = buffer[:n]
		open = c.protocol.serve()
	}
	c.socket.Detach()
	c.server.conns.remove(c)
	return false
}

// An input is a Conn as its protocol reads it.
type input Conn

func (c *input) Read(p []byte) (int, error) { return readFirst(&c.unread, (*pacedStream)(c), p) }

// A pacedStream is a Conn's stream. TLS has floods of its own, such as of key updates or tiny records, in which no protocol sees a frame.
type pacedStream Conn

func (c *pacedStream) Read(p []byte) (int, error) {
	var began time.Time
	if c.behind {
		began = time.Now()
	}
	n, err := c.stream.Read(p)
	if c.behind {
		now := time.Now()
		if c.inTLS += min(now.Sub(began), now.Sub(c.working)); c.inTLS > briefStint {
			c.inTLS = 0
			(*Conn)(c).pace(now, 0)
		}
	}
	return n, err
}

// readFirst reads from what is unread, or if that is nothing from the stream.
func readFirst(unread *[]byte, stream io.Reader, p []byte) (int, error) {
	if len(*unread) == 0 {
		return stream.Read(p)
	}
	n := copy(p, *unread)
	*unread = (*unread)[n:]
	return n, nil
}

// finish waits until the client has taken all, and has closed the connection or had its time to.
func (c *Conn) finish() {
	c.socket.Detach()
	for c.unsent.Load() > 0 && !c.Closed() {
		time.Sleep(stallAfter / 10)
	}
	if secure, ok := c.stream.(*tls.Conn); ok {
		_ = secure.CloseWrite() // the connection is closed next, whatever happens
	} else {
		c.socket.CloseWrite()
	}
	defer time.AfterFunc(lingerTimeout, func() { c.socket.Close() }).Stop()
	_, _ = io.Copy(io.Discard, c.socket)
}

// step follows each frame or request. One read may hold thousands, and each may cost a system call.
func (c *Conn) step() {
	queued := c.queued
	if c.steps, c.queued = c.steps+1, false; c.behind && !queued {
		c.pace(time.Now(), briefStint)
	} else if c.steps%32 == 0 {
		c.pace(time.Now(), admission.Stint)
	}
}

// pace makes a connection take a turn once it has been read for some time, whatever it is that it sends.
func (c *Conn) pace(now time.Time, stint time.Duration) {
	if worked := now.Sub(c.working); worked > stint && !c.peer {
		// It may have spent some of that time waiting for a core or an answer.
		ticket, cost := patiently(&c.reader, now), min(worked, 2*admission.Stint)
		if c.shaking { // with a new share each, a storm of connections would keep the older ones from their turns
			ticket = sparingly(&c.network.Handshakes, time.Unix(0, c.begun.Load()))
			c.shook = min(c.shook+cost, maxHandshakeCost)
		}
		c.socket.Detach()
		c.server.config.Queue.Wait(c.ticket(ticket, cost), cost)
		c.working = time.Now()
	}
}

// A timedSocket charges a handshake for the time from its turn to its reply. That is more than handshakeCost on a core that others share.
type timedSocket struct {
	net.Conn
	c *Conn
}

func (s *timedSocket) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	if c := s.c; c.shaking {
		now := time.Now()
		if extra := min(now.Sub(c.working), maxHandshakeCost) - handshakeCost; extra > 0 {
			c.server.config.Queue.Charge(sparingly(&c.network.Handshakes, now), extra)
			c.shook = min(c.shook+extra, maxHandshakeCost)
		}
		c.working = now
	}
	return n, err
}
