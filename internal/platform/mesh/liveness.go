package mesh

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A connection proves that it lives only when it is used, so an idle one costs no CPU.
// Whoever gets a message writes something within heartbeat, and whoever
// sent one hangs up if nothing comes within silence.
const (
	// heartbeat is longer than the time between a node's reports, which therefore need none.
	heartbeat = 750 * time.Millisecond
	silence   = 2 * time.Second
)

var errIdle = errors.New("idle")

// A debt is the sign of life that one end owes for the messages that it has got.
// The reader calls begin, incur and end, and the writer pay and collect.
type debt struct {
	due    *time.Timer
	unpaid atomic.Bool
	// receiving is set while a message is read or handled. The peer may be waiting to send more all that time.
	receiving atomic.Bool
}

// newDebt starts with one for the handshake.
func newDebt() *debt {
	d := &debt{due: time.NewTimer(heartbeat)}
	d.unpaid.Store(true)
	return d
}

func (d *debt) begin() {
	d.receiving.Store(true)
	d.incur()
}

func (d *debt) incur() {
	if !d.unpaid.Swap(true) {
		d.due.Reset(heartbeat)
	}
}

func (d *debt) end() { d.receiving.Store(false) }

// pay must be followed by a write.
func (d *debt) pay() { d.unpaid.Store(false) }

// collect reports whether a heartbeat must be written, now that due has fired.
func (d *debt) collect() bool {
	unpaid := d.unpaid.Swap(false)
	if d.receiving.Load() {
		d.due.Reset(heartbeat)
		return true
	}
	return unpaid
}

// A socket fails a read once the peer is overdue, or with errIdle once it has long been unused.
// It sits under TLS, so that a large message on a slow network counts as progress.
type socket struct {
	net.Conn
	// idle is set after the handshake, which has a limit of its own.
	idle time.Duration

	mu sync.Mutex
	// The peer is awaited while messages are being written, and from then until it is heard.
	sending, unheard bool
}

func (s *socket) Read(p []byte) (int, error) {
	if s.idle == 0 {
		return s.Conn.Read(p)
	}
	s.mu.Lock()
	s.watch()
	s.mu.Unlock()
	n, err := s.Conn.Read(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, os.ErrDeadlineExceeded) && !s.awaiting() {
		err = errIdle
	}
	s.unheard = false
	return n, err
}

func (s *socket) beginSending() {
	s.mu.Lock()
	defer s.mu.Unlock()
	awaited := s.awaiting()
	s.sending, s.unheard = true, true
	if !awaited {
		s.watch()
	}
}

func (s *socket) endSending() {
	s.mu.Lock()
	defer s.mu.Unlock()
	awaited := s.awaiting()
	s.sending = false
	if awaited && !s.awaiting() {
		s.watch()
	}
}

// awaiting needs mu.
func (s *socket) awaiting() bool { return s.sending || s.unheard }

// watch starts the wait for the peer anew. It needs mu.
func (s *socket) watch() {
	limit := s.idle
	if s.awaiting() {
		limit = silence
	}
	_ = s.SetReadDeadline(time.Now().Add(limit)) // fails only on a closed socket, as the read then does
}
