package raftlog

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Simulations run without Pebble's merges, so this uses a real disk.
func TestDamageThatOnlyAMergeMeetsIsReported(t *testing.T) {
	dir := t.TempDir()
	tables, err := openTables(Config{FS: vfs.Default, Dir: dir, Log: slog.New(slog.DiscardHandler)})
	must(err)
	defer tables.close()
	addFile := func() {
		_ = tables.update(func(w *tableWriter) { w.Set([]byte("key"), []byte("v")) }) // it fails once the damage is known
		tables.flush()
	}
	addFile()
	names, err := filepath.Glob(filepath.Join(dir, "*", "*.sst"))
	must(err)
	for _, name := range names {
		f, err := os.OpenFile(name, os.O_WRONLY, 0)
		must(err)
		_, err = f.WriteAt([]byte{0xff, 0xfe}, 0)
		must(err)
		must(f.Close())
	}
	for deadline := time.Now().Add(time.Minute); tables.damage() == nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no damage was found in %d spoiled files", len(names))
		}
		addFile()
	}
}
