package raftlog

import (
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A crowdedFS is shared with a program that takes all free space. The log's files keep what they have allocated.
type crowdedFS struct {
	vfs.FS
	full func() bool
}

func (fs crowdedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || path.Ext(name) != ".wal" {
		return file, err
	}
	return &crowdedFile{File: file, full: fs.full}, nil
}

type crowdedFile struct {
	vfs.File
	full            func() bool
	size, allocated int64
}

func (f *crowdedFile) Preallocate(offset, length int64) error {
	if offset+length > f.allocated && f.full() {
		return syscall.ENOSPC
	}
	f.allocated = max(f.allocated, offset+length)
	return nil
}

func (f *crowdedFile) Write(p []byte) (int, error) {
	if err := f.Preallocate(f.size, int64(len(p))); err != nil {
		return 0, err
	}
	f.size += int64(len(p))
	return f.File.Write(p)
}

func crowdedCluster(t *testing.T, size int) *cluster {
	c := runningCluster(t, size)
	c.crowded, c.full = true, map[loop.Addr]bool{}
	for _, p := range c.processes {
		restartWith(p, p.Disk.Image())
	}
	c.awaitProgress(c.processes...)
	return c
}

func (c *cluster) setFull(full bool, processes ...*world.Process) {
	for _, p := range processes {
		c.full[p.Addr] = full
	}
}

// awaitSuccessor waits until another member than old leads, and checks that it stays in office.
func (c *cluster) awaitSuccessor(old *world.Process) (leader *world.Process) {
	c.Helper()
	c.await("another leader", func() bool { leader, _ = c.roles(); return leader != nil && leader != old })
	for range 5 {
		confirmed := c.confirmed
		c.w.Run(time.Second)
		if c.confirmed == confirmed {
			c.Fatalf("no Confirm passed in the second before %v", c.w.Now())
		}
	}
	return leader
}

func TestHandOverEndsThoughTheOtherDisksFillMeanwhile(t *testing.T) {
	for _, size := range []int{3, 5} {
		c := crowdedCluster(t, size)
		old, followers := c.roles()
		c.setFull(true, old)
		c.await("the hand-over to start", func() bool { return machineOf(old).node.BasicStatus().LeadTransferee != 0 })
		c.setFull(true, followers...)
		c.awaitSuccessor(old)
		c.setFull(false, c.processes...)
		c.awaitProgress(c.processes...)
	}
}

func TestFullDisksOutliveTheirLeaders(t *testing.T) {
	c := crowdedCluster(t, 5)
	leader, _ := c.roles()
	c.setFull(true, c.processes...)
	c.w.Run(3 * time.Second)
	for range 2 {
		last := c.last()
		c.w.Run(3 * time.Second)
		if c.last() != last {
			t.Fatal("ordinary entries used up the reserve")
		}
		leader.Crash(true)
		leader = c.awaitSuccessor(leader)
	}
}

func TestLeaderThatCannotWriteLeavesTheReserveEnoughRoom(t *testing.T) {
	c := crowdedCluster(t, 3)
	leader, _ := c.roles()
	c.setFull(true, c.processes...)
	c.w.Run(time.Second)
	c.idle = true
	for m, i := machineOf(leader), 0; m.HasRoom() && i < 10; i++ {
		m.Propose(make([]byte, 4<<20))
	}
	if held := machineOf(leader).BytesSince(c.last()); held > electionReserve/2 {
		t.Fatalf("%d bytes wait for the disk", held)
	}
}
