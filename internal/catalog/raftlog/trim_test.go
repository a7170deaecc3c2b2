package raftlog

import (
	"testing"
	"time"
)

// Were the leader lost then, the next would have nobody to commit with until that member had copied the table.
func TestNoMemberTrimsWhatASlowOneStillNeeds(t *testing.T) {
	c := runningCluster(t, 3)
	_, followers := c.roles()
	slow := followers[0]
	c.retained, slow.Slowness = 1, slowWrite*3/4
	for _, p := range c.processes {
		machineOf(p).cfg.Slack = testSegmentSize
	}
	for range 600 {
		c.w.Run(100 * time.Millisecond)
		for _, p := range c.processes {
			if base, has := machineOf(p).log.base.index, machineOf(slow).log.durable; p != slow && base > has {
				t.Fatalf("at %v: %s has trimmed through %d, and %s has only %d", c.w.Now(), p.Addr, base, slow.Addr, has)
			}
		}
	}
	if machineOf(followers[1]).log.base.index == 0 {
		t.Fatal("nothing was trimmed")
	}
}
