package admission

import (
	"slices"
	"sync"
	"time"
)

// A Pass is a run of work on one goroutine. What its jobs send or read goes out together at its end.
type Pass struct {
	// Now is when the present job began.
	Now time.Time
	// Scratch is the jobs' own, until the pass ends.
	Scratch any
	// Rounds is nil unless the goroutine will soon begin another pass.
	Rounds    *Rounds
	finishers []Finisher
	finished  int
}

// A Finisher has something to send at the end of a pass.
type Finisher interface{ Finish(*Pass) }

var passes = sync.Pool{New: func() any { return new(Pass) }}

// Begin starts a pass, which must be ended.
func Begin(now time.Time) *Pass {
	p := passes.Get().(*Pass)
	p.Now = now
	return p
}

// Finally has f finished at the end of the pass, once for each call.
func (p *Pass) Finally(f Finisher) { p.finishers = append(p.finishers, f) }

// Once is Finally, unless f is waiting for the end already.
func (p *Pass) Once(f Finisher) {
	if !slices.Contains(p.finishers[p.finished:], f) {
		p.Finally(f)
	}
}

// End runs the finishers.
func (p *Pass) End() {
	for p.finished < len(p.finishers) { // one may add another
		p.finished++
		p.finishers[p.finished-1].Finish(p)
	}
	clear(p.finishers)
	p.finishers, p.finished, p.Scratch, p.Rounds = p.finishers[:0], 0, nil, nil
	passes.Put(p)
}
