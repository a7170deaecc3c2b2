package raftlog

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A narrowEnv sends to one member's bulk lane only so many bytes a second, in order.
type narrowEnv struct {
	loop.Env
	w    *world.World
	to   loop.Addr
	rate time.Duration
	free time.Duration
}

func (e *narrowEnv) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	if to != e.to || lane != loop.Bulk || kind(payload[2]) == probeKind { // A probe is not scaled down with the segments.
		e.Env.Send(to, lane, payload)
		return
	}
	// The envelope is not counted either, so that the rate is that of entries.
	e.free = max(e.free, e.w.Now()) + time.Duration(max(len(payload)-100, 0))*time.Second/e.rate
	e.w.After(e.free-e.w.Now(), func() { e.Env.Send(to, lane, payload) })
}

// skipUnderRace is for long runs. A world runs one goroutine at a time, so they show the detector nothing that short ones do not.
func skipUnderRace(t *testing.T) {
	if race.Enabled {
		t.Skip("it runs without the race detector")
	}
}

// narrow slows the links to a follower, and returns it and the leader.
func (c *cluster) narrow(rate time.Duration) (leader *machine, slow *world.Process) {
	skipUnderRace(c.T)
	p, followers := c.roles()
	for _, from := range []*world.Process{p, followers[1]} {
		machineOf(from).env = &narrowEnv{Env: machineOf(from).env, w: c.w, to: followers[0].Addr, rate: rate}
	}
	for _, p := range c.processes {
		machineOf(p).cfg.Slack = testSegmentSize
	}
	c.retained = 1
	return machineOf(p), followers[0]
}

// load proposes while the leader has room, as the catalog does.
func (c *cluster) load(leader *machine, d time.Duration) {
	c.w.RunUntil(d, func() bool { c.idle = leader.Overrun() > 0; return false })
}

func TestLeaderWaitsForAMemberThatWouldFallOffTheLog(t *testing.T) {
	c := runningCluster(t, 3)
	leader, slow := c.narrow(1500) // The load is about 4,000.
	c.load(leader, time.Minute)
	before := c.last()
	c.load(leader, time.Minute)
	if has := machineOf(slow).log.durable; c.copies > 0 || has < leader.log.base.index || leader.log.bytesSince(has) > leader.mostSlack() {
		t.Errorf("after %d copies it has %d, and the log goes from %d to %d", c.copies, has, leader.First(), c.last())
	}
	if status := leader.Status(); c.last() < before+300 || !slices.Equal(status.Slow, []loop.Addr{slow.Addr}) {
		t.Errorf("%d entries were committed in a minute, and the status is %+v", c.last()-before, status)
	}
	slow.Crash(true)
	if !c.w.RunUntil(time.Second, func() bool { return leader.Overrun() == 0 }) {
		t.Error("the leader waits for a dead member")
	}
}

func TestLeaderDoesNotWaitForAMemberThatHardlyMoves(t *testing.T) {
	c := runningCluster(t, 3)
	leader, _ := c.narrow(2)
	c.load(leader, 2*steadyWithin)
	before := c.last()
	c.load(leader, 30*time.Second)
	if got := c.last() - before; got < 900 || leader.log.bytesSince(0) > 2*leader.mostSlack() {
		t.Errorf("%d of about 1,000 entries were committed, and the log holds %d bytes", got, leader.log.bytesSince(0))
	}
}

func TestNewLeaderKeepsWhatASlowMemberNeeds(t *testing.T) {
	c := runningCluster(t, 3)
	leader, slow := c.narrow(1500)
	c.load(leader, 30*time.Second)
	c.idle = true
	leader.HandOver()
	c.w.RunUntil(30*time.Second, func() bool {
		for _, p := range c.processes {
			if base, has := machineOf(p).log.base.index, machineOf(slow).log.durable; base > has {
				t.Fatalf("%s has trimmed through %d, and %s has only %d", p.Addr, base, slow.Addr, has)
			}
		}
		return false
	})
	if leader.leads {
		t.Fatal("the lead has not moved")
	}
}
