package sim

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// calendarSpeed makes a day of the archive's pass in 2 s, so that a run sees copies made and expired.
const calendarSpeed = 24 * 3600 / 2

var archiveCredential = &archive.Key{1}

func (c *cluster) openArchive(store *bucket, random *rand.Rand) archive.Archive {
	a := archive.New(store)
	a.Now, a.Random = func() time.Time { return time.Unix(1e9, 0).Add(c.w.Now() * calendarSpeed) }, random.Uint64
	return a
}

func (c *cluster) memberArchive(env loop.Env) archiving.Location {
	if !c.shape.Archived {
		return archiving.Location{}
	}
	return archiving.Location{
		URL: "bucket", Archive: c.openArchive(c.bucket, env.Rand()), Credential: archiveCredential, History: c.shape.History, Context: context.Background(),
	}
}

func (c *cluster) nodeArchive(env loop.Env) archival.Location {
	return archival.Location{Context: context.Background(), Open: func(string) (archive.Archive, error) { return c.openArchive(c.bucket, env.Rand()), nil }}
}

// soundArchive returns the archive as a restore would find it once the store works, and the end of its log.
func (c *cluster) soundArchive() (archive.Archive, archive.Segment, error) {
	a, err := c.openArchive(&bucket{objects: c.bucket.objects}, c.w.Rand).Unlock(context.Background(), archiveCredential)
	if err != nil {
		return a, archive.Segment{}, err
	}
	tail, err := a.Tail(context.Background())
	return a, tail, err
}

// keepCheckingArchive fails the test once the archive alone could not bring back all that is published.
func (c *cluster) keepCheckingArchive() {
	c.w.After(c.w.Upto(time.Second), func() {
		defer c.keepCheckingArchive()
		a, tail, err := c.soundArchive()
		for _, kind := range []archive.CopyKind{archive.TableCopy, archive.IndexCopy} {
			if err == nil {
				_, err = a.Verify(context.Background(), kind, tail)
			}
		}
		if published := uint64(c.published()); published > 0 && (err != nil || tail.Through() < published) {
			c.Fatalf("UNRECOVERABLE at %v: position %d is published, and the archive ends at %d: %v\nshape: %+v", c.w.Now(), published, tail.Through(), err, c.shape)
		}
	})
}

// archivedCluster returns one whose members keep little log, and whose operator asks for a copy now and then.
func archivedCluster(t *testing.T, w *world.World) *cluster {
	s := randomShape(w)
	s.Archived, s.History, s.Twin, s.Retention, s.Pace = true, world.Pick(w, []time.Duration{0, 72 * time.Hour}), false, 16<<10, 300*time.Millisecond
	c := newCluster(t, w, s)
	c.keepCheckingArchive()
	c.await("the first answer", func() bool { return c.status.Map != nil && c.tally.atOnce > 0 })
	c.repeat(w.Millis(4000, 60000), func() { c.orders = append(c.orders, control.Order{SnapshotArchive: new(uint64)}) })
	return c
}

// weather deals faults to the processes and to the store.
func (c *cluster) weather(d time.Duration) {
	over := false
	c.repeat(3*time.Second, func() {
		if c.bucket.fault = bucketSound; !over && c.w.Chance(0.25) {
			c.bucket.fault = world.Pick(c.w, []bucketFault{bucketAway, bucketFull, bucketUnsure})
		}
	})
	c.chaos().Run(d, c.Failed)
	over, c.bucket.fault = true, bucketSound
}

func wipe(processes ...*world.Process) {
	for _, p := range processes {
		p.Crash(false)
		p.Disk.Restore(world.Image{})
	}
}

func runLostGroups(t *testing.T, w *world.World) {
	c := archivedCluster(t, w)
	for range 3 {
		c.weather(w.Upto(8 * time.Second))
		m := c.newestState().Shards
		group := world.Pick(w, m.Groups)
		lost := slices.DeleteFunc(slices.Clone(c.nodes), func(p *world.Process) bool { return m.GroupOf(string(p.Addr)) != group.ID })
		wipe(lost...)
		w.Run(w.Upto(w.Millis(10, 3000)))
		start(lost...)
	}
	c.awaitRecovery()
}

func TestLostGroupsAreRefilledFromTheArchiveAmidFaults(t *testing.T) {
	world.ForSeeds(t, 4, runLostGroups)
}

func TestASeedWithAnArchiveReplays(t *testing.T) { world.ForSeeds(t, 1, world.Twice(runLostGroups)) }

// restoreFromArchive loses the catalog, and starts every process again.
func (c *cluster) restoreFromArchive(alsoLost ...*world.Process) {
	// The checker knows only one history, so no step may be lost. Unpublished ones are in the archive too.
	if !c.w.RunUntil(recoveryTimeout, func() bool { _, tail, _ := c.soundArchive(); return tail.Through() >= uint64(c.history.newest) }) {
		c.Fatal("the archive does not catch up")
	}
	crash(append(c.servers(), c.operator)...)
	wipe(alsoLost...)
	c.w.Run(11 * time.Second) // for messages that were held up
	var err error
	restorer := c.w.Add("restorer", auth.Admin, func(env loop.Env, fs vfs.FS, _ *slog.Logger) (world.Program, error) {
		restore := admin.ArchiveRestore{Archive: c.openArchive(c.bucket, env.Rand()), Credentials: []*archive.Key{archiveCredential}, Out: io.Discard}
		_, err = restore.Run(context.Background(), fs, "catalog")
		return nil, errors.Join(err, context.Canceled)
	})
	if restorer.Start(); err != nil {
		c.Fatal(err)
	}
	c.startMembersFrom(restorer.Disk.Image())
	start(append(c.servers(), c.operator)...)
	c.awaitMembers()
}

func TestTheCatalogOrEverythingIsRestoredFromTheArchiveAmidFaults(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c := archivedCluster(t, w)
		c.weather(w.Upto(15 * time.Second))
		c.restoreFromArchive(world.Pick(w, [][]*world.Process{nil, c.nodes, c.servers()})...)
		c.weather(w.Upto(8 * time.Second))
		c.awaitRecovery()
	})
}
