package main

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestAMoveWaitsForTheNodeThatItSeated(t *testing.T) {
	before := &index.Map{Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "old"}}}}}
	old, seated := index.Node{Name: "old"}, index.Node{Name: "new"}
	for name, test := range map[string]struct {
		node    control.NodeStatus
		waiting bool
		down    int
	}{
		"it is copying":          {control.NodeStatus{Node: seated, Group: 1, Up: true}, true, 0},
		"it is silent":           {control.NodeStatus{Node: seated, Group: 1}, true, 0},
		"it was complete":        {control.NodeStatus{Node: seated, Group: 1, Complete: true, Silent: time.Minute}, true, 1},
		"it is up and complete":  {control.NodeStatus{Node: seated, Group: 1, Up: true, Complete: true}, false, 0},
		"another node is down":   {control.NodeStatus{Node: old, Group: 1}, false, 0},
		"the old one is leaving": {control.NodeStatus{Node: old, Leaving: 1, Up: true}, true, 0},
	} {
		if waiting, down := awaitedNodes(before, []control.NodeStatus{test.node}); waiting != test.waiting || len(down) != test.down {
			t.Errorf("%s: waiting is %v, for %q", name, waiting, down)
		}
	}
}

func TestAMoveIsJudgedByItsOwnPlan(t *testing.T) {
	groups := []index.Group{{ID: 1, Nodes: []index.Node{{Name: "a"}}}, {ID: 2, Nodes: []index.Node{{Name: "b"}}}}
	split := func(at index.Slot, owner, target index.GroupID) *index.Map {
		return &index.Map{Groups: groups, Shards: []index.Shard{
			{Span: index.Span{Last: at}, Owner: owner, MoveTarget: target}, {Span: index.Span{First: at + 1, Last: index.Slots - 1}, Owner: 1},
		}}
	}
	before, add := &index.Map{Groups: groups[:1]}, operator.Command{Verb: operator.AddGroups, Count: 1}
	// No capacity is known any longer, so equal shares would count as balanced.
	for moved, want := range map[index.Slot]bool{50000: true, 9: false} {
		if got := fulfils(before, split(50000, 1, 2), control.Status{Map: split(moved, 2, 0)}, add); got != want {
			t.Errorf("with slots up to %d moved, it is fulfilled: %v", moved, got)
		}
	}
}
