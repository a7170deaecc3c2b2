package disk

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

func largeRecord(i int) *index.Context {
	return &index.Context{Alias: fmt.Append(nil, i), Sealed: bytes.Repeat([]byte{byte(i)}, 1<<20)}
}

func TestRemovedContextsAreKeptWithinTheirTimeAndMemory(t *testing.T) {
	const count = 60
	var rc removedContexts
	files := vfs.NewMem()
	for i := range count {
		rc.add(largeRecord(i), time.Duration(i)*time.Second)
		if err := rc.spill(files, scratchName); err != nil {
			t.Fatal(err)
		}
	}
	inMemory := 0
	for i := range count {
		want, until := largeRecord(i), time.Duration(i)*time.Second+keepRemovedFor
		if got, _, err := rc.find(want.Alias, until-1, true); !bytes.Equal(got.Sealed, want.Sealed) {
			t.Errorf("record %d is lost: %v", i, err)
		}
		if _, found, err := rc.find(want.Alias, until, true); found || err != nil {
			t.Errorf("record %d is kept too long: %v", i, err)
		}
		if _, found, err := rc.find(want.Alias, until-1, false); found {
			inMemory++
		} else if !errors.Is(err, ErrMustWait) {
			t.Errorf("record %d is denied to a caller that cannot wait: %v", i, err)
		}
	}
	if names, err := files.List(""); inMemory > 32 || len(names) > 0 || err != nil {
		t.Errorf("%d MiB are in memory, and a crash would leave %v (%v)", inMemory, names, err)
	}
	unused := rc.expire(count*time.Second + keepRemovedFor)
	if closeScratch(unused); !rc.empty() || len(unused) != int(count*time.Second/batchSpan) {
		t.Errorf("%d batches are kept for good, and %d files closed", len(rc.batches), len(unused))
	}
}

type unreadableView struct{ store.View }

func (unreadableView) ContextsOf([]index.Generation) ([]index.Context, error) {
	return nil, syscall.EIO
}

func TestNoFaultOfTheDiskMakesARemovedContextAbsent(t *testing.T) {
	var rc removedContexts
	for i := range 5 {
		rc.add(largeRecord(i), 0)
	}
	files := vfs.NewMem()
	if rc.spill(files, "no/such/folder") == nil {
		t.Fatal("the write did not fail")
	}
	if _, found, err := rc.find([]byte("0"), 0, false); !found {
		t.Errorf("a failed write loses a record: %v", err)
	}
	if err := errors.Join(rc.spill(files, scratchName), rc.batches[0].file.write(files, scratchName, []byte("damage"), 100)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := rc.find([]byte("0"), 0, true); err == nil {
		t.Error("a damaged record gives no error")
	}
	rc.note(unreadableView{}, []index.Change{{Removed: []index.Generation{1}}}, 0)
	_, _, during := rc.find([]byte("unread"), keepRemovedFor-1, true)
	if _, _, after := rc.find([]byte("unread"), keepRemovedFor, true); during == nil || after != nil {
		t.Errorf("a record that could not be read gives %v, and later %v", during, after)
	}
}
