package streamserver

import (
	"sync"

	"github.com/hushdex/hushdex/internal/platform/spacing"
)

// A Group sends the responses of many streams in rounds, which are a gap apart. A timer for each
// stream would wake the process for nearly every message. It is safe for concurrent use.
type Group struct {
	rounds spacing.Spacer

	mu sync.Mutex
	// waiting has the streams that have begun a message since the last round.
	waiting []*Stream
}

// NewGroup returns a group without streams.
func NewGroup() *Group {
	g := new(Group)
	g.rounds.Gap, g.rounds.Send = gap, g.send
	return g
}

// Add is Stream.Add, for a response that leaves with the group's next round. A Flush of the group must follow.
func (g *Group) Add(s *Stream, id uint64, status int, body []byte) {
	if s.add(id, status, body) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.waiting = append(g.waiting, s)
	}
}

// Flush sends the responses that wait, at once unless the last round has only just begun.
func (g *Group) Flush() {
	g.mu.Lock()
	waiting := len(g.waiting)
	g.mu.Unlock()
	if waiting > 0 {
		g.rounds.Flush()
	}
}

func (g *Group) send() {
	g.mu.Lock()
	streams := g.waiting
	g.waiting = nil
	g.mu.Unlock()
	for _, s := range streams {
		s.sendNow()
	}
}
