package front

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

// maxRecord is the most plaintext that a TLS record holds.
const maxRecord = 16 << 10

// A gatheringConn sends the TLS records of one write together. crypto/tls makes
// a system call for each, and a padded response is just too long for one.
type gatheringConn struct {
	*tls.Conn
	socket *gatheringSocket
}

// A gatheringSocket is under a gatheringConn.
type gatheringSocket struct {
	net.Conn
	// mu is for the alerts that TLS may send from another goroutine. gathered is nil between writes.
	mu       sync.Mutex
	gathered *bufio.Writer
}

// gatherers hold the records of a write of 32 KiB. A longer one goes out in several pieces.
var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*maxRecord+1<<10) }}

func (c gatheringConn) Write(p []byte) (int, error) {
	if len(p) <= maxRecord {
		return c.Conn.Write(p)
	}
	w := gatherers.Get().(*bufio.Writer)
	w.Reset(c.socket.Conn)
	c.socket.gatherIn(w)
	n, err := c.Conn.Write(p)
	c.socket.gatherIn(nil)
	if err == nil {
		err = w.Flush()
	}
	w.Reset(nil)
	gatherers.Put(w)
	return n, err
}

func (s *gatheringSocket) gatherIn(w *bufio.Writer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = w
}

func (s *gatheringSocket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered != nil {
		return s.gathered.Write(p)
	}
	return s.Conn.Write(p)
}
