package process

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	loadPeriod = 250 * time.Millisecond
	// Cores count as full once they are idle for under fullBelow of the time, and until they are for over fullUntil.
	// The gap is wider than what a server saves by knowing that they are full, or it would change its mind in every period.
	fullBelow, fullUntil = 0.10, 0.25
)

// A Load says whether the cores that this process may use are nearly full, whoever is using them. The zero value says no.
type Load struct{ full atomic.Bool }

// Full is safe for concurrent use.
func (l *Load) Full() bool { return l.full.Load() }

// Watch keeps l up to date while busy returns true, until ctx ends. It gives up where the system does not tell.
func (l *Load) Watch(ctx context.Context, busy func() bool) {
	var before time.Duration
	var since time.Time
	for ticks := time.Tick(loadPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !busy() {
			since = time.Time{}
			continue
		}
		idle, cores, err := idleCores()
		if err != nil {
			return
		}
		now := time.Now()
		if !since.IsZero() {
			l.note((idle - before).Seconds() / now.Sub(since).Seconds() / float64(cores))
		}
		before, since = idle, now
	}
}

func (l *Load) note(idleShare float64) {
	l.full.Store(idleShare < fullBelow || l.Full() && idleShare <= fullUntil)
}
