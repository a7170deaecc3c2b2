package sim

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// expectNamed checks that each node can name its position's epoch, without which no catalog could be checked against it.
func (c *cluster) expectNamed(nodes ...*world.Process) {
	c.Helper()
	for _, p := range nodes {
		records := p.Program().(node).Records()
		if mark := records.Held().Mark; replication.Epoch(mark.Epoch).Legacy() {
			c.Errorf("at %v: %s is at position %d, with the mark %+v", c.w.Now(), p.Addr, records.Position(), mark)
		}
		records.Release()
	}
}

func TestRefilledNodesKnowTheirMarks(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := trimmedCluster(t, w)
		c.awaitRecovery()
		for _, p := range c.nodes {
			p.Crash(false)
			p.Disk.Restore(world.Image{})
			p.Start()
			c.awaitRecovery()
			w.Run(6 * time.Second) // its store is flushed
		}
		crash(c.members...)
		crash(c.nodes...)
		start(c.nodes...)
		w.Run(time.Second)
		c.expectNamed(c.nodes...)
		start(c.members...)
		c.awaitRecovery()
	})
}
