package worker

import (
	"bytes"
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

var oldHead, newHead = cid.MustParse("bafkqaalb"), cid.MustParse("bafkqaalc")

// startNotes returns the notes of one chain, in a new worker that has joined a cluster.
func startNotes(t *testing.T, fs vfs.FS, r control.Roster) chainNotes {
	w := &Worker{Config: Config{FS: fs, MemoFile: "/memo"}}
	w.ingested.notes = map[string]publisherNotes{}
	if err := errors.Join(w.findIngested(), w.keepIngested(r)); err != nil {
		t.Fatal(err)
	}
	return chainNotes{w, "publisher", &r}
}

// reindexed returns the roster of a closed cluster.
func reindexed(cluster uint64, inherited ...index.Position) control.Roster {
	return control.Roster{Origin: 1, Cluster: cluster, Closed: true, Inherited: inherited}
}

var founded = control.Roster{Origin: 1, Cluster: 1}

// wantRecalled checks the heads that another reindex would be told.
func (c chainNotes) wantRecalled(t *testing.T, inherited []index.Position, want ...cid.Cid) {
	t.Helper()
	var got []cid.Cid
	for _, n := range c.w.ingested.notes[c.id.String()].lostBy(reindexed(99, inherited...)) {
		got = append(got, n.head)
	}
	slices.SortFunc(got, func(a, b cid.Cid) int { return bytes.Compare(a.Bytes(), b.Bytes()) })
	if !slices.Equal(got, want) {
		t.Errorf("a reindex from %v is told %v, want %v", inherited, got, want)
	}
}

// take gives the worker a roster, and again after a time.
func (c chainNotes) take(t *testing.T, r control.Roster, again time.Duration) {
	t.Helper()
	first := c.w.keepIngested(r)
	time.Sleep(again)
	if err := errors.Join(first, c.w.keepIngested(r)); err != nil {
		t.Fatal(err)
	}
}

func TestANoteOutlastsARestartAndACatchUpAtTheOldAddress(t *testing.T) {
	fs, restored := vfs.NewMem(), reindexed(2, 5)
	moved := startNotes(t, fs, founded).Require(wire.Progress{Head: newHead, Addrs: []string{"/new\taddress"}, Forked: time.Unix(7, 0)}, false)
	again := startNotes(t, fs, restored).Require(wire.Progress{Head: oldHead, Addrs: []string{"/old"}}, false)
	if err := errors.Join(moved, again); err != nil {
		t.Fatal(err)
	}
	c := startNotes(t, fs, restored)
	notes := c.w.ingested.notes[c.id.String()]
	if lost := notes.lostBy(restored); len(lost) != 1 || lost[0].head != newHead || lost[0].forked.Unix() != 7 ||
		!lost[0].has([]string{"/new\taddress"}) || !notes[restored.Cluster].has([]string{"/old"}) {
		t.Errorf("the notes are %+v", notes)
	}
	if origins := c.w.ingested.origins(); !slices.Equal(origins, []uint64{1}) {
		t.Errorf("it has notes of the indexes %v", origins)
	}
}

func TestAFullDiskHoldsUpOnlyANewAddressOrARemoval(t *testing.T) {
	var full errorfs.Toggle
	full.Injector = errorfs.ErrInjected
	c := startNotes(t, errorfs.Wrap(vfs.NewMem(), &full), control.Roster{Origin: 1})
	first := c.Require(wire.Progress{Head: oldHead, Addrs: []string{"/old"}}, false)
	full.On()
	if err := errors.Join(first, c.Require(wire.Progress{Head: newHead, Addrs: []string{"/old"}}, false)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if c.Require(wire.Progress{Head: newHead, Addrs: []string{"/new"}}, false) == nil {
			t.Fatal("an address counts as noted")
		}
		if c.Require(wire.Progress{Head: newHead, Addrs: []string{"/old"}}, true) == nil {
			t.Fatal("a removal counts as noted")
		}
	}
}

func TestAListOfRelease949f21bbIsRead(t *testing.T) {
	file, err := os.ReadFile("testdata/publishers-949f21bb")
	notes := decodeChainNotes(file)
	for name := range notes {
		_, invalid := peer.Decode(name)
		err = errors.Join(err, invalid)
	}
	if err != nil || len(notes) != 2 || !bytes.Equal(encodeChainNotes(notes), file) {
		t.Fatalf("it has %v, with error %v", notes, err)
	}
}

func TestANoteThatTheRestoredFilesCoverIsNotRecalled(t *testing.T) {
	c := startNotes(t, vfs.NewMem(), founded)
	c.Note(wire.Progress{Head: oldHead}, 10)
	c.wantRecalled(t, []index.Position{9}, oldHead)
	c.wantRecalled(t, []index.Position{10})
}

func TestTheNoteOfARemovalOutlastsAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	c := startNotes(t, fs, founded)
	if err := errors.Join(c.Require(wire.Progress{Head: oldHead}, false), c.Require(wire.Progress{Head: newHead}, true)); err != nil {
		t.Fatal(err)
	}
	startNotes(t, fs.CrashClone(vfs.CrashCloneCfg{}), reindexed(2, 5)).wantRecalled(t, []index.Position{5}, newHead)
}

