package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// A node is slow if three quarters of its last rounds took twice what is usual,
	// and slowWriteMargin more. A flush or a burst delays only some rounds, or all nodes.
	slowWriteMargin = 100 * time.Millisecond
	// timedRounds are kept for each node, of which minTimedRounds are enough to judge it.
	timedRounds    = 7
	minTimedRounds = 3
	// timingsLast is how long the timings of an idle cluster still describe it.
	timingsLast = 5 * time.Minute
)

// roundTimes are how long one node took, from being told a target until it reported it.
type roundTimes struct {
	// awaited is the target being timed, or 0.
	awaited index.Position
	toldAt  time.Duration
	recent  []time.Duration
	// slow is the node's time if the last look found it slow, or 0.
	slow time.Duration
}

func (t *roundTimes) quartile(n int) time.Duration {
	return slices.Sorted(slices.Values(t.recent))[len(t.recent)*n/4]
}

// startTiming notes that s is being told the target.
func (l *leader) startTiming(s *session) {
	if t := &s.times; t.awaited == 0 && s.Durable.Position < l.target {
		t.awaited, t.toldAt = l.target, l.env.Now()
	}
}

// stopTiming follows a report of s.
func (l *leader) stopTiming(s *session) {
	if t := &s.times; t.awaited != 0 && s.Durable.Position >= t.awaited {
		t.awaited, t.recent = 0, append(t.recent[max(0, len(t.recent)+1-timedRounds):], l.env.Now()-t.toldAt)
	}
}

// findSlowNodes compares one of each node's best recent rounds with the median round of a node
// that is faster than most. That node is sound even if two of three are slow.
func (l *leader) findSlowNodes() {
	timed := func(s *session) bool {
		return l.up(s) && len(s.times.recent) >= minTimedRounds && l.env.Now()-s.times.toldAt < timingsLast
	}
	var medians []time.Duration
	for _, s := range l.sessions {
		if timed(s) {
			medians = append(medians, s.times.quartile(2))
		}
	}
	if len(medians) > 0 {
		slices.Sort(medians)
		l.usualRound = medians[len(medians)/4]
	}
	for _, s := range l.sessions {
		was := s.times.slow
		s.times.slow = 0
		if timed(s) && s.times.quartile(1) > 2*l.usualRound+slowWriteMargin {
			s.times.slow = s.times.quartile(2)
		}
		if was == 0 && s.times.slow != 0 {
			l.cfg.Log.Warn("a node is slow", "node", s.Node.Name, "trouble", l.describeSlow(s))
		}
	}
}

func (l *leader) describeSlow(s *session) string {
	return fmt.Sprintf("it takes %v to store each round where others take %v, which can delay every acknowledgement: "+
		"check its disk's syncs and its link to the catalog, or replace it", s.times.slow.Round(time.Millisecond), l.usualRound.Round(time.Millisecond))
}
