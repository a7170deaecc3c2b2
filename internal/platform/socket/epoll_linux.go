package socket

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An epoll is a set of sockets for which one goroutine at a time can wait in Go's own poller.
// A thread that waited in epoll_wait would keep its processor from the other goroutines.
type epoll struct {
	sockets int
	// favoured is a set of those that go first, which are in both. A socket's second event finds nothing to read.
	favoured    int
	anyFavoured atomic.Bool
	// gate is a second set, whose one member is the first. While it is shut, arrivals wake no thread.
	gate, timer waitable

	// The rest belongs to whoever waits. The calls are method values, made once because making one allocates.
	shut              bool
	tryTake, setTimer func(uintptr) bool
	events            []unix.EpollEvent
	taken, tries      int
	alarm             unix.ItimerSpec
}

// A waitable is a descriptor in Go's poller.
type waitable struct {
	fd   int
	file *os.File
	raw  syscall.RawConn
}

func (w *waitable) open(fd int, err error) error {
	if err == nil {
		w.fd, err = fd, unix.SetNonblock(fd, true)
		w.file = os.NewFile(uintptr(fd), "")
		w.raw, _ = w.file.SyscallConn() // fails only for a nil file
	}
	return err
}

func newEpoll() (*epoll, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	favoured, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(sockets)
		return nil, err
	}
	e := &epoll{sockets: sockets, favoured: favoured}
	e.tryTake, e.setTimer = e.takeAny, e.setTimerOnce
	err = errors.Join(e.gate.open(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), e.timer.open(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)))
	if err == nil {
		err = unix.EpollCtl(e.gate.fd, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN})
	}
	if err == nil { // these fail unless Go's poller has taken the descriptors
		err = errors.Join(e.gate.file.SetReadDeadline(time.Time{}), e.timer.file.SetReadDeadline(time.Time{}))
	}
	if err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *epoll) add(fd int32) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET
	return unix.EpollCtl(e.sockets, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: events, Fd: fd})
}

// favour reports whether the socket is favoured now, for which the system needs room.
func (e *epoll) favour(fd int32, favoured bool) bool {
	if !favoured {
		_ = unix.EpollCtl(e.favoured, unix.EPOLL_CTL_DEL, int(fd), nil)
		return false
	}
	e.anyFavoured.Store(true)
	return unix.EpollCtl(e.favoured, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: fd}) == nil
}

// remove is needed because a child process may have a copy of the descriptor for a moment, which would keep it in the set.
func (e *epoll) remove(fd int32, favoured bool) {
	if _ = unix.EpollCtl(e.sockets, unix.EPOLL_CTL_DEL, int(fd), nil); favoured {
		_ = unix.EpollCtl(e.favoured, unix.EPOLL_CTL_DEL, int(fd), nil)
	}
}

// take returns how many events it has found, without waiting. Any goroutine may call it.
func (e *epoll) take(events []unix.EpollEvent) int { return takeFrom(e.sockets, events) }

func (e *epoll) takeFavoured(events []unix.EpollEvent) int {
	if !e.anyFavoured.Load() {
		return 0
	}
	return takeFrom(e.favoured, events)
}

func takeFrom(set int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// wait is take, but finds none only after interrupt.
func (e *epoll) wait(events []unix.EpollEvent) (taken int, waited bool) {
	e.setGate(false)
	e.events, e.taken, e.tries = events, 0, 0
	_ = e.gate.raw.Read(e.tryTake)
	return e.taken, e.tries > 1
}

func (e *epoll) takeAny(uintptr) bool {
	e.taken, e.tries = e.take(e.events), e.tries+1
	return e.taken > 0
}

// sleep lets no arrival wake the process until the next wait. Go's own timers are up to a millisecond late in an idle process.
func (e *epoll) sleep(d time.Duration) {
	e.setGate(true)
	e.alarm.Value = unix.NsecToTimespec(int64(d))
	_ = e.timer.raw.Read(e.setTimer)
}

func (e *epoll) setTimerOnce(fd uintptr) (rung bool) {
	if e.alarm.Value.Nano() == 0 {
		return true
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&e.alarm)), 0, 0, 0)
	e.alarm.Value = unix.Timespec{}
	return errno != 0
}

func (e *epoll) setGate(shut bool) {
	if e.shut == shut {
		return
	}
	var event unix.EpollEvent
	if e.shut = shut; !shut {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(e.gate.fd, unix.EPOLL_CTL_MOD, e.sockets, &event) // changing a member allocates nothing, and cannot fail
}

// interrupt ends wait, now and for good.
func (e *epoll) interrupt() { _ = e.gate.file.SetReadDeadline(time.Unix(1, 0)) }

func (e *epoll) close() {
	e.gate.file.Close()
	e.timer.file.Close()
	unix.Close(e.sockets)
	unix.Close(e.favoured)
}
