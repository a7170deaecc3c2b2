package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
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
		w.Run(panel.DefaultOutlast * 12 / 10)
		c.expectRefusing(c.nodes...)
	})
}

// cutOffWithAMinority cuts a group off together with the members that are too few to lead, and has twins take its place.
func (c *cluster) cutOffWithAMinority() (group, followers []*world.Process, mend func()) {
	group = slices.Clone(c.nodes)
	followers = slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return p == c.leader() })
	island := slices.Concat(group, followers[:len(c.members)/2])
	followers = followers[len(c.members)/2:]
	c.w.Split(island, append([]*world.Process{c.leader()}, followers[1:]...))
	for n, p := range group {
		c.w.Split(island, []*world.Process{c.startTwin(n, p.Disk.Image())})
	}
	return group, followers, c.w.Split(island, followers[:1])
}

func TestWithoutTheCatalogOneMemberRenewsNoTerm(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		group, _, _ := c.cutOffWithAMinority()
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(group...)
	})
}

// For a while the member makes a majority with those that never heard of the close. It then restarts, and has forgotten that too.
func TestWithoutTheCatalogAMemberThatForgetsACloseStartsTheWaitAgain(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		group, followers, mendIsland := c.cutOffWithAMinority()
		older := followers[0].Disk.Image()
		w.Run(20 * time.Second)
		mend := w.Split(followers[:1], c.members)
		c.restartAfter(followers[0], 0)
		followers[0].Disk.Restore(older)
		mendIsland()
		w.Run(10 * time.Second)
		w.Split(group, followers)
		c.restartAfter(followers[0], 0)
		mend()
		c.change()
		w.Run(20 * time.Second)
		c.expectAnswering(group...)
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(group...)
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

// The leader has closed the old nodes' panel. They then reach all members but one, while those have no leader.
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

// cutOffWhileMembersChange returns a group that is cut off while a member is replaced, or two are added. It then reaches a majority of
// the members that it knew, but not of the present ones, and twins take its place. With rollBack, those members restart from before the change.
func (c *cluster) cutOffWhileMembersChange(replace, rollBack bool) (group []*world.Process) {
	w, leader := c.w, c.leader()
	group = slices.Clone(c.nodes)
	lost := slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return p == leader })[:len(c.members)/2+1]
	before := map[*world.Process]world.Image{}
	for _, p := range lost {
		before[p] = p.Disk.Image()
	}
	first, second := c.addMember("new1"), c.addMember("new2")
	mend := w.Split(group, lost)
	w.Split(group, slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return slices.Contains(lost, p) }))
	known := c.catalog
	if replace {
		w.Split(lost[:1], c.members)
		c.changeMembers(lost[0].Addr, first)
	} else {
		c.changeMembers("", first)
		c.changeMembers("", second)
	}
	for _, p := range lost {
		w.Split([]*world.Process{p}, c.members)
	}
	if rollBack {
		c.catalog, known = known, c.catalog // with the flags that they had
		for _, p := range lost[1:] {
			p.Crash(false)
			p.Disk.Restore(before[p])
			p.Start()
		}
		c.catalog = known
	}
	mend()
	for n, p := range group {
		w.Split(group, []*world.Process{c.startTwin(n, p.Disk.Image())})
	}
	return group
}

func TestWithoutTheCatalogFormerMembersRenewNoTerm(t *testing.T) {
	for change, replace := range map[string]bool{"replace": true, "grow": false} {
		t.Run(change, func(t *testing.T) {
			world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
				c := quietCluster(t, w, 3, 0)
				group := c.cutOffWhileMembersChange(replace, false)
				c.publishChanges()
				w.Run(time.Second)
				c.expectRefusing(group...)
			})
		})
	}
}

func TestAMemberRolledBackPastAChangeOfMembersRenewsNoTerm(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		group := c.cutOffWhileMembersChange(true, true)
		c.publishChanges()
		w.Run(time.Second)
		c.expectRefusing(group...)
	})
}

func TestLookupsOutlastALeaderThatIsLostAsAChangeOfMembersReturns(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		leader := c.leader()
		followers := slices.DeleteFunc(slices.Clone(c.members), func(p *world.Process) bool { return p == leader })
		old, added, done := followers[0], c.addMember("new"), false
		c.catalog = append(slices.DeleteFunc(slices.Clone(c.catalog), func(a loop.Addr) bool { return a == old.Addr }), added.Addr)
		added.Start()
		c.operator.Program().(*worker).client.Administer(operator.Command{Verb: operator.ReplaceMember, Old: old.Addr, New: added.Addr}, func(_ string, err error) { done = err == nil })
		if !w.RunUntil(control.CallTimeout, func() bool { return done }) {
			t.Fatal("the members did not change")
		}
		crash(append(followers, leader)...)
		start(followers[len(followers)/2:]...) // They cannot vote until they hear from the rest.
		w.Run(panel.DefaultOutlast * 12 / 10)
		c.expectAnswering(c.nodes...)
	})
}

func TestLookupsOutlastALeaderThatCannotCommitYet(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		w.LoseBulk(c.members, c.members)
		crash(c.leader())
		w.Run(panel.DefaultOutlast * 13 / 10)
		c.expectAnswering(c.nodes...)
	})
}

// addMember adds a process for a member, without starting it.
func (c *cluster) addMember(addr loop.Addr) *world.Process {
	p := c.w.Add(addr, auth.Catalog, c.bootMember(len(c.members), addr))
	c.members = append(c.members, p)
	return p
}

// changeMembers starts a member, and has it added. remove may be empty.
func (c *cluster) changeMembers(remove loop.Addr, add *world.Process) {
	c.catalog = append(slices.DeleteFunc(slices.Clone(c.catalog), func(a loop.Addr) bool { return a == remove }), add.Addr)
	add.Start()
	c.orders = append(c.orders, operator.Command{Verb: operator.ReplaceMember, Old: remove, New: add.Addr})
	c.await("the change of members", func() bool { return ready(add) == nil })
}
