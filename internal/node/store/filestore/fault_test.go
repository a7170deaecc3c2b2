package filestore

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

var (
	must    = storetest.Must
	discard = slog.New(slog.DiscardHandler)
)

func openTiny(t *testing.T, fs vfs.FS) store.Store { return storetest.Opener(tiny.open).Open(t, fs) }

func check(s store.Store, model storetest.Model) error {
	v := s.View()
	defer v.Release()
	return model.Check(v)
}

// fill leaves a durable store with several files of each kind.
func fill(t *testing.T, s store.Store) (model storetest.Model) {
	source := storetest.NewSource(3)
	for i := range 30 {
		u := source.Update(model)
		u.Drop = nil
		model = model.After(u)
		must(t, s.Apply(u))
		if i%10 == 5 {
			storetest.Settle(t, s)
		}
	}
	must(t, s.Flush())
	return model
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	must(t, err)
	defer f.Close()
	b, err := io.ReadAll(f)
	must(t, err)
	return b
}

func writeFile(t *testing.T, fs vfs.FS, path string, b []byte) {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt(b, 0)
	must(t, errors.Join(err, f.Close()))
}

func storeFiles(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List(storetest.Dir)
	must(t, err)
	for _, name := range names {
		if name == manifestName || strings.HasSuffix(name, fileSuffix) {
			paths = append(paths, fs.PathJoin(storetest.Dir, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// scrubRound returns the first error in a whole round.
func scrubRound(s store.Store) error {
	s.(*fileStore).scrubber = scrubber{}
	for {
		if _, err := s.Scrub(); err != nil || s.(*fileStore).scrubber.current+s.(*fileStore).scrubber.done == 0 {
			return err
		}
	}
}

// survive holds a damaged store to its promises: right answers or a CorruptError,
// before and after merges; a scrub that finds whatever a read can; and a clean store
// once the slots that it names are dropped. It reports whether there was an error.
func survive(t *testing.T, s store.Store, model storetest.Model) (noticed bool) {
	t.Helper()
	asCorrupt := func(err error) *store.CorruptError {
		t.Helper()
		corrupt, ok := errors.AsType[*store.CorruptError](err)
		if !ok {
			must(t, err)
		}
		return corrupt
	}
	for {
		if read, scrubbed := asCorrupt(check(s, model)), asCorrupt(scrubRound(s)); read != nil && scrubbed == nil {
			t.Fatalf("a scrub missed the damage in %s", read.File)
		} else if scrubbed != nil {
			noticed = true
		}
		for more, err := true, error(nil); more && asCorrupt(err) == nil; {
			more, err = s.Maintain(true)
		}
		corrupt := asCorrupt(check(s, model))
		if corrupt == nil {
			corrupt = asCorrupt(scrubRound(s))
			if corrupt == nil {
				return noticed
			}
		}
		if len(corrupt.Entries) == 0 {
			return true
		}
		u := store.Update{Drop: corrupt.Entries, State: model.State}
		must(t, s.Apply(u))
		model = model.After(u)
	}
}

func TestDamageIsNeverServed(t *testing.T) {
	t.Parallel()
	pristine := vfs.NewCrashableMem()
	s := openTiny(t, pristine)
	model := fill(t, s)
	must(t, s.Close())
	random := rand.New(rand.NewPCG(1, 1))
	noticed, trials := 0, 0
	for _, path := range storeFiles(t, pristine) {
		for trial := range 24 {
			fs := pristine.CrashClone(vfs.CrashCloneCfg{})
			var s store.Store
			if trial%2 == 0 && trial > 3 {
				s = openTiny(t, fs) // damaged while open
			}
			switch b := readFile(t, fs, path); trial {
			case 0:
				must(t, fs.Remove(path))
			case 1, 2, 3:
				must(t, fs.Remove(path))
				writeFile(t, fs, path, b[:random.IntN(len(b))])
			default:
				b[random.IntN(len(b))] ^= 1 << random.IntN(8)
				writeFile(t, fs, path, b)
			}
			trials++
			if s == nil {
				var err error
				s, err = tiny.open(fs, storetest.Dir, discard)
				if err != nil {
					if corrupt, ok := errors.AsType[*store.CorruptError](err); !ok || len(corrupt.Entries) > 0 {
						t.Fatalf("%s: Open failed with %v", path, err)
					}
					noticed++
					continue
				}
			}
			if survive(t, s, model) {
				noticed++
			}
			must(t, s.Close())
		}
	}
	// The others hit dead bytes, or a manifest that was rewritten.
	if noticed < trials*8/10 {
		t.Fatalf("only %d of %d faults were noticed", noticed, trials)
	}
}

// A disk that is full fails writes at random, and after each one the power may fail too.
func TestFailedWritesCanBeRetried(t *testing.T) {
	t.Parallel()
	for seed := range uint64(15) {
		mem, source := vfs.NewCrashableMem(), storetest.NewSource(seed)
		history, failing, failures := []storetest.Model{{}}, false, 0
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !failing || op.Kind.ReadOrWrite() != errorfs.OpIsWrite || source.IntN(20) != 0 {
				return nil
			}
			failures++
			crashed := openTiny(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, uint64(failures)))}))
			must(t, errors.Join(check(crashed, storetest.Recovered(t, crashed, history)), crashed.Close()))
			return syscall.ENOSPC
		}))
		s := openTiny(t, fs)
		failing = true
		retry := func(before storetest.Model, call func() error) {
			for err := call(); err != nil; err = call() {
				if !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("seed %d: %v", seed, err)
				}
				must(t, check(s, before))
			}
		}
		for range 25 {
			before := history[len(history)-1]
			u := source.Update(before)
			after := before.After(u)
			history = append(history, after)
			retry(before, func() error { return s.Apply(u) })
			if source.IntN(2) == 0 {
				retry(after, s.Flush)
				history = history[len(history)-1:]
			}
			for range source.IntN(6) {
				retry(after, func() error { _, err := s.Maintain(true); return err })
			}
			must(t, check(s, after))
		}
		failing = false
		must(t, s.Close())
		if failures == 0 {
			t.Fatalf("seed %d: no write failed", seed)
		}
	}
}

