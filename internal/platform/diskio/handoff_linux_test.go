package diskio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheDiskReportsErrorsAndKeepsNoDescriptors(t *testing.T) {
	dir := t.TempDir()
	held := func() (n int) {
		links, _ := filepath.Glob("/proc/self/fd/*")
		for _, link := range links {
			if to, _ := os.Readlink(link); filepath.Dir(to) == dir {
				n++
			}
		}
		return n
	}
	for _, content := range []string{"old", "new"} {
		f, err := Disk.Create(dir+"/draft", vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write([]byte(content))
		must(t, errors.Join(err, f.SyncData(), f.Sync(), f.Close(), Disk.Rename(dir+"/draft", dir+"/file")))
		if _, err := f.Write([]byte("late")); !errors.Is(err, syscall.EBADF) {
			t.Errorf("a write to a closed file gave %v", err)
		}
		if got, err := os.ReadFile(dir + "/file"); string(got) != content {
			t.Errorf("read %q, error %v", got, err)
		}
	}
	must(t, Disk.Remove(dir+"/file"))
	if err := Disk.Remove(dir + "/file"); !errors.Is(err, fs.ErrNotExist) || held() > 0 {
		t.Errorf("a second removal gave %v, and %d descriptors are left", err, held())
	}
}

// BenchmarkStall writes and syncs a megabyte on one processor, and reports how long a busy goroutine stands still for each.
func BenchmarkStall(b *testing.B) {
	for name, files := range map[string]vfs.FS{"plain": vfs.Default, "handing off": Disk} {
		b.Run(name, func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			var writing, stop atomic.Bool
			stalled := make(chan time.Duration)
			go func() {
				var sum time.Duration
				for !stop.Load() {
					began, before := time.Now(), writing.Load()
					runtime.Gosched()
					if took := time.Since(began); took > 50*time.Microsecond && (before || writing.Load()) {
						sum += took
					}
				}
				stalled <- sum
			}()
			name, data := filepath.Join(b.TempDir(), "file"), make([]byte, maxTransfer)
			for b.Loop() {
				writing.Store(false)
				time.Sleep(50 * time.Millisecond) // in which the monitor slows down
				writing.Store(true)
				runtime.Gosched()
				w, err := Create(files, name)
				if err != nil || errors.Join(w.Append(data), w.Finish(), w.Close(), files.Remove(name)) != nil {
					b.Fatal("could not write a file", err)
				}
				runtime.Gosched()
			}
			stop.Store(true)
			b.ReportMetric((<-stalled).Seconds()*1000/float64(b.N), "stalled-ms/op")
		})
	}
}
