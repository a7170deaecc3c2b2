package diskio

import (
	"encoding/binary"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ringSize is the most reads that a ring has at once. By default it allows 65,536 to a whole machine.
	ringSize = 256
	// batchSize is how many reads one system call starts or collects.
	batchSize = 64
	// maxTries bounds the rounds for which a read waits for room at the device. EAGAIN has other causes too.
	maxTries = 8
)

// An iocb and an ioEvent are those of linux/aio_abi.h, on a little-endian machine.
type (
	iocb struct {
		slot           uint64
		_, readFlags   uint32
		_              uint32 // the opcode, of which 0 reads, and the priority
		fd             uint32
		buffer, length uint64
		offset         int64
		_              uint64
		flags, bell    uint32
	}
	ioEvent struct {
		slot, _   uint64
		result, _ int64
	}
)

// ringBell is IOCB_FLAG_RESFD.
const ringBell = 1

// A ring is a context of Linux AIO. Unless it is for a Poller, the kernel tells of finished reads by an eventfd, the
// bell, for which one goroutine waits in Go's poller. So no thread waits for the disk, and none is woken but to work.
type ring struct {
	queue   *Queue
	context uintptr
	bell    *os.File
	bellFD  uint32
	reaper  sync.WaitGroup
	// mayBlock is set once a file system has refused RWF_NOWAIT, as overlayfs does.
	// Submitting to it waits if the device's own queue is full.
	mayBlock atomic.Bool

	mu     sync.Mutex
	reads  [ringSize]*Read
	blocks [ringSize]iocb
	free   []uint64 // slots of those two
	// refused are the reads for which the ring or the device had no room. They start as others finish.
	// A thread for each would cost most just when the CPU is short.
	refused []*Read
	// served is set by the first read that succeeds. Some devices refuse all that may not wait.
	served bool
}

