package limits

import (
	"sync"
)

const (
	// LightWork is the bytes of entries that a chain may hold without a turn.
	LightWork = 32 << 10
	// OwnPrefetch is those that it may hold with one.
	OwnPrefetch = 2 << 20
	// SharedPrefetch is what all of a worker's chains may hold beyond those.
	SharedPrefetch = 128 << 20
	// LeastPiece is what any piece counts for, so that chunks without hashes cannot pile up.
	LeastPiece = 2 << 10
	// FetchOverhead is the memory that a piece takes while it is fetched and decoded, as a multiple of its sealed size.
	FetchOverhead = 4
)

// A Budget counts the bytes of one chain's pieces.
type Budget struct {
	turns    *Turns // may be nil
	throttle *Throttle
	mu       sync.Mutex
	held     int
	hasTurn  bool
	// pieceSize is about the largest of the recent pieces, or 0 before the first.
	pieceSize int
}

// NewBudget returns an empty Budget. Either of turns and throttle may be nil.
func NewBudget(turns *Turns, throttle *Throttle, hasTurn bool) *Budget {
	return &Budget{turns: turns, throttle: throttle, hasTurn: hasTurn}
}

// A Reservation is the room for a piece that is being fetched.
type Reservation struct {
	charge int
	// sure means that the piece is kept whatever its size.
	sure bool
}

// Sure returns a reservation whose piece is kept whatever its size.
func (r Reservation) Sure() Reservation { return Reservation{r.charge, true} }

// Most is the bytes worth holding. Sealing far ahead of a throttled chain would be the very burst that is to be avoided.
func (b *Budget) Most() int {
	return max(SharedPrefetch/maxRate*b.throttle.Rate(), OwnPrefetch)
}

// Reserve charges for a piece that is about to be fetched, if there is room. With a turn there always is for one that is needed.
func (b *Budget) Reserve(needed bool) (r Reservation, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r = Reservation{FetchOverhead * max(b.pieceSize, LeastPiece), needed && b.hasTurn}
	switch after := b.held + r.charge; {
	case b.pieceSize == 0 && !needed && !b.hasTurn:
	case r.sure, after <= b.own():
		ok = true
	case needed, r.charge <= LightWork && after <= OwnPrefetch:
		ok = b.turns.CanSpare(r.charge) || b.turns.canLend(r.charge)
	default:
		ok = after <= b.Most() && b.turns.canLend(r.charge)
	}
	if ok {
		b.add(r.charge)
	}
	return r, ok
}

// Settle replaces a reservation with the piece's real size. If there is no room for that, it only ends the reservation.
func (b *Budget) Settle(r Reservation, size int) (kept bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieceSize = max(size, b.pieceSize/2)
	b.add(-r.charge)
	return b.holdIf(size, r.sure || size <= r.charge || b.turns.CanKeep(size))
}

// Hold charges for something that has been fetched, if there is room.
func (b *Budget) Hold(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.holdIf(size, b.turns.CanKeep(size))
}

// Charge adds n bytes, or takes them off if n is negative.
func (b *Budget) Charge(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(n)
}

// SetTurn says whether the chain has a turn, with which it may hold more of its own.
func (b *Budget) SetTurn(has bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held
	b.add(-held)
	b.hasTurn = has
	b.add(held)
}

// holdIf, own and add need b.mu.
func (b *Budget) holdIf(size int, mayBorrow bool) bool {
	if !mayBorrow && b.held+size > b.own() {
		return false
	}
	b.add(size)
	return true
}

func (b *Budget) own() int {
	if b.hasTurn {
		return OwnPrefetch
	}
	return LightWork
}

func (b *Budget) add(n int) {
	if b.turns != nil {
		b.turns.lent.Add(int64(max(b.held+n, b.own()) - max(b.held, b.own())))
	}
	b.held += n
}
