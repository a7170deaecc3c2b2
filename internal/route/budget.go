package route

import "sync/atomic"

const (
	// secondTryShare is how many lookups pay for one second try.
	secondTryShare = 20
	// SecondTryBurst covers all that a frozen node swallows in one hedge delay at 300,000 lookups a second.
	SecondTryBurst = 4096
)

// A budget keeps hedges and retries to a twentieth of the lookups, so that they
// cannot turn a busy index into an overloaded one. It starts full.
type budget struct {
	started atomic.Int64
	// paidAt is the count of started lookups at which all second tries so far are paid for.
	paidAt atomic.Int64
}

func (b *budget) available() bool {
	return b.paidAt.Load()-b.started.Load() < SecondTryBurst*secondTryShare
}

func (b *budget) spend() {
	for {
		paidAt := b.paidAt.Load()
		if b.paidAt.CompareAndSwap(paidAt, max(paidAt, b.started.Load())+secondTryShare) {
			return
		}
	}
}
