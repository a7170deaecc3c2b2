package rows

import (
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

// A Refetch is the state of a provider's refetch, and counts its debts.
type Refetch struct {
	// Stage is the pass that must end first. It goes on at this Context, after this Link.
	Stage         Stage
	Context, Link string
	Gate          gate
	Absence       absence
	// Restored is set if it was a reindex.
	Restored bool
	// Unsent is set while the nodes of a restored cluster have yet to hear of the provider.
	Unsent bool
	// Judged is set once opening the index has shown or held it, so that hiding it later holds it no more.
	Judged bool
	// Owed counts the debts whose entries nodes lack, and Resends the others.
	Owed, Resends uint64
	// Lacking are the publishers that have none of what is owed, and need not.
	Lacking []peer.ID
	// Asked are those that have been asked for its postponed entries since the reindex.
	Asked []peer.ID
	// WholeAt is when the refetch last ceased to be pending.
	WholeAt index.Position
}

func (r *Refetch) Code(c *coding.Coder) {
	deleted, returned, behind, givenUp := r.Absence == Deleted, r.Absence == Returned, r.Gate.Behind(), r.Gate.GivenUp()
	coding.Number(c, &r.Stage)
	coding.Text(c, &r.Context)
	coding.Text(c, &r.Link)
	c.Flag(&r.Restored)
	c.Flag(&deleted)
	c.Flag(&returned)
	c.Flag(&r.Unsent)
	coding.Number(c, &r.Owed)
	coding.Number(c, &r.Resends)
	c.Flag(&behind)
	c.Flag(&r.Judged)
	coding.List(c, &r.Lacking, coding.Text)
	c.Flag(&givenUp)
	coding.Number(c, &r.WholeAt)
	if c.Has(coding.Seventh) {
		coding.List(c, &r.Asked, coding.Text)
	}
	if !c.Reading() {
		return
	}
	r.Gate = GateOf(behind, givenUp)
	if deleted {
		r.Absence = Deleted
	} else if returned {
		r.Absence = Returned
	}
}

// Emptied reports whether the provider's contexts may lack generations, so that nothing can be added to them.
func (r *Refetch) Emptied() bool { return r.Stage.Empties() || r.Deleted() }

// Pending reports whether the provider is out of every answer. Debts are paid in any order, so it would show states that its chain never had.
func (r *Refetch) Pending() bool {
	return r.Emptied() || r.Gate == HeldForChains || r.Gate == awaitsEntries && r.Owed > 0
}

// Deleted reports whether the provider's entries are deleted until one of its publishers is back.
func (r *Refetch) Deleted() bool { return r.Absence == Deleted }

// Wants reports whether any entries are to be fetched again.
func (r *Refetch) Wants() bool { return r.Stage != NoStage || r.Owed+r.Resends > 0 }

// A Stage is the pass that a provider's refetch waits for.
type Stage uint8

const (
	// NoStage means that it waits for none.
	NoStage Stage = iota
	// Dropping is for a reindex or a deletion. It takes each context's generation, and makes debts of its links.
	Dropping
	// Numbering follows it, once the provider is to return. It gives the contexts new generations, in the order of the old ones.
	Numbering
	// Recounting is for a reset. It lists the links to be sent again, and changes nothing that nodes have.
	Recounting
)

// Empties reports whether the stage leaves contexts without generations, so that the provider's advertisements must wait.
func (s Stage) Empties() bool { return s == Dropping || s == Numbering }

// A gate says what a provider waits for before it is in answers.
type gate uint8

// Behind reports whether the provider's chains have yet to catch up.
func (g gate) Behind() bool { return g == HeldForChains || g == RollbackAccepted }

// GivenUp reports whether the provider waits for nothing.
func (g gate) GivenUp() bool { return g == entriesGivenUp || g == RollbackAccepted }

const (
	// awaitsEntries is the usual gate: the provider is in answers unless entries are owed.
	awaitsEntries gate = iota
	// entriesGivenUp lets it into answers although some are owed.
	entriesGivenUp
	// HeldForChains keeps it out until its chains have caught up after a restore, and then until no entries are owed.
	HeldForChains
	// RollbackAccepted lets it into answers although its chains are behind, and whatever is owed.
	RollbackAccepted
)

// GateOf returns the gate at which a provider's chains are behind or not, and its wait has been given up or not.
func GateOf(behind, givenUp bool) gate {
	switch {
	case behind && givenUp:
		return RollbackAccepted
	case behind:
		return HeldForChains
	case givenUp:
		return entriesGivenUp
	}
	return awaitsEntries
}

// An absence says whether a provider's entries were deleted because its publishers fell silent.
type absence uint8

const (
	// NeverAbsent means that the present refetch, if there is one, has another cause.
	NeverAbsent absence = iota
	// Deleted lasts from the deletion until a publisher is back.
	Deleted
	// Returned lasts from then until the next refetch.
	Returned
)

// Postponements counts a provider's postponed entries. Package refetch writes it.
type Postponements struct {
	// Postponed is the sum of its contexts'. PostponedAt is when that last grew, and SettledAt when it last may have fallen.
	Postponed   uint64
	PostponedAt time.Time
	SettledAt   index.Position
}
