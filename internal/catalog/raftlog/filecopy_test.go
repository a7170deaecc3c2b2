package raftlog

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/catalog/raftlog/filespb"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// emptiedCluster returns a cluster of five that may copy files, in which one member has just lost its disk.
func emptiedCluster(t *testing.T) (c *cluster, source, empty *world.Process) {
	c = runningCluster(t, 5)
	c.byFiles, c.cacheSize = true, 1<<16
	source, followers := c.roles()
	c.wipeAfterATrim(followers[0])
	return c, source, followers[0]
}

func (c *cluster) awaitChunks(p *world.Process, n uint64) *tableCopy {
	c.Helper()
	m := machineOf(p)
	c.await("some chunks", func() bool { return m.copying != nil && m.copying.files != nil && m.copying.files.written >= n })
	return m.copying
}

// foldersOf lists the tables and checkpoints on a member's disk.
func foldersOf(p *world.Process) (folders []string) {
	m := machineOf(p)
	numbers, err := m.tables.list()
	must(err)
	for _, number := range numbers {
		names, err := m.cfg.FS.List(m.tables.path(number))
		must(err)
		folders = append(folders, m.tables.path(number))
		folders = append(folders, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, checkpointPrefix) })...)
	}
	return folders
}

func (c *cluster) expectNoLeftovers() {
	c.Helper()
	c.w.Run(2 * copyTimeout)
	for _, p := range c.processes {
		if folders := foldersOf(p); len(folders) != 1 {
			c.Errorf("%s has %v", p.Addr, folders)
		}
	}
}

func TestACopyByFilesComesWithItsFilter(t *testing.T) {
	c, _, empty := emptiedCluster(t)
	c.awaitChunks(empty, 1)
	c.await("the copy", func() bool { return c.copies == 1 })
	if machineOf(empty).tables.current.Load().filters.inUse.Load() == nil {
		t.Error("the new table has no filter")
	}
	checkFilter(t, machineOf(empty).tables)
	c.awaitProgress(c.processes...)
	c.expectNoLeftovers()
}

func TestNoFilesAreSentBeforeTheVersionRises(t *testing.T) {
	c, source, empty := emptiedCluster(t)
	c.byFiles = false
	m := machineOf(empty)
	c.await("some pages", func() bool { return m.copying != nil && m.copying.want.first != nil })
	c.byFiles = true // and a copy ends as it began
	c.await("the copy", func() bool {
		if len(foldersOf(source)) > 1 {
			t.Fatal("the source made a checkpoint")
		}
		return c.copies == 1
	})
	c.awaitProgress(c.processes...)
}

func TestACopyByFilesSurvivesAPowerCutAtEitherEnd(t *testing.T) {
	for _, ofSource := range []bool{false, true} {
		for chunks, last := uint64(0), false; !last; chunks += 3 {
			c, source, empty := emptiedCluster(t)
			files := c.awaitChunks(empty, 0).files
			last = chunks >= files.chunks
			c.awaitChunks(empty, min(chunks, files.chunks))
			victim := map[bool]*world.Process{false: empty, true: source}[ofSource]
			victim.Crash(true)
			victim.Start()
			c.awaitProgress(c.processes...)
			if last {
				c.expectNoLeftovers()
			}
		}
	}
}

func TestACopyByFilesIsDurableOnceInstalled(t *testing.T) {
	c, _, empty := emptiedCluster(t)
	c.await("the copy", func() bool { return c.copies == 1 })
	applied := machineOf(empty).applier.applied.index
	empty.Crash(true)
	empty.Start()
	if m := machineOf(empty); m == nil || m.damage() != nil || m.applier.applied.index < applied {
		t.Fatalf("the copy is lost: %v", empty.Err)
	}
	c.awaitProgress(c.processes...)
}

func TestASourcesDamagedFileIsNotCopiedButMended(t *testing.T) {
	c, source, empty := emptiedCluster(t)
	m := machineOf(source)
	m.scrub.busy = true // so that only the copy finds it
	c.await("a checkpoint", func() bool { return len(foldersOf(source)) > 1 })
	checkpoint := m.snapshotSessions[empty.Addr].checkpoint
	source.Disk.Flip(path.Join(checkpoint.dir, checkpoint.files[len(checkpoint.files)-5].name), func(int) int { return 100 })
	c.await("the source to know", func() bool { return m.tables.damage() != nil })
	if c.copies != 0 {
		t.Error("a damaged copy was installed")
	}
	c.awaitProgress(c.processes...)
}

