package raftlog

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// editDisk stops a process, and lets edit change its files.
func (c *cluster) editDisk(p *world.Process, edit func(vfs.FS) error) {
	c.Helper()
	p.Crash(false)
	var err error
	editor := c.w.Add(loop.Addr(fmt.Sprint("editor of ", p.Addr, c.w.Now())), auth.Admin, func(_ loop.Env, fs vfs.FS, _ *slog.Logger) (world.Program, error) {
		err = edit(fs)
		return nil, errors.New("done")
	})
	editor.Disk.Restore(p.Disk.Image())
	if editor.Start(); err != nil {
		c.Fatal(err)
	}
	p.Disk.Restore(editor.Disk.Image())
}

// asEarlierRelease ends the log as release 202b94c and earlier ones did, with no identity.
func asEarlierRelease(fs vfs.FS) error {
	l, state, err := openLog(Config{FS: fs, Dir: "catalog", SegmentSize: testSegmentSize, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	record := []byte{shortStateRecord}
	for _, v := range []uint64{state.term, state.vote, state.commit, state.size} {
		record = codec.AppendUint(record, v)
	}
	_, err = l.file.Append(record)
	return errors.Join(err, l.file.Close())
}

// loseTable takes away the mark that makes the table whole.
func loseTable(fs vfs.FS) error {
	t := newTables(Config{FS: fs, Dir: "catalog"})
	newest, _, err := t.newest()
	dir, dirErr := fs.OpenDir(t.path(newest))
	if err := errors.Join(err, dirErr); err != nil {
		return err
	}
	return errors.Join(fs.Remove(fs.PathJoin(t.path(newest), completeFile)), dir.Sync(), dir.Close())
}

// foreignDisk returns that of the second member of another catalog, which has seen more elections.
func foreignDisk(t *testing.T, flushed bool, edits ...func(vfs.FS) error) world.Image {
	w := world.New(2)
	defer w.Close()
	c := newCluster(t, w, 3)
	if !flushed {
		c.retained = 1 << 30
	}
	for range 4 {
		c.awaitProgress(c.processes...)
		leader, _ := c.roles()
		machineOf(leader).HandOver()
	}
	if flushed {
		c.w.Run(4 * flushSeconds * time.Second)
	}
	p := c.processes[1]
	if got := machineOf(p).applier.flushed > 0; got != flushed {
		t.Fatalf("flushed is %v", got)
	}
	for _, edit := range edits {
		c.editDisk(p, edit)
	}
	p.Crash(true)
	return p.Disk.Image()
}

// An aloof machine fails the test if it ever leads, and checks nothing else, since its log is not the cluster's.
type aloof struct{ machine }

func (a *aloof) Apply(Entry, table.Writer) func() { return nil }
func (a *aloof) Commit(Entry)                     {}
func (a *aloof) Lead(bool)                        { a.c.Errorf("%s, of another catalog, leads", a.cfg.Self) }

func (c *cluster) startAloof(addr loop.Addr, peers []loop.Addr, disk world.Image) *aloof {
	a := &aloof{machine{c: c}}
	p := c.w.Add(addr, auth.Catalog, func(env loop.Env, fs vfs.FS, log *slog.Logger) (_ world.Program, err error) {
		a.Member, err = Open(env, Config{Self: addr, Peers: peers, FS: fs, Dir: "catalog", Log: log, SegmentSize: testSegmentSize}, a)
		return a, err
	})
	p.Disk.Restore(disk)
	p.Start()
	return a
}

func TestMemberOfAnotherCatalogIsIgnored(t *testing.T) {
	for name, disk := range map[string]world.Image{
		"whole":                                foreignDisk(t, true),
		"with a damaged table":                 foreignDisk(t, true, loseTable),
		"of an earlier release":                foreignDisk(t, true, asEarlierRelease),
		"of an earlier release, with no table": foreignDisk(t, false, asEarlierRelease),
	} {
		t.Run(name, func(t *testing.T) {
			c := runningCluster(t, 3)
			good := []*world.Process{c.processes[0], c.processes[2]}
			c.processes[1].Crash(true)
			c.awaitProgress(good...)
			foreign := c.startAloof("b", []loop.Addr{"a", "b", "c"}, disk)
			if foreign.identity.founding == 0 {
				t.Error("it starts without knowing its own catalog")
			}
			c.w.Run(20 * time.Second)
			c.awaitProgress(good...)
			if status := foreign.Status(); foreign.node != nil || c.copies > 0 || foreign.damage() == nil && !strings.Contains(status.Trouble, "different catalogs") {
				t.Errorf("%d tables were copied, and its status is %+v", c.copies, status)
			}
		})
	}
}

func TestMemberOfAnotherCatalogIsNotAdded(t *testing.T) {
	c := runningCluster(t, 3)
	c.startAloof("x", []loop.Addr{"a", "b", "x"}, foreignDisk(t, true))
	// This one is empty, but would found a catalog with the two that it lists.
	c.add("y", []loop.Addr{"u", "v", "y"})
	for addr, want := range map[loop.Addr]string{"x": "holds another catalog", "y": "the present members"} {
		if err := c.replace("c", addr); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("adding %s gave %v", addr, err)
		}
	}
	c.expectMembers("a", "b", "c")
}

func (c *cluster) expectMembers(want ...loop.Addr) {
	c.Helper()
	var leader *world.Process
	c.await("a leader", func() bool { leader, _ = c.roles(); return leader != nil })
	if got := machineOf(leader).Status().Members; !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		c.Fatalf("the members are %v, want %v", got, want)
	}
}

func TestEmptyMemberBetweenTwoCatalogsJoinsNeither(t *testing.T) {
	c := runningCluster(t, 3)
	c.processes[1].Crash(true)
	c.startAloof("b", []loop.Addr{"a", "b", "c"}, foreignDisk(t, true))
	restartWith(c.processes[2], world.Image{})
	c.w.Run(10 * time.Second)
	if m := machineOf(c.processes[2]); m.node != nil || !strings.Contains(m.Status().Trouble, "different catalogs") {
		t.Fatalf("%+v", m.Status())
	}
}

func TestOnlyTableIsKeptWhileItCannotBeRead(t *testing.T) {
	c := runningCluster(t, 3)
	backup := backupOf(t, c)
	for _, p := range c.processes {
		p.Crash(true)
		p.Disk.Restore(world.Image{})
	}
	c.editDisk(c.processes[0], func(fs vfs.FS) error {
		if err := restore(fs, backup); err != nil {
			return err
		}
		names, err := fs.List("catalog/table-1")
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				err = errors.Join(err, fs.Rename("catalog/table-1/"+name, "catalog/"+name))
			}
		}
		dir, dirErr := fs.OpenDir("catalog/table-1")
		return errors.Join(err, dirErr, dir.Sync(), dir.Close())
	})
	for _, p := range c.processes {
		p.Start()
	}
	c.w.Run(10 * time.Second)
	if leader, _ := c.roles(); leader != nil {
		t.Fatal("the members founded a new catalog")
	}
}

func TestUnmarkedTableStaysUntilItsCopyIsWhole(t *testing.T) {
	c := runningCluster(t, 3)
	p := c.processes[0]
	c.await("a trim", func() bool { return machineOf(p).First() > 100 })
	c.w.Run(time.Second) // until the trim is durable
	c.editDisk(p, loseTable)
	mend := c.w.Split(one(p), c.processes)
	p.Start()
	c.w.Run(time.Second)
	if names, err := p.Disk.Files().List("catalog/table-1"); !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		t.Fatalf("the table's folder holds %v (%v)", names, err)
	}
	mend()
	c.awaitProgress(c.processes...)
}
