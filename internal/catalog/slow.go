package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A node is slow if it takes slowWriteFactor times what is usual to write a round, and
// slowWriteMargin more. A burst makes every node take longer, and so names none.
const (
	slowWriteFactor = 3
	slowWriteMargin = 100 * time.Millisecond
)

// findSlowNodes compares each node with one that is faster than most, and so is sound
// even if two of three are slow. Spares write no entries, and hold up nobody.
func (l *leader) findSlowNodes() {
	timed := func(s *session) bool { return l.up(s) && s.WriteTime > 0 && s.Entries > 0 }
	var times []time.Duration
	for _, s := range l.sessions {
		if timed(s) {
			times = append(times, s.WriteTime)
		}
	}
	if len(times) > 0 {
		slices.Sort(times)
		l.usualWriteTime = times[len(times)/4]
	}
	for _, s := range l.sessions {
		was := s.slowDisk
		heldUp := s.Vitals.Slowness == replication.SlowCPU || s.Vitals.Slowness == replication.SlowPauses // which makes writes seem slow too
		s.slowDisk = timed(s) && !heldUp && s.WriteTime > slowWriteFactor*l.usualWriteTime+slowWriteMargin
		if s.slowDisk && !was {
			l.cfg.Log.Warn("a node is slow", "node", s.Node.Name, "trouble", l.describeSlow(s))
		}
	}
}

func (l *leader) describeSlow(s *session) string {
	return fmt.Sprintf("its disk is slow: it takes %v to write and sync a round where others take %v, which can delay acknowledgements. "+
		"Mend the disk, or replace the node", s.WriteTime.Round(time.Millisecond), l.usualWriteTime.Round(100*time.Microsecond))
}
