package chain

import (
	"context"
	"sync/atomic"
)

// Turns bounds how many chains hold more than lightWork of entries or commit a backlog at the same time, and so
// the memory that they take and the steps that queue at the catalog. Chains get turns in the order they ask. If another is waiting, they give
// them up after a step, or while they wait for their publisher. A round's first step needs none if it is light.
//
// A quarter of the turns are only for a round's first step, so that a new
// advertisement does not queue behind every chain that has a backlog.
type Turns struct {
	common, reserved chan struct{}
	waiting          atomic.Int64
	// judging has a token for each long stretch that is being verified or put to the ledger.
	judging chan struct{}
	// lent is how much of SharedPrefetch is in use.
	lent atomic.Int64
}

// NewTurns returns Turns for n chains at a time.
func NewTurns(n int) *Turns {
	return &Turns{common: make(chan struct{}, n-n/4), reserved: make(chan struct{}, n/4), judging: make(chan struct{}, (n+1)/2)}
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

// canKeep reports whether SharedPrefetch has room for n more bytes.
func (t *Turns) canKeep(n int) bool { return t == nil || t.Prefetched()+n <= SharedPrefetch }

// canLend reports whether a chain may fetch n more bytes ahead. While chains
// wait for turns, no publisher is the bottleneck, so that would gain nothing.
func (t *Turns) canLend(n int) bool { return t != nil && t.waiting.Load() == 0 && t.canKeep(n) }

// canSpare reports whether a chain may hold n more bytes while it waits for its publisher without a turn.
// The other half of SharedPrefetch is for pieces that turn out larger than expected.
func (t *Turns) canSpare(n int) bool { return t.canKeep(n + SharedPrefetch/2) }

// shortStretch is how many advertisements may be judged without a wait.
const shortStretch = 16

// judge runs f, which verifies so many advertisements or puts them to the ledger. Long stretches wait
// for each other, or many backlogs would take all cores, and fill the catalog's queue ahead of a new advertisement.
func (t *Turns) judge(ctx context.Context, ads int, f func() error) error {
	if t == nil || ads <= shortStretch {
		return f()
	}
	select {
	case t.judging <- struct{}{}:
		defer func() { <-t.judging }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A turn is one follower's claim on Turns. With no Turns it does nothing.
type turn struct {
	turns *Turns
	// held is where its token is, or nil.
	held chan struct{}
	// busy is whether this round has sent a step with advertisements.
	busy bool
}

func (t *turn) isHeld() bool { return t.turns == nil || t.held != nil }

func (t *turn) take(ctx context.Context) error {
	if t.isHeld() {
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

// takeIfFree takes a turn if that needs no wait.
func (t *turn) takeIfFree() {
	if t.isHeld() {
		return
	}
	select {
	case t.turns.common <- struct{}{}:
		t.held = t.turns.common
	default:
	}
}

// contested reports whether it is held while another chain waits.
func (t *turn) contested() bool { return t.held != nil && t.turns.waiting.Load() > 0 }

// wanted reports whether the turn should end with the step just sent.
func (t *turn) wanted() bool { return t.contested() || t.held != nil && t.held == t.turns.reserved }

func (t *turn) give() {
	if t.held != nil {
		<-t.held
		t.held = nil
	}
}
