package admission

import (
	"sync/atomic"
	"time"
)

// Following the log takes little CPU, but dozens of turns on a core for each round: one after every read, write and sync. In an overload each
// turn waits behind all the goroutines that serve lookups. Go has no priorities, so those goroutines pause instead.

const (
	// A pause lasts for up to pauseTurns turns, since the work under way takes one or two to end. Half as long passes before the next.
	pauseTurns = 6
	maxPause   = 5 * Timely
	// Assured lookups pause too, and turns are short while there are any.
	maxHurriedPause = Timely / 4
	pausePoll       = time.Millisecond
	// An overload lasts for overloadedFor after a refusal, since refusals may stop for Patience in the middle of one.
	overloadedFor = 2 * Patience
)

// pauses keep a process's lookups off its cores. They are safe for concurrent use.
type pauses struct {
	behind atomic.Pointer[func() bool]
	last   atomic.Pointer[pause]
}

// A pause lasts until end, and no other begins before next.
type pause struct{ end, next time.Time }

// GiveWayTo lets an overloaded process pause its jobs while behind returns true. Any goroutine may call behind.
func (s *Scheduler) GiveWayTo(behind func() bool) { s.pauses.behind.Store(&behind) }

// noteTurn takes how long a goroutine has just waited for a core. If that was short, a pause would not help: the log waits for something else.
func (s *Scheduler) noteTurn(waited time.Duration, now time.Time) {
	if waited > pressing && now.UnixNano()-s.refusedAt.Load() < int64(overloadedFor) {
		longest := maxPause
		if s.Hurries(now) {
			longest = maxHurriedPause
		}
		s.pauses.begin(now, min(pauseTurns*waited, longest))
	}
}

// begin starts a pause, if one is wanted and due.
func (p *pauses) begin(now time.Time, length time.Duration) {
	if last := p.last.Load(); (last == nil || now.After(last.next)) && p.wanted() {
		p.last.Store(&pause{now.Add(length), now.Add(length * 3 / 2)})
	}
}

func (p *pauses) wanted() bool {
	behind := p.behind.Load()
	return behind != nil && (*behind)()
}

// wait returns once any pause that is under way has ended, or is no longer wanted.
func (p *pauses) wait(now time.Time) {
	for last := p.last.Load(); last != nil && now.Before(last.end) && p.wanted(); now = time.Now() {
		time.Sleep(pausePoll)
	}
}
