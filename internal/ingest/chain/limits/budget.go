package limits

import (
	"sync"
)

const (
	// LightWork is the bytes of entries that a chain may hold without a turn.
	LightWork = 32 << 10
	// OwnPrefetch is those that it may hold with one.
	OwnPrefetch = 2 << 20
	// MostPrefetch is what it may hold in all, while the worker's share for entries has room.
	MostPrefetch = 128 << 20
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
	// windsDown is set while the chain keeps its turn only to use up its pieces.
	windsDown bool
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
	// needed means that the piece is kept whatever its size, if the chain still has its turn. sure means that it is kept in any case.
	needed, sure bool
}

// Sure returns a reservation whose piece is kept whatever its size.
func (r Reservation) Sure() Reservation { return Reservation{charge: r.charge, sure: true} }

// Most is the bytes worth holding. Sealing far ahead of a throttled chain would be the very burst that is to be avoided.
func (b *Budget) Most() int {
	return max(MostPrefetch/maxRate*b.throttle.Rate(), OwnPrefetch)
}

// Reserve charges for a piece that is about to be fetched, if there is room. With a turn there always is for one that is needed, until WindDown.
func (b *Budget) Reserve(needed bool) (r Reservation, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r = Reservation{charge: FetchOverhead * max(b.pieceSize, LeastPiece), needed: needed && b.hasTurn}
	switch after := b.held + r.charge; {
	case b.windsDown, b.pieceSize == 0 && !needed && (!b.hasTurn || b.turns.short()):
	case r.needed, after <= LightWork, after <= b.own() && !b.turns.short():
		ok = true
	case needed, r.charge <= LightWork && after <= OwnPrefetch:
		ok = b.turns.CanSpare(r.charge) || b.turns.canLend(r.charge)
	default:
		ok = after <= b.Most() && b.turns.canLend(r.charge)
	}
	if ok {
		b.add(r.charge)
		b.await(r.charge)
	}
	return r, ok
}

// Settle replaces a reservation with the piece's real size. If there is no room for that, it only ends the reservation.
func (b *Budget) Settle(r Reservation, size int) (kept bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieceSize = max(size, b.pieceSize/2)
	b.add(-r.charge)
	b.await(-r.charge)
	promised := r.needed || size <= r.charge
	return b.holdIf(size, r.sure || r.needed && b.hasTurn || promised && !b.turns.overflows(size) || b.turns.CanKeep(size))
}

// WindDown reports whether the chain should keep a turn that is wanted, since there is no room for the large pieces that it would wait with.
// It then gets no more until it has given the turn up.
func (b *Budget) WindDown() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.windsDown = b.windsDown || b.hasTurn && b.pieceSize > LightWork && b.turns.short()
	return b.windsDown
}

// WindsDown reports whether WindDown has said so in this turn.
func (b *Budget) WindsDown() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.windsDown
}

// IsHeavy reports whether the chain holds more than LightWork.
func (b *Budget) IsHeavy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held > LightWork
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
	b.hasTurn, b.windsDown = has, b.windsDown && has
	b.add(held)
}

// The methods below need b.mu.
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

func (b *Budget) await(n int) {
	if b.turns != nil {
		b.turns.awaited.Add(int64(n))
	}
}

func (b *Budget) add(n int) {
	if b.turns != nil {
		b.turns.lent.Add(int64(max(b.held+n, b.own()) - max(b.held, b.own())))
	}
	b.held += n
}
