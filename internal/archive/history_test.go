package archive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
)

func (f *fixture) verifyPast() Findings {
	tail := f.writer.Tail()
	return must(f.VerifyPast(f.ctx, must(f.Verify(f.ctx, TableCopy, tail)), must(f.Verify(f.ctx, IndexCopy, tail))))
}

// branch goes back to a position, and verifies the new archive.
func (f *fixture) branch(t *testing.T, position uint64) error {
	into := &fixture{ctx: f.ctx, Archive: New(must(objects.Open(f.ctx, "file://"+t.TempDir()))).OfCatalog(testCluster+1, testSecret)}
	past, err := f.PastAt(f.ctx, f.writer.Tail(), Point{Position: position})
	if err != nil {
		return err
	}
	b, err := f.Branch(f.ctx, past, into.Archive, attached)
	if err != nil {
		return err
	}
	return errors.Join(f.verifyCopy(past.Table), b.Finish(f.ctx), into.verify(IndexCopy))
}

func TestTheHistoryFailsItsVerificationExactlyIfItCannotBeRestored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyBoth()
	start := f.writer.Tail().Through()
	check(f.Expire(f.ctx, attached.ID, time.Hour))
	f.copyBoth()
	newestTable, newestIndex := f.copyBoth()
	failures := 0
	for _, name := range f.names() {
		if strings.HasPrefix(name, string(newestTable.Folder)) || strings.HasPrefix(name, string(newestIndex.Folder)) || segmentNumber(name) >= newestIndex.LastSegment {
			continue
		}
		sound := must(os.ReadFile(f.path(name)))
		for how, harm := range harms {
			check(harm(f.path(name)))
			found, err := f.verifyPast().Past, f.branch(t, start)
			if (found == nil) != (err == nil) || found != nil && !strings.Contains(found.Error(), name) {
				t.Errorf("with %s %s, verifying gives %v, and going back %v", name, how, found, err)
			} else if found != nil {
				failures++
			}
			check(os.WriteFile(f.path(name), sound, 0o600))
		}
	}
	if failures != 2*10 { // two manifests, four parts and four segments
		t.Errorf("%d harms break the history", failures)
	}
}

func TestAVanishedCopyIsMissedUntilTheHistoryHasPassedIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pass := f.stopClock()
	_, first := f.copyBoth()
	f.copyBoth()
	check(errors.Join(f.Expire(f.ctx, attached.ID, time.Hour), os.RemoveAll(f.path(string(first.Folder))), f.Expire(f.ctx, attached.ID, time.Hour)))
	if found := must(f.Audit(f.ctx, attached.ID)); !strings.Contains(fmt.Sprint(found.Past), first.Folder.manifestName()) {
		t.Fatalf("%+v", found)
	}
	pass(time.Hour)
	check(f.Expire(f.ctx, attached.ID, time.Hour))
	if found := must(f.Audit(f.ctx, attached.ID)); found.Past != nil || len(found.Damaged) > 0 {
		t.Fatalf("%+v", found)
	}
}

func TestGoingBackPassesOverDamagedCopies(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyBoth()
	table, entries := f.copyBoth()
	for _, c := range []Copy{entries, table} {
		check(os.Truncate(f.path(firstPart(c)), 60))
		if err := f.branch(t, f.writer.Tail().Through()); err != nil {
			t.Fatal(err)
		}
	}
}

// An allow's runs are in its change, and not in its data.
func TestEntriesAreCountedAsTheyAreEncoded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.copyBoth()
	run := bytes.Repeat([]byte{9}, 2<<20)
	allow := &Entry{Term: 1, Data: []byte("allow"), Change: &archivepb.Change{Runs: [][]byte{run}}}
	for i := range 17 {
		e, before := allow, f.writer.Tail().LogBytes
		if i == 0 {
			e = &Entry{Term: 1, Data: run, Change: allow.Change}
		}
		check(f.writer.Append(f.ctx, []*Entry{e}))
		if extra := must(os.Stat(f.path(f.writer.Tail().Name()))).Size() - int64(f.writer.Tail().LogBytes-before); extra < 0 || extra > 500 {
			t.Fatalf("a segment has %d bytes more than were counted", extra)
		}
	}
	check(f.branch(t, f.writer.Tail().Through()))
}
