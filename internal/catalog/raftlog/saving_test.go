package raftlog

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

const savedFilterPath = "catalog/table-1/" + filterFile

// openSaving opens a table that soon outgrows its filter's file. With no memory, it ignores that file, as the last release does.
func openSaving(fs vfs.FS, memory int64) *tables {
	must(wal.MakeDir(fs, "catalog"))
	t := newTables(Config{FS: smallFS{fs}, Dir: "catalog", Log: slog.New(slog.DiscardHandler), CacheSize: 2 * memory})
	must(t.load(logExtent{last: 1}, func() {}))
	return t
}

// writeSome sets and deletes random rows, of ever new kinds.
func writeSome(t *tables, random *rand.Rand, rows int) {
	must(t.update(func(w *tableWriter) {
		for range rows {
			value := make([]byte, 100)
			for i := range value {
				value[i] = byte(random.Uint32())
			}
			w.Set([]byte{byte(random.IntN(20)), byte(random.IntN(200)), 1}, value)
			w.Delete([]byte{byte(random.IntN(20)), byte(random.IntN(200)), 1})
		}
	}))
}

// checkFilter fills the table's filter, and fails unless that has every row.
func checkFilter(t *testing.T, tables *tables) {
	t.Helper()
	tendUntilRest(tables)
	must(tables.view(func(r *reader) {
		if r.filter == nil {
			t.Fatal("the table has no filter")
		}
		(&reader{from: r.from}).Scan(nil, nil, func(key, _ []byte) bool {
			if r.filter.lacks(key) || r.filter.lacksRange(key, append(bytes.Clone(key), 0)) {
				t.Fatalf("the filter hides row %v", key)
			}
			return true
		})
	}))
}

func readAll(fs vfs.FS, name string) []byte {
	file, err := fs.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	must(err)
	return data
}

func writeAll(fs vfs.FS, name string, data []byte) {
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	must(err)
	_, err = file.Write(bytes.Clone(data))
	must(err)
	must(file.Close())
}

func TestASavedFilterHidesNoRowWhateverHappenedToTheFolder(t *testing.T) {
	const memory = 8 << 10
	for seed := range uint64(4) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		images, saved := []*vfs.MemFS{disk.CrashClone(vfs.CrashCloneCfg{})}, [][]byte{nil}
		for range 25 {
			tables := openSaving(disk, memory)
			writeSome(tables, random, random.IntN(2)*10)
			checkFilter(t, tables)
			for range random.IntN(20) {
				switch random.IntN(5) {
				case 0:
					tables.flush()
				case 1:
					must(tables.update(func(w *tableWriter) { w.DeleteRange([]byte{byte(random.IntN(20))}, []byte{20}) }))
					tables.current.Load().filters.drop() // The next filter is filled while only memory has the deletion.
				default:
					writeSome(tables, random, 60)
				}
				for range random.IntN(4) {
					tables.tendFilter()
				}
			}
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			saved = append(saved, readAll(disk, savedFilterPath))
			must(tables.close())
			image := images[len(images)-1]
			if random.IntN(3) == 0 { // The disk is rolled back, and goes another way.
				image = images[1+random.IntN(len(images)-1)]
			}
			disk = image.CrashClone(vfs.CrashCloneCfg{})
			switch data := bytes.Clone(saved[random.IntN(len(saved))]); random.IntN(6) {
			case 0:
				older := openSaving(disk, 0)
				writeSome(older, random, 60)
				older.flush()
				must(older.close())
			case 1:
				writeAll(disk, savedFilterPath, data)
			case 2:
				writeAll(disk, savedFilterPath, data[:random.IntN(len(data)+1)])
			case 3:
				data = readAll(disk, savedFilterPath)
				hole := data[random.IntN(len(data)+1):]
				clear(hole[:min(len(hole), 500)])
				writeAll(disk, savedFilterPath, data)
			}
		}
	}
}

