package mesh

import (
	"bufio"
	"net"
	"sync"
)

// corkSize is several of the largest packets.
const corkSize = 256 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkSize) }}

// A corkedConn can gather what TLS writes, which is otherwise a system call and a packet for each record of 16 KiB.
// It has a buffer only between cork and uncork, so a leader's thousands of connections share a few.
type corkedConn struct {
	net.Conn
	// writing covers buffer, since TLS may also write while it reads.
	writing sync.Mutex
	buffer  *bufio.Writer
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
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
		return nil
	}
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}
