package admission

import "time"

// Round is how far apart the passes of a busy goroutine begin. All that arrives meanwhile shares one wake-up.
const Round = time.Millisecond

// Rounds are the passes of one goroutine. The zero value is ready.
type Rounds struct {
	// Awaited, which the jobs set, is what earlier rounds have left for later ones.
	Awaited Awaited
}

// Awaited is work that wakes nobody when it can go on, such as a lookup whose reads are under way.
type Awaited interface {
	// Resume does in a pass what can be done by now.
	Resume(*Pass)
	// Pending reports whether any is left.
	Pending() bool
}

// Begin starts a pass, which must be ended. If the goroutine is busy, and so will soon be back anyway, jobs may leave work for its next rounds.
func (r *Rounds) Begin(now time.Time, busy bool) *Pass {
	p := Begin(now)
	if busy {
		p.Rounds = r
	}
	if r.Due() {
		r.Awaited.Resume(p)
		p.Now = time.Now()
	}
	return p
}

// Due reports whether another pass must begin within about a Round, even if nothing arrives. It holds also for a goroutine that is to end.
func (r *Rounds) Due() bool { return r.Awaited != nil && r.Awaited.Pending() }
