package raftlog

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func (c *cluster) stopAll() (disks []world.Image) {
	for _, p := range c.processes {
		p.Crash(false)
		disks = append(disks, p.Disk.Image())
	}
	return disks
}

// rewind starts every member from an earlier disk, and makes the checker forget what came after it.
func (c *cluster) rewind(disks []world.Image, last uint64) {
	c.truth, c.sums, c.leaders = c.truth[:last+1], c.sums[:last+1], map[uint64]loop.Addr{}
	for i, p := range c.processes {
		p.Disk.Restore(disks[i])
		p.Start()
	}
}

// restingDisks stops a cluster whose members have all committed the same, and returns their disks and its last index.
func (c *cluster) restingDisks() ([]world.Image, uint64) {
	c.idle = true
	c.w.Run(2 * time.Second)
	c.idle = false
	return c.stopAll(), c.last()
}

func (c *cluster) runWithElections(elections int, each time.Duration) {
	for range elections {
		c.awaitProgress(c.processes...)
		leader, _ := c.roles()
		machineOf(leader).HandOver()
	}
	c.awaitProgress(c.processes...)
	c.w.Run(each)
}

func TestLogsThatHavePartedDoNotMix(t *testing.T) {
	skipUnderRace(t)
	const trimmed = 4 * flushSeconds * time.Second
	for name, run := range map[string]struct {
		keptFor, othersFor     time.Duration
		keptTerms, othersTerms int
	}{
		"the kept log is longer":              {keptFor: time.Second},
		"the kept log is shorter":             {othersFor: time.Second},
		"the kept log is trimmed past theirs": {keptFor: trimmed},
		"theirs is trimmed past it":           {othersFor: trimmed},
		"it has had more elections":           {keptTerms: 3},
		"they have had more elections":        {keptTerms: 1, othersTerms: 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := runningCluster(t, 3)
			old, fork := c.restingDisks()
			c.rewind(old, fork)
			c.runWithElections(run.keptTerms, run.keptFor)
			newer, keptLast := c.restingDisks()

			c.rewind(old, fork)
			c.runWithElections(run.othersTerms, run.othersFor)
			c.idle = true
			c.processes[0].Crash(true)
			kept := c.startAloof("a", []loop.Addr{"a", "b", "c"}, newer[0])
			c.w.Run(10 * time.Second)
			if status := kept.Status(); kept.log.last().index != keptLast || kept.node != nil || !strings.Contains(status.Trouble, "have diverged") {
				t.Fatalf("its log ended at %d and ends at %d; its status is %+v", keptLast, kept.log.last().index, status)
			}
			c.idle = false
			c.awaitProgress(c.processes[1:]...)
		})
	}
}

func TestALeaderThatWouldReplaceCommittedEntriesIsIgnored(t *testing.T) {
	c := runningCluster(t, 3)
	_, followers := c.roles()
	m, from := machineOf(followers[0]), machineOf(followers[1])
	at := m.settled()
	for _, msg := range []*pb.Message{
		{Index: new(at.index), LogTerm: new(at.term + 1)},
		{Index: new(at.index - 1), LogTerm: new(at.term), Entries: []*pb.Entry{{Index: new(at.index), Term: new(at.term + 1)}}},
	} {
		msg.Type, msg.From, msg.To, msg.Term = pb.MsgApp.Enum(), &from.id, &m.id, new(m.term+1)
		if m.admit(m.peer(from.cfg.Self), msg) {
			t.Errorf("Raft was given %v", msg)
		}
	}
	c.w.Run(15 * time.Second)
	if !m.peer(from.cfg.Self).foreign || !from.peer(m.cfg.Self).foreign {
		t.Error("the two go on heeding each other")
	}
}
