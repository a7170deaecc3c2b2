package filestore

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

// failing returns files whose operations of one kind fail with err, on the paths that the pointer names while it is set.
func failing(fs vfs.FS, kind errorfs.OpKind, err error) (vfs.FS, *atomic.Pointer[string]) {
	var path atomic.Pointer[string]
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if p := path.Load(); p != nil && op.Kind == kind && (*p == "" || *p == op.Path) {
			return err
		}
		return nil
	})), &path
}

func TestAFileThatCouldNotBeReadIsUsedAgain(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		fs, unreadable := failing(vfs.NewMem(), errorfs.OpFileReadAt, errno)
		s := openTiny(t, fs)
		model := fill(t, s)
		number := s.(*fileStore).layout().fileSets[entryTree].parts[0].number.String()
		unreadable.Store(new(s.(*fileStore).path(number)))
		for _, when := range []string{"while open", "from the start"} {
			err := s.Recheck(number)
			if damage, found := errors.AsType[*store.CorruptError](err); !found || len(damage.Entries) == 0 || !errors.Is(err, errno) {
				t.Fatalf("%v %s is reported as %v", errno, when, err)
			}
			must(t, s.Close())
			s = openTiny(t, fs)
		}
		unreadable.Store(nil)
		must(t, s.Recheck(number))
		must(t, check(s, model))
		storetest.Settle(t, s)
		must(t, errors.Join(check(s, model), s.Close()))
	}
}

func TestReadsUnderWayAreCounted(t *testing.T) {
	var hanging atomic.Bool
	release := make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && hanging.Load() {
			<-release
		}
		return nil
	}))
	s := storetest.Opener(sizes{piece: 4 << 10, unsavedLimit: 32 << 10, filterWords: 40}.open).Open(t, fs)
	fill(t, s)
	v, buf := s.View(), store.Buffer{Fetch: new(store.Fetch)}
	if _, err := v.Scan(index.Everything.Range(), store.Limit{Matches: 10, Skipped: 1000}, &buf); !errors.Is(err, store.ErrNotFetched) {
		t.Fatalf("a cold scan gave %v", err)
	}
	hanging.Store(true)
	done := make(chan struct{})
	v.Fetch([]*store.Fetch{buf.Fetch}, func([]*store.Fetch) { close(done) })
	during := s.Activity().Waiting
	close(release)
	<-done
	if after := s.Activity().Waiting; during == 0 || after != 0 {
		t.Errorf("%d reads were under way, and then %d", during, after)
	}
	buf.Fetch.Release()
	v.Release()
	must(t, s.Close())
}

func TestChangesAreAppliedThoughTheyCannotBeSaved(t *testing.T) {
	fs, full := failing(vfs.NewMem(), errorfs.OpFileWrite, syscall.ENOSPC)
	s := openTiny(t, fs)
	full.Store(new(""))
	var model storetest.Model
	for source, past := storetest.NewSource(3), 0; past < 3; {
		u := source.Update(model)
		u.Drop = nil
		if s.(*fileStore).mustSave(u) {
			past++
		}
		model = model.After(u)
		must(t, s.Apply(u))
	}
	must(t, check(s, model))
	if err := s.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the flush gave %v", err)
	}
	full.Store(nil)
	must(t, errors.Join(s.Flush(), s.Close()))
	s = openTiny(t, fs)
	must(t, errors.Join(check(s, model), s.Close()))
}
