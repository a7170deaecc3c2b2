// Package limits shares one worker's memory, cores and turns to commit among its chains, and makes them yield to lookups.
package limits

import (
	"context"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// Turns bounds how many chains hold more than LightWork of entries or commit a backlog at the same time, and so
// the memory that they take and the steps that queue at the catalog. Chains get turns in the order they ask. If another is waiting, they give
// them up after a step, or while they wait for their publisher. A round's first step needs none if it is light.
//
// A quarter of the turns are only for a round's first step, so that a new
// advertisement does not queue behind every chain that has a backlog. Chains that hold no entries join the queue for the rest
// only a few at a time, so those that hold some finish with them first.
type Turns struct {
	common, reserved chan struct{}
	waiting          atomic.Int64
	// lobby has a token for each chain that holds no entries, and waits for a common turn.
	lobby chan struct{}
	// judging has a token for each long stretch that is being verified or put to the ledger.
	judging chan struct{}
	// lent is how much of the share for entries is in use. Of all that chains hold, awaited is for pieces that have yet to come.
	share         int
	lent, awaited atomic.Int64
	ads           adMemory
}

// NewTurns returns Turns for n chains at a time. All chains have a share of so many bytes for entries, and another for advertisements.
func NewTurns(n, share int) *Turns {
	return &Turns{
		common: make(chan struct{}, n-n/4), reserved: make(chan struct{}, n/4), lobby: make(chan struct{}, n), judging: make(chan struct{}, (n+1)/2),
		share: share, ads: adMemory{common: part{size: share - share/4}, reserved: part{size: share / 4}},
	}
}

// Load returns how many chains have a turn, and how many wait for one.
func (t *Turns) Load() (taken, waiting int) {
	return len(t.common) + len(t.reserved), int(t.waiting.Load())
}

// Share returns how many turns there are for each that is taken.
func (t *Turns) Share() int {
	if t == nil {
		return 1
	}
	taken, _ := t.Load()
	return (cap(t.common) + cap(t.reserved)) / max(taken, 1)
}

// Prefetched returns how much of the share for entries is in use.
func (t *Turns) Prefetched() int { return int(t.lent.Load()) }

// CanKeep reports whether that has room for n more bytes.
func (t *Turns) CanKeep(n int) bool { return t == nil || t.Prefetched()+n <= t.share }

// canLend reports whether a chain may fetch n more bytes ahead. While chains
// wait for turns, no publisher is the bottleneck, so that would gain nothing.
func (t *Turns) canLend(n int) bool { return t != nil && t.waiting.Load() == 0 && t.CanKeep(n) }

// CanSpare reports whether a chain may hold n more bytes while it waits for its publisher without a turn.
// The other half of the share is for pieces that turn out larger than expected.
func (t *Turns) CanSpare(n int) bool { return t == nil || t.CanKeep(n+t.share/2) }

// arrived is what is lent for pieces that have come. Unlike the rest, no publisher that hangs can inflate it.
func (t *Turns) arrived() int { return int(t.lent.Load() - t.awaited.Load()) }

// overflows reports whether n more bytes would be too many even for pieces that were promised room.
func (t *Turns) overflows(n int) bool { return t != nil && t.arrived()+n > t.share*3/2 }

// short reports whether a chain with a turn must take care to have no entries left when that ends.
func (t *Turns) short() bool {
	return t != nil && (t.waiting.Load() > 0 && t.arrived() > t.share/2 || t.overflows(0))
}

// shortStretch is how many advertisements may be judged without a wait.
const shortStretch = 16

// Judge runs f, which verifies so many advertisements or puts them to the ledger. Long stretches wait
// for each other, or many backlogs would take all cores, and fill the catalog's queue ahead of a new advertisement.
func (t *Turns) Judge(ctx context.Context, ads int, f func() error) error {
	if t == nil || ads <= shortStretch {
		return f()
	}
	defer delay.OnIndex(ctx)()
	select {
	case t.judging <- struct{}{}:
		defer func() { <-t.judging }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A Turn is one round's claim on Turns. With no Turns it does nothing.
type Turn struct {
	turns *Turns
	// held is where its token is, or nil.
	held chan struct{}
	busy bool
}

// NewTurn returns a claim that holds nothing yet.
func (t *Turns) NewTurn() *Turn { return &Turn{turns: t} }

// Busy reports whether the round has sent a step with advertisements.
func (t *Turn) Busy() bool { return t.busy }

// SetBusy notes that it has.
func (t *Turn) SetBusy() { t.busy = true }

// Held reports whether the round has its turn.
func (t *Turn) Held() bool { return t.turns == nil || t.held != nil }

// Take waits for the turn. holds is whether the chain has more than LightWork of entries.
func (t *Turn) Take(ctx context.Context, holds bool) error {
	if t.Held() {
		return nil
	}
	reserved := t.turns.reserved
	if t.busy || cap(reserved) == 0 {
		reserved = nil
	}
	t.turns.waiting.Add(1)
	defer t.turns.waiting.Add(-1)
	defer delay.OnIndex(ctx)()
	common, lobby := t.turns.common, t.turns.lobby
	if holds {
		lobby = nil
	} else {
		common = nil
	}
	for t.held == nil {
		select {
		case lobby <- struct{}{}:
			defer func() { <-t.turns.lobby }()
			common, lobby = t.turns.common, nil
		case common <- struct{}{}:
			t.held = common
		case reserved <- struct{}{}:
			t.held = reserved
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// TakeIfFree takes a turn if that needs no wait.
func (t *Turn) TakeIfFree() {
	if t.Held() {
		return
	}
	select {
	case t.turns.common <- struct{}{}:
		t.held = t.turns.common
	default:
	}
}

// Contested reports whether it is held while another chain waits.
func (t *Turn) Contested() bool { return t.held != nil && t.turns.waiting.Load() > 0 }

// Wanted reports whether the turn should end with the step just sent.
func (t *Turn) Wanted() bool { return t.Contested() || t.held != nil && t.held == t.turns.reserved }

// Give gives the turn up, if it is held.
func (t *Turn) Give() {
	if t.held != nil {
		<-t.held
		t.held = nil
	}
}
