package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestAcknowledgementsGoOnWhereLargeMessagesToTheLeaderAreLost(t *testing.T) {
	for name, harmed := range map[string]func(*cluster) []*world.Process{
		"workers": func(c *cluster) []*world.Process { return c.workers },
		"nodes":   func(c *cluster) []*world.Process { return c.nodes },
	} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
				c := quietCluster(t, w, 3, 0)
				leader := []*world.Process{c.leader()}
				w.LoseBulk(harmed(c), leader)
				w.LoseBulk(leader, harmed(c))
				began := w.Now()
				c.publishChanges()
				if took := w.Now() - began; took > 20*time.Second || c.leader() != leader[0] {
					t.Fatalf("it took %v, and %s leads", took, c.status.Leader)
				}
			})
		})
	}
}

func TestAWorkerFindsTheOneMemberThatItsLargeMessagesReach(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		sound := c.members[(slices.Index(c.members, c.leader())+1)%len(c.members)]
		w.LoseBulk(c.workers, slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return p == sound }))
		began := w.Now()
		if c.publishChanges(); w.Now()-began > 20*time.Second {
			t.Fatalf("it took %v", w.Now()-began)
		}
	})
}
