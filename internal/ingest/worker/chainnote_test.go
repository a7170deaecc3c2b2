package worker

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

var oldHead, newHead = cid.MustParse("bafkqaalb"), cid.MustParse("bafkqaalc")

// startNotes returns the notes of one chain, in a new worker that has joined a cluster.
func startNotes(t *testing.T, fs vfs.FS, r control.Roster) chainNotes {
	w := &Worker{Config: Config{FS: fs, MemoFile: "/memo"}}
	w.ingested.notes = map[string]chainNote{}
	if err := errors.Join(w.findIngested(), w.keepIngested(r)); err != nil {
		t.Fatal(err)
	}
	return chainNotes{w, "publisher", &r}
}

func TestANoteOutlastsARestartAndACatchUpAtTheOldAddress(t *testing.T) {
	fs, restored := vfs.NewMem(), control.Roster{Origin: 1, Closed: true, Inherited: []index.Position{5}}
	moved := startNotes(t, fs, control.Roster{Origin: 1}).Require(ledger.Progress{Head: newHead, Addrs: []string{"/new\taddress"}, Forked: time.Unix(7, 0)})
	again := startNotes(t, fs, restored).Require(ledger.Progress{Head: oldHead, Addrs: []string{"/old"}})
	if err := errors.Join(moved, again); err != nil {
		t.Fatal(err)
	}
	c := startNotes(t, fs, restored)
	n := c.w.ingested.notes[c.id.String()]
	if n.head != newHead || n.forked.Unix() != 7 || !n.has([]string{"/new\taddress", "/old"}) || !n.lostBy(restored.Inherited) {
		t.Errorf("the note is %+v", n)
	}
	if origins := c.w.ingested.origins(); !slices.Equal(origins, []uint64{1}) {
		t.Errorf("it has notes of the indexes %v", origins)
	}
}

func TestAFullDiskHoldsUpOnlyANewAddress(t *testing.T) {
	var full errorfs.Toggle
	full.Injector = errorfs.ErrInjected
	c := startNotes(t, errorfs.Wrap(vfs.NewMem(), &full), control.Roster{Origin: 1})
	first := c.Require(ledger.Progress{Head: oldHead, Addrs: []string{"/old"}})
	full.On()
	if err := errors.Join(first, c.Require(ledger.Progress{Head: newHead, Addrs: []string{"/old"}})); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if c.Require(ledger.Progress{Head: newHead, Addrs: []string{"/new"}}) == nil {
			t.Fatal("an address counts as noted")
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
	c := startNotes(t, vfs.NewMem(), control.Roster{Origin: 1})
	c.Note(ledger.Progress{Head: oldHead}, 10)
	if n := c.w.ingested.notes[c.id.String()]; !n.lostBy([]index.Position{9}) || n.lostBy([]index.Position{10}) {
		t.Errorf("the note is %+v", n)
	}
}

func TestAnOpeningBringsANoteUpToDate(t *testing.T) {
	restored := control.Roster{Origin: 1, Closed: true, Inherited: []index.Position{5}, Published: 30}
	c := startNotes(t, vfs.NewMem(), restored)
	c.w.ingested.notes[c.id.String()], c.w.chains = chainNote{head: oldHead, at: 10}, map[peer.ID]*followed{c.id: nil}
	c.Note(ledger.Progress{Head: newHead}, 20)
	restored.Closed = false
	err := c.w.keepIngested(restored)
	if n := c.w.ingested.notes[c.id.String()]; err != nil || n.head != newHead || !n.lostBy([]index.Position{5}) || n.lostBy([]index.Position{5, 30}) {
		t.Errorf("the note is %+v, with error %v", n, err)
	}
}

func TestWhatAClosedIndexHasAppliedOutlastsFurtherReindexes(t *testing.T) {
	fs, served := vfs.NewMem(), []cid.Cid{oldHead, newHead, oldHead}
	for i, head := range served {
		r := control.Roster{Origin: 1, Cluster: uint64(i) + 1, Closed: i > 0, Inherited: make([]index.Position, min(i, 1))}
		c := startNotes(t, fs, r)
		c.Note(ledger.Progress{Head: head}, 10)
		if err := c.w.keepIngested(r); err != nil {
			t.Fatal(err)
		}
	}
	c := startNotes(t, fs, control.Roster{Origin: 1})
	if file := encodeChainNotes(c.w.ingested.notes); !bytes.Contains(file, []byte(newHead.String())) {
		t.Errorf("the notes are %q", file)
	}
}
