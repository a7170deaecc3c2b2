package socket

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hushdex/hushdex/internal/platform/yield"
)

const (
	// maxTaken is how many connections a loop takes at once. That many requests take half a millisecond to read.
	maxTaken = 64
	// stint is how long a loop works before it lets other goroutines hear from the network, and wakes another loop.
	stint = time.Millisecond
)

// A Poller watches idle connections, and runs the handlers of those that have something to read, in rounds.
// It has a loop for each processor. One waits for the sockets, and the others sleep until that one falls behind.
type Poller struct {
	newRound func() Round
	// epoll is set, and the loops start, with the first socket.
	epoll *epoll
	// watched is set while a loop waits for the sockets, or rests.
	watched, closed atomic.Bool
	wake, closing   chan struct{}
	loops           sync.WaitGroup

	mu sync.Mutex
	// sockets is by descriptor. An event may outlive its socket and reach the next with that number, which then finds nothing to read.
	sockets []*polled
	pace    pace
	// restedUntil is when the last rest was due to end.
	restedUntil time.Time
}

// NewPoller returns a poller, which must be closed. Each of its loops has one Round, which it uses again after End.
func NewPoller(newRound func() Round) *Poller {
	return &Poller{newRound: newRound, wake: make(chan struct{}), closing: make(chan struct{})}
}

// start needs mu.
func (p *Poller) start() (err error) {
	if p.epoll != nil {
		return nil
	}
	if p.epoll, err = newEpoll(); err != nil {
		return err
	}
	for range runtime.GOMAXPROCS(0) {
		p.loops.Add(1)
		go (&loop{Poller: p, round: p.newRound(), timer: time.NewTimer(0)}).run()
	}
	return nil
}

// Add takes a TCP connection out of Go's poller, where each arrival would wake a thread. It then has no deadlines.
// Nothing else may use it during this call. Any other connection stays as it is, and so does one for which the system has no room.
func (p *Poller) Add(c *Conn) {
	calls, isSocket := c.system.(*rawCalls)
	local, _ := c.LocalAddr().(*net.TCPAddr)
	remote, isTCP := c.RemoteAddr().(*net.TCPAddr)
	if !isSocket || !isTCP {
		return
	}
	s := &polled{poller: p, readable: true, local: local.AddrPort(), remote: remote.AddrPort()}
	s.changed.L = &s.mu
	added := false
	if calls.raw.Control(func(fd uintptr) { added = p.addCopy(fd, s) }) == nil && added {
		c.Close()
		c.Conn, c.system, c.parker = s, s, s
	}
}

func (p *Poller) addCopy(original uintptr, s *polled) bool {
	fd, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.fd = int32(fd); p.closed.Load() || p.start() != nil || p.epoll.add(s.fd) != nil {
		unix.Close(fd)
		return false
	}
	p.sockets = append(p.sockets, make([]*polled, max(fd+1-len(p.sockets), 0))...)
	p.sockets[fd] = s
	return true
}

// remove must come before the descriptor is closed.
func (p *Poller) remove(s *polled) {
	p.epoll.remove(s.fd)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[s.fd] = nil
}

// Close ends the loops. All that was added must have been closed.
func (p *Poller) Close() {
	p.mu.Lock()
	done := p.closed.Swap(true) || p.epoll == nil
	p.mu.Unlock()
	if done {
		return
	}
	close(p.closing)
	p.epoll.interrupt()
	p.loops.Wait()
	p.epoll.close()
}

// A loop serves rounds of connections. When a handler keeps its goroutine, the loop goes on in a new one.
type loop struct {
	*Poller
	round Round
	timer *time.Timer
	// The round's connections are the first taken of these, and those before served have had their events.
	events        [maxTaken]unix.EpollEvent
	ready         [maxTaken]*polled
	taken, served int
	// The round's events were taken at began. The last rest was due to end at rested, and the loop has not waited since working.
	began, rested, working time.Time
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
			if time.Since(l.working) > stint {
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
	if l.due = l.round.End(l.began, l.resting); time.Since(l.working) > stint {
		l.wakeAnother()
		yield.ToNetwork()
		l.working = time.Now()
	}
}

func (p *Poller) wakeAnother() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// next waits for the next round.
func (l *loop) next() {
	waited := false
	if l.taken == maxTaken {
		l.taken = l.epoll.take(l.events[:])
	} else {
		l.taken, waited = l.await()
	}
	if l.served, l.began = 0, time.Now(); waited {
		l.working = l.began
	}
	if l.taken == maxTaken {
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
