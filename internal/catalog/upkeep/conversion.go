package upkeep

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Conversion returns the status of the one under way, or nil.
func (s *Scheduler) Conversion() *control.ConversionStatus {
	if !s.small.Converting {
		return nil
	}
	return &control.ConversionStatus{Judged: s.small.Judged, Contexts: s.small.Contexts, Waiting: s.obstacle()}
}

// obstacle says why a conversion must wait, or returns "". Every node must be known to have room.
func (s *Scheduler) obstacle() string {
	switch {
	case s.diskFull:
		return "additions wait for room too"
	case !s.ingesting:
		return "no worker is running"
	}
	for _, g := range s.log.Groups() {
		_, wanted := s.log.Shards.Duties(g.ID)
		share := float64(wanted.Len()) / float64(index.Spans{index.Everything}.Len())
		for _, node := range g.Nodes {
			switch report := s.nodes.Latest(node.Name); {
			case !s.nodes.Up(report):
				return fmt.Sprintf("node %s is down, so its free space is not known", node.Name)
			case report.Durable.Position < s.convertedAt[0]:
				return fmt.Sprintf("node %s is behind", node.Name)
			case float64(report.Spare) <= share*s.growthToCome(report.Overrides):
				return fmt.Sprintf("node %s is short of room: free space on it, or add a group", node.Name)
			}
		}
	}
	return ""
}

// growthToCome bounds what merges will add to one copy of the index, for so many records that they have yet to copy to their entries.
func (s *Scheduler) growthToCome(overrides uint64) float64 {
	return min(float64(s.small.Added), float64(overrides)*float64(s.small.AddedEach))
}
