package raftlog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// restartAs starts a member's disk at an address, which may be its own, with a list of members.
func (c *cluster) restartAs(p *world.Process, addr loop.Addr, peers ...loop.Addr) *world.Process {
	p.Crash(true)
	c.processes = slices.DeleteFunc(c.processes, func(other *world.Process) bool { return other == p })
	next := c.add(addr, peers)
	restartWith(next, p.Disk.Image())
	return next
}

func (c *cluster) mustReplace(remove, add loop.Addr, peers ...loop.Addr) *world.Process {
	c.Helper()
	p := c.add(add, peers)
	if err := c.replace(remove, add); err != nil {
		c.Fatal(err)
	}
	c.awaitProgress(p)
	return p
}

func TestChangeCountsOnlyMembersThatCanWriteNow(t *testing.T) {
	for name, harm := range map[string]func(*world.Process){
		"dead": func(p *world.Process) { p.Crash(true) },
		"full": func(p *world.Process) { p.Disk.Full = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := runningCluster(t, 3)
			c.idle = true // so that nothing has yet shown a disk to be full
			leader, followers := c.roles()
			harmed, kept := followers[0], followers[1]
			c.add("x", []loop.Addr{leader.Addr, harmed.Addr, "x"})
			c.w.Run(time.Second)
			harm(harmed)
			if err := c.replace(kept.Addr, "x"); err == nil || !strings.Contains(err.Error(), "no majority") {
				t.Fatal(err)
			}
			c.idle = false
			c.awaitProgress(leader, kept)
			c.expectMembers("a", "b", "c")
		})
	}
}

func TestMemberThatMissedTheGrowthStartsWithTheNewList(t *testing.T) {
	c := runningCluster(t, 3)
	absent, all := c.processes[0], []loop.Addr{"a", "b", "c", "x", "y"}
	absent.Crash(true)
	c.mustReplace("", "x", all[:4]...)
	c.mustReplace("", "y", all...)
	c.awaitProgress(c.restartAs(absent, "a", all...))
}

func TestLongerListAloneDoesNotGrowTheCatalog(t *testing.T) {
	c := runningCluster(t, 3)
	all := []loop.Addr{"a", "b", "c", "x", "y"}
	c.add("x", all)
	c.add("y", all)
	m := machineOf(c.restartAs(c.processes[0], "a", all...))
	if c.w.Run(10 * time.Second); m == nil || m.node != nil || !strings.Contains(m.Status().Trouble, "3 members") {
		t.Fatal("a member counts its majorities by a list that the log does not have")
	}
}

func TestOldDiskFindsMembersThatItNeverKnew(t *testing.T) {
	for name, peers := range map[string][]loop.Addr{"the present list": {"a", "y", "z"}, "an old list": {"a", "b", "c"}} {
		t.Run(name, func(t *testing.T) {
			c := runningCluster(t, 3)
			a, b, third := c.processes[0], c.processes[1], c.processes[2]
			x := c.mustReplace("c", "x", "a", "b", "x")
			third.Crash(true)
			c.awaitProgress(a, b, x)
			old := a.Disk.Image()
			c.mustReplace("b", "y", "a", "x", "y")
			b.Crash(true)
			c.mustReplace("x", "z", "a", "y", "z")
			x.Crash(true)
			a.Crash(true)
			a.Disk.Restore(old)
			c.awaitProgress(c.restartAs(a, "a", peers...))
		})
	}
}

func TestMembersRestartAtNewAddressesAfterAChange(t *testing.T) {
	c := runningCluster(t, 3)
	members := []*world.Process{c.processes[0], c.processes[1], c.mustReplace("c", "x", "a", "b", "x")}
	c.processes[2].Crash(true)
	c.awaitProgress(members...)
	for _, addrs := range [][]loop.Addr{{"p", "q", "r"}, {"p", "q", "s"}} {
		for _, p := range members {
			p.Crash(true)
		}
		for i := range members {
			members[i] = c.restartAs(members[i], addrs[i], addrs...)
		}
		c.awaitProgress(members...)
		c.await("the move to be logged", func() bool {
			return !slices.ContainsFunc(members, func(p *world.Process) bool { return machineOf(p).seating.moved })
		})
		c.awaitProgress(members...)
		c.expectMembers(addrs...)
	}
}

func TestRetiredMembersDoNotMakeASecondCatalog(t *testing.T) {
	c := runningCluster(t, 3)
	retired, list := slices.Clone(c.processes), []loop.Addr{"a", "b", "c"}
	var present []*world.Process
	for i, addr := range []loop.Addr{"x", "y", "z"} {
		list = slices.Clone(list)
		list[i] = addr
		present = append(present, c.mustReplace(retired[i].Addr, addr, list...))
		retired[i].Crash(true)
	}
	c.w.Split(retired, present)
	for _, p := range retired {
		p.Start()
	}
	c.w.Run(20 * time.Second)
	for _, p := range retired {
		if machineOf(p).leads {
			t.Fatalf("%s leads", p.Addr)
		}
	}
}