func TestARemovalIsAppendedAndATornOneIsPassedOver(t *testing.T) {
	created := 0
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			created++
		}
		return nil
	}))
	c := startNotes(t, fs, founded)
	first := c.Require(wire.Progress{Head: oldHead}, true)
	whole := int(c.w.ingested.length)
	if err := errors.Join(first, c.Require(wire.Progress{Head: newHead}, true)); err != nil || created != 1 {
		t.Fatalf("two removals wrote the whole file %d times, with error %v", created, err)
	}
	file, _ := c.w.readFile(c.w.ingestedFile(founded.Origin))
	for end := whole; end <= len(file); end++ {
		want := oldHead
		if end == len(file) {
			want = newHead
		}
		for _, torn := range [][]byte{file[:end], slices.Concat(file[:end], make([]byte, len(file)-end))} {
			if notes := decodeChainNotes(torn); len(notes) != 1 || notes[c.id.String()][founded.Cluster].head != want {
				t.Fatalf("%q is read as %v", torn, notes)
			}
		}
	}
	// A file that has been deleted is written whole again.
	if err := errors.Join(fs.Remove(c.w.ingestedFile(founded.Origin)), c.Require(wire.Progress{Head: oldHead}, true)); err != nil {
		t.Fatal(err)
	}
	startNotes(t, fs, reindexed(2, 5)).wantRecalled(t, []index.Position{5}, oldHead)
}

func TestARemovalDoesNotWaitForEverForASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		synced := make(chan struct{})
		defer close(synced)
		file, err := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				<-synced
			}
			return nil
		})).Create("notes", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if err := (&diskFile{File: file, disk: &disk{}}).Sync(); !errors.Is(err, errDiskHangs) {
			t.Fatalf("the sync ends with %v", err)
		}
	})
}

func TestAnOpeningSparesOnlyLaterBackupsItsNotes(t *testing.T) {
	for _, down := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMem()
			if err := startNotes(t, fs, founded).Require(wire.Progress{Head: newHead}, true); err != nil {
				t.Fatal(err)
			}
			c := startNotes(t, fs, reindexed(2, 5))
			c.Note(wire.Progress{Head: oldHead}, 20)
			c.w.ingested.told.Store(c.of.Cluster)
			opened := *c.of
			if opened.Closed, opened.Published = false, 30; down {
				c = startNotes(t, fs, opened)
				c.w.ingested.told.Store(opened.Cluster)
				c.take(t, opened, settlesIn)
			}
			c.take(t, opened, 0)
			c.Note(wire.Progress{Head: oldHead}, 40)
			c.wantRecalled(t, []index.Position{5}, oldHead, newHead)
			c.wantRecalled(t, []index.Position{5, 30}, oldHead)
			c.wantRecalled(t, []index.Position{5, 40})
		})
	}
}

func TestTheNoteOfAStepThatWasFencedIsNotRecalledForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, r := startNotes(t, vfs.NewMem(), founded), founded
		c.w.ingested.told.Store(r.Cluster)
		c.take(t, r, settlesIn)
		if err := c.Require(wire.Progress{Head: oldHead}, true); err != nil {
			t.Fatal(err)
		}
		c.take(t, r, settlesIn/2)
		r.Published, r.Stalled = 30, "no node is up"
		c.take(t, r, settlesIn)
		c.wantRecalled(t, []index.Position{30}, oldHead)
		r.Stalled = ""
		c.take(t, r, settlesIn)
		c.wantRecalled(t, []index.Position{29}, oldHead)
		c.wantRecalled(t, []index.Position{30})
	})
}

func TestABranchListsNoPublisherThatOnlyItsOriginalHad(t *testing.T) {
	branch := control.Roster{Origin: 1, Cluster: 3, Inherited: []index.Position{5, math.MaxUint64}}
	fs, restored := vfs.NewMem(), reindexed(4, 5, math.MaxUint64, 20)
	c := startNotes(t, fs, founded)
	c.Note(wire.Progress{Head: oldHead}, 10)
	c.w.ingested.noteRead("taken over", new(reindexed(2, 5)))
	c.w.ingested.noteRead("own", &branch)
	c.take(t, branch, 0)
	c = startNotes(t, fs, restored)
	if names, _ := c.w.ingested.shown(); !slices.Equal(names, []string{peer.ID("own").String()}) {
		t.Errorf("it lists %q", names)
	}
	c.wantRecalled(t, restored.Inherited)
}

