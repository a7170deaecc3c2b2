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
	held  atomic.Bool
	// slow is whether the last fetch outlasted patience.
	slow bool
}

func (t *turn) take(ctx context.Context) error {
	if t.turns == nil || t.held.Load() {
		return nil
	}
	t.turns.waiting.Add(1)
	defer t.turns.waiting.Add(-1)
	select {
	case t.turns.taken <- struct{}{}:
		t.held.Store(true)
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

// await waits for a fetch, and gives up the turn if that takes long.
func (t *turn) await(fetched func()) {
	if t.turns == nil {
		fetched()
		return
	}
	given := make(chan struct{})
	timer := time.AfterFunc(patience, func() { t.give(); close(given) })
	fetched()
	if t.slow = !timer.Stop(); t.slow {
		<-given
	}
}

func (t *turn) wanted() bool { return t.held.Load() && t.turns.waiting.Load() > 0 }

func (t *turn) give() {
	if t.held.Swap(false) {
		<-t.turns.taken
	}
}
