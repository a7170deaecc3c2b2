package raftlog

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func one(p *world.Process) []*world.Process { return []*world.Process{p} }

func restartWith(p *world.Process, image world.Image) {
	p.Crash(true)
	p.Disk.Restore(image)
	p.Start()
}

// holdsStill checks that nothing is committed or confirmed for a while.
func (c *cluster) holdsStill() {
	c.Helper()
	c.w.Run(2 * time.Second)
	last, confirmed := c.last(), c.confirmed
	c.w.Run(20 * time.Second)
	if c.last() != last || c.confirmed != confirmed {
		c.Fatal("the catalog went on without a trustworthy majority")
	}
}

func TestRolledBackMemberDoesNotBackAStaleOne(t *testing.T) {
	c := runningCluster(t, 3)
	leader, followers := c.roles()
	stale, forgetful := followers[0], followers[1]
	old := forgetful.Disk.Image()
	mend := c.w.Split(one(stale), c.processes)
	c.awaitProgress(leader, forgetful)
	mend()

	// The leader is heard just long enough to answer the survey.
	mendLeader := c.w.Split(one(leader), one(stale))
	restartWith(forgetful, old)
	c.await("the survey", func() bool { return machineOf(forgetful).node != nil })
	leader.Crash(true)
	mendLeader()
	c.holdsStill()
	leader.Start()
	c.awaitProgress(c.processes...)
}

func TestRolledBackMemberDoesNotConfirmADeposedLeader(t *testing.T) {
	c := runningCluster(t, 3)
	deposed, _ := c.roles()
	images := map[*world.Process]world.Image{}
	for _, p := range c.processes {
		images[p] = p.Disk.Image()
	}
	thaw := deposed.Freeze()
	_, others := c.roles()
	c.awaitProgress(others...)
	leader, _ := c.roles()
	forgetful := others[1-slices.Index(others, leader)]
	mend := c.w.Split(one(leader), c.processes)
	restartWith(forgetful, images[forgetful])
	thaw()
	c.holdsStill()
	mend()
	c.awaitProgress(c.processes...)
}

// Of five, the leader and one follower hold an entry. The follower loses it and
// surveys the other three. Its old acknowledgement must not then make a majority.
func TestAcknowledgementDiesWithItsIncarnation(t *testing.T) {
	c := runningCluster(t, 5)
	c.idle = true
	c.w.Run(time.Second)
	leader, followers := c.roles()
	forgetful, late, m := followers[0], followers[1], machineOf(leader)
	c.w.Cut(one(leader), followers[1:])
	index, _ := m.Propose([]byte("held by two"))
	c.await("both copies", func() bool { return m.progress(m.peer(forgetful.Addr)).Match == index && m.log.durable == index })

	// The leader's clock goes on while all else stands still for it, with a third acknowledgement on its way.
	c.w.Split(one(leader), one(forgetful))
	leader.Freeze()
	for _, p := range followers[1:] {
		c.w.Cut(one(p), followers[1:])
	}
	restartWith(forgetful, world.Image{})
	c.await("the survey", func() bool { return machineOf(forgetful).node != nil })
	p := m.peer(late.Addr)
	p.echo = m.age()
	m.receiveRaft(p, &pb.Message{Type: pb.MsgAppResp.Enum(), From: &p.id, To: &m.id, Term: new(m.term), Index: &index})
	if m.log.commit >= index {
		t.Fatal("an entry was committed on the word of a member that has lost it")
	}
}

func TestFiveRecoverFromAPowerCutWithoutOne(t *testing.T) {
	c := runningCluster(t, 5)
	for _, p := range c.processes {
		p.Crash(true)
	}
	for _, p := range c.processes[1:] {
		p.Start()
	}
	c.awaitProgress(c.processes[1:]...)
}

func TestOperatorDeclaresAMemberGone(t *testing.T) {
	c := runningCluster(t, 3)
	_, followers := c.roles()
	followers[0].Crash(true)
	followers[1].Crash(true)
	followers[1].Start()
	c.holdsStill()
	c.gone = []loop.Addr{followers[0].Addr}
	followers[1].Crash(false)
	followers[1].Start()
	c.awaitProgress(followers[1])
}

