package socket

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/hushdex/hushdex/internal/platform/yield"
)

// maxTaken is how many connections a loop takes at once. That many requests take half a millisecond to read.
const maxTaken = 64

// A loop that is behind, and has had a favoured connection within hurryLasts, ends a round after each hurriedStint.
const hurriedStint, hurryLasts = 500 * time.Microsecond, 250 * time.Millisecond

// A loop serves rounds of connections. When a handler keeps its goroutine, the loop goes on in a new one.
type loop struct {
	*Poller
	round Round
	timer *time.Timer
	// stint is how long the loop works before it lets other goroutines hear from the network, and wakes another loop.
	stint time.Duration
	// The round's connections are the first taken of these, and those before served have had their events.
	events        [maxTaken]unix.EpollEvent
	ready         [maxTaken]*polled
	taken, served int
	// The round's events were taken at began. The last rest was due to end at rested, and the loop has not waited since working.
	began, rested, working time.Time
	// favouredAt is when it last took a favoured connection out of turn.
	favouredAt time.Time
	// due is what the last round's End returned.
	resting, due bool
}

func (l *loop) run() {
	for {
		for l.served < l.taken {
			s, events := l.ready[l.served], l.events[l.served].Events
			l.ready[l.served] = nil
			if l.served++; s != nil && s.notify(events) && !s.run(l) {
				return
			}
			if l.stintIsOver() {
				l.end()
			}
		}
		if l.taken < maxTaken { // or more are waiting, which join the round
			if l.end(); l.closed.Load() && !l.due {
				l.loops.Done()
				return
			}
		}
		l.next()
	}
}

func (l *loop) end() {
	if l.due = l.round.End(l.began, l.resting); l.stintIsOver() {
		l.wakeAnother()
		yield.ToNetwork()
		l.working = time.Now()
	}
}

func (l *loop) stintIsOver() bool {
	worked := time.Since(l.working)
	return worked > l.stint || worked > hurriedStint && l.began.Sub(l.favouredAt) < hurryLasts
}

func (p *Poller) wakeAnother() { offer(p.wake) }

func offer(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// next waits for the next round.
func (l *loop) next() {
	waited := false
	if l.taken == maxTaken {
		if l.taken = l.epoll.takeFavoured(l.events[:maxTaken/2]); l.taken > 0 {
			l.favouredAt = l.began
		}
		l.taken += l.epoll.take(l.events[l.taken:])
	} else {
		l.taken, waited = l.await()
	}
	if l.served, l.began = 0, time.Now(); waited {
		l.working = l.began
	}
	if offer(l.stirred); l.taken == maxTaken {
		l.wakeAnother()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.resting, l.rested = l.pace.rests(l.began), l.restedUntil
	for i, event := range l.events[:l.taken] {
		if l.ready[i] = l.sockets[event.Fd]; l.ready[i] != nil {
			l.pace.count(&l.ready[i].period)
		}
	}
}

func (l *loop) await() (taken int, waited bool) {
	if l.watched.Swap(true) {
		return l.standBy(), true
	}
	defer l.watched.Store(false)
	if !l.resting && !l.due {
		return l.epoll.wait(l.events[:])
	}
	end := l.began.Add(restLength)
	if left := time.Until(end); left > 0 {
		l.epoll.sleep(left)
		l.mu.Lock()
		l.restedUntil, waited = end, true
		l.mu.Unlock()
	}
	return l.epoll.take(l.events[:]), waited
}

// standBy waits until the loop is needed, or its round is due.
func (l *loop) standBy() (taken int) {
	var due <-chan time.Time
	if l.due {
		l.timer.Reset(restLength)
		due = l.timer.C
	}
	select {
	case <-l.wake:
		return l.epoll.take(l.events[:])
	case <-due:
	case <-l.closing:
	}
	return 0
}
