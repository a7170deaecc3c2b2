package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func empty(processes ...*world.Process) {
	for _, p := range processes {
		p.Crash(false)
		p.Disk.Restore(world.Image{})
		p.Start()
	}
}

// A restore begins by emptying the members, and may miss one that is cut off.
func TestWithoutTheCatalogAnEmptyMemberRenewsNoTerm(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		majority := len(c.members)/2 + 1
		crash(c.members[majority:]...)
		empty(c.members[1:majority]...)
		w.Run(replication.Term * 12 / 10)
		c.expectRefusing(c.nodes...)
	})
}

// keepElecting has the leader hand over every few seconds, until stop is called.
func (c *cluster) keepElecting() (stop func()) {
	stopped := false
	var elect func()
	elect = func() {
		if m, ok := c.leader().Program().(member); ok && !stopped {
			m.HandOver(func() {})
		}
		c.w.After(4*time.Second+c.w.Upto(4*time.Second), elect)
	}
	c.w.After(5*time.Second, elect)
	return func() { stopped = true }
}

func TestElectionsDoNotPutOffTheWaitForDeadProcesses(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		crash(c.nodes...)
		c.reboots++
		start(c.nodes...)
		defer c.keepElecting()()
		c.publishChanges()
	})
}

// The leader has listed the old nodes as silent. They then reach all members but one, while those have no leader.
func TestWithoutTheCatalogTermsThatMembersRenewedOutlastElections(t *testing.T) {
	for name, forget := range map[string]bool{"they remember": false, "they restart": true} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
				c := quietCluster(t, w, 3, 0)
				group := slices.Clone(c.nodes)
				w.Split(group, c.members[:1])
				mend := w.Split(group, c.members[1:])
				w.Run(15 * time.Second)
				var mends []func()
				for _, m := range c.members {
					mends = append(mends, w.Split([]*world.Process{m}, c.members))
				}
				w.Run(3 * time.Second)
				mend()
				w.Run(5 * time.Second)
				w.Split(group, c.members)
				for n, p := range group {
					w.Split(group, []*world.Process{c.startTwin(n, p.Disk.Image())})
				}
				for _, mend := range mends {
					mend()
				}
				if forget {
					crash(c.members[1:]...)
					start(c.members[1:]...)
				}
				c.await("the lead of the member that said nothing", func() bool {
					m := c.leader().Program().(member)
					if c.leader() != c.members[0] {
						m.HandOver(func() {})
					}
					return c.leader() == c.members[0]
				})
				c.publishChanges()
				w.Run(time.Second)
				c.expectRefusing(group...)
			})
		})
	}
}
