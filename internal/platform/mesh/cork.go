package mesh

import (
	"bufio"
	"sync"

	sockets "github.com/hushdex/hushdex/internal/platform/socket"
)

// corkSize is several of the largest packets.
const corkSize = 256 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkSize) }}

// A corkedConn can gather what TLS writes, which is otherwise a system call and a packet for each record of 16 KiB.
// It has a buffer only between cork and uncork, so a leader's thousands of connections share a few.
type corkedConn struct {
	*sockets.Conn
	// writing covers buffer, since TLS may also write while it reads.
	writing sync.Mutex
	buffer  *bufio.Writer
	// A write in a hurry never blocks. What the kernel does not take is unsent, and goes before the next.
	hurried bool
	unsent  []byte
}

// hurry starts a hurry, unless the last has left something unsent.
func (c *corkedConn) hurry() bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.hurried = len(c.unsent) == 0
	return c.hurried
}

// endHurry reports whether all was sent. If not, uncork sends the rest.
func (c *corkedConn) endHurry() bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.hurried = false
	return len(c.unsent) == 0
}

// catchUp needs writing.
func (c *corkedConn) catchUp() (err error) {
	if len(c.unsent) > 0 && !c.hurried {
		_, err = c.Conn.Write(c.unsent)
		c.unsent = nil
	}
	return err
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.hurried {
		sent := 0
		if len(c.unsent) == 0 {
			sent, _ = c.TryWrite(p) // catchUp meets any failure again
		}
		c.unsent = append(c.unsent, p[sent:]...)
		return len(p), nil
	}
	if err := c.catchUp(); err != nil {
		return 0, err
	}
	if c.buffer != nil {
		return c.buffer.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *corkedConn) cork() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.buffer = corkBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

// uncork writes what has been gathered, if anything.
func (c *corkedConn) uncork() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.buffer == nil {
		return c.catchUp()
	}
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}
