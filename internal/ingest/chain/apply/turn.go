package apply

import (
	"cmp"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// A chain whose publisher sends nothing usable keeps its turn for quickFetch if another wants it, and otherwise for slowFetch.
const (
	quickFetch = 20 * time.Millisecond
	slowFetch  = 200 * time.Millisecond
)

func (b *builder) takeTurn() error {
	defer b.noteTurn()
	return b.round.Turn.Take(b.round.Ctx, b.budget.IsHeavy())
}

// hasPieces reports whether the current job has any that are under way or unused.
func (b *builder) hasPieces() bool {
	return len(b.jobs) > 0 && b.jobs[0].download != nil && b.jobs[0].download.First() != nil
}

// rest commits all that the builder has, and gives up its turn.
func (b *builder) rest() error {
	err := b.commitOps()
	b.giveTurn()
	return err
}

func (b *builder) giveTurn() {
	b.round.Turn.Give()
	b.noteTurn()
}

// noteTurn tells the budget whether the chain has a turn. Without one, the steps that it holds are charged too.
func (b *builder) noteTurn() {
	size, held := 0, b.round.Turn.Held()
	if !held {
		size = b.stepsSize()
	}
	b.budget.SetTurn(held)
	b.budget.Charge(size - b.stepsCharged)
	b.stepsCharged = size
}

func (b *builder) stepsSize() int {
	_, pending := b.steps.Pending()
	return b.draft.Size + pending
}

// awaitPublisher runs wait, which waits for a fetch. Neither other chains nor this one's earlier advertisements should wait long for that.
// It returns round.ErrPaused if a prompter chain needs the memory.
func (b *builder) awaitPublisher(wait func()) error {
	if b.round.Turns == nil {
		wait()
		return nil
	}
	done := make(chan struct{})
	go func() { wait(); close(done) }()
	ticker := time.NewTicker(quickFetch)
	defer ticker.Stop()
	for range slowFetch / quickFetch {
		select {
		case <-done:
			return nil
		case <-ticker.C:
		}
		if b.round.Turn.Contested() && b.round.Turns.CanSpare(limits.OwnPrefetch+b.stepsSize()) {
			b.giveTurn()
		}
	}
	b.giveTurn()
	if err := b.flushOps(); err != nil {
		return err
	}
	b.giveTurn() // which sending may have taken again
	for ticker.Reset(slowFetch); ; {
		select {
		case <-done:
			return nil
		case <-ticker.C:
		}
		if b.round.Claim.Stalled(slowFetch); b.span == nil && b.round.Claim.Yields() {
			b.stopFetching()
			<-done
			return cmp.Or(b.commitOps(), round.ErrPaused)
		}
	}
}
