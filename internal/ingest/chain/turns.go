package chain

import (
	"context"
	"sync/atomic"
	"time"
)

// slowFetch is how long a chain keeps its turn while its publisher sends nothing usable.
const slowFetch = 200 * time.Millisecond

// Turns bounds how many chains read, seal and commit entries at the same time,
// and so the memory that they take. Chains get turns in the order they ask,
// and give them up after a step if another is waiting.
//
// A quarter of the turns are only for a round's first step, so that a new
// advertisement does not queue behind every chain that has a backlog.
type Turns struct {
	common, reserved chan struct{}
	waiting          atomic.Int64
	// lent is how much of SharedPrefetch is in use.
	lent atomic.Int64
}

// NewTurns returns Turns for n chains at a time.
func NewTurns(n int) *Turns {
	return &Turns{common: make(chan struct{}, n-n/4), reserved: make(chan struct{}, n/4)}
}

// Load returns how many chains have a turn, and how many wait for one.
func (t *Turns) Load() (taken, waiting int) {
	return len(t.common) + len(t.reserved), int(t.waiting.Load())
}

// share returns how many turns there are for each that is taken.
func (t *Turns) share() int {
	if t == nil {
		return 1
	}
	taken, _ := t.Load()
	return (cap(t.common) + cap(t.reserved)) / max(taken, 1)
}

// Prefetched returns how much of SharedPrefetch is in use.
func (t *Turns) Prefetched() int { return int(t.lent.Load()) }

// canLend reports whether a chain may fetch n more bytes ahead. While chains
// wait for turns, no publisher is the bottleneck, so that would gain nothing.
func (t *Turns) canLend(n int) bool {
	return t != nil && t.waiting.Load() == 0 && t.Prefetched()+n <= SharedPrefetch
}

// A turn is one follower's claim on Turns. With no Turns it does nothing.
type turn struct {
	turns *Turns
	// held is where its token is, or nil.
	held chan struct{}
	// busy is whether this round has sent a step with advertisements.
	busy bool
	// slow is whether the last fetch outlasted slowFetch.
	slow bool
}

func (t *turn) take(ctx context.Context) error {
	if t.turns == nil || t.held != nil {
		return nil
	}
	reserved := t.turns.reserved
	if t.busy || cap(reserved) == 0 {
		reserved = nil
	}
	t.turns.waiting.Add(1)
	defer t.turns.waiting.Add(-1)
	select {
	case t.turns.common <- struct{}{}:
		t.held = t.turns.common
	case reserved <- struct{}{}:
		t.held = reserved
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// prepare takes a turn before a fetch, unless the publisher is known to make others wait.
func (t *turn) prepare(ctx context.Context) error {
	if t.slow {
		return nil
	}
	return t.take(ctx)
}

// soon waits for a fetch, and reports false if that takes longer than slowFetch.
func (t *turn) soon(p *piece) bool {
	if t.turns == nil || p.done.Load() {
		t.slow = false
		return true
	}
	done := make(chan struct{})
	go func() { p.wait(); close(done) }()
	timer := time.NewTimer(slowFetch)
	defer timer.Stop()
	select {
	case <-done:
		t.slow = false
	case <-timer.C:
		t.slow = true
	}
	return !t.slow
}

// wanted reports whether the turn should end with the step just sent.
func (t *turn) wanted() bool {
	return t.held != nil && (t.held == t.turns.reserved || t.turns.waiting.Load() > 0)
}

func (t *turn) give() {
	if t.held != nil {
		<-t.held
		t.held = nil
	}
}
