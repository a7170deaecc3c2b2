package admin

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileEndsUpWhereItWasSentOrIsRefused(t *testing.T) {
	savers := map[string]func(string, pageReader) error{
		"backup": func(path string, read pageReader) error { return backupTo(context.Background(), path, read) },
		"orders": func(path string, read pageReader) error {
			_, err := saveOrdersTo(path, read)
			return err
		},
	}
	for name, save := range savers {
		dir := t.TempDir()
		at := func(name string) string { return filepath.Join(dir, name) }
		if err := errors.Join(os.MkdirAll(at("disk/sub"), 0o700), os.Symlink("disk/sub", at("mount")), os.Symlink("../file", at("disk/sub/inner")),
			os.Symlink(at("mount/inner"), at("link")), os.Symlink("unmounted/file", at("astray")), os.Symlink("loop", at("loop")), syscall.Mkfifo(at("pipe"), 0o600)); err != nil {
			t.Fatal(err)
		}
		for head := range uint64(2) { // The file is there only the second time.
			if err := save(at("link"), catalogAt(1, 0, head+1, 1)); err != nil {
				t.Fatal(err)
			}
			if o, err := ReadOrders(at("disk/file")); err != nil || uint64(o.lineage.Head) != head+1 {
				t.Fatalf("%s: the link's target has %+v, with %v", name, o, err)
			}
		}
		for _, path := range []string{"astray", "loop", "pipe", "disk"} {
			err := save(at(path), catalogAt(1, 0, 5, 1))
			if info, _ := os.Lstat(at(path)); err == nil || info.Mode().IsRegular() {
				t.Errorf("%s: saving to %s gave %v, and left a %v", name, path, err, info.Mode())
			}
		}
	}
}
