package raftlog

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

func segmentsOf(p *world.Process) []string {
	names, _ := p.Disk.Files().List("catalog/" + logFolder)
	slices.Sort(names)
	return names
}

func TestALogThatCannotBeReadIsFetchedAgain(t *testing.T) {
	c := runningCluster(t, 3)
	_, followers := c.roles()
	p := followers[0]
	p.Crash(false)
	p.Disk.Unreadable = ".wal"
	p.Start()
	p.Disk.Unreadable = "" // the files that it writes from here on are sound
	if machineOf(p) == nil || machineOf(p).damage() == nil {
		t.Fatalf("the member started with %v", p.Err)
	}
	c.awaitProgress(c.processes...)
}

func TestLogsThatCannotBeReadAreKeptWhileNobodyLeads(t *testing.T) {
	for unreadable := 2; unreadable <= 3; unreadable++ {
		c := runningCluster(t, 3)
		var before [][]string
		for _, p := range c.processes {
			p.Crash(false)
			before = append(before, segmentsOf(p))
		}
		for _, p := range c.processes[:unreadable] {
			p.Disk.Unreadable = ".wal"
		}
		for _, p := range c.processes {
			p.Start()
		}
		c.w.Run(unreadLimit + time.Second)
		for i, p := range c.processes[:unreadable] {
			if p.Program() != nil || !slices.Equal(segmentsOf(p), before[i]) {
				t.Fatalf("%s ended with %v, had the segments %v, and has %v", p.Addr, p.Err, before[i], segmentsOf(p))
			}
			p.Disk.Unreadable = ""
			p.Start()
		}
		c.awaitProgress(c.processes...)
	}
}
