package web

import (
	"sync"

	"github.com/hushdex/hushdex/internal/admission"
)

// A Gate bounds requests that are under way. An address may have as many as are free, so some always are for the next.
type Gate struct {
	Limit int

	mu    sync.Mutex
	open  map[*admission.Reader]int
	total int
}

// NewGate returns a gate with limit places.
func NewGate(limit int) *Gate { return &Gate{Limit: limit, open: map[*admission.Reader]int{}} }

// Enter takes a place for a request's Network, if it may have one.
func (g *Gate) Enter(from *admission.Reader) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open[from] >= g.Limit-g.total {
		return false
	}
	g.open[from]++
	g.total++
	return true
}

// Leave gives it back.
func (g *Gate) Leave(from *admission.Reader) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.total--
	if g.open[from]--; g.open[from] == 0 {
		delete(g.open, from)
	}
}