func TestACopyThatDoesNotFitIsReportedAndTriedAgain(t *testing.T) {
	c, _, empty := emptiedCluster(t)
	empty.Disk.Cramped = dataSuffix
	c.await("the trouble", func() bool { return strings.Contains(machineOf(empty).Status().Trouble, "no space") })
	empty.Disk.Cramped = ""
	c.awaitProgress(c.processes...)
	c.expectNoLeftovers()
}

func TestACopyByFilesOutlastsLostMessages(t *testing.T) {
	c, _, empty := emptiedCluster(t)
	first := c.awaitChunks(empty, 0)
	c.w.Weather.Loss = 0.3
	c.await("the end of the copy", func() bool { return machineOf(empty).copying != first })
	if c.w.Weather.Loss = 0; !first.installing {
		t.Error("the copy was given up")
	}
	c.awaitProgress(c.processes...)
}

func TestAChunkWritesOnlyPebblesFiles(t *testing.T) {
	tables := openFiltered(t, 0)
	for _, name := range []string{completeFile, filterFile, "../1.sst", "marker.a/../../b", "1.sst\n", ""} {
		if _, err := tables.takeChunk(&incomingFolder{}, chunk{Chunk: &filespb.Chunk{File: name}}); err == nil {
			t.Errorf("%q was written", name)
		}
	}
}

func runChaosWithFiles(t *testing.T, w *world.World) {
	c := newCluster(t, w, world.Pick(w, []int{3, 5}))
	c.cacheSize = int64(w.Rand.IntN(2)) << 16
	w.After(w.Upto(15*time.Second), func() { c.byFiles = true })
	disturb(c)
}

func TestRandomFaultsWithCopiesByFiles(t *testing.T) { world.ForSeeds(t, 15, runChaosWithFiles) }

func TestSeedReplaysWithCopiesByFiles(t *testing.T) {
	world.ForSeeds(t, 5, world.Twice(func(t *testing.T, w *world.World) {
		c := newCluster(t, w, 3)
		c.byFiles = true
		disturb(c)
	}))
}

func TestACopyThatTheLogHasOvertakenIsNotInstalled(t *testing.T) {
	c := runningCluster(t, 3)
	c.byFiles, c.idle = true, true
	c.w.Run(time.Second)
	leader, followers := c.roles()
	m := machineOf(followers[0])
	m.startCopy(m.peer(leader.Addr), 0)
	slow := c.awaitChunks(followers[0], 0)
	slow.files.checking++ // as if the last file took long to check
	c.awaitChunks(followers[0], slow.files.chunks)
	c.idle = false
	c.awaitProgress(c.processes...)
	slow.files.checking--
	m.advanceFiles(slow, nil)
	if c.awaitProgress(c.processes...); c.copies != 0 {
		t.Error("the member went back to an older table")
	}
	c.expectNoLeftovers()
}

func TestAMemberWhoseDiskHangsLetsGoOfItsSource(t *testing.T) {
	c, source, empty := emptiedCluster(t)
	hung := c.awaitChunks(empty, 1)
	empty.Slowness = 10_000 * time.Hour
	c.w.Run(2 * copyTimeout)
	if len(foldersOf(source)) == 1 {
		t.Fatal("a short stall has ended the copy")
	}
	hung.moved -= maxCopyTimeout
	c.await("the source to drop its checkpoint and trim its log", func() bool {
		return len(foldersOf(source)) == 1 && machineOf(source).First() > hung.index+1
	})
}

func TestOnlyADataFileCanBeReportedAsDamaged(t *testing.T) {
	c, source, empty := emptiedCluster(t)
	running, m := c.awaitChunks(empty, 1), machineOf(source)
	for _, file := range m.snapshotSessions[empty.Addr].checkpoint.files {
		machineOf(empty).sendRequest(running, &filespb.Request{Damaged: file.name})
	}
	if c.w.RunUntil(time.Second, func() bool { return m.tables.damage() != nil }) {
		t.Errorf("a sound table was given up: %v", m.tables.damage())
	}
}

