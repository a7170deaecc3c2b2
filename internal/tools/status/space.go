package status

import (
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A group gets a notice once it has fewer than fewDays left, by the growth of at least steadyGrowth. A burst says little.
const (
	fewDays      = 30
	steadyGrowth = time.Hour
)

// Capacities returns those of the nodes that have reported to the leader.
func Capacities(s control.Status) placement.Capacities {
	capacities := placement.Capacities{}
	for _, n := range s.Nodes {
		if n.Up || n.Space.Capacity > 0 {
			capacities[n.Name] = n.Space.Capacity
		}
	}
	return capacities
}

// spaceCells returns a node's free space, and the time until that is gone. Either is "" if it is not known.
func spaceCells(n control.NodeStatus) (free, left string) {
	switch {
	case n.Space.Capacity == 0:
		return "", ""
	case n.DaysLeft == nil && n.Space.GrowthTime > 0:
		left = "not growing"
	case n.DaysLeft == nil:
	case *n.DaysLeft >= 10000:
		left = "over 9999"
	case *n.DaysLeft >= 10:
		left = fmt.Sprintf("%.0f", *n.DaysLeft)
	default:
		left = fmt.Sprintf("%.1f", *n.DaysLeft)
	}
	return control.FormatBytes(n.Space.Room), left
}

func (l *problemList) addFullNodes(s control.Status) {
	var full problemList
	for _, n := range s.Nodes {
		if n.Up && n.Group != 0 && n.Space.Reached(n.DiskBytes) {
			full.add("node %s has reached its capacity of %s, so additions wait: add a group, replace it, or raise its --capacity-mib",
				n.Name, control.FormatBytes(n.Space.Capacity))
		}
	}
	l.addAlike(full, "nodes have reached their capacity")
}

// spaceNotices names the nodes that will soon be full.
func spaceNotices(s control.Status) (few problemList) {
	var found problemList
	for _, n := range s.Nodes {
		if n.Up && n.DaysLeft != nil && *n.DaysLeft < fewDays && n.Space.GrowthTime >= steadyGrowth {
			found.add("node %s of group %d will be full in %.1f days, if it grows as in the last %.0f hours: add a group",
				n.Name, n.Group, *n.DaysLeft, n.Space.GrowthTime.Hours())
		}
	}
	few.addAlike(found, fmt.Sprintf("nodes will be full within %d days", fewDays))
	return few
}
