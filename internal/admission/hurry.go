package admission

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/yield"
)

// Going first in the queue is not enough for assured work. It passes several goroutines, and in a backlog
// each of those waits for a whole stint of every other. So while it meets a backlog, all take short turns.

// hurryLasts outlasts the gaps between the lookups of a reader with a small floor.
const hurryLasts = time.Second

// A hurry is safe for concurrent use. Its times are in Unix nanoseconds.
type hurry struct{ assuredAt, lateAt atomic.Int64 }

// note takes a job's wait for a core or the disk.
func (h *hurry) note(reader *Reader, waited time.Duration, now time.Time) {
	mark := func(at *atomic.Int64) {
		if now.UnixNano()-at.Load() > int64(Timely) { // so that cores seldom write to it
			at.Store(now.UnixNano())
		}
	}
	if reader.Assured {
		mark(&h.assuredAt)
	}
	if waited > Timely {
		mark(&h.lateAt)
	}
}

// Hurries reports whether assured work has lately shared the process with a backlog. Nothing should then hold it back to save CPU.
func (s *Scheduler) Hurries(now time.Time) bool {
	h := &s.hurry
	return now.UnixNano()-h.assuredAt.Load() < int64(hurryLasts) && now.UnixNano()-h.lateAt.Load() < int64(calm)
}

// stintUpTo returns how long a goroutine may work before it lets the others have a turn.
func (s *Scheduler) stintUpTo(longest time.Duration, now time.Time) time.Duration {
	if s.Hurries(now) {
		return Stint
	}
	return longest
}

func (s *Scheduler) loopStint(now time.Time) time.Duration {
	return s.stintUpTo(yield.LoopStint(s.queue.Cores), now)
}