func TestWhatAClosedIndexHasAppliedOutlastsFurtherReindexes(t *testing.T) {
	fs, served := vfs.NewMem(), []cid.Cid{oldHead, newHead, oldHead}
	for i, head := range served {
		r := control.Roster{Origin: 1, Cluster: uint64(i) + 1, Closed: i > 0, Inherited: make([]index.Position, min(i, 1))}
		c := startNotes(t, fs, r)
		c.Note(wire.Progress{Head: head}, 10)
		c.take(t, r, 0)
	}
	startNotes(t, fs, founded).wantRecalled(t, []index.Position{0}, oldHead, oldHead, newHead)
}

func TestANoteThatNoIndexHasBeenToldIsNotDated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startNotes(t, vfs.NewMem(), founded)
		c.Note(wire.Progress{Head: oldHead}, 10)
		c.take(t, control.Roster{Origin: 1, Cluster: 2, Inherited: []index.Position{5}, Published: 30}, settlesIn)
		c.wantRecalled(t, []index.Position{5, 30}, oldHead)
	})
}

func TestAnOpeningDatesNoNoteThatItWasNotTold(t *testing.T) {
	c, r := startNotes(t, vfs.NewMem(), founded), reindexed(2, 5)
	c.Note(wire.Progress{Head: oldHead}, 10)
	c.take(t, r, 0)
	r.Closed, r.Published = false, 30
	c.take(t, r, 0)
	c.wantRecalled(t, []index.Position{5, 30}, oldHead)
}

func TestNoBackupCoversTheNoteOfAnotherRestore(t *testing.T) {
	fs, first := vfs.NewMem(), reindexed(2, 5)
	c := startNotes(t, fs, first)
	c.Note(wire.Progress{Head: newHead}, 10)
	c.take(t, first, 0)
	for ancestor, want := range map[uint64]int{first.Cluster: 0, 3: 1} {
		later := reindexed(4, 5, 30)
		later.Ancestors = []uint64{1, ancestor}
		if lost := startNotes(t, fs, later).w.ingested.notes[c.id.String()].lostBy(later); len(lost) != want {
			t.Errorf("a reindex from cluster %d is told %v", ancestor, lost)
		}
	}
}

// A crash may leave any part of an appended line. The note before it then counts, and later ones are not lost behind it.
func TestATornNoteLosesNoOther(t *testing.T) {
	fs, third := vfs.NewMem(), cid.MustParse("bafkqaald")
	remove := func(c chainNotes, head cid.Cid) []byte {
		err := c.Require(wire.Progress{Head: head, Addrs: []string{"/address"}}, true)
		file, unread := c.w.readFile(c.w.ingestedFile(1))
		if err := errors.Join(err, unread); err != nil {
			t.Fatal(err)
		}
		return file
	}
	c := startNotes(t, fs, founded)
	before, after := remove(c, oldHead), remove(c, newHead)
	if len(after) == len(before) || !bytes.HasPrefix(after, before) {
		t.Fatalf("%q became %q", before, after)
	}
	for length := len(before); length <= len(after); length++ {
		want := oldHead
		if length == len(after) {
			want = newHead
		}
		for _, zeros := range []int{0, len(after) - length} {
			if err := c.w.replaceFile(c.w.ingestedFile(1), append(after[:length:length], make([]byte, zeros)...)); err != nil {
				t.Fatal(err)
			}
			c := startNotes(t, fs, founded)
			c.wantRecalled(t, []index.Position{1}, want)
			remove(c, third)
			startNotes(t, fs, founded).wantRecalled(t, []index.Position{1}, third)
		}
	}
}

// Release ab2859b0 reads every line as it reads those before the empty one. It may get the folder, to restore a backup from before an upgrade.
func TestAnAppendedNoteIsAUsualLineToo(t *testing.T) {
	note := chainNote{head: newHead, at: undated, lineage: []uint64{1}, addrs: []string{"/address"}}
	notes := map[string]publisherNotes{"publisher": {1: note}}
	if got := decodeChainNotes(encodeLaterNotes(notes)); !bytes.Equal(encodeChainNotes(got), encodeChainNotes(notes)) {
		t.Errorf("it reads as %+v", got)
	}
}
