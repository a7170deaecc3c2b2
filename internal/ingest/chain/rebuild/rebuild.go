// Package rebuild reads a chain from its start up to a goal, into a draft that no lookup sees.
//
// The goal is the live cursor, if any served head leads through that. Otherwise
// the publisher has gone back or started again, and the goal is its head.
package rebuild

import (
	"cmp"
	"errors"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// ErrMisled means that the publisher has left what a rebuild has read, so that the rebuild must start again.
var ErrMisled = errors.New("the chain no longer leads through what the rebuild has read")

// Live is what the rebuilds of one chain know of its live reading, which waits while they have their turn.
type Live struct {
	round *reading.Round
	// servedHead returns what the address in use serves.
	servedHead func() (cid.Cid, error)
	// replay is the last head that the live chain has declined as one.
	replay cid.Cid
	// mustReadTo is such a head that a rebuild must read to, although it may lead through the cursor.
	mustReadTo cid.Cid
}

// Begin gives l the live chain's present round, the head of its address in use, and the last head that it has declined as a replay.
func (l *Live) Begin(r *reading.Round, servedHead func() (cid.Cid, error), replay cid.Cid) {
	l.round, l.servedHead, l.replay = r, servedHead, replay
}

// HasLeft reports whether the address in use has changed its head since a goal that replaces the chain was chosen, other than by adding to it.
func (l *Live) HasLeft(goal wire.Goal) bool {
	if !goal.Replaces {
		return false
	}
	head, _ := l.servedHead() // which is undefined with any error
	if !head.Defined() || head == goal.InUse {
		return false
	}
	adds, err := l.round.Tracer.LeadsThrough(l.round.Round, l.round.Round, head, goal.Head)
	return err == nil && !adds
}

// A Reader reads one chain for one rebuild. It is a reading.Reader.
type Reader struct {
	live *Live
	// nearGoal is set once it has applied all that one walk has found.
	nearGoal bool
}

// NewReader returns a Reader beside a live chain.
func NewReader(live *Live) *Reader { return &Reader{live: live} }

// NearGoal reports whether the rebuild has been close to its goal.
func (b *Reader) NearGoal() bool { return b.nearGoal }

// StartOver implements reading.Reader. The ledger has the goal, so there is nothing to drop.
func (*Reader) StartOver() {}

// Read takes the draft toward its goal.
func (b *Reader) Read(r *reading.Round) error {
	goals := goalFinder{r, b.live}
	if r.Chain.ChecksHeads {
		return goals.checkHeads()
	}
	if err := cmp.Or(goals.check(), r.CheckBarred()); err != nil {
		return err
	}
	r.Steps.ResumeUnlessBlocked()
	if err := walkFromGoal(r); err != nil {
		return err
	}
	if err := r.Applier.Backlog(true, 0); err != nil {
		return err
	}
	if b.nearGoal = true; r.Steps.Progress().Head == r.Chain.Goal.Head {
		return nil
	}
	return cmp.Or(r.Steps.Await(), round.ErrPaused) // the goal has moved on during the walk
}

// walkFromGoal makes the backlog lead to the goal, or to where that was when an unfinished walk began.
func walkFromGoal(r *reading.Round) error {
	goal := r.Chain.Goal
	if goal.Replaces {
		r.Source.Walk(goal.Head)
	}
	current := r.Walks.Current()
	if current == nil {
		// What is found comes first, or walking a busy chain could take every turn. But a later removal may free a backlog that is stuck.
		if hasWork := r.Backlog.Len() > 0 && r.Chain.Waiting == "" && !goal.Replaces; hasWork || r.Walks.Known(goal.Head) {
			return nil
		}
		current = r.Walks.Begin(goal.Head)
	}
	if err := r.Walks.Finish(); err != nil {
		return err
	}
	w := current.Findings()
	if w.Forks(r.Chain.Cursor, r.Backlog.Head()) {
		return ErrMisled
	}
	r.Steps.SetHead(w.Head)
	return r.Walks.Adopt()
}
