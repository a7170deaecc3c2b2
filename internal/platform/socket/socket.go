// Package socket is a TCP connection for servers and clients that keep thousands. Any goroutine may write
// to it without waiting for the peer, and a read tells how long its bytes had been waiting for the process.
// With a Poller, an idle connection needs no goroutine.
package socket

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/race"
)

// maxGathered is how much Gather holds back.
const maxGathered = 256 << 10

// An Owner is told of a connection's traffic.
type Owner interface {
	// Received follows each read. waited says whether the read had to wait for its bytes. It may block.
	Received(arrived, now time.Time, waited bool)
	// Backlogged follows a write of which so many bytes had to be kept. It must not write.
	Backlogged(bytes int)
	// Drained says that kept bytes have been sent, or dropped with the connection. It may write.
	Drained(bytes int)
}

// A Conn is an ordinary connection until Adopt, but cheaper for an idle process. Reads must not overlap, nor may writes.
type Conn struct {
	net.Conn
	system transport
	parker parker // nil unless a Poller has the connection
	owner  Owner
	// reading is set during a Read.
	reading atomic.Bool

	mu       sync.Mutex
	gathered *[]byte
	// backlog is what the kernel has not taken. A goroutine sends it, for as long as draining is set.
	backlog           Backlog
	draining, closing bool
	failure           error
	drainer           sync.WaitGroup
}

// New wraps c.
func New(c net.Conn) *Conn {
	return &Conn{Conn: c, system: newTransport(c)}
}

// Adopt makes every later Write return at once, and keep what the kernel does not take.
// The owner must bound that, by writing less or by closing. No Read or Write may be under way.
func (c *Conn) Adopt(o Owner) {
	c.owner = o
	c.system.tune()
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if c.owner == nil && race.Enabled { // the detector knows only of ordinary calls that a read follows a write
		return c.Conn.Read(p)
	}
	c.reading.Store(true)
	n, r, err := c.system.read(p)
	c.reading.Store(false)
	if n > 0 && c.owner != nil {
		c.owner.Received(r.arrived, r.now, r.waited)
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.owner == nil {
		return c.writeAll(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.gathered; g == nil {
		c.send(p)
	} else if room := maxGathered - len(*g); len(p) <= room {
		*g = append(*g, p...)
	} else {
		*g = append(*g, p[:room]...)
		c.send(*g)
		if *g = (*g)[:0]; len(p)-room < maxGathered {
			*g = append(*g, p[room:]...)
		} else {
			c.send(p[room:])
		}
	}
	if c.failure != nil {
		return 0, c.failure
	}
	return len(p), nil
}

// TryWrite returns how much of p the kernel takes at once. It is for a connection that is not adopted.
func (c *Conn) TryWrite(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	return c.system.write(p)
}

func (c *Conn) writeAll(p []byte) (int, error) {
	if race.Enabled {
		return c.Conn.Write(p)
	}
	sent, err := c.TryWrite(p)
	if err != nil || sent == len(p) {
		return sent, err
	}
	rest, err := c.Conn.Write(p[sent:])
	return sent + rest, err
}

var gatherings = sync.Pool{New: func() any { return new([]byte) }}

// Gather holds writes back until Flush. crypto/tls would make a system call for every 16 KiB.
func (c *Conn) Gather() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gathered = gatherings.Get().(*[]byte)
}

// Flush ends what Gather began.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.gathered
	c.send(*g)
	*g, c.gathered = (*g)[:0], nil
	gatherings.Put(g)
}

// send needs mu.
func (c *Conn) send(p []byte) {
	if !c.draining && c.failure == nil && len(p) > 0 {
		var sent int
		sent, c.failure = c.system.write(p)
		p = p[sent:]
	}
	if len(p) == 0 || c.failure != nil {
		return
	}
	c.backlog.Add(p)
	c.owner.Backlogged(len(p))
	if !c.draining {
		c.draining = true
		c.drainer.Go(c.drain)
	}
}

func (c *Conn) drain() {
	var failure error
	for {
		c.mu.Lock()
		backlog, closing := c.backlog, c.closing
		c.backlog, c.draining = nil, len(backlog) > 0
		if failure != nil {
			c.failure = failure
		}
		c.mu.Unlock()
		if len(backlog) == 0 {
			if closing || failure != nil {
				c.Close()
			}
			return
		}
		for i, piece := range backlog {
			if backlog[i] = nil; failure == nil {
				_, failure = c.Conn.Write(piece)
			}
			recycle(piece)
			c.owner.Drained(len(piece))
		}
	}
}

// CloseWhenSent closes the connection once the kernel has taken all that was written.
func (c *Conn) CloseWhenSent() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closing = true
	if !c.draining {
		c.Close()
	}
}

// CloseWrite tells the peer that no more will be sent. The backlog must be empty.
func (c *Conn) CloseWrite() { c.system.closeWrite() }

// Abort closes the connection at once, and frees what the kernel still holds for it.
func (c *Conn) Abort() {
	c.system.discardUnsent()
	c.Close()
}

// Wait follows Close or Abort. When it returns, all that was kept has been reported as drained, and writes fail.
func (c *Conn) Wait() {
	c.mu.Lock()
	c.failure = net.ErrClosed
	c.mu.Unlock()
	c.drainer.Wait()
}

// SetWriteDeadline does nothing once writes no longer wait.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	if c.owner != nil {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}
