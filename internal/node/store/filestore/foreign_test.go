package filestore

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

// twinStores makes two stores whose files have the same names and shapes, and overwrites
// the first one's with the second one's while it is open. Nothing of the first is in memory.
func twinStores(t *testing.T, z sizes, own, foreign store.Update) store.Store {
	var disks [2]vfs.FS
	var stores [2]store.Store
	for i, u := range []store.Update{own, foreign} {
		disks[i] = vfs.NewMem()
		stores[i] = storetest.Opener(z.open).Open(t, disks[i])
		t.Cleanup(func() { must(t, stores[i].Close()) })
		must(t, errors.Join(stores[i].Apply(u), stores[i].Flush()))
	}
	for _, path := range storeFiles(t, disks[1]) {
		writeFile(t, disks[0], path, readFile(t, disks[1], path))
	}
	return stores[0]
}

func TestAnotherStoresBlocksAreNeverServed(t *testing.T) {
	cold := sizes{piece: 1 << 20, unsavedLimit: 1 << 20, filterWords: 1 << 10}
	unsalted := cold
	unsalted.salt = func() uint32 { return 0 }
	for name, test := range map[string]struct {
		sizes
		// changed is the byte of each key in which the stores differ.
		changed int
	}{
		"of the same slots":                 {cold, index.KeySize - 1},
		"of other slots":                    {cold, 0},
		"of other slots, in format 2 files": {unsalted, 0},
	} {
		t.Run(name, func(t *testing.T) {
			keys := randomKeys(1, 2000)
			for i := range keys {
				keys[i][0] &= 0x7f
			}
			others := slices.Clone(keys)
			for i := range others {
				others[i][test.changed] ^= 0x80
			}
			v := twinStores(t, test.sizes, adding(storetest.MakeRun(1, 16, keys)), adding(storetest.MakeRun(1, 16, others))).View()
			defer v.Release()
			for i, k := range keys {
				var buf store.Buffer
				_, err := v.Scan(index.Exact(k), store.Limit{Matches: 1, Skipped: 2048}, &buf)
				if corrupt, ok := errors.AsType[*store.CorruptError](err); !ok || !corrupt.Entries.Covers(index.Exact(k).Span()) {
					t.Fatalf("entry %d: %d matches, error %v", i, len(buf.Matches), err)
				}
			}
		})
	}
}

func TestAnotherStoresRecordsAreNeverServed(t *testing.T) {
	own, older := uniform(1, 1), uniform(1, 1)
	older.Changes[0].Contexts[0].Sealed[0]++
	v := twinStores(t, sizes{piece: 1 << 20, unsavedLimit: 1 << 20, filterWords: 1 << 10}, own, older).View()
	defer v.Release()
	if contexts, err := v.Contexts(0, 1); !errors.As(err, new(*store.CorruptError)) {
		t.Fatalf("read %v, error %v", contexts, err)
	}
}

// Files of format 2 have no salt, so a block of the same slots can pass. Any other that fails then gives the whole file away.
func TestAFileWithAnotherIndexIsGivenUpWhole(t *testing.T) {
	z := sizes{piece: 1 << 20, unsavedLimit: 1 << 20, filterWords: 1 << 10, salt: func() uint32 { return 0 }}
	keys := randomKeys(1, 2000)
	slices.SortFunc(keys, func(a, b index.Key) int { return slices.Compare(a[:], b[:]) })
	last := keys[len(keys)-1]
	v := twinStores(t, z, adding(storetest.MakeRun(1, 16, keys)), adding(storetest.MakeRun(1, 16, slices.Delete(slices.Clone(keys), 1900, 1901)))).View()
	defer v.Release()
	_, err := v.Scan(index.Exact(last), store.Limit{Matches: 1, Skipped: 2048}, new(store.Buffer))
	if corrupt, ok := errors.AsType[*store.CorruptError](err); !ok || !corrupt.Entries.Covers(index.Exact(keys[0]).Span()) {
		t.Fatalf("error %#v", err)
	}
}

// Nothing else would ever merge the bulk of an upgraded store.
func TestFilesWithoutASaltAreRewritten(t *testing.T) {
	z := sizes{piece: 1 << 20, unsavedLimit: 1 << 20, filterWords: 1 << 10}
	unsalted := z
	unsalted.salt = func() uint32 { return 0 }
	fs, u := vfs.NewMem(), uniform(1, 20)
	s := storetest.Opener(unsalted.open).Open(t, fs)
	must(t, errors.Join(s.Apply(u), s.Flush(), s.Close()))

	s = storetest.Opener(z.open).Open(t, fs)
	defer func() { must(t, s.Close()) }()
	storetest.Settle(t, s)
	must(t, check(s, storetest.Model{}.After(u)))
	l := s.(*fileStore).layout()
	for tree, set := range l.fileSets {
		if slices.ContainsFunc(set.parts, func(p part) bool { return p.salt == 0 }) {
			t.Errorf("tree %d has a file without a salt", tree)
		}
	}
	if slices.ContainsFunc(l.records, func(p recordPart) bool { return p.recordFile != nil && p.salt == 0 }) {
		t.Error("a record file has no salt")
	}
}
