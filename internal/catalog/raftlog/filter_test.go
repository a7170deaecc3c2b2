package raftlog

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

func openFiltered(t *testing.T, cacheSize int64) *tables {
	tables, err := openTables(Config{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler), CacheSize: cacheSize})
	must(err)
	t.Cleanup(func() { must(tables.close()) })
	return tables
}

func tendUntilRest(t *tables) {
	for t.tendFilter() != filterRest {
	}
}

func keysOf(r table.Reader, first, end []byte) (keys string) {
	r.Scan(first, end, func(key, _ []byte) bool {
		keys += string(key) + ","
		return true
	})
	return keys
}

func TestAFilterHidesNoRow(t *testing.T) {
	tables, rng, model := openFiltered(t, 1<<16), rand.New(rand.NewPCG(1, 1)), table.Rows{}
	anyKey := func() []byte {
		return []byte{byte(rng.IntN(3)), byte(rng.IntN(4) - 1), byte(rng.IntN(4))}[:1+rng.IntN(3)]
	}
	check := func(r table.Reader) {
		key, end := anyKey(), anyKey()
		if _, found := r.Get(key); found != (model[string(key)] != nil) || keysOf(r, key, end) != keysOf(model, key, end) {
			t.Fatalf("key %v, or the keys from there to %v, differ", key, end)
		}
	}
	for range 3000 {
		if rng.IntN(100) == 0 {
			tables.current.Load().filters.drop()
		}
		tables.tendFilter()
		must(tables.update(func(w *tableWriter) {
			switch key, end, n := anyKey(), anyKey(), rng.IntN(10); {
			case n < 5:
				w.Set(key, key)
				model[string(key)] = key
			case n < 9:
				w.Delete(key)
				delete(model, string(key))
			default:
				w.DeleteRange(key, end)
				maps.DeleteFunc(model, func(k string, _ []byte) bool { return string(key) <= k && k < string(end) })
			}
			check(w)
		}))
		must(tables.view(func(r *reader) {
			for range 10 {
				check(r)
			}
		}))
	}
}

// Each write moves one row, and leaves a pointer to it.
func TestAViewFindsItsRowsWhileFiltersAreReplaced(t *testing.T) {
	tables, pointer := openFiltered(t, 1<<16), []byte("pointer")
	var done atomic.Bool
	var others sync.WaitGroup
	others.Go(func() {
		for !done.Load() {
			if filters := &tables.current.Load().filters; filters.next == nil {
				filters.begin(newKeyFilter(rand.Uint64(), 1000), nil)
			}
			tables.tendFilter()
		}
	})
	others.Go(func() {
		for !done.Load() {
			must(tables.view(func(r *reader) {
				key, written := r.Get(pointer)
				if _, found := r.Get(key); written && !found {
					t.Errorf("row %v is missing", key)
				}
			}))
		}
	})
	for i := range uint32(10_000) {
		must(tables.update(func(w *tableWriter) {
			key := binary.BigEndian.AppendUint32(nil, i+1)
			w.Delete(binary.BigEndian.AppendUint32(nil, i))
			w.Set(key, nil)
			w.Set(pointer, key)
		}))
	}
	done.Store(true)
	others.Wait()
}

func TestAFilterRulesOutMostKeysAndStaysWithinItsMemory(t *testing.T) {
	const words = 1000
	tables := openFiltered(t, 2*8*words)
	tendUntilRest(tables)
	key, filters := func(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }, &tables.current.Load().filters
	must(tables.update(func(w *tableWriter) {
		passed := 0
		for i := 0; !w.filter.full(); i++ {
			w.Set(key(i), nil)
		}
		for i := range 10_000 {
			if !w.filter.lacks(key(-1 - i)) {
				passed++
			}
		}
		if passed > 300 {
			t.Errorf("%d of 10,000 absent keys pass", passed)
		}
		for i := range words { // A filter counts keys only roughly, so the next one might just hold those so far.
			w.Set(key(1<<20+i), nil)
		}
	}))
	tendUntilRest(tables)
	if filters.inUse.Load() != nil || filters.next != nil {
		t.Error("a table that has outgrown the memory still has a filter")
	}
}
