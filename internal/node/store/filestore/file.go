package filestore

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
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
	// salt is random, and part of every checksum in the body, since all stores number their files alike. It is 0 in files from before format 3.
	salt uint32
}

// errDamaged reports bytes that are wrong or gone, before it is known what that costs.
var errDamaged = errors.New("damaged")

// A refusal is errDamaged for bytes that the disk would not give.
type refusal struct{ error }

func (refusal) Is(target error) bool { return target == errDamaged }

// asDamage makes errDamaged of an error that says that bytes may be lost.
func asDamage(err error) error {
	switch diskio.Classify(err) {
	case diskio.Damaged:
		return errDamaged
	case diskio.Unreadable:
		return refusal{err}
	default:
		return err
	}
}

// A file is written once and then only read.
type file struct {
	fileInfo
	// resident is the body, while all of it is in memory.
	resident atomic.Pointer[[]byte]
	*folder
	handle *diskio.File // nil if the file is missing
	// freeIndex, unless it is nil, gives back the memory of the index.
	freeIndex func()
	// reads counts the sampled lookups' reads, but not in files of entries.
	reads atomic.Int64
}

// explain turns errDamaged into the report that these slots are lost, or with none, the store.
func (f *file) explain(err error, lost index.Spans) error {
	if errors.Is(err, errDamaged) {
		refused, _ := errors.AsType[refusal](err)
		return &store.CorruptError{Entries: lost, File: f.number.String(), Refusal: refused.error}
	}
	return err
}

func (f *file) readIndex() ([]byte, error) {
	b := make([]byte, f.size-f.body)
	if err := f.readDisk(b, f.body, &f.background); err != nil {
		return nil, err
	}
	if checksum(uint64(f.number), b) != f.indexChecksum {
		return nil, errDamaged
	}
	return b, nil
}

func (f *file) close() error {
	if body := f.resident.Swap(nil); body != nil {
		f.memory.freeBody(*body)
	}
	if f.freeIndex != nil {
		f.freeIndex()
		f.freeIndex = nil
	}
	if f.handle == nil {
		return nil
	}
	return f.handle.Close()
}

// A folder is a store's directory, and what its files share.
type folder struct {
	memory     *memory
	fs         vfs.FS
	queue      *diskio.Queue
	dir        string
	lastNumber atomic.Uint64
	newSalt    func() uint32
	traffic
}

func (d *folder) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// open opens f and returns its index. The caller closes f, also after an error.
func (d *folder) open(f *file) (b []byte, err error) {
	f.folder = d
	f.handle, err = diskio.Open(d.fs, d.path(f.number.String()))
	if err != nil {
		return nil, asDamage(err)
	}
	return f.readIndex()
}

// discard closes and deletes files that no manifest names. What it fails to delete, the next Open does.
func (d *folder) discard(files ...*file) {
	for _, f := range files {
		_ = f.close()
		_ = d.fs.Remove(d.path(f.number.String()))
	}
}

// A fileWriter makes one file. After an error the caller abandons it.
type fileWriter struct {
	folder  *folder
	number  fileNumber
	salt    uint32
	handle  *diskio.Writer // nil until the first write, and after finish
	pending []byte
	written int64
	// kept, unless it is nil, is a copy of the body so far, with which the file will be resident from the start.
	kept []byte
}

// create begins a file. It is to be resident if its body comes to at most keep bytes, and there is room.
func (d *folder) create(keep int) fileWriter {
	w := fileWriter{folder: d, number: fileNumber(d.lastNumber.Add(1)), salt: d.newSalt()}
	if keep > 0 {
		w.kept = d.memory.newBody(keep)
	}
	return w
}

func (w *fileWriter) offset() uint32 { return uint32(w.written) + uint32(len(w.pending)) }

// spill writes the part of the body that is pending.
func (w *fileWriter) spill() error {
	if len(w.pending) > cap(w.kept)-len(w.kept) {
		w.dropKept()
	} else {
		w.kept = append(w.kept, w.pending...)
	}
	err := w.append(w.pending)
	w.pending = w.pending[:0]
	return err
}

func (w *fileWriter) append(b []byte) (err error) {
	w.written += int64(len(b))
	if w.written > math.MaxUint32-maxPiece/2 {
		return errors.New("a store file would come near 4 GiB")
	}
	if w.handle == nil {
		w.handle, err = diskio.Create(w.folder.fs, w.folder.path(w.number.String()))
		if err != nil {
			return err
		}
	}
	return w.handle.Append(b)
}

// finish appends the index and syncs the file, but not its name.
func (w *fileWriter) finish(index []byte) (fileInfo, error) {
	info := fileInfo{number: w.number, body: w.offset(), indexChecksum: checksum(uint64(w.number), index), salt: w.salt}
	err := w.spill()
	if err == nil {
		err = w.append(index)
	}
	if err != nil {
		return info, err
	}
	info.size = w.offset()
	err = errors.Join(w.handle.Finish(), w.handle.Close())
	w.handle = nil
	return info, err
}

// handOver gives the body that was kept, if any, to the finished file.
func (w *fileWriter) handOver(f *file) {
	if w.kept != nil {
		f.resident.Store(new(w.folder.memory.trimBody(w.kept)))
		w.kept = nil
	}
}

func (w *fileWriter) dropKept() {
	if w.kept != nil {
		w.folder.memory.freeBody(w.kept)
		w.kept = nil
	}
}

func (w *fileWriter) abandon() {
	w.dropKept()
	if w.handle != nil {
		_ = w.handle.Close()
	}
	if w.written > 0 {
		_ = w.folder.fs.Remove(w.folder.path(w.number.String()))
	}
}
