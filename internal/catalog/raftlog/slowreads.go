package raftlog

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// slowRead is more than a sound disk takes, even a busy one.
	slowRead = 250 * time.Millisecond
	// A table is slow once such reads have ended in slowSeconds in a row. It then counts as slow for slowTicks, since only a leader reads much.
	slowSeconds = 5
	slowTicks   = 600 * secondTicks
)

type slowReads struct{ seconds, untilTick int }

// yieldIfSlow runs each second, on every member. A leader whose table is slow hands over to a member whose table is not.
func (m *Member) yieldIfSlow() {
	s := &m.slowReads
	if s.seconds++; m.tables.reads.slow.Swap(0) == 0 && m.tables.reads.longest() <= slowRead {
		s.seconds = 0
	}
	if s.seconds < slowSeconds {
		return
	}
	s.untilTick = m.ticks + slowTicks
	for p := range m.others() {
		// Two seconds later, a member that is as slow has said so.
		if a := p.answer; m.leading() && s.seconds >= slowSeconds+2 && m.responsive(p) && m.keepsUp(p) && a.writing && !a.abstaining && !a.slowReads {
			m.cfg.Log.Error("reads of this member's table are slow, so it hands over the lead; check its disk", "member", p.addr)
			m.HandOverTo(p.addr)
			return
		}
	}
}

// A readTimingFS knows how long the reads under way have taken. A disk can hang where the loop does not look, as in a query.
type readTimingFS struct {
	vfs.FS
	mu    sync.Mutex
	began map[*time.Time]struct{}
	// slow adds up the nanoseconds of the reads that took over slowRead.
	slow atomic.Int64
}

func (d *readTimingFS) longest() (longest time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for began := range d.began {
		longest = max(longest, time.Since(*began))
	}
	return longest
}

func (d *readTimingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readTimingFile{file, d}, nil
}

type readTimingFile struct {
	vfs.File
	disk *readTimingFS
}

func (f readTimingFile) ReadAt(p []byte, offset int64) (int, error) {
	began := new(time.Now())
	f.disk.mu.Lock()
	f.disk.began[began] = struct{}{}
	f.disk.mu.Unlock()
	defer func() {
		if took := time.Since(*began); took > slowRead {
			f.disk.slow.Add(int64(took))
		}
		f.disk.mu.Lock()
		defer f.disk.mu.Unlock()
		delete(f.disk.began, began)
	}()
	return f.File.ReadAt(p, offset)
}
