package mesh

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A connection proves that it works only when it is used, so an idle one costs no CPU.
// Whoever gets a message writes something within heartbeat, and whoever
// sent one hangs up if nothing comes within silence.
const (
	// heartbeat is longer than the time between a node's reports, which therefore need none.
	heartbeat = 750 * time.Millisecond
	silence   = loop.StallLimit
	// The end that has accepted a connection waits for replySilence instead. It cannot dial again, so
	// hanging up would only throw away a reply that is half sent. TCP takes seconds to resume after a stall of one.
	replySilence = 5 * silence
)

// These end a connection that has not failed.
var errIdle, errHungUp = errors.New("idle"), errors.New("hung up")

// A heartbeatTimer says when an end that has got messages, and written nothing since, must send a heartbeat.
// The reader calls begin, arm and end, and the writer disarm and fire.
type heartbeatTimer struct {
	due   *time.Timer
	armed atomic.Bool
	// receiving is set while a message is read or handled. The peer may be waiting to send more all that time.
	receiving atomic.Bool
}

// newHeartbeatTimer starts armed, for the handshake.
func newHeartbeatTimer() *heartbeatTimer {
	h := &heartbeatTimer{due: time.NewTimer(heartbeat)}
	h.armed.Store(true)
	return h
}

func (h *heartbeatTimer) begin() {
	h.receiving.Store(true)
	h.arm()
}

func (h *heartbeatTimer) arm() {
	if !h.armed.Swap(true) {
		h.due.Reset(heartbeat)
	}
}

func (h *heartbeatTimer) end() { h.receiving.Store(false) }

// disarm must be followed by a write.
func (h *heartbeatTimer) disarm() { h.armed.Store(false) }

// fire reports whether a heartbeat must be written, now that due has fired.
func (h *heartbeatTimer) fire() bool {
	armed := h.armed.Swap(false)
	if h.receiving.Load() {
		h.due.Reset(heartbeat)
		return true
	}
	return armed
}

// A socket fails a read once the peer is overdue, or with errIdle once it has long been unused.
// It sits under TLS, so that a large message on a slow network counts as progress.
type socket struct {
	corkedConn
	// These are set after the handshake, which has a limit of its own.
	idle, silence time.Duration
	// peerTrusts is what a client said in the handshake.
	peerTrusts []auth.SetID

	mu sync.Mutex
	// The peer is awaited while messages are being written, and from then until it is heard.
	sending, unheard bool
	in               inflow
	out              outflow
}

func (s *socket) Read(p []byte) (int, error) {
	if s.idle == 0 {
		return s.Conn.Read(p)
	}
	s.mu.Lock()
	s.watch()
	s.in.beforeRead()
	s.mu.Unlock()
	n, err := s.Conn.Read(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, os.ErrDeadlineExceeded) && !s.awaiting() {
		err = errIdle
	}
	s.unheard = false
	s.in.afterRead(n)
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
		limit = s.silence
	}
	_ = s.SetReadDeadline(time.Now().Add(limit)) // fails only on a closed socket, as the read then does
}
