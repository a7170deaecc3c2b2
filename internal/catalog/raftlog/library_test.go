package raftlog

import (
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/sim/world"
)

// Members call ApplyConfChange for changes that are not in their own log: in forgetProgress, and in adopt on
// another member's word. The library does not promise that this works, so these tests pin what it does.

func TestTheRaftLibraryIsTheVersionThatWasReviewed(t *testing.T) {
	module, err := os.ReadFile("../../../go.mod")
	if err != nil || !regexp.MustCompile(`(?m)^\sgo.etcd.io/raft/v3 v3\.7\.0$`).Match(module) {
		t.Fatal("an upgrade is a change of protocol: check journal/raft-library.md against the new source, and then name the new version here", err)
	}
}

func idleCluster(t *testing.T, size int) (c *cluster, leader *world.Process, followers []*world.Process) {
	c = runningCluster(t, size)
	c.idle = true
	c.w.Run(time.Second)
	leader, followers = c.roles()
	return c, leader, followers
}

func votersOf(m *Member) (voters []uint64) {
	for id := range m.node.Status().Config.Voters.IDs() {
		voters = append(voters, id)
	}
	slices.Sort(voters)
	return voters
}

// With two or four members, one fewer would make a smaller majority.
func TestForgettingProgressChangesNothingElse(t *testing.T) {
	for size := 2; size <= 5; size++ {
		c, leader, followers := idleCluster(t, size)
		m := machineOf(leader)
		c.w.Cut(one(leader), followers[m.members.quorum()-2:])
		index, _ := m.Propose([]byte("held by one too few"))
		c.w.Run(100 * time.Millisecond)
		voters, term := votersOf(m.Member), m.term
		for _, p := range slices.Backward(followers) {
			m.forgetProgress(m.peer(p.Addr))
			if m.pump(); m.progress(m.peer(p.Addr)).Match != 0 || m.log.commit >= index {
				t.Fatalf("%d members: %d is committed, and the progress is %+v", size, m.log.commit, m.progress(m.peer(p.Addr)))
			}
		}
		if !slices.Equal(votersOf(m.Member), voters) || m.role != raft.StateLeader || m.term != term || m.log.last().index != index {
			t.Fatalf("%d members: the leader is now %+v, with the voters %v", size, m.Status(), votersOf(m.Member))
		}
	}
}

// Raft counts a member that it has just added as active. This one never votes, since its survey cannot end.
func TestAMemberThatKeepsRestartingDoesNotKeepALeaderInOffice(t *testing.T) {
	c, leader, followers := idleCluster(t, 3)
	followers[0].Crash(false)
	for range 10 {
		followers[1].Crash(false)
		followers[1].Start()
		c.w.Run(300 * time.Millisecond)
	}
	if machineOf(leader).leads {
		t.Fatal("a member leads that no other has followed for 3 s")
	}
}

// Raft drops a hand-over to a member that it removes.
func TestAHandOverOutlivesARestartOfTheSuccessor(t *testing.T) {
	c, leader, followers := idleCluster(t, 3)
	m := machineOf(leader)
	m.HandOver()
	for _, p := range followers {
		if idOf(p.Addr) == m.node.BasicStatus().LeadTransferee {
			p.Crash(false)
			c.w.Run(20 * time.Millisecond)
			p.Start()
		}
	}
	if !c.w.RunUntil(500*time.Millisecond, func() bool { next, _ := c.roles(); return next != nil && next != leader }) {
		t.Fatal("no other member leads")
	}
}

// The changes then reach it a second time, in the log.
func TestMembersTakenFromAnAnswerAreRaftsVotersBeforeAndAfterTheLogHasThem(t *testing.T) {
	c, leader, followers := idleCluster(t, 5)
	behind := machineOf(followers[0])
	mend := c.w.Split(followers[:1], c.processes)
	for _, p := range followers[1:3] {
		done := false
		machineOf(leader).Replace(p.Addr, "", nil, func(err error) { done = err == nil })
		c.await("the removal", func() bool { return done })
	}
	want, next := votersOf(machineOf(leader).Member), machineOf(leader).members
	behind.receiveAnswer(behind.peer(leader.Addr), answer{members: next})
	if len(want) != 3 || !slices.Equal(votersOf(behind.Member), want) || behind.log.last().index >= next.index {
		t.Fatalf("on an answer, the voters are %v, want %v", votersOf(behind.Member), want)
	}
	mend()
	c.idle = false
	c.awaitProgress(leader, followers[0])
	if !slices.Equal(votersOf(behind.Member), want) {
		t.Fatalf("by the log, the voters are %v, want %v", votersOf(behind.Member), want)
	}
}
