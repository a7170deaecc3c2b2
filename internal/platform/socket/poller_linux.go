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

// stuckAfter is how long the sockets may go unwatched, while there are other processors.
const stuckAfter = 5 * time.Millisecond

// A Poller watches idle connections, and runs the handlers of those that have something to read, in rounds.
// It has a loop for each processor. One waits for the sockets, and the others sleep until that one falls behind.
type Poller struct {
	newRound func() Round
	// epoll is set, and the loops start, with the first socket.
	epoll *epoll
	// watched is set while a loop waits for the sockets, or rests.
	watched, closed atomic.Bool
	wake, closing   chan struct{}
	// stirred is sent to by each round.
	stirred chan struct{}
	loops   sync.WaitGroup

	mu sync.Mutex
	// sockets is by descriptor. An event may outlive its socket and reach the next with that number, which then finds nothing to read.
	sockets []*polled
	pace    pace
	// restedUntil is when the last rest was due to end.
	restedUntil time.Time
}

// NewPoller returns a poller, which must be closed. Each of its loops has one Round, which it uses again after End.
func NewPoller(newRound func() Round, rests Rests) *Poller {
	return &Poller{newRound: newRound, pace: pace{Rests: rests}, wake: make(chan struct{}), closing: make(chan struct{}), stirred: make(chan struct{}, 1)}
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
		go (&loop{Poller: p, round: p.newRound(), timer: time.NewTimer(0), stint: yield.LoopStint(runtime.GOMAXPROCS(0))}).run()
	}
	if runtime.GOMAXPROCS(0) > 1 {
		p.loops.Go(p.relieve)
	}
	return nil
}

// relieve wakes another loop while one is stuck, as behind the lock of a connection that is being sent a huge answer. It sleeps while there are no rounds.
func (p *Poller) relieve() {
	for {
		if len(p.stirred) == 0 && !p.watched.Load() && !p.closed.Load() {
			p.wakeAnother()
		} else {
			select {
			case <-p.stirred:
			case <-p.closing:
				return
			}
		}
		time.Sleep(stuckAfter)
	}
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
	p.epoll.remove(s.fd, s.favoured)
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
