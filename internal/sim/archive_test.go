package sim

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/operator"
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

func (c *cluster) openArchive(store objects.Store, random *rand.Rand) archive.Archive {
	a := archive.New(store)
	a.Now, a.Random = func() time.Time { return time.Unix(1e9, 0).Add(c.w.Now() * calendarSpeed) }, random.Uint64
	return a
}

func (c *cluster) memberArchive(env loop.Env, self loop.Addr) archiving.Location {
	if !c.shape.Archived {
		return archiving.Location{}
	}
	return archiving.Location{
		URL: "bucket", Archive: c.openArchive(mount{c.bucket, self}, env.Rand()), Credential: archiveCredential, History: c.shape.History, Context: context.Background(),
	}
}

func (c *cluster) nodeArchive(env loop.Env) archival.Location {
	return archival.Location{Context: context.Background(), Archive: new(c.openArchive(c.bucket, env.Rand()))}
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
	c.repeat(w.Millis(4000, 60000), func() { c.orders = append(c.orders, operator.Command{Verb: operator.SnapshotArchive}) })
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
		restore := admin.ArchiveRestore{Archive: c.openArchive(c.bucket, env.Rand()), Credentials: []*archive.Key{archiveCredential}, NodesStopped: true, Out: io.Discard}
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

// stillArchived returns a cluster with an archive, and no operator of its own.
func stillArchived(t *testing.T, w *world.World, nodes int, refused string) *cluster {
	s := randomShape(w)
	c := newCluster(t, w, shape{Format: s.Format, Members: 3, Nodes: nodes, Retention: 16 << 10, Pace: 300 * time.Millisecond, Archived: true, History: 1000 * 24 * time.Hour})
	c.bucket.refused = refused
	c.await("the first answer", func() bool { return c.status.Map != nil && c.tally.atOnce > 0 })
	return c
}

// snapshot waits for a copy of the entries that began after this moment.
func (c *cluster) snapshot() {
	for range 2 {
		last := c.status.Archive.IndexCopied
		c.orders = append(c.orders, operator.Command{Verb: operator.SnapshotArchive})
		c.await("a copy", func() bool { return c.status.Archive.IndexCopied.After(last) })
	}
}

// forgetFedChanges restarts the members. They feed nodes from memory long after their log is trimmed, and then only since their last flush.
func (c *cluster) forgetFedChanges() {
	crash(c.members...)
	start(c.members...)
}

func TestAnAddedGroupIsRefilledFromTheLogAlone(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, string(archive.IndexCopy))
		c.startSpares()
		w.Run(5 * time.Second)
		c.give(operator.Command{Verb: operator.AddGroups, Count: 1})
		c.await("the move", func() bool { return !c.status.Moving })
		w.Run(2 * time.Second) // for the former owners to drop their shards
		c.keepCheckingArchive()
		wipe(c.groupNodes(1)...)
		start(c.groupNodes(1)...)
		c.awaitRecovery()
	})
}

// cutEntries damages every archived page of entries, and the log before the newest copy, which could take their place.
func (c *cluster) cutEntries() (sound map[string][]byte) {
	sound = maps.Clone(c.bucket.objects)
	a, tail, err := c.soundArchive()
	newest, copyErr := a.NewestCopy(context.Background(), archive.IndexCopy, tail.Attachment)
	if err := errors.Join(err, copyErr); err != nil {
		c.Fatal(err)
	}
	needed := archive.Segment{Number: newest.Folder.FirstSegment()}.Name()
	maps.DeleteFunc(sound, func(name string, _ []byte) bool {
		return !strings.Contains(name, "/slots-") && (name < "log/" || name >= needed)
	})
	for name, data := range sound {
		c.bucket.objects[name] = data[:len(data)-1]
	}
	return sound
}

func TestARefillThatANewCopyOvertakesEndsFromTheGroup(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, "")
		w.Run(2 * time.Second)
		c.snapshot()
		sound, late := c.cutEntries(), c.nodes[0]
		c.restoreFromArchive(c.nodes...)
		w.Run(15 * time.Second)
		if s := c.nodeStatus(late); !strings.Contains(s.Trouble, "archive") {
			t.Fatalf("%+v", s)
		}
		thaw := late.Freeze()
		maps.Copy(c.bucket.objects, sound)
		w.Run(15 * time.Second)
		crash(c.workers...)
		w.Run(time.Minute) // for new copies, and for the members to flush their tables
		c.forgetFedChanges()
		thaw()
		start(c.workers...)
		c.awaitRecovery()
	})
}

func TestNodesGiveUpTheirSlotsOnlyForASoundCopy(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, "")
		w.Run(time.Second)
		var images []world.Image
		for _, p := range c.nodes {
			images = append(images, p.Disk.Image())
		}
		w.Run(3 * time.Second)
		c.snapshot()
		crash(c.nodes...)
		c.forgetFedChanges()
		crash(c.workers...)
		sound := c.cutEntries()
		for i, p := range c.nodes {
			p.Disk.Restore(images[i])
			p.Start()
		}
		w.Run(20 * time.Second)
		for _, p := range c.nodes {
			if s := c.nodeStatus(p); !s.Complete || !strings.Contains(s.Trouble, "is cut short") {
				t.Fatalf("%+v", s)
			}
		}
		maps.Copy(c.bucket.objects, sound)
		start(c.workers...)
		c.awaitRecovery()
	})
}

