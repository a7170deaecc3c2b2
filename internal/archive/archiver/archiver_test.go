package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	if !r.world.RunUntil(time.Minute, holds) {
		r.Fatal("still not so: ", what)
	}
}

func (r *rig) verify(a *Archiver) (v archive.Verified, err error) {
	r.Helper()
	done := false
	a.Verify(func(got archive.Verified, gotErr error) { v, err, done = got, gotErr, true })
	r.eventually("verified", func() bool { return done })
	return v, err
}

// A fakeCatalog has a log whose entries are their own positions, all in one term, and publishes only when told to.
type fakeCatalog struct {
	// change is that of every entry.
	change             *archivepb.Change
	term, joined       uint64
	applied, published atomic.Uint64
}

func (c *fakeCatalog) position() Position {
	published, applied := c.published.Load(), c.applied.Load()
	return Position{Applied: applied, Head: applied, Published: published, Joined: c.joined}
}

func (c *fakeCatalog) Read(first, last uint64, _ int) (entries []*archive.Entry, _ error) {
	for at := first; at <= min(last, first+2); at++ {
		entries = append(entries, &archive.Entry{Term: c.term, Data: fmt.Append(nil, at), Change: c.change})
	}
	return entries, nil
}

func (c *fakeCatalog) TermAt(uint64) (uint64, error) { return c.term, nil }

func (c *fakeCatalog) CopyTable(begin func(needsAfter, applied uint64) (io.Writer, error)) error {
	at := c.position()
	w, err := begin(at.Published, at.Applied)
	if err == nil {
		_, err = io.WriteString(w, "table")
	}
	return err
}

// A failingStore fails every write while failing is set: after storing it, as when the reply is lost, if lands is set too.
type failingStore struct {
	objects.Store
	failing, lands atomic.Bool
	// deleted is the last segment that was deleted while it was the newest.
	deleted atomic.Pointer[string]
}

func (s *failingStore) Delete(ctx context.Context, name string) error {
	if segments := must(s.List(ctx, "log/000000/000/")); len(segments) > 0 && name == segments[len(segments)-1] {
		s.deleted.Store(&name)
	}
	return s.Store.Delete(ctx, name)
}

var errAway = errors.New("the store is away")

func (s *failingStore) Create(ctx context.Context, name string, data []byte) error {
	if !s.failing.Load() {
		return s.Store.Create(ctx, name, data)
	}
	if s.lands.Load() {
		_ = s.Store.Create(ctx, name, data)
	}
	return errAway
}

type rig struct {
	*testing.T
	Config
	world   *world.World
	dir     string
	store   *failingStore
	catalog *fakeCatalog
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, world: world.New(1), dir: t.TempDir(), catalog: &fakeCatalog{term: 1, joined: 1}}
	r.store = &failingStore{Store: must(objects.Open(t.Context(), "file://"+r.dir))}
	r.Config = Config{
		History: func() time.Duration { return 0 },
		Env:     r.world.Env("member"), Archive: archive.New(r.store).OfCatalog(7, [32]byte{1}), Credential: &archive.Key{2},
		Attachment: archive.Attachment{ID: 1, Writer: 2}, Source: r.catalog,
		Changed: func() {}, Log: slog.New(slog.DiscardHandler), AppendTime: prometheus.ObserverFunc(func(float64) {}),
	}
	return r
}

func (r *rig) start() (a *Archiver, stop func()) {
	ctx, stop := context.WithCancel(r.Context())
	return Start(ctx, r.Config, r.catalog.position()), stop
}

// publish applies some entries, and publishes them once they are archived.
func (r *rig) publish(a *Archiver, entries uint64) {
	r.Helper()
	through := r.catalog.applied.Add(entries)
	a.Advance(r.catalog.position())
	r.eventually("archived", func() bool { p := a.Progress(); return p.Tail.Through() == through && p.Table.Manifest != nil })
	r.catalog.published.Store(through)
	a.Advance(r.catalog.position())
}

func (r *rig) awaitTrouble(a *Archiver, text string) {
	r.Helper()
	r.eventually(text, func() bool { return strings.Contains(fmt.Sprint(a.Progress().LogTrouble), text) })
}

func (r *rig) glob(pattern string) []string {
	return must(filepath.Glob(filepath.Join(r.dir, pattern)))
}

func TestEveryEntryIsArchivedOnceThroughFaultsAndElections(t *testing.T) {
	r := newRig(t)
	deposed, stop := r.start()
	r.publish(deposed, 5)
	for _, lands := range []bool{false, true} {
		r.store.lands.Store(lands)
		r.store.failing.Store(true)
		r.catalog.applied.Add(1)
		deposed.Advance(r.catalog.position())
		r.awaitTrouble(deposed, errAway.Error())
		if got := deposed.Progress().Tail.Through(); got != r.catalog.published.Load() {
			t.Fatalf("position %d counts as archived", got)
		}
		r.store.failing.Store(false)
		r.publish(deposed, 1)
	}
	leader, _ := r.start()
	r.publish(leader, 4)
	stop()

	var next uint64 = 1
	for s, err := range r.Archive.Segments(t.Context(), 1, leader.Progress().Tail.Number) {
		for _, e := range must(s, err).Entries {
			if string(e.Data) != fmt.Sprint(next) {
				t.Fatalf("entry %d is %s", next, e.Data)
			}
			next++
		}
	}
	if next != 14 {
		t.Fatalf("%d entries are archived", next-1)
	}
	must(r.verify(leader))
}

