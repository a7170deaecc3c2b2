package raftlog

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func runChaos(t *testing.T, w *world.World) {
	disturb(newCluster(t, w, world.Pick(w, []int{1, 3, 3, 3, 5, 5})))
}

func disturb(c *cluster) {
	t, w := c.T, c.w
	var forgetful *world.Process
	chaos := world.Chaos{
		World: w, Processes: c.processes,
		MayForget: func(p *world.Process) bool {
			return len(c.processes) > 1 && (forgetful == nil || forgetful == p || sound(forgetful))
		},
		Forgot: func(p *world.Process) { forgetful = p },
		Favourite: func() *world.Process {
			leader, _ := c.roles()
			return leader
		},
	}
	chaos.Run(40*time.Second, t.Failed)
	c.awaitProgress(c.processes...)
}

func TestRandomFaults(t *testing.T) { world.ForSeeds(t, 40, runChaos) }

// This seed trimmed entries that the table had applied and Raft had yet to read.
func TestTrimWaitsForRaft(t *testing.T) {
	w := world.New(2367)
	defer w.Close()
	runChaos(t, w)
}

func TestSeedReplays(t *testing.T) { world.ForSeeds(t, 10, world.Twice(runChaos)) }

func TestReplaceUnderFaults(t *testing.T) {
	world.ForSeeds(t, 20, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, 3)
		c.awaitProgress(c.processes...)
		old, addrs := c.processes[0], []loop.Addr{"b", "c", "x"}
		c.add("x", addrs)
		replaced := false
		var ask func()
		ask = func() {
			if leader, _ := c.roles(); leader != nil && leader.Awake() {
				machineOf(leader).Replace(old.Addr, "x", nil, func(err error) { replaced = replaced || err == nil })
			}
			w.After(w.Upto(3*time.Second), ask)
		}
		w.After(w.Upto(10*time.Second), ask)
		chaos := world.Chaos{World: w, Processes: c.processes, MayForget: func(*world.Process) bool { return false }}
		chaos.Run(20*time.Second, t.Failed)
		c.await("the change", func() bool { return replaced })
		c.awaitProgress(c.processes[1:]...)
		old.Crash(true)
		c.awaitProgress(c.processes[1:]...)
	})
}
