package raftlog

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Get keeps an iterator, which must not hide the writes made since it was opened.
func TestGetSeesEveryEarlierWrite(t *testing.T) {
	tables, err := openTables(Config{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)})
	must(err)
	defer func() { must(tables.close()) }()
	rng, model := rand.New(rand.NewPCG(1, 1)), map[byte]byte{}
	for range 100 {
		must(tables.update(func(w *tableWriter) {
			for range 200 {
				switch k, n := byte(rng.IntN(32)), byte(rng.IntN(100)); {
				case n < 25:
					w.Set([]byte{k}, []byte{n})
					model[k] = n
				case n < 35:
					w.Delete([]byte{k})
					delete(model, k)
				case n < 37:
					w.DeleteRange([]byte{k}, []byte{k + 4})
					maps.DeleteFunc(model, func(other, _ byte) bool { return k <= other && other < k+4 })
				default:
					want, exists := model[k]
					if got, found := w.Get([]byte{k}); found != exists || found && got[0] != want {
						t.Fatalf("key %d has %v, want %d, %t", k, got, want, exists)
					}
				}
			}
		}))
		if rng.IntN(5) == 0 {
			tables.flush()
		}
	}
}

func TestRecentRowsAgreeWithTheTable(t *testing.T) {
	tables, err := openTables(Config{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)})
	must(err)
	defer func() { must(tables.close()) }()
	rng, g := rand.New(rand.NewPCG(1, 1)), tables.current.Load()
	key := func() []byte { return []byte{0, byte(rng.IntN(3)), byte(rng.IntN(8))}[:1+min(rng.IntN(20), 2)] }
	for range 1000 {
		_ = g.update(func(w *tableWriter) {
			for range 20 {
				switch k, n := key(), rng.IntN(100); {
				case n < 30:
					w.Set(k, append(make([]byte, rng.IntN(100)), byte(rng.Uint32())))
				case n < 33:
					w.Delete(k)
				case n < 35:
					w.DeleteRange(k, key())
				case n < 36:
					must(errClosed) // None of this batch is written.
				case n < 39:
					g.recent.size += recentBytes
				default:
					want, exists := w.reader.Get(k)
					if got, found := w.Get(k); found != exists || !bytes.Equal(got, want) {
						t.Fatalf("key %x has %d bytes (%t), want %d (%t)", k, len(got), found, len(want), exists)
					} else if found {
						got[len(got)-1]++ // It is the caller's.
					}
				}
			}
		})
	}
}

func TestRecentRowsAreBoundedAndKeepWhatIsRead(t *testing.T) {
	var r recentRows
	value, hot := make([]byte, 1<<20), []byte("hot")
	r.keep(hot, &recentRow{})
	for n := range 1000 {
		r.keep([]byte{0, 0, byte(n >> 8), byte(n)}, &recentRow{value, true})
		if kept := len(r.young[rowKind{}]) + len(r.old[rowKind{}]); r.get(hot) == nil || kept*len(value) > 2*recentBytes+2*len(value) {
			t.Fatalf("%d rows are kept, and the one in use is %v", kept, r.get(hot))
		}
	}
}

func openTables(cfg Config) (*tables, error) {
	t := newTables(cfg)
	return t, t.load(logExtent{last: 1}, func() {})
}

func filledTable(t testing.TB, files, rows int) (*tables, func(int) []byte) {
	tables, err := openTables(Config{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler), CacheSize: 64 << 20})
	must(err)
	t.Cleanup(func() { must(tables.close()) })
	key := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte("lc"), uint32(n)) }
	tendUntilRest(tables)
	for file := range max(files, 1) {
		must(tables.update(func(w *tableWriter) {
			for n := file; n < rows; n += max(files, 1) {
				w.Set(key(n), bytes.Repeat(key(n), 20))
			}
		}))
		if files > 0 {
			tables.flush()
		}
	}
	return tables, key
}

// countedReader counts the times that Pebble is asked to open the table's files.
type countedReader struct {
	pebble.Reader
	opened int
}

func (c *countedReader) Get(key []byte) ([]byte, io.Closer, error) {
	c.opened++
	return c.Reader.Get(key)
}

func (c *countedReader) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	c.opened++
	return c.Reader.NewIter(o)
}

func TestAViewThatListsManyRowsOpensTheFilesAFewTimes(t *testing.T) {
	const rows = 400
	tables, key := filledTable(t, 3, rows)
	must(tables.view(func(r *reader) {
		counted := &countedReader{Reader: r.from}
		r.from = counted
		for n := range 2 * rows {
			if value, found := r.Get(key(n)); found != (n < rows) || found && !bytes.HasPrefix(value, key(n)) {
				t.Fatalf("row %d is %v, %t", n, value, found)
			}
		}
		if r.filter == nil || counted.opened > 20 {
			t.Errorf("the files were opened %d times, with a filter: %t", counted.opened, r.filter != nil)
		}
	}))
}