func TestConfirmGoesOnWhileEveryDiskIsFull(t *testing.T) {
	c := runningCluster(t, 3)
	leader, _ := c.roles()
	for _, p := range c.processes {
		p.Disk.Full = true
	}
	for range 30 {
		confirmed := c.confirmed
		c.w.Run(time.Second)
		if c.confirmed == confirmed {
			t.Fatalf("no Confirm passed in the second before %v", c.w.Now())
		}
	}
	if trouble := machineOf(leader).Status().Trouble; !strings.Contains(trouble, "no space left") {
		t.Errorf("trouble is %q", trouble)
	}
	for _, p := range c.processes {
		p.Disk.Full = false
	}
	c.awaitProgress(c.processes...)
}

func TestLeaderWithAFullDiskHandsOver(t *testing.T) {
	c := runningCluster(t, 3)
	leader, followers := c.roles()
	leader.Disk.Full = true
	c.await("the hand-over", func() bool { return !machineOf(leader).leads })
	c.awaitProgress(followers...)
}

func TestDeafLeaderDoesNotPutOffTheElection(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, 3)
		c.awaitProgress(c.processes...)
		deaf, followers := c.roles()
		w.Cut(followers, one(deaf))
		c.await("it to step down", func() bool { return !machineOf(deaf).leads })
		// Its first request comes early, while the followers still count it as their leader.
		w.After(300*time.Millisecond, func() { _ = machineOf(deaf).node.Campaign() })
		if !w.RunUntil((electionTicks+2)*tickPeriod, func() bool { return machineOf(followers[0]).Leader() != deaf.Addr }) {
			t.Fatal("a follower took a request for its vote as a sign of a leader")
		}
	})
}

func TestHandOverNeedsNoTimeout(t *testing.T) {
	c := runningCluster(t, 3)
	old, _ := c.roles()
	machineOf(old).HandOver()
	if !c.w.RunUntil(electionTicks*tickPeriod/2, func() bool { leader, _ := c.roles(); return leader != nil && leader != old }) {
		t.Fatal("no other member took over")
	}
}

// wipeAfterATrim restarts p with an empty disk once every log is trimmed, so that it has to copy the table.
func (c *cluster) wipeAfterATrim(p *world.Process) {
	c.Helper()
	c.await("a trim", func() bool {
		return !slices.ContainsFunc(c.processes, func(p *world.Process) bool { return machineOf(p).First() == 1 })
	})
	restartWith(p, world.Image{})
}

func TestCopySurvivesItsSource(t *testing.T) {
	c := runningCluster(t, 5)
	source, followers := c.roles()
	empty := followers[0]
	c.wipeAfterATrim(empty)
	m := machineOf(empty)
	c.await("some pages", func() bool { return m.copying != nil && len(m.copying.want.first) > 1 && m.copying.want.first[1] > 8 })
	source.Crash(true)
	c.awaitProgress(followers...)
	if c.copies != 1 {
		t.Errorf("%d copies were installed", c.copies)
	}
}

func TestALongCopyOutlastsAStall(t *testing.T) {
	c := runningCluster(t, 5)
	source, followers := c.roles()
	empty := followers[0]
	c.wipeAfterATrim(empty)
	m := machineOf(empty)
	c.await("some pages", func() bool { return m.copying != nil && len(m.copying.want.first) > 1 })
	first := m.copying
	first.began -= time.Hour
	machineOf(source).snapshotSessions[empty.Addr].began -= time.Hour
	thaw := empty.Freeze()
	c.w.Run(2 * copyTimeout)
	thaw()
	c.await("the end of the copy", func() bool { return m.copying != first })
	if !first.installing {
		t.Error("the copy was given up")
	}
	c.awaitProgress(followers...)
}

func TestCopyThatANewLeaderCannotExtendIsGivenUp(t *testing.T) {
	c := runningCluster(t, 5)
	c.w.Run(15 * time.Second)
	source, followers := c.roles()
	slow := followers[0]
	slow.Slowness = 2 * time.Second
	restartWith(slow, world.Image{})
	m := machineOf(slow)
	c.await("a page", func() bool { return m.copying != nil && m.copying.index > 0 })
	if m.Status().Trouble == "" {
		t.Error("a member that cannot help commit reports no trouble")
	}
	first := m.copying
	machineOf(source).HandOver()
	c.await("another copy", func() bool { return m.copying != nil && m.copying != first })
	if c.copies != 0 || m.copying.source.addr == source.Addr {
		t.Fatalf("%d useless copies were finished", c.copies)
	}
}