// replaceSlowly begins a replacement by x, to which no entry passes.
func (c *cluster) replaceSlowly() (leader, old, kept, added *world.Process) {
	leader, followers := c.roles()
	old, kept = followers[0], followers[1]
	added = c.add("x", []loop.Addr{leader.Addr, kept.Addr, "x"})
	c.w.Run(time.Second)
	m := machineOf(leader)
	m.env = faultyEnv{Env: m.env, losesBulk: true, deaf: "x"}
	m.Replace(old.Addr, "x", nil, func(error) {})
	c.w.Run(time.Second)
	return leader, old, kept, added
}

func TestLeaderMayDieWhileANewMemberCatchesUp(t *testing.T) {
	c := runningCluster(t, 3)
	leader, old, kept, added := c.replaceSlowly()
	mend := c.w.Split(one(added), c.processes)
	leader.Crash(true)
	c.awaitProgress(old, kept)
	mend()
	leader.Start()
	c.awaitProgress(leader)
	if err := c.replace(old.Addr, "x"); err != nil {
		t.Fatal(err)
	}
	old.Crash(true)
	leader.Crash(true)
	c.awaitProgress(kept, added)
}

func TestAddingBesideADeadMemberKeepsTheMajority(t *testing.T) {
	c := runningCluster(t, 3)
	leader, followers := c.roles()
	followers[0].Crash(true)
	added, term := c.add("x", []loop.Addr{"a", "b", "c", "x"}), machineOf(leader).term
	mend := c.w.Split(one(added), followers[1:])
	if err := c.replace("", "x"); err == nil || !strings.Contains(err.Error(), "does not reach") {
		t.Fatal(err)
	}
	mend()
	if err := c.replace("", "x"); err != nil || machineOf(leader).term != term || machineOf(added).Status().Abstaining {
		t.Fatalf("the change ended with %v, and the new member's status is %+v", err, machineOf(added).Status())
	}
}

func TestChangeFailsIfTheNewMemberGetsNoFurther(t *testing.T) {
	c := runningCluster(t, 3)
	leader, old, _, _ := c.replaceSlowly()
	c.await("the call to end", func() bool { return machineOf(leader).change == nil })
	if err := c.replace(old.Addr, "x"); err == nil || !strings.Contains(err.Error(), "takes in nothing") {
		t.Fatal(err)
	}
}

func TestLearnerThatRestartsIsNoMember(t *testing.T) {
	c := runningCluster(t, 3)
	leader, _, _, added := c.replaceSlowly()
	m := machineOf(leader)
	c.await("the call to end", func() bool { return m.change == nil })
	m.env, c.idle = m.env.(faultyEnv).Env, true
	c.await("the learner to catch up", func() bool { return machineOf(added).log.durable == m.log.last().index })
	added.Crash(true)
	added.Start()
	if c.w.Run(10 * time.Second); !machineOf(added).Status().Abstaining {
		t.Fatal("it votes by a list that the log does not have")
	}
}

func TestReplacingAWorkingMemberOutlastsADeathAtEachStep(t *testing.T) {
	for steps := 1; steps <= 2; steps++ {
		c := runningCluster(t, 3)
		leader, followers := c.roles()
		old, kept, m := followers[0], followers[1], machineOf(leader)
		added := c.add("x", []loop.Addr{leader.Addr, kept.Addr, "x"})
		c.w.Run(time.Second)
		m.Replace(old.Addr, "x", nil, func(error) {})
		for range steps {
			at := machineOf(kept).MembersChangedAt()
			if !c.w.RunUntil(10*time.Second, func() bool { return machineOf(kept).MembersChangedAt() > at }) {
				t.Fatal("the members did not change")
			}
		}
		leader.Crash(true)
		c.awaitProgress(kept, added)
	}
}

func TestTheOnlyMemberIsReplacedButNotRemoved(t *testing.T) {
	c := runningCluster(t, 1)
	if err := c.replace("a", ""); err == nil || !strings.Contains(err.Error(), "only member") {
		t.Error(err)
	}
	added := c.mustReplace("a", "x", "a", "x")
	c.processes[0].Crash(true)
	c.awaitProgress(c.restartAs(added, "x", "x"))
	c.expectMembers("x")
}

func TestAnyMemberMayDieBetweenANewOnesListingAndItsFirstVote(t *testing.T) {
	for victim, name := range []string{"leader", "old", "kept", "added"} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 5, func(t *testing.T, w *world.World) {
				c := newCluster(t, w, 3)
				c.awaitProgress(c.processes...)
				leader, followers := c.roles()
				old, kept, m := followers[0], followers[1], machineOf(leader)
				added := c.add("x", []loop.Addr{leader.Addr, kept.Addr, "x"})
				w.Run(time.Second)
				m.Replace(old.Addr, "x", nil, func(error) {})
				c.await("the listing to be proposed", func() bool { return m.change.index != 0 })
				mend := w.Split(one(added), c.processes)
				c.await("the listing", func() bool { return m.members.has("x") })
				if !machineOf(added).Status().Abstaining {
					t.Fatal("the moment was missed")
				}
				all := []*world.Process{leader, old, kept, added}
				all[victim].Crash(true)
				mend()
				began := w.Now()
				if c.awaitProgress(slices.DeleteFunc([]*world.Process{leader, kept, added}, func(p *world.Process) bool { return p == all[victim] })...); w.Now()-began > 10*time.Second {
					t.Fatalf("it took %v", w.Now()-began)
				}
			})
		})
	}
}
