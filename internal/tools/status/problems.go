package status

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// MoveObstacles says what keeps a move from ending, and what the operator can do about it.
func MoveObstacles(s control.Status) (obstacles []string) {
	if s.Map == nil {
		return nil
	}
	targets := map[index.GroupID]bool{}
	for _, shard := range s.Map.Shards {
		targets[shard.MoveTarget] = true
	}
	up := map[index.GroupID]int{}
	for _, n := range s.Nodes {
		if n.Up {
			up[n.Group]++
		}
	}
	for _, g := range s.Map.Groups {
		if targets[g.ID] && up[g.ID] < g.Majority() {
			obstacles = append(obstacles, fmt.Sprintf("the move to group %d waits for a majority of its nodes: start them, "+
				"give their places to spares with `hushdex group replace NODE`, or give up with `hushdex group cancel`", g.ID))
		}
	}
	return obstacles
}
