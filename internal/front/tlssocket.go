package front

import (
	"bufio"
	"crypto/tls"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/poll"
)

// maxRecord is the most plaintext that a TLS record holds.
const maxRecord = 16 << 10

// A tlsSocket is a connection's socket as TLS sees it. It is a field of the connection, since each further object would cost a lone lookup a cache miss.
type tlsSocket struct {
	*poll.Socket
	conn *connection
	// pacer, if set, charges and paces the reader for what it sends. A handshake, or a
	// hundred streams, takes the libraries much work before any request reaches the server.
	pacer *Server

	// mu is for the alerts that TLS may send from another goroutine. gathered is nil between writes.
	mu       sync.Mutex
	gathered *bufio.Writer
}

// socketUnderTLS returns c's socket, on which s paces the reader.
func (s *Server) socketUnderTLS(c *connection) *tlsSocket {
	c.underTLS = tlsSocket{Socket: &c.socket, conn: c}
	if !s.trusts(c.address) {
		c.underTLS.pacer = s
	}
	return &c.underTLS
}

func (t *tlsSocket) Read(b []byte) (int, error) {
	n, err := t.Socket.Read(b)
	if s := t.pacer; n > 0 && s != nil {
		cost := min(admission.Cost(n)/2, 2*maxStreams*admission.RequestCost)
		s.pace(&asker{Reader: s.shareOf(t.conn.reader(time.Now())), conn: t.conn}, cost, cost)
	}
	return n, err
}

func (t *tlsSocket) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gathered != nil {
		return t.gathered.Write(p)
	}
	return t.Socket.Write(p)
}

// gatherers hold the records of a write of 32 KiB. A longer one goes out in several pieces.
var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*maxRecord+1<<10) }}

// writeGathered writes to the TLS connection over t, and sends its records together. crypto/tls
// makes a system call for each, and a padded response is just too long for one.
func (t *tlsSocket) writeGathered(secure *tls.Conn, p []byte) (int, error) {
	w := gatherers.Get().(*bufio.Writer)
	w.Reset(t.Socket)
	t.gatherIn(w)
	n, err := secure.Write(p)
	t.gatherIn(nil)
	if err == nil {
		err = w.Flush()
	}
	w.Reset(nil)
	gatherers.Put(w)
	return n, err
}

func (t *tlsSocket) gatherIn(w *bufio.Writer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.gathered = w
}