// A merge works without a lock, so anything can be applied before it commits. Whatever
// needs no disk can also be applied while it writes the manifest, and so never waits for a sync.
func TestChangesDuringAMerge(t *testing.T) {
	t.Parallel()
	besideManifest := 0
	for seed := range uint64(25) {
		mem, source := vfs.NewMem(), storetest.NewSource(seed)
		var s store.Store
		var model storetest.Model
		apply := func() {
			u := source.Update(model)
			model = model.After(u)
			must(t, s.Apply(u))
			if source.IntN(2) == 0 {
				must(t, s.Flush())
			}
		}
		merging := false
		s = openTiny(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case !merging:
			case op.Kind == errorfs.OpCreate && free(&s.(*fileStore).saving):
				merging = false
				apply()
				merging = true
			case op.Kind == errorfs.OpRename && free(&s.(*fileStore).writing):
				if u := source.Update(model); !s.(*fileStore).mustSave(u) {
					model = model.After(u)
					must(t, s.Apply(u))
					besideManifest++
				}
			}
			return nil
		})))
		for range 20 {
			apply()
			for range 3 {
				merging = source.IntN(2) == 0
				_, err := s.Maintain(true)
				merging = false
				must(t, errors.Join(err, check(s, model)))
			}
		}
		storetest.Settle(t, s)
		if named, found := len(s.(*fileStore).current.disk.files())+1, len(storeFiles(t, mem)); named != found {
			t.Fatalf("seed %d: the store needs %d files and left %d", seed, named, found)
		}
		must(t, s.Close())
		s = openTiny(t, mem)
		must(t, errors.Join(check(s, model), s.Close()))
	}
	if besideManifest == 0 {
		t.Error("nothing could be applied while a merge wrote the manifest")
	}
}

func free(mu *sync.Mutex) bool {
	locked := mu.TryLock()
	if locked {
		mu.Unlock()
	}
	return locked
}

func TestDamageOnARealDisk(t *testing.T) {
	for name, test := range map[string]struct {
		damage    func(t *testing.T, path string)
		mostSlots int
	}{
		"flipped bit": {func(t *testing.T, path string) {
			b := readFile(t, vfs.Default, path)
			b[len(b)/2] ^= 1
			writeFile(t, vfs.Default, path, b)
		}, index.Slots / 100},
		"truncated": {func(t *testing.T, path string) { must(t, syscall.Truncate(path, 8192)) }, index.Slots},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			s := storetest.Opener(Options{}.Open).Open(t, diskio.Disk)
			defer s.Close()
			u := uniform(1, 10_000)
			must(t, errors.Join(s.Apply(u), s.Flush()))
			v := s.View()
			defer v.Release()
			test.damage(t, s.(*fileStore).path(v.(*view).trees[entryTree].parts[0].number.String()))
			run, failed := u.Changes[0].Runs[0], 0
			for i := range run.Len() {
				r, buf := index.Exact(run.Key(i)), store.Buffer{Fetch: []*store.Fetch{nil, {}}[i%2]}
				err := storetest.Fetching(v, buf.Fetch, func() error {
					_, err := v.Scan(r, store.Limit{Matches: 1, Skipped: 2048}, &buf)
					return err
				})
				if corrupt, ok := errors.AsType[*store.CorruptError](err); ok && corrupt.Entries.Covers(r.Span()) && corrupt.Entries.Len() <= test.mostSlots {
					failed++
				} else if err != nil || len(buf.Matches) != 1 || !slices.Equal(buf.Matches[0].Value, run.Value(i)) {
					t.Fatalf("entry %d: %d matches, error %#v", i, len(buf.Matches), err)
				}
			}
			if failed == 0 {
				t.Fatal("no lookup met the damage")
			}
		})
	}
}

func TestOneErrorNamesAllTheDamageInAFile(t *testing.T) {
	fs := vfs.NewMem()
	s := storetest.Opener(Options{}.Open).Open(t, fs)
	defer s.Close()
	u := uniform(1, 10_000)
	must(t, errors.Join(s.Apply(u), s.Flush()))
	v := s.View()
	defer v.Release()
	path := s.(*fileStore).path(v.(*view).trees[entryTree].parts[0].number.String())
	b := readFile(t, fs, path)
	clear(b[len(b)/4 : len(b)/2])
	b[len(b)*3/4] ^= 1
	writeFile(t, fs, path, b)

	var buf store.Buffer
	var lost index.Spans
	for run, i := u.Changes[0].Runs[0], 0; i < run.Len(); i++ {
		r := index.Exact(run.Key(i))
		_, err := v.Scan(r, store.Limit{Matches: 1, Skipped: 2048}, &buf)
		if corrupt, ok := errors.AsType[*store.CorruptError](err); ok && lost == nil {
			lost = corrupt.Entries
		}
		if err != nil && !lost.Covers(r.Span()) {
			t.Fatalf("entry %d is damaged too, and the first error left it out: %v", i, err)
		}
	}
	if lost.Len() < index.Slots/5 || lost.Len() > index.Slots/3 {
		t.Fatalf("%d slots were given up for damage to a quarter of them", lost.Len())
	}
}
