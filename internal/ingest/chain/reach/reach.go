// Package reach judges how well one worker can fetch from a publisher, so that a chain can go to a worker that does better.
package reach

import (
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A Reach is how well one worker can fetch from a publisher. The least is best, and a chain goes to a worker with the best.
type Reach uint8

const (
	// Reaches means that the worker knows of no lasting failure.
	Reaches Reach = iota
	// Yields means that it can fetch again, and leaves the chain to the worker that is busy with it.
	Yields
	// NoBlocks means that it gets a head, and that this is an old one or leads to what it cannot get or spool.
	// It is also for a worker that has failed to ask, and so cannot say that the publisher is silent.
	NoBlocks
	// NoHead means that it gets no signed head.
	NoHead
	// Waits means that it follows no chain until the cluster version rises. An earlier release takes that for the worst of failures.
	Waits
)

// slowGrace is how long a publisher may keep a worker waiting before another tries. It outlasts the longest wait for a block.
const slowGrace = 5 * time.Minute

// A Tracker keeps one worker's reach of one publisher.
type Tracker struct {
	report func(Reach)
	reach  Reach
	// failingSince is when fetches began to fail, with no progress since.
	failingSince time.Time
	// diskFailed is whether the last round could not use the worker's disk.
	diskFailed bool
}

// NewTracker returns a Tracker that reports each change.
func NewTracker(report func(Reach)) *Tracker { return &Tracker{report: report} }

func (t *Tracker) set(reach Reach) {
	if reach <= Yields {
		t.failingSince = time.Time{}
	}
	if reach != t.reach {
		t.report(reach)
	}
	t.reach = reach
}

// Heard notes that the publisher has served a head.
func (t *Tracker) Heard() {
	if t.reach == NoHead {
		t.set(Reaches)
	}
}

// Progressed notes that something which was fetched has been committed.
func (t *Tracker) Progressed() { t.set(Reaches) }

// An Outcome is how a round of the live chain has gone.
type Outcome struct {
	Began, Ended time.Time
	// Blocked is why the chain waits, or nil.
	Blocked error
	// NoHead is whether a head was asked for in vain. Unfollowed is whether one that was served or announced has had no effect.
	NoHead, Unfollowed bool
	// Progressed is whether it has committed anything that it fetched.
	Progressed bool
}

// JudgeRound sets the reach by a round. A failure counts once it has lasted.
func (t *Tracker) JudgeRound(o Outcome) {
	reach := NoBlocks
	t.diskFailed = errors.Is(o.Blocked, round.ErrDisk)
	switch {
	case o.NoHead && !errors.Is(o.Blocked, fetch.ErrLocal):
		reach = NoHead
	case !fetch.Unfetched(o.Blocked) && !t.diskFailed && (o.Blocked != nil || !o.Unfollowed):
		t.set(Reaches)
		return
	}
	if t.failingSince.IsZero() && o.Progressed {
		t.failingSince = o.Ended
	} else if t.failingSince.IsZero() {
		t.failingSince = o.Began
	}
	grace := round.FailureGrace
	if fetch.MayCome(o.Blocked) {
		grace = slowGrace
	}
	if t.reach > Yields || o.Ended.Sub(t.failingSince) >= grace {
		t.set(reach)
	}
}

// DoubtsBlocks reports whether a probe must fetch a block to show that the worker does better than it did.
func (t *Tracker) DoubtsBlocks() bool { return t.reach == NoBlocks }

// JudgeProbe sets the reach by what a probe of a chain has found. busy is whether another worker has a walk or a backlog of it.
func (t *Tracker) JudgeProbe(found Reach, chain *wire.Publisher, busy bool) {
	switch {
	case found != Reaches || chain.Lag == 0:
	case t.diskFailed && t.reach != Reaches:
		found = NoBlocks // only the whole backlog would show whether there is room for it
	case busy, chain.Waiting == "" && t.reach != Reaches:
		found = Yields // a move would cost the chain its walk
	}
	t.set(found)
}
