package mesh

import (
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// deliveryPeriod is how often at most the system is asked what it has delivered.
const deliveryPeriod = 50 * time.Millisecond

// Progress implements loop.Links.
func (m *Mesh) Progress(with loop.Addr, lane loop.Lane) loop.Progress {
	m.mu.Lock()
	l := m.links[routeOf(with, lane)]
	m.mu.Unlock()
	if l != nil {
		if raw := l.connected.Load(); raw != nil {
			return raw.progress()
		}
	}
	return loop.Progress{}
}

// HangUp implements loop.Links.
func (m *Mesh) HangUp(on loop.Addr, lane loop.Lane) {
	m.mu.Lock()
	l := m.links[route{on, lane}]
	if l == nil || l.client != nil {
		m.mu.Unlock()
		return
	}
	delete(m.links, l.route)
	m.mu.Unlock()
	l.end(errHungUp)
	l.discard()
}

// An inflow follows the bytes that a socket reads, which TLS shows only a record at a time.
type inflow struct {
	received uint64
	// unframed is set if some have come since the last frame ended.
	unframed bool
	// shortAt is when the reader last had to ask for more of a frame. It is zero between frames.
	shortAt time.Time
}

func (in *inflow) beforeRead() {
	if in.unframed {
		in.shortAt = time.Now()
	}
}

func (in *inflow) afterRead(n int) { in.received, in.unframed = in.received+uint64(n), true }

// An outflow follows what the peer's system acknowledges. A write says little, since this system takes megabytes at once.
// Nor does a heartbeat, which a peer also sends while it takes nothing.
type outflow struct {
	acknowledged uint64
	// backlogged is set if more than a record was outstanding at askedAt. Small messages alone are never progress, as a hung process's system takes them.
	backlogged       bool
	askedAt, movedAt time.Time
}

func (out *outflow) note(now time.Time, acknowledged uint64, outstanding int) {
	backlogged := outstanding > recordSize
	if !backlogged {
		out.movedAt = time.Time{}
	} else if out.backlogged && acknowledged > out.acknowledged && now.Sub(out.askedAt) < loop.StallLimit {
		out.movedAt = now
	}
	out.acknowledged, out.backlogged, out.askedAt = acknowledged, backlogged, now
}

func (s *socket) endFrame() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.in = inflow{received: s.in.received}
}

func (s *socket) progress() loop.Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.out.askedAt) >= deliveryPeriod {
		acknowledged, outstanding := s.Delivery()
		s.out.note(now, acknowledged, outstanding)
	}
	return loop.Progress{Moving: min(now.Sub(s.in.shortAt), now.Sub(s.out.movedAt)) < loop.StallLimit, Received: s.in.received, Sent: s.out.acknowledged}
}
