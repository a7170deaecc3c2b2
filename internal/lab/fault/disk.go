package fault

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

func diskFaults() []Scenario {
	keepers := []victim{aNode, aFollower, theLeader}
	return slices.Concat(
		against("wipe", "kill %s, and start it with an empty disk", wipe, aNode, aWorker, aFollower, theLeader),
		against("roll-back", "kill %s, and start it with an earlier copy of its disk", rollBack, keepers...),
		against("tear", "kill %s, and garble the ends of the files that it wrote last", tear, keepers...),
		against("flip", "flip bits in the files of %s while it runs, and restart it later", damage((*trial).flip), keepers...),
		against("smear", "zero a quarter of each file of %s while it runs, and restart it later", damage((*trial).smear), aNode, aFollower),
		against("fill", "leave %s no disk space for a while", func(t *trial, p *local.Process) {
			t.fill(t.endure, p)
		}, aNode, aWorker, aFollower, theLeader),
		[]Scenario{
			{Name: "fill-group", About: "leave a whole group no disk space: lookups go on", Seamless: true, run: func(t *trial) {
				t.fill(t.endureFullDisks, t.groupOfAny()...)
			}},
			{Name: "fill-catalog", About: "leave every member no disk space: lookups go on", run: func(t *trial) {
				t.fill(t.endureFullDisks, t.cluster.Role(catalog)...)
			}},
			{Name: "roll-back-quorum", About: "roll back the leader while one member lags: nothing acknowledged is lost", run: rollBackQuorum},
			{Name: "tear-everything", About: "kill every process, and tear the files of a member and of a node in each group", run: func(t *trial) {
				torn := []*local.Process{t.leader()}
				for _, g := range t.status().Map.Groups {
					torn = append(torn, pick(t, t.nodesOf(g)))
				}
				t.kill(t.cluster.Processes...)
				for _, p := range torn {
					tear(t, p)
				}
			}},
			{Name: "wrong-disk", About: "start a node on a copy of the disk of one in another group", Seamless: true, run: wrongDisk},
			{Name: "source-dies", About: "leave a node behind the trimmed log, and kill its sources while it copies", run: sourceDies},
		},
	)
}

func wipe(t *trial, p *local.Process) {
	t.kill(p)
	t.note("empty the disk of %s", p.Name)
	t.must(os.RemoveAll(p.Dir))
}

// snapshot freezes from and copies its files, as it sees them. It returns a function
// that kills to and puts the copy in the place of its files.
func (t *trial) snapshot(from, to *local.Process) (restore func()) {
	t.note("copy the disk of %s", from.Name)
	saved := to.Dir + ".copy"
	from.Freeze()
	t.within(from.Name+" stands still", func(context.Context) error {
		return errors.Join(frozen(from), os.RemoveAll(saved), os.CopyFS(saved, os.DirFS(seenBy(from))))
	})
	return func() {
		t.kill(to)
		if t.ctx.Err() == nil {
			t.note("give %s the copy of the disk of %s", to.Name, from.Name)
			t.must(errors.Join(os.RemoveAll(to.Dir), os.Rename(saved, to.Dir)))
		}
	}
}

// seenBy returns a path to p's folder that goes through p's own mounts.
func seenBy(p *local.Process) string { return fmt.Sprintf("/proc/%d/root%s", p.PID(), p.Dir) }

func rollBack(t *trial, p *local.Process) {
	restore := t.snapshot(p, p)
	p.Thaw()
	t.endure()
	restore()
}

// rollBackQuorum leaves a minority as the only holders of what was acknowledged last,
// and keeps them away. The others are a majority, and must not act as one.
func rollBackQuorum(t *trial) {
	leader := t.leader()
	others := without(t.cluster.Role(catalog), leader)
	lagging, holders := others[:len(others)/2], others[len(others)/2:]
	t.kill(lagging...)
	restore := t.snapshot(leader, leader)
	leader.Thaw()
	t.endure()
	for _, p := range holders {
		t.freeze(p)
	}
	restore()
	t.restart(leader)
	for _, p := range lagging {
		t.restart(p)
	}
	t.hold(2 * pastLease)
}

// A file is one of a process's, that is not empty.
type file struct {
	path string
	fs.FileInfo
}

func (t *trial) files(p *local.Process) (files []file) {
	t.must(filepath.Walk(p.Dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, file{path, info})
		}
		return ignoreGone(err)
	}))
	return files
}

// ignoreGone allows for a running process's deleting its files.
func ignoreGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// edit changes size bytes of f, at an offset.
func (t *trial) edit(f file, offset, size int64, change func([]byte)) {
	opened, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if err != nil {
		t.must(ignoreGone(err))
		return
	}
	defer opened.Close()
	data := make([]byte, size)
	if _, err = opened.ReadAt(data, offset); err == nil {
		change(data)
		_, err = opened.WriteAt(data, offset)
	}
	t.must(err)
}

// tear does not spare what was synced, as a disk that lies about syncing would not.
func tear(t *trial, p *local.Process) {
	t.kill(p)
	files := t.files(p)
	slices.SortFunc(files, func(a, b file) int { return b.ModTime().Compare(a.ModTime()) })
	for _, f := range files[:min(len(files), 2)] {
		size := 1 + t.rng.Int64N(min(f.Size(), 64<<10))
		t.note("tear the last %d bytes of %s", size, f.path)
		t.edit(f, f.Size()-size, size, func(data []byte) { clear(data[:(size+1)/2]) })
		t.must(os.Truncate(f.path, f.Size()-t.rng.Int64N(size/2+1)))
	}
}