// The two tables' files agree in all that Pebble records of them.
func TestAFilterDoesNotCoverAnotherTablesTwinFile(t *testing.T) {
	var saved []byte
	for _, middle := range []string{"m1", "m2"} {
		disk, value := vfs.NewMem(), make([]byte, 20_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		tables := openSaving(disk, 0)
		must(tables.update(func(w *tableWriter) {
			w.Set([]byte("a"), value)
			w.Set([]byte(middle), nil)
			w.Set([]byte("z"), nil)
		}))
		tables.flush()
		must(tables.close())
		writeAll(disk, savedFilterPath, saved)
		tables = openSaving(disk, 1<<10)
		checkFilter(t, tables)
		must(tables.close())
		if saved = readAll(disk, savedFilterPath); len(saved) == 0 {
			t.Fatal("no filter was saved")
		}
	}
}

func TestAStartReadsOnlyTheFilesThatTheSavedFilterLacks(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	quiet := func(fs vfs.FS) *tables { // Nothing is compacted.
		tables := newTables(Config{FS: fs, Dir: "catalog", Log: slog.New(slog.DiscardHandler), CacheSize: 16 << 10})
		must(wal.MakeDir(fs, "catalog"))
		must(tables.load(logExtent{last: 1}, func() {}))
		return tables
	}
	tables := quiet(disk)
	for _, rows := range []int{1000, 1000, 10} {
		tendUntilRest(tables)
		writeSome(tables, random, rows)
		tables.flush()
	}
	restarted := quiet(disk.CrashClone(vfs.CrashCloneCfg{}))
	filters, read := &restarted.current.Load().filters, int64(0)
	for ; filters.inUse.Load() == nil; restarted.tendFilter() {
		read = filters.filling.rows
	}
	if read == 0 || read > 10 {
		t.Errorf("after a power cut, the start read %d rows", read)
	}
	checkFilter(t, restarted)
	must(tables.close())
	must(restarted.close())
}

func TestAFilterThatCannotBeSavedOrLoadedDamagesNothing(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	for refused := int32(1); refused < 25; refused++ {
		var calls atomic.Int32
		tables := openSaving(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, filterFile) && calls.Add(1) == refused {
				return fmt.Errorf("injected: %w", syscall.EIO)
			}
			return nil
		})), 8<<10)
		writeSome(tables, rand.New(rand.NewPCG(uint64(refused), 0)), 200)
		checkFilter(t, tables)
		must(tables.close())
	}
	if _, err := os.Stat(filepath.Join(dir, savedFilterPath)); err != nil {
		t.Error(err)
	}
}

func TestNewsTellOfANewKindWhoseKeyChangesNoBit(t *testing.T) {
	f, loaded := newKeyFilter(1, 1), newKeyFilter(1, 1)
	f.bits[kindWords], f.news = 1<<64-1, []byte{}
	f.add([]byte("ab"))
	if loaded.addNews(f.news); loaded.lacksRange([]byte("ab"), []byte("ac")) {
		t.Error("the kind is lost")
	}
}

func TestAFileThatIsCompactedAwayDuringTheFillingLosesNoKey(t *testing.T) {
	var tables *tables
	var armed atomic.Bool
	disk := vfs.NewMem()
	must(wal.MakeDir(disk, "catalog"))
	tables = newTables(Config{Dir: "catalog", Log: slog.New(slog.DiscardHandler), CacheSize: 16 << 10, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, dataSuffix) && armed.CompareAndSwap(true, false) {
			must(tables.current.Load().db.Compact(t.Context(), []byte{0}, []byte{255}, false))
			return syscall.ENOENT // Pebble deletes it a little later.
		}
		return nil
	}))})
	must(tables.load(logExtent{last: 1}, func() {}))
	defer tables.close()
	for seed := range uint64(2) {
		writeSome(tables, rand.New(rand.NewPCG(seed, 0)), 200)
		tables.flush()
	}
	must(tables.view(func(r *reader) { keysOf(r, nil, nil) })) // so that Pebble has opened all files itself
	armed.Store(true)
	if checkFilter(t, tables); armed.Load() {
		t.Error("no file was read")
	}
}
