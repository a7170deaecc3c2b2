package route

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// maxTries allows a group's three replicas, and one node outside it that can forward.
const maxTries = 4

// A Caller is who wants a lookup. It gets exactly one of two things: a call of Fail, or its turn in Request.Answered.
type Caller interface {
	// Fail may run on any goroutine, and holds up other lookups while it does.
	Fail(error)
}

// A Call is one lookup on its way round the targets. Set the exported fields, and pass it to Start once.
type Call[Q comparable] struct {
	Query    Q
	Slot     index.Slot
	Deadline time.Time
	Caller   Caller
	// QueueLimit, if set, refuses the lookup as overloaded rather than add it to a standing queue that is longer.
	QueueLimit time.Duration

	finished atomic.Bool

	mu    sync.Mutex // taken before any target's
	tried [maxTries]*Target[Q]
	tries uint8
	open  uint8 // a bit for each try that may yet answer
	// refusals weighs the answers that said unavailable. A replica may be cut off, and speaks
	// only for itself. Another node has tried the whole group, and counts double.
	refusals uint8
	err      error // why tries have failed
}

// Start sends a lookup on its way. It never blocks, and may fail the lookup before it returns.
func (r *Router[Q]) Start(c *Call[Q]) {
	r.budget.started.Add(1)
	c.mu.Lock()
	sent, err := r.try(c, anyNode)
	c.mu.Unlock()
	if !sent {
		c.finish(err)
	}
}

// believesSilence reports whether c should take a target that is down for gone. It needs c.mu.
func (r *Router[Q]) believesSilence(c *Call[Q]) bool { return r.config.TrustSilence || c.refusals >= 2 }

// try sends c to another target, if there is one within reach, and otherwise says why not. It needs c.mu.
func (r *Router[Q]) try(c *Call[Q], within reach) (sent bool, whyNot error) {
	if c.tries == maxTries {
		return false, ErrRefused
	}
	to, full := r.Table().pick(c.Slot, c.tried[:c.tries], within)
	switch {
	case to == nil && full:
		return false, ErrOverloaded
	case to == nil || r.believesSilence(c) && to.down.Load():
		return false, ErrRefused
	case c.QueueLimit > 0 && c.tries == 0 && to.standingQueue() > c.QueueLimit:
		return false, ErrOverloaded
	}
	c.tried[c.tries] = to
	c.open |= 1 << c.tries
	c.tries++
	to.enqueue(c, c.tries > 1)
	return true, nil
}

// tryExtra tries another sound replica, at the budget's expense. It needs c.mu.
func (r *Router[Q]) tryExtra(c *Call[Q]) bool {
	if !r.budget.available() {
		return false
	}
	sent, _ := r.try(c, soundReplica)
	if sent {
		r.budget.spend()
	}
	return sent
}

// hedge asks a second target while the first may still answer, and reports whether it did.
func (r *Router[Q]) hedge(c *Call[Q], free bool) (sent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !free:
		sent = r.tryExtra(c)
	case r.config.TrustSilence: // there is no neighbour to turn to, so a suspect replica is better than none
		sent, _ = r.try(c, anyReplica)
	default:
		sent, _ = r.try(c, soundNode)
	}
	if sent && r.config.Hedged != nil {
		r.config.Hedged()
	}
	return sent
}

// fail ends one try. Unless another can follow or is under way, that ends the lookup.
func (r *Router[Q]) fail(c *Call[Q], from *Target[Q], err error) {
	if c.finished.Load() {
		return
	}
	c.mu.Lock()
	for i, t := range c.tried[:c.tries] {
		if t == from && c.open&(1<<i) != 0 {
			c.open &^= 1 << i
			break
		}
	}
	if errors.Is(err, ErrRefused) {
		c.refusals++
		if !slices.Contains(r.Table().Replicas(c.Slot), from) {
			c.refusals++
		}
	}
	if !errors.Is(c.err, ErrOverloaded) {
		c.err = err
	}
	switch {
	case errors.Is(err, ErrOverloaded):
		r.tryExtra(c)
	case !time.Now().Before(c.Deadline):
	case c.refusals > 0: // the group is within reach, so a far node can do no better
		_, _ = r.try(c, anyReplica)
	default:
		_, _ = r.try(c, anyNode)
	}
	c.mu.Unlock()
	r.endIfHopeless(c)
}

// endIfHopeless ends a lookup that has nobody left to wait for.
func (r *Router[Q]) endIfHopeless(c *Call[Q]) {
	c.mu.Lock()
	hope, err := false, c.err
	for i, t := range c.tried[:c.tries] {
		hope = hope || c.open&(1<<i) != 0 && (!t.down.Load() || !r.believesSilence(c))
	}
	c.mu.Unlock()
	if err == nil {
		err = ErrRefused
	}
	if !hope {
		c.finish(err)
	}
}

func (c *Call[Q]) finish(err error) {
	if c.finished.CompareAndSwap(false, true) {
		c.Caller.Fail(err)
	}
}