func TestARolledBackCatalogWritesNothing(t *testing.T) {
	r := newRig(t)
	first, stop := r.start()
	r.publish(first, 5)
	stop()
	segments := len(r.glob("log/*/*/*"))
	r.catalog.term = 2
	for _, applied := range []uint64{3, 9} { // behind the archive, and past it on another history
		r.catalog.applied.Store(applied)
		r.catalog.published.Store(3)
		a, stop := r.start()
		r.awaitTrouble(a, "that this catalog lacks")
		stop()
	}
	if now := len(r.glob("log/*/*/*")); now != segments {
		t.Fatalf("%d segments have become %d", segments, now)
	}
}

func TestAnIdleArchiverNoticesATakeover(t *testing.T) {
	r := newRig(t)
	a, _ := r.start()
	r.publish(a, 1)
	r.eventually("taken over", func() bool { return r.Archive.TakeOver(t.Context(), must(r.Archive.Tail(t.Context())), 3) == nil })
	r.awaitTrouble(a, archive.ErrFenced.Error())
}

func TestAnEmptiedStoreIsNotStartedAnewOnceSomethingIsPublished(t *testing.T) {
	r := newRig(t)
	a, stop := r.start()
	r.publish(a, 1)
	stop()
	must(0, os.RemoveAll(r.dir))
	a, _ = r.start()
	r.awaitTrouble(a, archive.ErrNotStarted.Error())
}

func TestTheArchiveStaysBounded(t *testing.T) {
	r := newRig(t)
	r.CopyAfter = 2 * segmentWeight
	a, _ := r.start()
	for a.Progress().Tail.Number < 25 {
		r.publish(a, 1)
	}
	r.eventually("expired", func() bool { return len(r.glob("table/*")) == 2 && len(r.glob("log/*/*/*")) <= 12 })
	must(r.verify(a))
}

func TestDamageThatVerifyFindsIsOutgrown(t *testing.T) {
	for name, pattern := range map[string]string{"a part": "table/*/*/000000", "a manifest": "table/*/manifest", "a segment": "log/*/*/003", "the key": "keys/*"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a, _ := r.start()
			for range 4 {
				r.publish(a, 1)
			}
			victim := r.glob(pattern)[0]
			must(0, os.Truncate(victim, 50))
			if _, err := r.verify(a); err == nil || !strings.Contains(err.Error(), must(filepath.Rel(r.dir, victim))) {
				t.Fatal(err)
			}
			r.eventually("sound again", func() bool { return a.Progress().TableTrouble == nil })
			must(r.verify(a))
		})
	}
}

func TestADetachedArchiveIsMarkedOnceItIsBack(t *testing.T) {
	r := newRig(t)
	a, stop := r.start()
	r.publish(a, 1)
	stop()
	r.Detached = true
	r.store.failing.Store(true)
	a, _ = r.start()
	r.awaitTrouble(a, errAway.Error())
	r.store.failing.Store(false)
	r.eventually("marked", func() bool { return must(r.Archive.Tail(t.Context())).Detached() })
}

func TestACopyWhoseLogWasLostIsReplaced(t *testing.T) {
	for _, election := range []bool{false, true} {
		t.Run(fmt.Sprint("election=", election), func(t *testing.T) {
			r := newRig(t)
			a, stop := r.start()
			for range 8 {
				r.publish(a, 1)
			}
			first := a.Progress().Table.Folder
			a.table.wanted = true
			r.eventually("copied", func() bool { return a.Progress().Table.Folder != first })
			stale := a.Progress().Table.Folder
			if election {
				stop()
			}
			r.store.failing.Store(true)
			segments := r.glob("log/*/*/*")
			for _, lost := range segments[len(segments)-6:] {
				must(0, os.Remove(lost))
			}
			r.store.failing.Store(false)
			if election {
				a, _ = r.start()
			}
			r.eventually("restorable, without an operator's verify", func() bool {
				tail, err := r.Archive.Tail(t.Context())
				verified, verifyErr := r.Archive.Verify(t.Context(), archive.TableCopy, tail)
				return err == nil && verifyErr == nil && tail.Through() == 8 && verified.Copy.Folder != stale
			})
		})
	}
}

