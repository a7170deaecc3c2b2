package raftlog

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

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

func openTables(cfg Config) (*tables, error) {
	t := newTables(cfg)
	return t, t.load(logExtent{last: 1}, func() {})
}
