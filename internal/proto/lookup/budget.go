package lookup

import "sync/atomic"

const (
	// secondTryShare is how many lookups pay for one second try.
	secondTryShare = 20
	// SecondTryBurst covers all that a frozen node swallows in one hedge delay at 300,000 lookups a second.
	SecondTryBurst = 4096
)

// A Budget keeps hedges and retries to a twentieth of the lookups, so that they
// cannot turn a busy index into an overloaded one. It starts full.
type Budget struct{ debt atomic.Int64 }

// Earn counts lookups that are sent for the first time.
func (b *Budget) Earn(lookups int) {
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(debt, int64(lookups)))
	}
}

// Available reports whether a second try may be sent.
func (b *Budget) Available() bool { return b.debt.Load() < SecondTryBurst*secondTryShare }

// Spend counts a second try.
func (b *Budget) Spend() { b.debt.Add(secondTryShare) }