func TestScrubMendsTheLog(t *testing.T) {
	for _, victim := range []int{0, 1} {
		c := runningCluster(t, 3)
		c.retained = 1 << 30
		c.w.Run(3 * time.Second)
		c.idle = true
		leader, followers := c.roles()
		p := []*world.Process{leader, followers[0]}[victim]
		for range 10 {
			p.Disk.Corrupt()
		}
		m, incarnation := machineOf(p), machineOf(p).incarnation.id
		c.retained = 0 // so that the checker reads nothing old
		c.await("the repair", func() bool { return m.incarnation.id != incarnation && sound(p) })
		c.idle = false
		c.awaitProgress(c.processes...)
		if _, err := m.Read(m.First(), m.committed, 1<<30); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCorruptLogIsKeptWhileAMemberIsDown(t *testing.T) {
	c := runningCluster(t, 3)
	leader, followers := c.roles()
	followers[0].Crash(true)
	c.w.Run(time.Second)
	m := machineOf(followers[1])
	m.log.fail(wal.ErrCorrupt)
	c.w.Run(5 * time.Second)
	c.awaitProgress(leader)
	followers[0].Start()
	c.awaitProgress(c.processes...)
}

func TestAMembersOwnFaultErasesNothing(t *testing.T) {
	c := runningCluster(t, 3)
	_, followers := c.roles()
	m := machineOf(followers[0])
	m.log.fail(syscall.ENOMEM)
	if c.w.Run(5 * time.Second); !errors.Is(followers[0].Err, syscall.ENOMEM) || m.log.last().index == 0 {
		t.Fatalf("the member has taken its log for damaged, and ended with %v", followers[0].Err)
	}
	followers[0].Start()
	c.awaitProgress(c.processes...)
}

func TestQuietLogShrinks(t *testing.T) {
	c := runningCluster(t, 3)
	c.retained = 0
	c.w.Run(10 * time.Second)
	c.idle = true
	c.await("trimming", func() bool {
		return !slices.ContainsFunc(c.processes, func(p *world.Process) bool { return machineOf(p).Status().LogBytes > 3*testSegmentSize })
	})
}

func (c *cluster) replace(remove, add loop.Addr) error {
	for {
		var leader *world.Process
		c.await("a leader", func() bool { leader, _ = c.roles(); return leader != nil })
		var result *error
		machineOf(leader).Replace(remove, add, nil, func(err error) { result = &err })
		c.await("the change", func() bool { return result != nil })
		if !errors.Is(*result, ErrNotLeader) && !errors.Is(*result, ErrCatchingUp) {
			return *result
		}
		c.w.Run(tickPeriod)
	}
}

func TestReplaceMembersAtNewAddresses(t *testing.T) {
	c := runningCluster(t, 3)
	c.w.Run(10 * time.Second)
	leader, followers := c.roles()
	dead, kept := followers[0], followers[1]
	dead.Crash(true)
	c.w.Run(promiseGone)
	if c.replace(dead.Addr, "x") == nil || c.replace(kept.Addr, "") == nil {
		t.Fatal("a change that leaves no majority was made")
	}
	x := c.add("x", []loop.Addr{leader.Addr, kept.Addr, "x"})
	y := c.add("y", []loop.Addr{kept.Addr, "x", "y", leader.Addr})
	c.w.Run(time.Second)
	if err := c.replace(dead.Addr, "x"); err != nil {
		t.Fatal(err)
	}
	c.awaitProgress(x)
	if err := c.replace(leader.Addr, "y"); err != nil {
		t.Fatal(err)
	}
	c.awaitProgress(kept, x, y)
	leader.Crash(true)

	// The log outranks the list that kept was configured with.
	for _, p := range []*world.Process{kept, x, y} {
		p.Crash(true)
		p.Start()
	}
	c.awaitProgress(kept, x, y)
	if got := machineOf(kept).Status().Members; !slices.Equal(got, []loop.Addr{kept.Addr, "x", "y"}) {
		t.Fatalf("members are %v", got)
	}
}

func TestCheapConfirmLeavesAFollowerThatHasFailed(t *testing.T) {
	for victim := range 2 {
		c := runningCluster(t, 3)
		leader, followers := c.roles()
		followers[victim].Freeze()
		c.w.Run(2 * heartbeatTicks * tickPeriod)
		for range 10 {
			confirmed := false
			machineOf(leader).ConfirmCheaply(func(ok bool) { confirmed = ok })
			if !c.w.RunUntil(tickPeriod/2, func() bool { return confirmed }) {
				t.Fatal("a confirmation waited for the frozen follower")
			}
		}
	}
}
