package raftlog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// The disk answers no read of a row until it has several, which one applier alone would never give it.
func TestRowsAreReadAheadTogetherAndThenFoundInTheCache(t *testing.T) {
	const rows = 8
	var gated atomic.Bool
	var reads atomic.Int32
	enough := make(chan struct{})
	open := sync.OnceFunc(func() { close(enough) })
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if gated.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, dataSuffix) {
			if reads.Add(1) == rows {
				open()
			}
			<-enough
		}
		return nil
	}))
	cfg := Config{FS: disk, Log: slog.New(slog.DiscardHandler), CacheSize: 1 << 16, Reads: func(_ table.Reader, e Entry) [][]byte {
		return [][]byte{e.Data, []byte("absent")}
	}}
	tables, err := openTables(cfg)
	must(err)
	defer tables.close()
	var entries []logEntry
	must(tables.update(func(w *tableWriter) {
		for i := range rows + 1 {
			key, value := fmt.Append(nil, "row ", i), make([]byte, 20_000) // a block for each
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
			w.Set(key, value)
			entries = append(entries, logEntry{data: key})
		}
	}))
	tendUntilRest(tables)
	m := &Member{cfg: cfg, tables: tables}
	must(tables.view(func(r *reader) { r.Get(entries[rows].data) })) // which opens the file
	if gated.Store(true); !m.readsAhead() {
		t.Fatal("a table that is larger than its cache is not read ahead")
	}
	stop := m.readAhead(tables.current.Load(), entries[:rows])
	select {
	case <-enough:
	case <-time.After(time.Minute):
		t.Errorf("only %d reads were made at once", reads.Load())
		open()
	}
	stop()
	before := reads.Load()
	must(tables.update(func(w *tableWriter) {
		for _, e := range entries {
			if _, found := w.Get(e.data); !found {
				t.Errorf("%s is lost", e.data)
			}
		}
	}))
	if more := reads.Load() - before; more > 0 {
		t.Errorf("the applier still read the disk %d times", more)
	}
}
