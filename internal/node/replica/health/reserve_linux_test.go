package health

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAReserveOutlastsAPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	if _, err := adjustReserve(files, "/reserve", vfs.DiskUsage{TotalBytes: 800, AvailBytes: 300}, false, false, false); err != nil {
		t.Fatal(err)
	}
	if info, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat("/reserve"); err != nil || info.Size() == 0 {
		t.Fatalf("the file is %v, with %v", info, err)
	}
}

// A power cut in the making of a reserve can leave its blocks without its byte.
func TestAReserveThatLooksSpentIsFreedAllTheSame(t *testing.T) {
	name := filepath.Join(t.TempDir(), "reserve")
	file, err := vfs.Default.Create(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, 1<<20), file.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	spent, err := adjustReserve(vfs.Default, name, vfs.DiskUsage{TotalBytes: 8 << 20}, true, true, false)
	info, statErr := os.Stat(name)
	if err = errors.Join(err, statErr); err != nil || !spent || info.Sys().(*syscall.Stat_t).Blocks > 0 {
		t.Fatalf("spent: %v; the file is %+v; %v", spent, info, err)
	}
}