// flip changes one bit in every 64 KiB, so that some are sure to be in data that is in use.
func (t *trial) flip(f file) {
	t.note("flip bits in %s", f.path)
	for start := int64(0); start < f.Size(); start += 64 << 10 {
		offset := start + t.rng.Int64N(min(f.Size()-start, 64<<10))
		t.edit(f, offset, 1, func(data []byte) { data[0] ^= 1 << t.rng.IntN(8) })
	}
}

func (t *trial) smear(f file) {
	t.note("zero a quarter of %s", f.path)
	t.edit(f, f.Size()/2, f.Size()/4, func(data []byte) { clear(data) })
}

// damage harms every file of a running process. A node must find and repair that by itself.
func damage(harm func(*trial, file)) func(*trial, *local.Process) {
	return func(t *trial, p *local.Process) {
		foundBefore, _ := t.metric(t.ctx, p, corruptions) // only a node has it
		for _, f := range t.files(p) {
			harm(t, f)
		}
		t.endure()
		if p.Role == node {
			t.await(p.Name+" has found and repaired damage", t.metricPasses(p, corruptions, foundBefore), p.WaitReady, t.settled)
			t.expectWhole(p)
		}
		t.kill(p) // so that nothing comes from a cache
	}
}

// wrongDisk lets the node either refuse to start or start afresh.
func wrongDisk(t *trial) {
	t.needTwoGroups()
	group := t.groupOfAny()
	p, other := pick(t, group), pick(t, without(t.cluster.Role(node), group...))
	restore := t.snapshot(other, p)
	other.Thaw()
	restore()
	t.restart(p)
	t.down[p] = true
	t.endure()
	if p.PID() == 0 {
		wipe(t, p)
	}
	t.expectWhole(p)
}

// expectWhole requires that, after recovery, p alone of its group can answer for the base
// load. That is no part of the fault: it may well overload one node.
func (t *trial) expectWhole(p *local.Process) {
	hashes := make([]synth.Hash, min(t.Hashes, 20_000))
	for i := range hashes {
		hashes[i] = synth.Hash(t.rng.Uint64N(t.Hashes))
	}
	t.afterwards = append(t.afterwards, func() {
		t.sweep(p, hashes) // which meets any damage that the scrub has not yet
		t.await(p.Name+" is whole", p.WaitReady, t.ingesting, t.settled)
		t.stop(without(t.groupOf(p), p)...)
		t.sweep(p, hashes)
		t.recover()
	})
}

func sourceDies(t *trial) {
	t.reconfigure("--log-retention", "1")
	group := t.groupOfAny()
	p := pick(t, group)
	sources := without(group, p)
	t.kill(p)
	reached := t.status().Committed
	t.endure()
	t.trimLogPast(reached)
	t.restart(p)
	t.await(p.Name+" has copied a part", t.metricPasses(p, copiedBytes, 1<<20))
	t.kill(sources...)
	t.restart(pick(t, sources))
	t.endure()
	t.expectWhole(p)
}

// trimLogPast returns once no member can feed a process that stands at a position. The members need a short retention.
func (t *trial) trimLogPast(reached index.Position) {
	t.await("the log has been trimmed", t.metricPasses(t.leader(), logFirst, float64(reached)+100))
	t.roll(t.cluster.Role(catalog)) // or they would feed it from memory
}

// smallDisk is a shell script that runs a command with a copy of a folder in memory,
// in the folder's place. Under unshare, only that process sees the mount, which ends with it.
const smallDisk = `cd "$0" && size=$(($(du -sk . | cut -f1) * 2 + 262144)) &&
mount -t tmpfs -o size=${size}k tmpfs "$0" && cp -R ./. "$0" && exec "$@"`

// fill moves each process to a small disk, and keeps that full while during runs.
func (t *trial) fill(during func(), processes ...*local.Process) {
	prefix := []string{"unshare", "--user", "--map-root-user", "--mount"}
	if output, err := exec.Command(prefix[0], append(prefix[1:], "true")...).CombinedOutput(); err != nil {
		t.fail(fmt.Errorf("a small disk needs user namespaces: %w: %s", err, output))
	}
	for _, p := range processes {
		argv := p.Argv
		t.stop(p)
		p.Argv = slices.Concat(prefix, []string{"sh", "-c", smallDisk, p.Dir}, argv)
		t.restart(p)
		p.Argv = argv
		t.await(p.Name+" is ready on a small disk", p.WaitReady, t.ingesting)
		t.afterwards = append(t.afterwards, func() {
			t.snapshot(p, p)()
			t.recover()
		})
	}
	if t.ctx.Err() != nil {
		return
	}

	t.note("fill the disks of %s", names(processes))
	filling, stop := context.WithCancel(t.ctx)
	var fillers sync.WaitGroup
	for _, p := range processes {
		fillers.Go(func() { t.must(keepFull(filling, seenBy(p))) })
	}
	during()
	stop()
	fillers.Wait()
}

// keepFull takes all free space in dir, also what becomes free, until ctx ends.
func keepFull(ctx context.Context, dir string) error {
	ballast, err := os.CreateTemp(dir, "ballast")
	if err != nil {
		return err
	}
	defer ballast.Close()
	if err := os.Remove(ballast.Name()); err != nil {
		return err
	}
	for block := make([]byte, 1<<20); ctx.Err() == nil; {
		if _, err := ballast.Write(block); errors.Is(err, syscall.ENOSPC) {
			time.Sleep(time.Millisecond)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) endureFullDisks() {
	t.hold(2 * pastLease)
	t.await("lookups are answered", t.answering(t.anyNode))
	t.await("the status says why ingestion has stopped", t.statusMeets(func(s control.Status) bool { return s.Stalled != "" }))
	t.note("it says: %s", t.status().Stalled)
}
