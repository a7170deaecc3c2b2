package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

func readyCluster(t *testing.T, w *world.World) *cluster {
	s := randomShape(w)
	s.Nodes, s.Spares, s.Reshaping = 6, 0, false
	c := newCluster(t, w, s)
	c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
	w.Run(w.Millis(2000, 10_000))
	return c
}

func TestNodeRefusesTheDiskOfAnother(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		mixed := c.nodes[0]
		mixed.Crash(false)
		mixed.Disk.Restore(world.Pick(w, c.nodes[1:]).Disk.Image())
		mixed.Start()
		w.Run(5 * time.Second)
		if mixed.Err == nil || !strings.Contains(mixed.Err.Error(), "belongs to node") {
			t.Fatalf("the node started with %v", mixed.Err)
		}
	})
}

// The one node that has seen no more than the catalog remembers is the one that could show the past.
func TestNoNodeAnswersForACatalogRolledBackWhole(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		c.rollBackCatalogBehind([]*world.Process{world.Pick(w, c.nodes)})
		if i := slices.IndexFunc(c.nodes, func(p *world.Process) bool { return ready(p) == nil }); i >= 0 {
			t.Fatalf("%s is ready", c.nodes[i].Addr)
		}
	})
}

// rollBackCatalogBehind lets the cluster go on without some nodes, and then rolls every member back to about where those stand.
func (c *cluster) rollBackCatalogBehind(behind []*world.Process) {
	w := c.w
	for _, p := range behind {
		p.Crash(false)
	}
	w.Run(time.Second)
	var images []world.Image
	for _, p := range c.members {
		images = append(images, p.Disk.Image())
	}
	w.Run(15 * time.Second)
	c.awaitAcknowledged()
	// Nobody may write to the rolled-back log, since the checker knows only one history.
	for _, p := range append(slices.Concat(c.workers, c.members), c.operator) {
		p.Crash(false)
	}
	for i, p := range c.members {
		p.Disk.Restore(images[i])
		p.Start()
	}
	for _, p := range behind {
		p.Start()
	}
	w.Run(15 * time.Second)
}