// A checkpoint keeps the files that compactions have replaced.
func TestAFullSourceGivesUpACheckpointOnlyIfThatFreesSpace(t *testing.T) {
	c, source, empty := emptiedCluster(t)
	m := machineOf(source)
	c.awaitChunks(empty, 1).files.checking++ // so that the copy lasts
	session := m.snapshotSessions[empty.Addr]
	source.Disk.Full = true
	c.await("a refusal", func() bool { return m.writer.err != nil })
	if c.w.Run(2 * time.Second); m.snapshotSessions[empty.Addr] != session {
		t.Fatal("the copy was ended for nothing")
	}
	must(m.tables.current.Load().db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	if c.w.Run(2 * time.Second); len(foldersOf(source)) > 1 || m.servesFiles() {
		t.Errorf("the source has %v, or would make another checkpoint", foldersOf(source))
	}
}

// crampedFS has so many bytes free.
type crampedFS struct {
	vfs.FS
	free uint64
}

func (fs crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free}, nil
}

// Pebble would wait for space, and delete no file meanwhile.
func TestNoCheckpointIsBegunOnADiskThatIsNearlyFull(t *testing.T) {
	for free, fits := range map[uint64]bool{1 << 20: false, 1 << 30: true} {
		tables := openSaving(crampedFS{vfs.NewMem(), free}, 0)
		if err := tables.makeCheckpoint(&checkpoint{chunkSize: 1 << 20}); (err == nil) != fits {
			t.Errorf("with %d bytes free: %v", free, err)
		}
		must(tables.close())
	}
}

func TestTwoMembersCopyFilesAtOnce(t *testing.T) {
	c, source, first := emptiedCluster(t)
	_, followers := c.roles()
	c.awaitChunks(first, 1).files.checking++
	restartWith(followers[1], world.Image{})
	c.awaitChunks(followers[1], 1)
	if folders := foldersOf(source); len(folders) != 3 {
		t.Errorf("the source has %v", folders)
	}
	machineOf(first).copying.files.checking--
	machineOf(first).advanceFiles(machineOf(first).copying, nil)
	c.awaitProgress(c.processes...)
	c.expectNoLeftovers()
}

// The simulated disk never tears Pebble's folders, and cuts the power only between jobs.
func TestAPowerCutAtAnyCallLeavesTheOldTableOrTheCopy(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	var recording atomic.Bool
	var mu sync.Mutex
	var images []*vfs.MemFS
	source := openSaving(vfs.NewMem(), 0)
	receiver := openSaving(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if recording.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})), 8<<10)
	contents := func(t *tables) (keys string) {
		must(t.view(func(r *reader) { keys = keysOf(r, nil, nil) }))
		return keys
	}
	for _, tables := range []*tables{source, receiver} {
		defer tables.close()
		writeSome(tables, random, 200)
		tables.flush()
	}
	wanted, c := []string{contents(receiver), contents(source)}, &checkpoint{chunkSize: maxChunkSize}
	must(source.makeCheckpoint(c))
	recording.Store(true)
	folder := &incomingFolder{size: c.size}
	for _, file := range c.files {
		data := readAll(source.cfg.FS, path.Join(c.dir, file.name))
		check, err := receiver.takeChunk(folder, chunk{&filespb.Chunk{Number: file.firstChunk, File: file.name, EndsFile: true}, data})
		must(err)
		must(check())
	}
	must(receiver.installFolder(folder, 0))
	tendUntilRest(receiver)
	recording.Store(false)
	mu.Lock()
	defer mu.Unlock()
	for i, image := range images {
		restarted := openSaving(image, 8<<10)
		if err := restarted.damage(); err != nil {
			t.Fatalf("after call %d: %v", i, err)
		}
		if checkFilter(t, restarted); !slices.Contains(wanted, contents(restarted)) || i == len(images)-1 && contents(restarted) != wanted[1] {
			t.Errorf("after call %d, the table has other rows", i)
		}
		must(restarted.close())
	}
}
