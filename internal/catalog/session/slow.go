package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A disk is slow if it takes slowWriteFactor times what is usual to write a round, and
// slowWriteMargin more. A burst makes every node take longer, and so names none.
const (
	slowWriteFactor = 3
	slowWriteMargin = 100 * time.Millisecond
)

// FindSlowDisks compares each node with one that is faster than most, and so is sound
// even if two of three are slow. Spares write no entries, and hold up nobody.
func (t *Table) FindSlowDisks() {
	timed := func(s *Session) bool { return t.Up(s) && s.WriteTime > 0 && s.Entries > 0 }
	var times []time.Duration
	for _, s := range t.all {
		if timed(s) {
			times = append(times, s.WriteTime)
		}
	}
	if len(times) > 0 {
		slices.Sort(times)
		t.usualWriteTime = times[len(times)/4]
	}
	for _, s := range t.all {
		was := s.slowDisk
		heldUp := s.Vitals.Slowness == replication.SlowCPU || s.Vitals.Slowness == replication.SlowPauses // which makes writes seem slow too
		s.slowDisk = timed(s) && !heldUp && s.WriteTime > slowWriteFactor*t.usualWriteTime+slowWriteMargin
		if s.slowDisk && !was {
			t.log.Log.Warn("a node is slow", "node", s.Node.Name, "trouble", t.describeSlow(s))
		}
	}
}

// SlowDisk reports what FindSlowDisks last found.
func (s *Session) SlowDisk() bool { return s.slowDisk }

func (t *Table) describeSlow(s *Session) string {
	return fmt.Sprintf("its disk is slow: it takes %v to write and sync a round where others take %v, which can delay acknowledgements. "+
		"Repair the disk, or replace the node", s.WriteTime.Round(time.Millisecond), t.usualWriteTime.Round(100*time.Microsecond))
}
