package socket

import (
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A polled is a socket that a Poller has taken. It is the net.Conn, the transport and the parker of its Conn.
type polled struct {
	// mu is held during each system call, so that none reaches a descriptor that has been closed and reused.
	mu sync.Mutex
	fd int32
	// parked is set while no goroutine runs the handler.
	closed, parked, favoured bool
	// Events set readable and writable, and a call that finds nothing more to do clears them. The kernel reports each arrival,
	// so a read that does not fill its buffer has found all. That does not hold once the peer has closed or sent urgent data.
	readable, writable, stopsShort bool

	// These belong to the goroutine that runs the handler. Nothing that is read arrived before lastEmpty.
	hurried, waited bool
	loop            *loop
	lastEmpty       time.Time
	handler         Handler

	// period belongs to the poller's pace.
	period uint32

	changed       sync.Cond
	poller        *Poller
	local, remote netip.AddrPort
}

// notify takes the kernel's events, and reports whether the caller must run the handler.
func (s *polled) notify(events uint32) (unparked bool) {
	const ended, unusual = unix.EPOLLHUP | unix.EPOLLERR, unix.EPOLLRDHUP | unix.EPOLLPRI
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readable = s.readable || events&(unix.EPOLLIN|unusual|ended) != 0
	s.writable = s.writable || events&(unix.EPOLLOUT|ended) != 0
	s.stopsShort = s.stopsShort || events&(unusual|ended) != 0
	s.changed.Broadcast()
	unparked = s.parked && s.readable
	s.parked = s.parked && !unparked
	return unparked
}

func (s *polled) serve(h Handler) {
	s.handler = h
	s.run(nil)
}

// run calls the handler until the connection is parked or has ended. It reports whether the goroutine is still the loop's.
func (s *polled) run(l *loop) (attached bool) {
	for {
		s.loop = l
		open := s.handler.Readable()
		l, s.loop = s.loop, nil
		if !open || s.park() {
			return l != nil
		}
	}
}

func (s *polled) park() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parked = !s.readable && !s.closed
	return s.parked
}

func (s *polled) round() Round {
	if s.loop == nil {
		return nil
	}
	return s.loop.round
}

func (s *polled) detach() {
	if l := s.loop; l != nil {
		s.loop = nil
		go l.run()
	}
}

func (s *polled) favour(favoured bool) {
	s.control(func(int) { s.favoured = s.poller.epoll.favour(s.fd, favoured) })
}

func (s *polled) hurry(hurried bool) { s.hurried = hurried }

func (s *polled) awaitsPeer(reading bool) (awaits bool) {
	s.control(func(fd int) {
		unread, _ := unix.IoctlGetUint32(fd, unix.SIOCINQ)
		awaits = unread == 0 && (reading || s.parked)
	})
	return awaits
}

func (s *polled) read(p []byte) (int, receipt, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		if s.readable {
			n, stamp, err := receive(uintptr(s.fd), p)
			r := s.receipt(stamp)
			if s.readable = n == len(p) || n > 0 && s.stopsShort || err != nil; !s.readable {
				s.lastEmpty = r.now
			}
			if n > 0 || err != nil {
				s.waited = false
				return n, r, err
			}
		}
		if s.waited = true; s.hurried {
			return 0, receipt{}, errEmpty
		}
		s.detach()
		s.changed.Wait()
	}
	return 0, receipt{}, net.ErrClosed
}

// receipt leaves out the time for which the poller chose to rest. That is no sign of a queue.
func (s *polled) receipt(stamp int64) receipt {
	now, earliest := time.Now(), s.lastEmpty
	if s.loop != nil && s.loop.rested.After(earliest) {
		earliest = s.loop.rested
	}
	return receipt{arrival(stamp, earliest, now), now, s.waited}
}

func (s *polled) write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	n, err := transmit(uintptr(s.fd), p)
	s.writable = n > 0
	return n, err
}

func (s *polled) Read(p []byte) (int, error) {
	n, _, err := s.read(p)
	return n, err
}

// Write waits until the kernel has taken all.
func (s *polled) Write(p []byte) (sent int, _ error) {
	for {
		n, err := s.write(p[sent:])
		if sent += n; sent == len(p) || err != nil {
			return sent, err
		}
		s.mu.Lock()
		for !s.writable && !s.closed {
			s.changed.Wait()
		}
		s.mu.Unlock()
	}
}

// control makes a call whose failure changes nothing, unless the socket is closed.
func (s *polled) control(call func(fd int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		call(int(s.fd))
	}
}

func (s *polled) tune()       { s.control(func(fd int) { setOptions(uintptr(fd)) }) }
func (s *polled) closeWrite() { s.control(func(fd int) { _ = unix.Shutdown(fd, unix.SHUT_WR) }) }

func (s *polled) discardUnsent() {
	s.control(func(fd int) { _ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) })
}

// Close has the handler of a parked connection called once more, on another goroutine.
func (s *polled) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	s.changed.Broadcast()
	if s.parked {
		s.parked = false
		go s.run(nil)
	}
	s.poller.remove(s)
	return unix.Close(int(s.fd))
}

func (s *polled) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(s.local) }
func (s *polled) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.remote) }

// SetDeadline can only clear one. The owner closes a connection that is out of time.
func (*polled) SetDeadline(t time.Time) error {
	if t.IsZero() {
		return nil
	}
	return os.ErrNoDeadline
}

func (s *polled) SetReadDeadline(t time.Time) error  { return s.SetDeadline(t) }
func (s *polled) SetWriteDeadline(t time.Time) error { return s.SetDeadline(t) }
