package chain

import (
	"sync"
	"time"
)

const (
	// lightWork is the bytes of entries that a chain may hold without a turn, and ownPrefetch those with one.
	lightWork   = 32 << 10
	ownPrefetch = 2 << 20
	// SharedPrefetch is what all of a worker's chains may hold beyond those.
	SharedPrefetch = 128 << 20
	// leastPiece is what any piece counts for, so that chunks without hashes cannot pile up.
	leastPiece = 2 << 10
	// fetchOverhead is the memory that a piece takes while it is fetched and decoded, as a multiple of its sealed size.
	fetchOverhead = 4

	// A chain whose publisher sends nothing usable keeps its turn for quickFetch if another wants it, and otherwise for slowFetch.
	quickFetch = 20 * time.Millisecond
	slowFetch  = 200 * time.Millisecond
)

// A budget counts the bytes of one chain's pieces.
type budget struct {
	turns    *Turns // may be nil
	throttle *Throttle
	mu       sync.Mutex
	held     int
	hasTurn  bool
	// pieceSize is about the largest of the recent pieces, or 0 before the first.
	pieceSize int
}

// A reservation is the room for a piece that is being fetched.
type reservation struct {
	charge int
	// sure means that the piece is kept whatever its size.
	sure bool
}

// most is the bytes worth holding. Sealing far ahead of a throttled chain would be the very burst that is to be avoided.
func (b *budget) most() int {
	return max(SharedPrefetch/maxRate*b.throttle.Rate(), ownPrefetch)
}

// reserve charges for a piece that is about to be fetched, if there is room. With a turn there always is for one that is needed.
func (b *budget) reserve(needed bool) (r reservation, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r = reservation{fetchOverhead * max(b.pieceSize, leastPiece), needed && b.hasTurn}
	switch after := b.held + r.charge; {
	case b.pieceSize == 0 && !needed && !b.hasTurn:
	case r.sure, after <= b.own():
		ok = true
	case needed, r.charge <= lightWork && after <= ownPrefetch:
		ok = b.turns.canSpare(r.charge) || b.turns.canLend(r.charge)
	default:
		ok = after <= b.most() && b.turns.canLend(r.charge)
	}
	if ok {
		b.add(r.charge)
	}
	return r, ok
}

// settle replaces a reservation with the piece's real size. If there is no room for that, it only ends the reservation.
func (b *budget) settle(r reservation, size int) (kept bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieceSize = max(size, b.pieceSize/2)
	b.add(-r.charge)
	return b.holdIf(size, r.sure || size <= r.charge || b.turns.canKeep(size))
}

// hold charges for something that has been fetched, if there is room.
func (b *budget) hold(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.holdIf(size, b.turns.canKeep(size))
}

// charge adds n bytes, or takes them off if n is negative.
func (b *budget) charge(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(n)
}

func (b *budget) setTurn(has bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held
	b.add(-held)
	b.hasTurn = has
	b.add(held)
}

// holdIf, own and add need b.mu.
func (b *budget) holdIf(size int, mayBorrow bool) bool {
	if !mayBorrow && b.held+size > b.own() {
		return false
	}
	b.add(size)
	return true
}

func (b *budget) own() int {
	if b.hasTurn {
		return ownPrefetch
	}
	return lightWork
}

func (b *budget) add(n int) {
	if b.turns != nil {
		b.turns.lent.Add(int64(max(b.held+n, b.own()) - max(b.held, b.own())))
	}
	b.held += n
}

func (a *applier) takeTurn() error {
	defer a.noteTurn()
	return a.turn.take(a.ctx)
}

func (a *applier) giveTurn() {
	a.turn.give()
	a.noteTurn()
}

// noteTurn tells the budget whether the chain has a turn. Without one, the steps that it holds are charged too.
func (a *applier) noteTurn() {
	steps := 0
	if !a.turn.isHeld() {
		steps = a.stepsSize()
	}
	a.budget.setTurn(a.turn.isHeld())
	a.budget.charge(steps - a.stepsCharged)
	a.stepsCharged = steps
}

func (a *applier) stepsSize() int {
	size := a.draft.size
	for _, p := range a.pending {
		size += p.size
	}
	return size
}

// awaitPublisher runs wait, which waits for a fetch. Neither other chains nor this one's earlier advertisements should wait long for that.
func (a *applier) awaitPublisher(wait func()) error {
	if a.Turns == nil {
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
		if a.turn.contested() && a.Turns.canSpare(ownPrefetch+a.stepsSize()) {
			a.giveTurn()
		}
	}
	a.giveTurn()
	if err := a.flushOps(); err != nil {
		return err
	}
	a.giveTurn() // which sending may have taken again
	<-done
	return nil
}
