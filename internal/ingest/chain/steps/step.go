// Package steps commits the steps of one reading of a chain, in order and several at a time.
// It keeps the chain's progress, which every step carries, and learns from the catalog's refusals.
package steps

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
)

// A Step is an Advance whose entries are not yet sorted. The Sender fills in the tokens and the progress.
type Step struct {
	wire.Advance
	Runs     []Run
	Removals []repeats.Removal
	// Removes is set if it has any of those, or puts one on a list that is being read.
	Removes bool
	// Size is about its bytes, and Finishes is how many advertisements it finishes.
	Size     int
	Finishes uint64
	Work     limits.Work
	// Committed, if set, is called once the ledger has taken the step.
	Committed func()
	// RefusedWhole is set if the step may not be cut. It turns a refusal into the reason why the chain waits.
	RefusedWhole func(error) error
}

// A Run is a step's sealed entries for one context, in the order of their pieces.
type Run struct {
	repeats.Origin
	ValueSize uint8
	Parts     [][]byte
}

// Refetches reports whether the step has entries that were fetched again. Such a step has nothing else.
func (s *Step) Refetches() bool { return len(s.Ops) > 0 && s.Ops[0].Action == wire.Refetch }

// moves reports whether the step takes the chain past some advertisement, or a piece of one.
func (s *Step) moves() bool { return len(s.Ops) > 0 && !s.Refetches() }

// Hooks connect a Sender to the rest of its worker. All but Positions may be nil.
type Hooks struct {
	// Positions returns those two as they were at any one time.
	Positions func() (visible, acknowledged index.Position)
	Keys      *repeats.KeyFiles
	Notes     Notes
	// Committed hears of each step that the ledger has taken. Progressed hears first of one that has anything fetched.
	Committed  func(*wire.Advance)
	Progressed func()
}

// Notes keep what a restored catalog must learn of a chain: where it was served, and how far it was followed.
type Notes interface {
	// Require comes before a step that applies advertisements. It returns nil once their addresses are noted durably and,
	// if it removes content, the last of them too.
	Require(p wire.Progress, removes bool) error
	// Note follows a step that has applied some, or has reached the head, at a position.
	Note(wire.Progress, index.Position)
}
