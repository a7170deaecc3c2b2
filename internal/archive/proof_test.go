package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
)

// These tests are of what the archive needs to have seen before it writes or deletes.

func firstPart(c Copy) string { return partName(c.Folder, c.Pieces[len(c.Pieces)-1], 0) }

var harms = map[string]func(path string) error{"lost": os.Remove, "cut": func(path string) error { return os.Truncate(path, 60) }}

// copyBoth makes a copy of each kind, after a new segment.
func (f *fixture) copyBoth() (table, entries Copy) {
	f.grow(2)
	return f.copyTable([]byte("table")), f.copyIndex()
}

// stopClock returns a function that lets time pass.
func (f *fixture) stopClock() (pass func(time.Duration)) {
	now := time.Now()
	f.Now = func() time.Time { return now }
	return func(d time.Duration) { now = now.Add(d) }
}

func TestNothingIsWrittenIntoABareMountPoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	folder, pieces := f.beginIndexCopy(halves...)
	check(errors.Join(os.RemoveAll(f.dir), os.Mkdir(f.dir, 0o700)))
	for what, err := range map[string]error{"a part": f.node().WritePages(f.ctx, folder, pieces[0], 1, nil), "a segment": f.writer.Append(f.ctx, entries(1))} {
		if err == nil {
			t.Errorf("%s counts as written", what)
		}
	}
	if left := must(os.ReadDir(f.dir)); len(left) > 0 {
		t.Errorf("the mount point holds %v", left)
	}
	if _, err := f.ReadPages(f.ctx, folder, pieces[0], 0); err == nil || IsDamage(err) {
		t.Errorf("reading gives %v", err)
	}
}

func TestACopyThatLostAnAcceptedPartGetsNoManifest(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		f := newFixture(t)
		folder, pieces := f.beginIndexCopy(halves...)
		check(harm(f.path(partName(folder, pieces[1], 0))))
		if _, err := f.FinishIndex(f.ctx, folder, pieces, f.writer.Tail()); !IsDamage(err) || slices.Contains(f.names(), folder.manifestName()) {
			t.Errorf("with a part %s: %v", name, err)
		}
	}
}

func TestOnlyASoundCopyReplacesAnOlderOne(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for _, history := range []time.Duration{0, time.Hour} {
			f := newFixture(t)
			pass := f.stopClock()
			table, entries := f.copyBoth()
			for range 3 {
				newTable, newEntries := f.copyBoth()
				check(errors.Join(harm(f.path(firstPart(newTable))), harm(f.path(firstPart(newEntries)))))
				pass(2 * time.Hour)
				check(f.Expire(f.ctx, attached.ID, history))
			}
			if err := errors.Join(f.verifyCopy(table), f.verifyCopy(entries)); err != nil {
				t.Fatalf("with a part of each newer copy %s, and a history of %v: %v", name, history, err)
			}
			for range 2 {
				f.copyBoth()
			}
			pass(2 * time.Hour)
			check(f.Expire(f.ctx, attached.ID, history))
			if left := must(filepath.Glob(f.path("*/*/manifest"))); len(left) != keptTables+1 {
				t.Fatalf("once there are sound copies, %q are left", left)
			}
		}
	}
}

func TestTheLogFromTheFoundingOutlastsADamagedFirstCopy(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		f := newFixture(t)
		check(os.RemoveAll(f.dir))
		f.writer = must(f.Start(f.ctx, attached, 0, []*Entry{{Term: 1, Founds: true}}))
		f.grow(3)
		_, entries := f.copyBoth()
		check(harm(f.path(firstPart(entries))))
		check(f.Expire(f.ctx, attached.ID, 0))
		if _, err := f.emptyIndex(f.ctx, attached.ID); err != nil {
			t.Errorf("with a part %s: %v", name, err)
		}
	}
}

// A denyingStore answers that it lacks one object, but lists it.
type denyingStore struct {
	objects.Store
	denied string
}

func (s denyingStore) Get(ctx context.Context, name string) ([]byte, error) {
	if name == s.denied {
		return nil, objects.ErrNotFound
	}
	return s.Store.Get(ctx, name)
}

func (s denyingStore) Exists(ctx context.Context, name string) (bool, error) {
	exists, err := s.Store.Exists(ctx, name)
	return exists && name != s.denied, err
}

func TestAFalseNotFoundDeletesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyBoth()
	f.copyBoth()
	check(f.Expire(f.ctx, attached.ID, time.Hour))
	names := f.names()
	for _, denied := range names {
		if err := ofCatalog(denyingStore{f.store, denied}).Expire(f.ctx, attached.ID, time.Hour); IsDamage(err) || !slices.Equal(f.names(), names) {
			t.Fatalf("with %s denied, expiry gives %v, and leaves %q", denied, err, f.names())
		}
	}
	f.writer.archive.store = denyingStore{f.store, f.writer.Tail().Name()}
	check(f.writer.Append(f.ctx, entries(1)))
}

func TestAnUnreadableManifestStopsExpiryWhileTheHistoryMayNeedIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pass := f.stopClock()
	_, oldest := f.copyBoth()
	for range 3 {
		f.copyBoth()
	}
	check(os.Truncate(f.path(oldest.Folder.manifestName()), 60))
	names := f.names()
	if check(f.Expire(f.ctx, attached.ID, time.Hour)); slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(f.names(), name) }) {
		t.Fatalf("only %q are left", f.names())
	}
	pass(time.Hour)
	if check(f.Expire(f.ctx, attached.ID, time.Hour)); len(must(f.Folders(f.ctx, IndexCopy))) != 1 {
		t.Fatalf("once the history has passed it, %q are left", f.names())
	}
}

func TestADamagedKeyIsReplacedWithoutADeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	a := f.Archive
	a.store = faultyStore{Store: f.store, delete: func() error { return errors.New("it may land later") }}
	for range 3 {
		for _, name := range must(f.list(f.ctx, keysFolder)) {
			check(os.Truncate(f.path(name), 60))
		}
		check(errors.Join(a.StoreKey(f.ctx, testKey), a.CheckKey(f.ctx, testKey)))
	}
}

// So it is in a branch.
func TestHistoryIsKeptIfTheFirstTableCameAfterTheEntries(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyIndex()
	var tables []Copy
	for range 4 {
		f.grow(1)
		tables = append(tables, f.copyTable(nil))
		check(f.Expire(f.ctx, attached.ID, time.Hour))
	}
	if earliest := must(f.Earliest(f.ctx, f.writer.Tail())); earliest.Number != tables[0].LastSegment {
		t.Fatalf("the history starts at segment %d, and did at %d", earliest.Number, tables[0].LastSegment)
	}
}
