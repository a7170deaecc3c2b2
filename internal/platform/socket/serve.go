package socket

import (
	"errors"
	"io"
	"os"
	"time"
)

// A Handler reads a connection whenever bytes may have arrived, or it has closed. Its calls never overlap.
type Handler interface {
	// Readable works until Conn.TryRead finds nothing, and then returns true. Once it has returned false it is not called again.
	// It may be running on a Poller's loop, so Conn.Detach must come before anything that blocks, other than a read.
	Readable() (open bool)
}

// A Round is what the connections share that one of a Poller's loops serves together. One goroutine at a time uses it.
type Round interface {
	// End follows the last of them, which were found at some time. It must not block. busy says that the loop
	// comes round every few milliseconds. While End returns true it is called about every millisecond, if need be with no connections.
	End(found time.Time, busy bool) (due bool)
}

// A parker is the transport of a connection that a Poller has taken.
type parker interface {
	serve(Handler)
	round() Round
	detach()
	favour(bool)
	// hurry makes reads fail with errEmpty where they would wait, or ends that.
	hurry(bool)
	// awaitsPeer is told whether a read is under way.
	awaitsPeer(reading bool) bool
}

// errEmpty is the one kind of error after which crypto/tls reads on.
var errEmpty = os.ErrDeadlineExceeded

// Serve calls h, and returns once the connection is idle. A Poller then makes the later calls.
// A connection that none has taken waits in its reads, so for it Serve returns only at the end.
func (c *Conn) Serve(h Handler) {
	if c.parker != nil {
		c.parker.serve(h)
		return
	}
	for open := true; open; {
		open = h.Readable()
	}
}

// TryRead reads from the connection, or from TLS over it. If a Poller has it and nothing has arrived, it returns 0 and no error.
// It returns bytes without an error, since the next read has any that lasts.
func (c *Conn) TryRead(from io.Reader, p []byte) (int, error) {
	if c.parker != nil {
		c.parker.hurry(true)
		defer c.parker.hurry(false)
	}
	n, err := from.Read(p)
	if n > 0 || errors.Is(err, errEmpty) {
		return n, nil
	}
	return 0, err
}

// Round returns that in which the Handler is running, or nil if it has a goroutine of its own. Only the Handler may ask.
func (c *Conn) Round() Round {
	if c.parker == nil {
		return nil
	}
	return c.parker.round()
}

// Detach lets the Handler keep its goroutine until it returns. The Round goes on without it, on another. Only the Handler may call it.
func (c *Conn) Detach() {
	if c.parker != nil {
		c.parker.detach()
	}
}

// Favour has the connection served before others whose bytes arrived earlier, whenever its Poller is behind.
func (c *Conn) Favour(favoured bool) {
	if c.parker != nil {
		c.parker.favour(favoured)
	}
}

// AwaitsPeer reports whether the Handler has dealt with all that has arrived, and waits for more. Any goroutine may ask.
func (c *Conn) AwaitsPeer() bool {
	if c.parker == nil {
		return c.reading.Load()
	}
	return c.parker.awaitsPeer(c.reading.Load())
}