func newRing(q *Queue) (*ring, error) {
	r := &ring{queue: q}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, ringSize, uintptr(unsafe.Pointer(&r.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	for slot := range uint64(ringSize) {
		r.free = append(r.free, slot)
	}
	return r, nil
}

func newRingWithBell(q *Queue) (*ring, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	r, err := newRing(q)
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	r.bell, r.bellFD = os.NewFile(uintptr(fd), "aio"), uint32(fd)
	r.reaper.Go(r.reap)
	return r, nil
}

func (r *ring) submit(reads []*Read) {
	for len(reads) > 0 {
		var room [batchSize]*iocb
		blocks := r.claim(room[:0], reads)
		if len(blocks) == 0 {
			return
		}
		if reads = reads[len(blocks):]; r.mayBlock.Load() { // and the caller may be all that reads a listener's connections
			kept := append([]*iocb(nil), blocks...)
			r.queue.Go(func() { r.start(kept, true) })
		} else {
			r.start(blocks, false)
		}
	}
}

// claim describes to the kernel up to a batch of the reads. If the ring is full, it keeps them all for later instead.
func (r *ring) claim(blocks []*iocb, reads []*Read) []*iocb {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.free) == 0 {
		r.refused = append(r.refused, reads...)
	}
	for _, read := range reads[:min(len(reads), len(r.free), batchSize)] {
		slot := r.free[len(r.free)-1]
		r.free, r.reads[slot] = r.free[:len(r.free)-1], read
		start, _, length := read.File.span(read.Offset, read.Size)
		r.blocks[slot] = iocb{
			slot: slot, fd: uint32(read.File.fd), offset: start, length: uint64(length),
			buffer: uint64(uintptr(unsafe.Pointer(&(*read.buffer)[0]))), // which r.reads keeps alive
		}
		if r.bell != nil {
			r.blocks[slot].flags, r.blocks[slot].bell = ringBell, r.bellFD
		}
		if !r.mayBlock.Load() {
			r.blocks[slot].readFlags = unix.RWF_NOWAIT
		}
		blocks = append(blocks, &r.blocks[slot])
	}
	return blocks
}

// release frees a slot. The caller holds r.mu.
func (r *ring) release(slot uint64) *Read {
	read := r.reads[slot]
	r.reads[slot], r.free = nil, append(r.free, slot)
	return read
}

func (r *ring) start(blocks []*iocb, mayBlock bool) {
	for len(blocks) > 0 {
		n, _, errno := r.ioSubmit(blocks, mayBlock)
		if errno != 0 { // which is about the first alone
			if errno == unix.EOPNOTSUPP {
				r.mayBlock.Store(true)
			}
			r.mu.Lock()
			read := r.release(blocks[0].slot)
			r.mu.Unlock()
			r.queue.readPlainly(read)
			r.ringIfFreed()
			n = 1
		}
		blocks = blocks[n:]
	}
}

// ioSubmit makes a raw call for a busy goroutine. During an ordinary one, the runtime gives the processor to another thread, which then waits for a core.
//
// Despite RWF_NOWAIT the call waits for one read if ext4 has had to drop a file's extents from memory. If the disk hangs
// just then, the process stops at its next garbage collection, and the cluster treats it as any frozen node.
func (r *ring) ioSubmit(blocks []*iocb, mayBlock bool) (n, _ uintptr, _ unix.Errno) {
	if mayBlock || r.bell != nil {
		return unix.Syscall(unix.SYS_IO_SUBMIT, r.context, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	}
	return unix.RawSyscall(unix.SYS_IO_SUBMIT, r.context, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
}

// ringIfFreed wakes the reaper for a slot that came free without a finished read, since refused reads may be waiting for it.
func (r *ring) ringIfFreed() {
	if r.bell != nil {
		_, _ = r.bell.Write(binary.NativeEndian.AppendUint64(nil, 1)) // fails only once the queue is closed, and no read is left
	}
}

// reap never reads the bell: Go's poller is edge-triggered, and hears each ring whatever the count.
// While a full batch follows another, other goroutines take them, or one core would have to finish all of a backlog.
func (r *ring) reap() {
	finished := make([]*Read, 0, batchSize)
	bell, _ := r.bell.SyscallConn()    // fails only for a nil file
	_ = bell.Read(func(uintptr) bool { // ends when the bell is closed
		for more := true; more; {
			finished, more = r.take(finished[:0])
			r.resubmit()
			if more && runtime.GOMAXPROCS(0) > 1 && len(finished) > 0 {
				batch := slices.Clone(finished)
				r.reaper.Go(func() { r.queue.done(batch) })
			} else if len(finished) > 0 {
				r.queue.done(finished)
			}
			clear(finished)
		}
		return false
	})
}

// take appends up to a batch of finished reads, and reports whether there may be more.
func (r *ring) take(finished []*Read) (_ []*Read, more bool) {
	var events [batchSize]ioEvent
	var noWait unix.Timespec
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, r.context, 0, batchSize, uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno == unix.EINTR {
		return finished, true
	} else if errno != 0 {
		panic(os.NewSyscallError("io_getevents", errno))
	}
	return r.collect(finished, events[:n]), n == batchSize
}

// resubmit starts the oldest of the refused reads, as many as there is room for.
func (r *ring) resubmit() {
	r.mu.Lock()
	n := min(len(r.refused), len(r.free))
	refused := slices.Clone(r.refused[:n])
	r.refused = slices.Delete(r.refused, 0, n)
	r.mu.Unlock()
	r.submit(refused)
}

func (r *ring) idle() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.free) == ringSize && len(r.refused) == 0
}

func (r *ring) collect(finished []*Read, events []ioEvent) []*Read {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range events {
		read := r.release(e.slot)
		if _, skip, _ := read.File.span(read.Offset, read.Size); e.result >= int64(skip+read.Size) {
			finished, r.served = append(finished, read), true
		} else if read.tries++; e.result == -int64(unix.EAGAIN) && r.bell == nil && r.served && read.tries < maxTries {
			r.refused = append(r.refused, read)
		} else {
			r.queue.readPlainly(read)
		}
	}
	return finished
}

func (r *ring) close() {
	if r.bell != nil {
		_ = r.bell.Close()
		r.reaper.Wait()
	}
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, r.context, 0, 0)
}