// fork replaces the archived log since the newest copy with one that was written by another leader.
func (c *cluster) fork() (sound map[string][]byte) {
	ctx, other := context.Background(), &bucket{objects: maps.Clone(c.bucket.objects)}
	a, tail, err := c.soundArchive()
	newest, copyErr := a.NewestCopy(ctx, archive.IndexCopy, tail.Attachment)
	var segments []archive.Segment
	sound = map[string][]byte{}
	for s, readErr := range a.Segments(ctx, newest.Folder.FirstSegment(), tail.Number) {
		segments, sound[s.Name()], err = append(segments, s), other.objects[s.Name()], errors.Join(err, readErr)
		delete(other.objects, s.Name())
	}
	forked, unlockErr := c.openArchive(other, c.w.Rand).Unlock(ctx, archiveCredential)
	w, resumeErr := forked.Resume(ctx, archive.Attachment{ID: tail.Attachment, Writer: tail.Writer})
	for _, s := range segments {
		for _, e := range s.Entries {
			if e.Change != nil {
				e.Change.Epoch += 2
			}
		}
		err = errors.Join(err, w.Append(ctx, s.Entries))
	}
	if err := errors.Join(err, copyErr, unlockErr, resumeErr); err != nil {
		c.Fatal(err)
	}
	maps.Copy(c.bucket.objects, other.objects)
	return sound
}

func TestARefillTakesNothingFromAForkedLog(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 6, "")
		c.snapshot()
		lost, others := c.groupNodes(0), c.groupNodes(1)
		c.bucket.refused = string(archive.IndexCopy)
		w.Run(3 * time.Second)
		crash(c.workers...)
		c.forgetFedChanges()
		w.Run(8 * time.Second)
		wipe(lost...)
		sound := c.fork()
		start(lost...)
		w.Run(20 * time.Second)
		if s := c.nodeStatus(lost[0]); s.Foreign || !strings.Contains(s.Trouble, "another history") || !c.nodeStatus(others[0]).Leased {
			t.Fatalf("%+v\n%s", s, c.status.Stalled)
		}
		maps.Copy(c.bucket.objects, sound)
		start(c.workers...)
		c.awaitRecovery()
	})
}

func TestGroupsAreLostWhileShardsMove(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 6, "")
		c.keepCheckingArchive()
		c.repeat(w.Millis(3000, 60000), func() { c.orders = append(c.orders, operator.Command{Verb: operator.SnapshotArchive}) })
		c.startSpares()
		w.Run(5 * time.Second)
		for _, order := range []operator.Command{{Verb: operator.AddGroups, Count: 1}, {Verb: operator.DrainGroup, Group: 1}} {
			c.give(order)
			w.Run(w.Upto(4 * time.Second))
			lost := c.groupNodes(w.Rand.IntN(len(c.status.Map.Groups)))
			if w.Chance(0.5) {
				c.restoreFromArchive(world.Pick(w, [][]*world.Process{nil, lost, c.nodes})...)
			} else {
				c.forgetFedChanges()
				wipe(lost...)
				start(lost...)
			}
			c.await("the move", func() bool { return !c.status.Moving && c.allReady() })
		}
		c.awaitRecovery()
	})
}

func TestANewGroupIsLostWithTheCatalogJustAfterItsHandOver(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, "")
		c.startSpares()
		w.Run(5 * time.Second)
		crash(c.workers...)
		c.orders = append(c.orders, operator.Command{Verb: operator.AddGroups, Count: 1})
		if !w.RunUntil(recoveryTimeout, func() bool { return c.newestState().PublishedMap().Owns(2) }) {
			t.Fatal("no hand-over")
		}
		w.Run(20 * time.Millisecond) // The nodes have heard of its publication, and the archive has not.
		crash(c.members...)
		w.Run(world.Pick(w, []time.Duration{0, 10 * time.Second})) // They may have flushed it.
		c.restoreFromArchive(c.nodes[3:]...)
		c.awaitRecovery()
	})
}

func TestARefillEndsInAQuietCluster(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, string(archive.IndexCopy))
		c.awaitAcknowledged()
		w.Run(3 * time.Second)
		crash(c.workers...)
		c.workers = nil
		c.restoreFromArchive(c.nodes...)
		w.Run(10 * time.Second)
		if !c.allReady() || slices.ContainsFunc(c.status.Nodes, func(n control.NodeStatus) bool { return n.Trouble != "" }) {
			t.Fatalf("%+v", c.status.Nodes)
		}
	})
}

// The archive gets a publication up to a second after its changes. Group 1 is not served again.
func TestAnAcknowledgementOutlastsARestoreThatLacksItsPublication(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 9, "")
		w.Run(5 * time.Second)
		before := c.seenAcknowledged
		if !w.RunUntil(recoveryTimeout, func() bool {
			return c.seenAcknowledged > before && c.seenAcknowledged >= c.history.newest
		}) {
			t.Fatal("no acknowledgement")
		}
		acknowledged, lost := c.seenAcknowledged, c.groupNodes(0)
		c.restoreFromArchive()
		crash(lost...)
		c.await("the restored catalog to publish", func() bool { return c.newestState().Published >= acknowledged })
		if now := c.newestState().Acknowledged(); now < acknowledged {
			t.Fatalf("position %d was acknowledged, and now only %d is", acknowledged, now)
		}
	})
}
