package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
)

func want(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: %v, want %v", what, got, want)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestADeposedLeaderIsOvertaken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	next := must(f.Resume(f.ctx, attached))
	check(next.Append(f.ctx, entries(1)))
	want(t, "Check", f.writer.Check(f.ctx), ErrOvertaken)
	want(t, "Append", f.writer.Append(f.ctx, entries(1)), ErrOvertaken)
	check(next.Check(f.ctx))
}

func TestARestoreFencesTheOldCatalog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyTable(nil)
	restored, stale := Attachment{ID: attached.ID, Writer: 99}, f.writer.Tail()
	f.grow(1)
	want(t, "a takeover that lacks a segment", f.TakeOver(f.ctx, stale, restored.Writer), ErrOvertaken)
	check(f.TakeOver(f.ctx, f.writer.Tail(), restored.Writer))

	old := f.writer
	want(t, "Append", old.Append(f.ctx, entries(1)), ErrOvertaken)
	want(t, "Resume", errorOf(f.Resume(f.ctx, attached)), ErrFenced)
	want(t, "Start", errorOf(f.Start(f.ctx, Attachment{ID: 13, Writer: attached.Writer}, 0, nil)), ErrFenced)
	f.writer = must(f.Resume(f.ctx, restored))
	f.grow(1)
	check(f.verify(TableCopy))

	t.Log("also once the segment that fenced it has expired")
	for range 2 {
		f.grow(3)
		f.copyTable(nil)
	}
	check(f.Expire(f.ctx, attached.ID, 0))
	if err := old.Append(f.ctx, entries(1)); !isMissing(err) {
		t.Fatalf("Append: %v", err)
	}
	want(t, "Resume", errorOf(f.Resume(f.ctx, attached)), ErrFenced)
	check(f.verify(TableCopy))
}

func TestNothingCountsAsWrittenToAnEmptiedStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(2)
	check(os.RemoveAll(f.dir))
	want(t, "Resume", errorOf(f.Resume(f.ctx, attached)), ErrNotStarted)
	want(t, "Append", f.writer.Append(f.ctx, entries(1)), objects.ErrUnmarked)
	want(t, "Resume after that", errorOf(f.Resume(f.ctx, attached)), ErrNotStarted)
	f.writer.archive = f.founding() // as a bucket is, which needs no mark
	if err := f.writer.Append(f.ctx, entries(1)); !isMissing(err) {
		t.Fatalf("Append: %v", err)
	}
	if _, err := f.Resume(f.ctx, attached); !isMissing(err) {
		t.Fatalf("Resume at the segment that this left: %v", err)
	}
}

func TestADetachedLogIsNeverJoinedToTheNext(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	old := f.copyTable(nil)
	check(f.writer.MarkDetached(f.ctx))
	if !must(f.Tail(f.ctx)).Detached() || f.writer.Append(f.ctx, entries(1)) == nil {
		t.Fatal("the log goes on")
	}
	again := Attachment{ID: 13, Writer: attached.Writer}
	want(t, "Resume", errorOf(f.Resume(f.ctx, again)), ErrNotStarted)
	f.writer = must(f.Start(f.ctx, again, 1, entries(1)))
	want(t, "Verify", f.verify(TableCopy), ErrNoCopy)
	if err := f.verifyCopy(old); !IsDamage(err) {
		t.Fatalf("the old copy with the new log: %v", err)
	}
	f.copyTable(nil)
	check(f.verify(TableCopy))
}

// faultyStore changes some calls of a store.
type faultyStore struct {
	objects.Store
	create func(name string, err error) error
	delete func() error
	get    func(name string)
}

func (s faultyStore) Get(ctx context.Context, name string) ([]byte, error) {
	if s.get != nil {
		s.get(name)
	}
	return s.Store.Get(ctx, name)
}

func (s faultyStore) Create(ctx context.Context, name string, data []byte) error {
	err := s.Store.Create(ctx, name, data)
	if s.create != nil {
		err = s.create(name, err)
	}
	return err
}

func (s faultyStore) Delete(ctx context.Context, name string) error {
	if s.delete != nil {
		if err := s.delete(); err != nil {
			return err
		}
	}
	return s.Store.Delete(ctx, name)
}

func TestAWriteThatMeetsItselfHasSucceeded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	repeating := ofCatalog(faultyStore{Store: f.store, create: func(string, error) error { return objects.ErrExists }})
	check(must(repeating.Resume(f.ctx, attached)).Append(f.ctx, entries(1)))
}

func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	t.Parallel()
	store := faultyStore{Store: must(objects.Open(t.Context(), "file://"+t.TempDir())), create: func(string, error) error { return nil }}
	if _, err := ofCatalog(store).Start(t.Context(), attached, 0, nil); err == nil || !strings.Contains(err.Error(), "conditional writes") {
		t.Fatal(err)
	}
}

