package diskio

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// written returns a file of random bytes, which were appended in pieces of any size.
func written(t *testing.T, fs vfs.FS, size int) (*File, []byte) {
	dir, data, random := t.TempDir(), make([]byte, size), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(data)
	must(t, fs.MkdirAll(dir, 0o700))
	name := filepath.Join(dir, "file")
	w, err := Create(fs, name)
	must(t, err)
	for rest := data; len(rest) > 0; {
		n := min(len(rest), int(random.Uint64()%(2*maxTransfer)))
		must(t, w.Append(rest[:n]))
		rest = rest[n:]
	}
	must(t, errors.Join(w.Finish(), w.Close()))
	if info, err := fs.Stat(name); err != nil || info.Size() != int64(size) {
		t.Fatalf("a file of %d bytes is %v, error %v", size, info, err)
	}
	f, err := Open(fs, name)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	return f, data
}

// More reads are submitted at once than the ring or the threads take, and some run past the end.
func TestEveryPathReadsTheSame(t *testing.T) {
	for name, path := range map[string]struct {
		fs     vfs.FS
		noRing bool
		poller *Poller
	}{
		"disk": {Disk, false, nil}, "disk without AIO": {Disk, true, nil}, "memory": {vfs.NewMem(), false, nil},
		"polled disk": {Disk, false, new(Poller)}, "polled disk without AIO": {Disk, true, new(Poller)},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{1, maxTransfer, 3*maxTransfer + 77} {
				f, data := written(t, path.fs, size)
				var waiting sync.WaitGroup
				q := NewQueue(func(reads []*Read) { waiting.Add(-len(reads)) }, slog.New(slog.DiscardHandler))
				if path.noRing {
					q.makeRing.Do(func() {})
				}
				random, reads := rand.New(rand.NewPCG(1, 1)), []*Read{{File: f, Size: size}}
				for range 1500 {
					reads = append(reads, &Read{File: f, Offset: random.Int64N(int64(size) + 600), Size: 1 + random.IntN(1<<random.IntN(14))})
				}
				waiting.Add(len(reads))
				q.Submit(append([]*Read(nil), reads...), path.poller)
				for path.poller != nil && path.poller.Pending() {
					waiting.Add(-len(path.poller.Poll(nil)))
				}
				waiting.Wait()
				q.Close()
				for _, r := range reads {
					if end := int(r.Offset) + r.Size; end > size && !errors.Is(r.Err, io.EOF) || end <= size && (r.Err != nil || !bytes.Equal(r.Data, data[r.Offset:end])) {
						t.Fatalf("%d bytes at %d of %d are wrong, error %v", r.Size, r.Offset, size, r.Err)
					}
					r.Release()
				}
			}
		})
	}
}

func TestThreadsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool threads
		var begun atomic.Int32
		disk := make(chan struct{})
		for range 10 * maxThreads {
			pool.Go(func() {
				begun.Add(1)
				<-disk
			})
		}
		synctest.Wait()
		waiting := begun.Load()
		close(disk)
		pool.Wait()
		if waiting != maxThreads || begun.Load() != 10*maxThreads {
			t.Errorf("%d calls waited at once, and %d ran", waiting, begun.Load())
		}
	})
}
