// Package outbox keeps a worker's large steps until the catalog has room for them.
//
// The leader turns away what it cannot hold, or has held for too long. The chain then fetches, seals and sends it all again,
// so workers that together sent too much would spend the leader's link on steps that are thrown away.
package outbox

import (
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/fade"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// A step without entries, or of at most lightStep bytes, waits only for the earlier ones of its chain.
	lightStep = 32 << 10
	// The steps under way may take leastWindow, and as much again as was committed in about the last paceWindow.
	// So they wait at the leader for little longer than that, whatever its pace.
	leastWindow = 2 << 20
	paceWindow  = time.Second
	// allWindows is what the workers share. The rest of the leader's room is for light steps.
	allWindows = control.MaxHeld * 3 / 4
)

// An Outbox passes steps on to the catalog, from each source in order, and about as many bytes from each.
type Outbox struct {
	wire.Callbacks
	workers func() int

	mu sync.Mutex
	// turns are the sources that have steps waiting, by their due. The first goes next.
	turns []*source
	// served is what a source that always waited would have sent, if all that wait had equal shares.
	served   int64
	underWay int
	// pace is the bytes that were lately committed. Its clock is the time since made.
	pace fade.Sum
	made time.Time
}

type source struct {
	name  string
	steps []waiting
	// due is the size of its next step, plus Outbox.served when that became the next. So a small step passes large ones, but not for ever.
	due int64
}

type waiting struct {
	step control.Step
	done func(control.Receipt, error)
	// charge is its size, or 0 if it is light.
	charge int
	since  time.Time
}

// New returns an Outbox for one of so many workers.
func New(catalog wire.Callbacks, workers func() int) *Outbox {
	return &Outbox{Callbacks: catalog, workers: workers, pace: fade.Sum{Window: paceWindow}, made: time.Now()}
}

// Commit implements wire.Callbacks.
func (o *Outbox) Commit(step control.Step, done func(control.Receipt, error)) {
	w := waiting{step: step, done: done, since: time.Now()}
	if size := step.Size(); len(step.Runs) > 0 && size > lightStep {
		w.charge = size
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch i := slices.IndexFunc(o.turns, func(s *source) bool { return s.name == step.Source }); {
	case i >= 0:
		o.turns[i].steps = append(o.turns[i].steps, w)
	case w.charge == 0:
		o.Callbacks.Commit(step, done)
	default:
		o.line(&source{name: step.Source, steps: []waiting{w}})
		o.sendWhatFits()
	}
}

// ended frees the room of a step, which has been committed unless it has failed.
func (o *Outbox) ended(from string, charge int, failed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if o.underWay -= charge; failed {
		// The source's later steps build on it. And the others' chains must soon learn that the catalog takes nothing, and not one at a time.
		o.turnAway(func(s *source) bool { return s.name == from || now.Sub(s.steps[0].since) >= control.MaxHold })
	} else {
		o.pace.Add(now.Sub(o.made), float64(charge))
	}
	o.sendWhatFits()
}

// The methods below need o.mu.

func (o *Outbox) line(s *source) {
	s.due = o.served + int64(s.steps[0].charge)
	i := len(o.turns)
	for i > 0 && o.turns[i-1].due > s.due {
		i--
	}
	o.turns = slices.Insert(o.turns, i, s)
}

func (o *Outbox) sendWhatFits() {
	window := min(leastWindow+int(o.pace.At(time.Since(o.made))), allWindows/max(o.workers(), 1))
	for len(o.turns) > 0 && (o.underWay == 0 || o.underWay+o.turns[0].steps[0].charge <= window) {
		s := o.turns[0]
		name, w := s.name, s.steps[0]
		o.underWay, o.served = o.underWay+w.charge, o.served+int64(w.charge/len(o.turns))
		done, charge := w.done, w.charge // so that the step's entries are not kept
		o.Callbacks.Commit(w.step, func(receipt control.Receipt, err error) {
			done(receipt, err)
			go o.ended(name, charge, err != nil) // which copies megabytes, and must not hold up the loop
		})
		for s.steps = slices.Delete(s.steps, 0, 1); len(s.steps) > 0 && s.steps[0].charge == 0; s.steps = slices.Delete(s.steps, 0, 1) {
			o.Callbacks.Commit(s.steps[0].step, s.steps[0].done)
		}
		if o.turns = slices.Delete(o.turns, 0, 1); len(s.steps) > 0 {
			o.line(s)
		}
	}
}

func (o *Outbox) turnAway(which func(*source) bool) {
	o.turns = slices.DeleteFunc(o.turns, func(s *source) bool {
		if !which(s) {
			return false
		}
		for _, w := range s.steps {
			w.done(control.Receipt{}, control.ErrBusy)
		}
		return true
	})
}
