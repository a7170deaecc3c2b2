package worker

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEarlierReleaseCannotStartAfterAnOrder(t *testing.T) {
	dir := t.TempDir()
	former := filepath.Join(dir, "keys")
	earlierRelease := func(key string) error {
		if err := os.MkdirAll(former, 0o700); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(former, "context"), []byte(key), 0o600)
	}
	thisRelease := func(key, order string) {
		t.Helper()
		keys, err := MoveKeyFiles(vfs.Default, dir)
		kept, readErr := os.ReadFile(filepath.Join(keys, "context"))
		w := &Worker{Config: Config{FS: vfs.Default, MemoFile: filepath.Join(dir, "last-order"), Log: slog.New(slog.DiscardHandler)}}
		_, memoErr := w.keepMemo(w.readMemo(), []byte(order))
		if err := errors.Join(err, readErr, memoErr); err != nil || string(kept) != key {
			t.Fatalf("the key file holds %q, with %v", kept, err)
		}
	}
	for _, key := range []string{"first", "second"} {
		if err := earlierRelease(key); err != nil {
			t.Fatalf("with no order given: %v", err)
		}
		thisRelease(key, "")
	}
	key := "second"
	for range 2 { // the second time after the operator has gone back and forth
		thisRelease(key, "a takedown")
		thisRelease(key, "a takedown")
		notice, _ := os.ReadFile(former)
		if err := earlierRelease("none"); err == nil || !strings.Contains(string(notice), "takedowns") {
			t.Fatalf("the earlier release gave %v, and the notice is %q", err, notice)
		}
		key = "third"
		if err := errors.Join(os.Remove(former), earlierRelease(key)); err != nil {
			t.Fatal(err)
		}
	}
}
