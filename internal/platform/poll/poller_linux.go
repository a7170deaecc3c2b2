package poll

import (
	"errors"
	"iter"
	"maps"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Poller watches parked sockets, and has a value for each. Only Wake may be called beside its owner.
type Poller[T any] struct {
	// sockets is the epoll set of the sockets, and always is a descriptor that is always ready.
	sockets, always int
	// gate is an epoll set of those two, which Go's poller watches. Each is armed for one event at a time,
	// so bytes that arrive while the owner is busy or asleep wake no thread.
	gate    *os.File
	gateRaw syscall.RawConn

	values map[int32]T
	events [256]unix.EpollEvent

	woken, waiting atomic.Bool
}

// New returns a Poller, which must be closed.
func New[T any]() (*Poller[T], error) {
	p := &Poller[T]{values: map[int32]T{}}
	var gate int
	var errs [3]error
	p.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.always, errs[1] = unix.Eventfd(1, unix.EFD_CLOEXEC)
	gate, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(unix.SetNonblock(gate, true),
			unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, p.sockets, &unix.EpollEvent{}), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, p.always, &unix.EpollEvent{}))
	}
	p.gate = os.NewFile(uintptr(gate), "epoll")
	if err == nil {
		p.gateRaw, err = p.gate.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	return p, nil
}

// Close leaves the sockets open.
func (p *Poller[T]) Close() {
	p.gate.Close()
	unix.Close(p.sockets)
	unix.Close(p.always)
}

// Add watches a parked socket. If it has bytes already, Ready reports it.
func (p *Poller[T]) Add(s *Socket, value T) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.fd)}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, s.fd, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.values[event.Fd] = value
	return nil
}

// Remove stops watching a socket, if it was watched.
func (p *Poller[T]) Remove(s *Socket) {
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, s.fd, nil) // fails only if it was not
	delete(p.values, int32(s.fd))
}

// Len returns the number of sockets.
func (p *Poller[T]) Len() int { return len(p.values) }

// All yields the value of every socket. The loop may remove sockets.
func (p *Poller[T]) All() iter.Seq[T] { return maps.Values(p.values) }

// Ready yields the sockets that got bytes since they were last reported, and whether each has been closed or has failed.
// It does not wait. The loop may remove the socket that it was given.
func (p *Poller[T]) Ready(yield func(value T, ended bool) bool) {
	for n := len(p.events); n == len(p.events); {
		n = harvest(p.sockets, p.events[:])
		for _, e := range p.events[:n] {
			if !yield(p.values[e.Fd], e.Events != unix.EPOLLIN) {
				return
			}
		}
	}
}

// Wait returns once Ready may have something, Wake has been called, or it is time.
func (p *Poller[T]) Wait(until time.Time) {
	_ = p.gate.SetReadDeadline(until) // fails only once it is closed
	p.waiting.Store(true)
	if !p.woken.Swap(false) {
		p.await(p.sockets)
	}
	p.waiting.Store(false)
}

// Wake ends the present Wait, or else the next.
func (p *Poller[T]) Wake() {
	p.woken.Store(true)
	if p.waiting.CompareAndSwap(true, false) {
		_ = p.gate.SetReadDeadline(time.Unix(1, 0))
	}
}

// Yield returns once Go has looked at the network. While every processor has work, it does that only every 10 ms, even after runtime.Gosched.
func (p *Poller[T]) Yield() {
	_ = p.gate.SetReadDeadline(time.Time{})
	p.await(p.always)
}

// await returns when fd is ready, or at the gate's deadline.
func (p *Poller[T]) await(fd int) {
	armed := false
	_ = p.gateRaw.Read(func(gate uintptr) (done bool) {
		if armed {
			return true
		}
		armed = true
		harvest(int(gate), p.events[:]) // arming wakes nobody while an earlier event is still listed
		return unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil
	})
}

func duplicate(fd int) (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) }

// The calls below never wait, so they do not tell Go's scheduler. It would give the processor to another thread after 20 µs.

// harvest cannot fail on an open set, since it does not wait.
func harvest(set int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func read(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }

func write(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
