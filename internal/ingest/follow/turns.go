package follow

import (
	"context"
	"sync/atomic"
	"time"
)

// patience is how long a chain keeps its turn while its publisher sends nothing usable.
const patience = 200 * time.Millisecond

// Turns bounds how many chains read, seal and commit entries at the same time,
// and so the memory that they take. Chains get turns in the order they ask,
// and give them up after a step if another is waiting.
type Turns struct {
	taken   chan struct{}
	waiting atomic.Int64
}

// NewTurns returns Turns for n chains at a time.
func NewTurns(n int) *Turns { return &Turns{taken: make(chan struct{}, n)} }

// Load returns how many chains have a turn, and how many wait for one.
func (t *Turns) Load() (taken, waiting int) { return len(t.taken), int(t.waiting.Load()) }

// A turn is one follower's claim on Turns. With no Turns it does nothing.
type turn struct {
	turns *Turns
	held  bool
	// slow is whether the last fetch outlasted patience.
	slow bool
}

func (t *turn) take(ctx context.Context) error {
	if t.turns == nil || t.held {
		return nil
	}
	t.turns.waiting.Add(1)
	defer t.turns.waiting.Add(-1)
	select {
	case t.turns.taken <- struct{}{}:
		t.held = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// prepare takes a turn before a fetch, unless the publisher is known to make others wait.
func (t *turn) prepare(ctx context.Context) error {
	if t.slow {
		return nil
	}
	return t.take(ctx)
}

// soon waits for a fetch, and reports false if that takes longer than patience.
func (t *turn) soon(fetched func()) bool {
	if t.turns == nil {
		return true
	}
	done := make(chan struct{})
	go func() { fetched(); close(done) }()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-done:
		t.slow = false
	case <-timer.C:
		t.slow = true
	}
	return !t.slow
}

func (t *turn) wanted() bool { return t.held && t.turns.waiting.Load() > 0 }

func (t *turn) give() {
	if t.held {
		t.held = false
		<-t.turns.taken
	}
}