func TestACopyOfTheMembersLeavesARunningCatalogsArchiveAlone(t *testing.T) {
	r := newRig(t)
	live, stop := r.start()
	r.publish(live, 3)

	copied := &rig{T: t, world: r.world, Config: r.Config, catalog: &fakeCatalog{term: 1, joined: 4}}
	copied.Source = copied.catalog
	copied.catalog.applied.Store(4)
	copied.catalog.published.Store(3)
	other, _ := copied.start()
	r.world.Run(20 * time.Second)
	r.awaitTrouble(other, ErrStillRunning.Error())
	if tail := must(r.Archive.Tail(t.Context())); tail.Through() != 3 || other.Progress().Tail.Number != 0 {
		t.Fatalf("the copy has written up to position %d", tail.Through())
	}
	r.publish(live, 2)
	r.awaitTrouble(other, "that this catalog lacks")
	must(r.verify(live))

	t.Log("members that all restart go on after their claim")
	stop()
	r.catalog.joined = r.catalog.applied.Add(1)
	live, _ = r.start()
	r.publish(live, 1)
}

// A new cluster is restored from its log alone only if the first segment has its founding.
func TestTheFirstSegmentHasAllFromBeforeTheAttachment(t *testing.T) {
	r := newRig(t)
	r.AttachedAfter = 2
	a, _ := r.start()
	r.world.Run(time.Second)
	r.catalog.applied.Store(2)
	a.Advance(r.catalog.position())
	r.eventually("archived", func() bool { return a.Progress().Tail.Through() == 2 })
	for s, err := range r.Archive.Segments(t.Context(), 1, 1) {
		if err != nil || s.Through() != 2 {
			t.Fatalf("it ends at position %d: %v", s.Through(), err)
		}
	}
}

// copyOfMembers returns a catalog that was started on copies of r's folders, and has since logged an entry of its own.
func (r *rig) copyOfMembers() *rig {
	applied := r.catalog.applied.Load()
	copied := &rig{T: r.T, world: r.world, Config: r.Config, catalog: &fakeCatalog{term: 1, joined: applied + 1}}
	copied.Source = copied.catalog
	copied.catalog.applied.Store(applied + 1)
	copied.catalog.published.Store(applied)
	return copied
}

func TestACopyOfTheMembersCannotEndARunningCatalogsArchive(t *testing.T) {
	for name, order := range map[string]func(*Config){
		"detach":            func(c *Config) { c.Detached = true },
		"overrule":          func(c *Config) { c.Detached, c.Overruled = true, true },
		"detach and attach": func(c *Config) { c.Attachment.ID, c.AttachedAfter = 9, 4 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			ended := func() bool {
				tail := must(r.Archive.Tail(t.Context()))
				return tail.Detached() || tail.Attachment != r.Attachment.ID
			}
			live, stop := r.start()
			r.publish(live, 3)
			copied := r.copyOfMembers()
			order(&copied.Config)
			other, _ := copied.start()
			for range 2 { // while the original is idle, and once it is ahead
				if r.world.Run(12 * time.Second); ended() {
					t.Fatal("the copy has ended the original's log")
				}
				r.publish(live, 2)
			}
			r.awaitTrouble(other, "copies of its folders")
			must(r.verify(live))

			t.Log("without the original, they are members that have moved")
			stop()
			r.eventually("ended", ended)
		})
	}
}

func TestALossThatAWriteFindsIsMendedWithoutADeletion(t *testing.T) {
	r := newRig(t)
	r.History = func() time.Duration { return time.Hour }
	a, _ := r.start()
	for range 6 {
		r.publish(a, 1)
	}
	segments := r.glob("log/*/*/*")
	must(0, errors.Join(os.Remove(segments[len(segments)-1]), os.Remove(segments[len(segments)-2])))
	r.publish(a, 1)
	if deleted := r.store.deleted.Load(); deleted != nil {
		t.Errorf("%s was deleted", *deleted)
	}
	for s, err := range r.Archive.Segments(t.Context(), 1, a.Progress().Tail.Number) {
		must(s, err)
	}
}

func TestALeaderThatHasWrittenStartsNoLogInABareMountPoint(t *testing.T) {
	r := newRig(t)
	r.AttachedAfter = 1
	a, _ := r.start()
	r.publish(a, 1)
	must(0, os.RemoveAll(r.dir))
	r.awaitTrouble(a, archive.ErrNotStarted.Error())
}

// So it is while a group is degraded.
func TestDamagedSegmentsThatEveryNewCopyNeedsAreWrittenAgain(t *testing.T) {
	r := newRig(t)
	a, _ := r.start()
	r.publish(a, 1)
	r.catalog.applied.Store(30)
	a.Advance(r.catalog.position())
	r.eventually("archived", func() bool { return a.Progress().Tail.Through() == 30 })
	for _, victim := range r.glob("log/*/*/00[569]") {
		must(0, os.Truncate(victim, 50))
	}
	if _, err := r.verify(a); !archive.IsDamage(err) {
		t.Fatal(err)
	}
	r.eventually("sound again", func() bool { return a.Progress().TableTrouble == nil })
	must(r.verify(a))
}
