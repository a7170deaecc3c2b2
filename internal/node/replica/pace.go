package replica

import (
	"sync/atomic"
	"time"
)

const (
	// slowLookup is the time in a node from which a lookup counts as suffering: under
	// the 10 ms after which a client hedges. More than one in slowShare is too many.
	slowLookup = 5 * time.Millisecond
	slowShare  = 100
	// slowForIngestion is the time from which a lookup counts toward slowing ingestion.
	slowForIngestion = 30 * time.Millisecond

	// The gap between pages is from next to nothing up to that of 32 MiB a second. A
	// node that is overloaded anyway still helps its group back to three copies.
	minGap = 100 * time.Microsecond
	maxGap = 16 * time.Millisecond
)

// A pacer spaces the pages that a node gives and takes, by what its lookups suffer. That
// needs no guess at whether the processor, the disk or the network is the scarce thing.
type pacer struct {
	// These count lookups since the last turn.
	lookups, slow atomic.Int64

	gap, nextAt time.Duration
}

// A lookupTally counts the lookups that the leader has yet to be told of.
type lookupTally struct{ lookups, slow atomic.Uint64 }

// Answered tells the node how long some lookups took since they arrived.
func (v *Reading) Answered(lookups int, took time.Duration) {
	p := &v.replica.pacer
	p.lookups.Add(int64(lookups))
	if took > slowLookup {
		p.slow.Add(int64(lookups))
	}
	u := &v.replica.unreported
	u.lookups.Add(uint64(lookups))
	if took > slowForIngestion {
		u.slow.Add(uint64(lookups))
	}
}

// turn returns how long the next page has to wait.
func (p *pacer) turn(now time.Duration) time.Duration {
	if p.slow.Swap(0)*slowShare > p.lookups.Swap(0) {
		p.gap = min(2*p.gap+time.Millisecond, maxGap)
	} else {
		p.gap -= p.gap / 8
	}
	wait := max(p.nextAt-now, 0)
	p.nextAt = now + wait + max(p.gap, minGap)
	return wait
}
