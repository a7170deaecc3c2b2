package diskio

import (
	"log/slog"
	"sync"
)

// A Read is one request to a Queue.
type Read struct {
	File   *File
	Offset int64
	Size   int
	// Owner is the caller's.
	Owner any
	// Data, which lasts until Release, and Err are as from File.ReadFull.
	Data []byte
	Err  error

	buffer *[]byte
	// tries counts the times that a ring has failed it.
	tries int
}

// Release gives back the memory of a read that is not under way.
func (r *Read) Release() {
	if r.buffer != nil {
		freeBuffer(r.buffer)
	}
	r.buffer, r.Data = nil, nil
}

// A Queue does reads in the background.
type Queue struct {
	done    func([]*Read)
	threads threads
	// ring is made on first use, since the kernel has few to give. It is nil if that failed.
	ring     *ring
	makeRing sync.Once
	lent     ringPool
	log      *slog.Logger
}

// NewQueue returns a queue that passes reads to done as they finish. Done runs on the queue's
// goroutines, perhaps on several at once. It may submit more, and must not block or keep the slice.
func NewQueue(done func([]*Read), log *slog.Logger) *Queue { return &Queue{done: done, log: log} }

// Submit starts reads, and does not wait for the disk. It overwrites the slice, and does not keep it.
// With a poller, each read comes either from its Poll or, as one that fails does, to done.
func (q *Queue) Submit(reads []*Read, by *Poller) {
	direct := reads[:0]
	for _, r := range reads {
		_, skip, length := r.File.span(r.Offset, r.Size)
		r.buffer, r.tries = newBuffer(length), 0
		r.Data = (*r.buffer)[skip:][:r.Size]
		if r.File.sector > 1 && length <= maxTransfer && q.hasRing() {
			direct = append(direct, r)
		} else {
			q.readPlainly(r)
		}
	}
	if len(direct) == 0 {
		return
	}
	if by != nil {
		if own := by.ringOf(q); own != nil {
			own.submit(direct)
			return
		}
	}
	q.ring.submit(direct)
}

func (q *Queue) hasRing() bool {
	q.makeRing.Do(func() {
		var err error
		if q.ring, err = newRingWithBell(q); err != nil {
			q.log.Warn("Linux AIO is unavailable, so disk reads cost several times the CPU; allow io_setup, or raise fs.aio-max-nr", "error", err)
		}
	})
	return q.ring != nil
}

// readPlainly also repeats every read that the ring refuses or fails, so that errors have one source.
func (q *Queue) readPlainly(r *Read) {
	q.threads.Go(func() {
		r.Err = r.File.ReadFull(r.Data, r.Offset)
		q.done([]*Read{r})
	})
}

// Go runs a call that may wait for the disk on the queue's threads.
func (q *Queue) Go(call func()) { q.threads.Go(call) }

// Close ends the queue's goroutines. Every read must have reached done.
func (q *Queue) Close() {
	q.makeRing.Do(func() {})
	if q.ring != nil {
		q.ring.close()
	}
	q.lent.close()
	q.threads.Wait()
}
