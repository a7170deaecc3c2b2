package filestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A fileNumber names a file. Numbers are not reused.
type fileNumber uint64

const fileSuffix = ".hx"

func (n fileNumber) String() string { return fmt.Sprintf("%08d%s", uint64(n), fileSuffix) }

// A fileInfo is what the manifest knows of a file, which is a body and then its index.
type fileInfo struct {
	number        fileNumber
	body, size    uint32
	indexChecksum uint32
}

// errDamaged reports bytes that are wrong or gone, before it is known what that costs.
var errDamaged = errors.New("damaged")

// classify tells lost bytes from a failure that may pass.
func classify(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return errDamaged
	}
	return err
}

// A file is written once and then only read.
type file struct {
	fileInfo
	handle vfs.File // nil if the file is missing
	mapped []byte   // nil if the file system is not the kernel's
	cache  *cacheGauge
}

// explain turns errDamaged into the report that these slots are lost, or with none, the store.
func (f *file) explain(err error, lost index.Spans) error {
	if errors.Is(err, errDamaged) {
		return &store.CorruptError{Entries: lost, File: f.number.String()}
	}
	return err
}

// A cacheGauge chooses how files are read. A copy from a mapping is much cheaper
// than a system call, but a thread that waits for the disk in a page fault keeps
// its processor from all other goroutines. So mappings are used only while a sample
// of reads finds every page in memory. The choice never changes a result.
type cacheGauge struct {
	// hitsNeeded is how many more samples must find their page before mappings are used.
	hitsNeeded atomic.Int32
}

const (
	// sampleEvery makes the sample's system call cost a read about 3 ns.
	sampleEvery = 256
	// hitsAfterMiss stops the use of mappings from about 1% of misses, where
	// waiting 50 µs for each costs as much as a system call for every read.
	hitsAfterMiss = 100
)

func (g *cacheGauge) warm() bool { return g.hitsNeeded.Load() <= 0 }

func (g *cacheGauge) note(resident bool) {
	if !resident {
		g.hitsNeeded.Store(hitsAfterMiss)
	} else if !g.warm() {
		g.hitsNeeded.Add(-1)
	}
}

// longRead is the size from which a system call's cost no longer matters.
const longRead = 16 << 10

// useMapping reports whether to reach the byte at an offset through the mapping.
func (f *file) useMapping(offset uint32) bool {
	if f.mapped == nil {
		return false
	}
	if rand.Uint32()%sampleEvery == 0 {
		f.cache.note(resident(f.mapped, offset))
	}
	return f.cache.warm()
}

// read fills dst. Callers verify and use the copy, which cannot change under them.
func (f *file) read(dst []byte, offset uint32) error {
	if len(dst) < longRead && f.useMapping(offset) {
		return copyMapped(dst, f.mapped[offset:])
	}
	_, err := f.handle.ReadAt(dst, int64(offset))
	return classify(err)
}

// copyMapped survives the signal that a truncated or unreadable file raises.
func copyMapped(dst, src []byte) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = errDamaged
		}
	}()
	copy(dst, src)
	return nil
}

func (f *file) readIndex() ([]byte, error) {
	b := make([]byte, f.size-f.body)
	if err := f.read(b, f.body); err != nil {
		return nil, err
	}
	if checksum(uint64(f.number), b) != f.indexChecksum {
		return nil, errDamaged
	}
	return b, nil
}

func (f *file) close() error {
	if f.handle == nil {
		return nil
	}
	return errors.Join(unmap(f.mapped), f.handle.Close())
}

// A folder is a store's directory.
type folder struct {
	fs         vfs.FS
	dir        string
	lastNumber atomic.Uint64
}

func (d *folder) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// open opens f and returns its index. The caller closes f, also after an error.
func (d *folder) open(f *file) ([]byte, error) {
	// Readahead would fill the cache with pages that nobody asked for.
	handle, err := d.fs.Open(d.path(f.number.String()), vfs.RandomReadsOption)
	if err != nil {
		return nil, classify(err)
	}
	f.handle = handle
	b, err := f.readIndex()
	if err == nil && handle.Fd() != vfs.InvalidFd {
		f.mapped, err = mapFile(handle.Fd(), int(f.size))
	}
	return b, err
}

// discard closes and deletes files that no manifest names. What it fails to delete, the next Open does.
func (d *folder) discard(files ...*file) {
	for _, f := range files {
		_ = f.close()
		_ = d.fs.Remove(d.path(f.number.String()))
	}
}

// Files are written in aligned units. Linux caches a write of hugePage as one page,
// in which a lookup is spared most of a walk of the page tables. Such pages cost
// twice as much to fill, so files that will soon be merged away use smallWrite.
const (
	hugePage   = 2 << 20
	smallWrite = 256 << 10
)

// A fileWriter makes one file. After an error the caller abandons it.
type fileWriter struct {
	folder  *folder
	number  fileNumber
	handle  vfs.File // nil until the first write, and after finish
	pending []byte
	written int64
}

func (d *folder) create() fileWriter {
	return fileWriter{folder: d, number: fileNumber(d.lastNumber.Add(1))}
}

func (w *fileWriter) offset() uint32 { return uint32(w.written) + uint32(len(w.pending)) }

// spill writes as many whole units as are pending.
func (w *fileWriter) spill(unit int) (err error) {
	n := len(w.pending) / unit * unit
	if n == 0 {
		return nil
	}
	w.written += int64(n)
	if w.written > math.MaxUint32-hugePage {
		return errors.New("a store file would reach 4 GiB")
	}
	if w.handle == nil {
		w.handle, err = w.folder.fs.Create(w.folder.path(w.number.String()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
	}
	_, err = w.handle.Write(w.pending[:n])
	w.pending = w.pending[:copy(w.pending, w.pending[n:])]
	return err
}

// finish appends the index and syncs the file, but not its name.
func (w *fileWriter) finish(index []byte) (fileInfo, error) {
	info := fileInfo{number: w.number, body: w.offset(), indexChecksum: checksum(uint64(w.number), index)}
	w.pending = append(w.pending, index...)
	info.size = w.offset()
	if err := w.spill(1); err != nil {
		return info, err
	}
	err := errors.Join(w.handle.Sync(), w.handle.Close())
	w.handle = nil
	return info, err
}

func (w *fileWriter) abandon() {
	w.folder.discard(&file{fileInfo: fileInfo{number: w.number}, handle: w.handle})
}
