package upkeep

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

// A tombstone takes room until it expires, and removals must be able to free a full disk. So they leave none while a group is short of room.

// reviewTombstones returns the command that stops or resumes them, if one is due.
func (s *Scheduler) reviewTombstones(now control.Tombstones) (command []byte) {
	if s.log.Shards.Format != index.IPNI {
		return nil
	}
	if slices.ContainsFunc(s.log.Groups(), s.cramped) {
		s.crampedUntil = s.log.Now() + forward.RemovalMemory
	}
	cramped := s.log.Now() < s.crampedUntil
	if s.asked = true; cramped || !now.Left {
		s.lackingUntil = s.log.Now() + forward.RemovalMemory
	}
	// A new leader has yet to hear from the nodes.
	if now.Left && cramped || !now.Left && !cramped && s.log.Age() >= forward.RemovalMemory {
		return now.Switch
	}
	return nil
}

// cramped reports whether a group needs such a node for its majority. Additions go on to fill any other.
func (s *Scheduler) cramped(g index.Group) bool {
	up, roomy := 0, 0
	for _, n := range g.Nodes {
		if report := s.nodes.Latest(n.Name); s.nodes.Up(report) {
			if up++; !report.Cramped {
				roomy++
			}
		}
	}
	return roomy < min(up, g.Majority())
}

// HasTombstones reports whether every recent removal has left one, as far as this leader has seen.
func (s *Scheduler) HasTombstones() bool { return s.asked && s.log.Now() >= s.lackingUntil }