func TestExpiryKeepsAllThatIsNeededWhereverItStops(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	want(t, "Expire without a copy", f.Expire(f.ctx, attached.ID, 0), ErrNoCopy)
	var tables []Copy
	f.copyIndex()
	for range 4 {
		f.grow(3)
		tables = append(tables, f.copyTable([]byte("table")))
	}
	unfinished, pieces := f.beginIndexCopy(halves...)
	expireByDegrees := func() {
		for stopped := true; stopped; {
			budget, errStop := 2, errors.New("killed")
			dying := faultyStore{Store: f.store, delete: func() error {
				if budget--; budget < 0 {
					return errStop
				}
				return nil
			}}
			err := ofCatalog(dying).Expire(f.ctx, attached.ID, 0)
			if stopped = errors.Is(err, errStop); !stopped {
				check(err)
			}
			for _, kind := range []CopyKind{TableCopy, IndexCopy} {
				for c, err := range f.Copies(f.ctx, kind, attached.ID) {
					check(err)
					check(f.verifyCopy(c))
				}
			}
		}
	}
	wantLeft := func(firstSegment uint64, kind CopyKind, folders ...Folder) {
		t.Helper()
		names := f.names()
		first := names[slices.IndexFunc(names, func(name string) bool { return segmentNumber(name) != 0 })]
		if got := must(f.Folders(f.ctx, kind)); !slices.Equal(got, folders) || first != segmentName(firstSegment) {
			t.Fatalf("the log starts at %s, and the copies are %q; want %d and %q", first, got, firstSegment, folders)
		}
	}
	expireByDegrees()
	wantLeft(1, TableCopy, tables[2].Folder, tables[3].Folder) // for the first copy of the index

	must(f.finishIndexCopy(unfinished, pieces))
	expireByDegrees()
	wantLeft(9, IndexCopy, unfinished) // for the older table
}

func TestExpiryKeepsTheHistoryAndLittleMore(t *testing.T) {
	t.Parallel()
	const history = 10 * time.Hour
	for _, hoursApart := range []int{1, 7, 24} {
		f, now := newFixture(t), time.Unix(0, 0)
		f.Now = func() time.Time { return now }
		for hour := range 50 {
			now = now.Add(time.Hour)
			f.grow(1)
			if f.copyTable(nil); hour%hoursApart == 0 {
				now = now.Add(time.Millisecond)
				f.copyIndex()
			}
			check(f.Expire(f.ctx, attached.ID, history))
			for kind, most := range map[CopyKind]int{TableCopy: 5, IndexCopy: 3} {
				folders := must(f.Folders(f.ctx, kind))
				oldest := must(f.readManifest(f.ctx, folders[0]))
				check(f.verifyCopy(oldest))
				if age := now.Sub(oldest.Made()); len(folders) > most || age < min(history, time.Duration(hour)*time.Hour) || age > 2*history+time.Duration(hoursApart)*time.Hour {
					t.Fatalf("with copies %d hours apart, the oldest of %q is %v old", hoursApart, folders, age)
				}
			}
		}
	}
}

func TestACopyThatExpiresWhileItIsReadIsNoDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first, tail := f.copyTable([]byte("table")), f.writer.Tail()
	slow := faultyStore{Store: f.store, get: func(name string) {
		if name == partName(first.Folder, first.Pieces[0], 0) {
			for range 2 {
				f.grow(3)
				f.copyTable([]byte("table"))
			}
			check(f.Expire(f.ctx, attached.ID, 0))
		}
	}}
	if v := must(ofCatalog(slow).Verify(f.ctx, TableCopy, tail)); v.Copy.Folder == first.Folder {
		t.Fatal("the first copy has not expired")
	}
}

func TestNoLogIsStartedBesideTheCopiesOfALostOne(t *testing.T) {
	f := newFixture(t)
	f.copyTable([]byte(plaintext))
	check(os.RemoveAll(filepath.Join(f.dir, logFolder)))
	if _, err := f.OfCatalog(testCluster+1, testSecret).Start(f.ctx, Attachment{ID: 21, Writer: 22}, 0, nil); !IsDamage(err) {
		t.Errorf("starting gives %v", err)
	}
	if CheckUnused(f.ctx, f.store) == nil {
		t.Error("the place counts as unused")
	}
}

func TestAWriteThatFindsTheNewestSegmentsLostLeavesNoGap(t *testing.T) {
	f := newFixture(t)
	f.grow(4)
	check(errors.Join(f.store.Delete(f.ctx, segmentName(4)), f.store.Delete(f.ctx, segmentName(5))))
	if err := f.writer.Append(f.ctx, entries(1)); !IsDamage(err) {
		t.Fatalf("appending gives %v", err)
	}
	check(f.Fill(f.ctx, must(f.FindGap(f.ctx, attached, errorOf(f.Resume(f.ctx, attached)))), someEntries))
	f.writer = must(f.Resume(f.ctx, attached))
	f.grow(1)
	if check(f.verifySegments(f.ctx, 1, f.writer.Tail().Number)); f.writer.Tail().Through() != 12 {
		t.Fatalf("the log ends at position %d", f.writer.Tail().Through())
	}
}

func TestAFolderThatHasLostItsLogIsNotTakenForABareMountPoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyTable(nil)
	check(f.StoreKey(f.ctx, new(Key)))
	check(os.RemoveAll(filepath.Join(f.dir, logFolder)))
	if _, err := f.Unlock(f.ctx, new(Key)); !IsDamage(err) || IsUnanswered(err) {
		t.Errorf("with a copy left: %v", err)
	}
	check(errors.Join(os.RemoveAll(f.dir), os.Mkdir(f.dir, 0o700)))
	if _, err := f.Unlock(f.ctx, new(Key)); IsDamage(err) || !IsUnanswered(err) {
		t.Errorf("with nothing left: %v", err)
	}
}
