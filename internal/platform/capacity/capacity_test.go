package capacity

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

func TestTheLeastLimitCounts(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	if got, err := least(memlimit.Limit(8), none, memlimit.Limit(2), memlimit.Limit(4)); got != 2 || err != nil {
		t.Errorf("got %d, %v", got, err)
	}
	if got, err := least(none, none); err == nil {
		t.Errorf("got %d with no limit known", got)
	}
}

func TestMemoryHighOfAnyGroupAboveCounts(t *testing.T) {
	dir := t.TempDir()
	for group, high := range map[string]string{"slice": "2048\n", "slice/unit": "max\n", "slice/unit/own": "4096\n", "other": "1\n", "free": "max\n"} {
		if err := os.MkdirAll(filepath.Join(dir, group), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(dir, group, "memory.high"), []byte(high), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		group, root, mounted string
		want                 uint64
	}{
		{"/slice/unit/own", "/", "", 2048},
		{"/slice/unit/own", "/slice/unit", "slice/unit", 4096},
		{"/", "/", "slice", 2048},
		{"/free", "/", "", 0},
		{"/other", "/slice", "slice", 0},
	} {
		mounts := []*procfs.MountInfo{{FSType: "cgroup2", Root: test.root, MountPoint: filepath.Join(dir, test.mounted)}}
		if got, err := memoryHigh([]procfs.Cgroup{{Path: test.group}}, mounts); got != test.want || (err != nil) != (got == 0) {
			t.Errorf("%+v: got %d, %v", test, got, err)
		}
	}
}
