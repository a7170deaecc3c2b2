package filestore

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

func TestFailedRenamesLeaveNoPileOfFiles(t *testing.T) {
	mem, failing := vfs.NewMem(), false
	s := openTiny(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpRename {
			return syscall.EIO
		}
		return nil
	})))
	defer s.Close()
	for g := range index.Generation(8) {
		must(t, errors.Join(s.Apply(uniform(1+g, 20)), s.Flush()))
	}
	must(t, s.Apply(uniform(9, 20)))
	v := s.View()
	page, err := v.Export(index.Cursor{}, index.Everything.Last, 1<<20)
	v.Release()
	must(t, err)

	failing = true
	afterFirst := 0
	for try := range 10 {
		_, merged := s.Maintain(true)
		imported, err := s.Import(index.Everything, [][]byte{page.Data})
		if err == nil {
			err = s.Apply(store.Update{Imports: []store.Import{imported}})
		}
		if flushed := s.Flush(); merged == nil || err == nil || flushed == nil {
			t.Fatalf("without renames, a merge gave %v, an import %v and a flush %v", merged, err, flushed)
		}
		if n := len(storeFiles(t, mem)); try == 0 {
			afterFirst = n
		} else if n > afterFirst {
			t.Fatalf("%d files after one try, and %d after %d", afterFirst, n, try+1)
		}
	}
	failing = false
	must(t, s.Flush())
	if needed, found := len(s.(*fileStore).layout().files())+1, len(storeFiles(t, mem)); needed != found {
		t.Fatalf("the store needs %d files and left %d", needed, found)
	}
}

func TestAScrubsPassEndsWhileFilesKeepComing(t *testing.T) {
	s := openTiny(t, vfs.NewMem())
	defer s.Close()
	for g := range index.Generation(50) {
		must(t, errors.Join(s.Apply(uniform(1+g, 5)), s.Flush()))
		bytes, err := s.Scrub()
		must(t, err)
		if bytes == 0 {
			return
		}
	}
	t.Fatal("the pass that began with two files has not ended")
}

// Entries that no file can hold must not fill the sample by which a run is judged.
func TestRepeatsBehindNewEntriesAreDropped(t *testing.T) {
	s := storetest.Opener(sizes{piece: 1 << 20, unsavedLimit: 1 << 20, filterWords: 1 << 20}.open).Open(t, vfs.NewMem())
	defer s.Close()
	repeats, fresh := randomKeys(1, 200), randomKeys(2, dedupSample)
	for i := range repeats {
		repeats[i][0] |= 0xc0
	}
	for i := range fresh {
		fresh[i][0] = 0x70
	}
	must(t, errors.Join(s.Apply(adding(storetest.MakeRun(1, 16, append(repeats, index.Key{1})))), s.Flush()))
	v := s.View()
	defer v.Release()
	rest, err := v.Dedup(storetest.MakeRun(1, 16, append(fresh, repeats...)))
	if err != nil || rest.Len() != len(fresh) {
		t.Fatalf("%d entries are left, want %d; error %v", rest.Len(), len(fresh), err)
	}
}

func TestReclaimingMergesOnlyWhatFreesRoom(t *testing.T) {
	s, _ := metered(t, sizes{piece: 1 << 20, unsavedLimit: 1 << 20, filterWords: 64})
	for g := range index.Generation(8) {
		must(t, errors.Join(s.Apply(uniform(g+1, 2000)), s.Flush()))
	}
	reclaim := func() (merges int) {
		for more, err := s.Reclaim(); more || err != nil; more, err = s.Reclaim() {
			must(t, err)
			merges++
		}
		return merges
	}
	before := s.Stats().DiskBytes
	if merges := reclaim(); merges > 1 { // that of the records
		t.Fatalf("it made %d merges with nothing to free", merges)
	}
	must(t, errors.Join(s.Apply(store.Update{Drop: index.Spans{{Last: index.Slots / 2}}}), s.Flush()))
	if reclaim(); s.Stats().DiskBytes > before*6/10 {
		t.Fatalf("with half of the slots dropped, %d of %d bytes are left", s.Stats().DiskBytes, before)
	}
}
