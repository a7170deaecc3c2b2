// Package wal is an append-only log of checksummed records, kept in segments.
package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/diskio"
)

var (
	// ErrCorrupt reports a record that does not match its checksum.
	ErrCorrupt = errors.New("log record is corrupt")
	// ErrTrimmed reports a record that the log no longer holds.
	ErrTrimmed = errors.New("log record was trimmed")
)

// A Location says where a record is. Size is the length of its data.
type Location struct {
	Segment uint64
	Offset  int64
	Size    int
}

func (at Location) end() int64 { return at.Offset + frameSize + int64(at.Size) }

// A Log is an open log. Any goroutine may call Read, Size and Damaged at any
// time. Calls of its other methods must not overlap each other.
type Log struct {
	// Reserve is how much disk space Append keeps allocated past the log's end. It fails if it cannot.
	Reserve int64

	fs          vfs.FS
	dir         string
	segmentSize int64
	damaged     bool
	unread      error // why the files could not be opened, if this Log only stands in for them
	size        atomic.Int64

	buffer   *bufio.Writer
	next     uint64 // the number of the next segment
	writable bool   // the last segment was made by this Log, and no write to it has failed

	mu       sync.RWMutex // held to change segments, and by Read while it uses a file
	segments []*segment   // with consecutive numbers
}

// Open opens or creates the log in dir and gives each record to replay, which
// may keep it. It cuts the log off before the first torn or damaged record.
// All that it replays is durable, even if an earlier sync failed.
// If the disk refuses a read, Open fails and cuts nothing, since that may pass.
// A segment is closed once it has passed segmentSize.
func Open(fs vfs.FS, dir string, segmentSize int64, replay func(Location, []byte) error) (*Log, error) {
	l := newLog(fs, dir, segmentSize)
	if err := l.load(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", dir, err), l.Close())
	}
	return l, nil
}

func newLog(fs vfs.FS, dir string, segmentSize int64) *Log {
	return &Log{fs: fs, dir: dir, segmentSize: segmentSize, next: 1, buffer: bufio.NewWriterSize(nil, 256<<10)}
}

func (l *Log) load(replay func(Location, []byte) error) error {
	numbers, err := l.list()
	if err != nil {
		return err
	}
	ends, err := l.openSegments(numbers)
	if err != nil {
		return err
	}
	kept := 0
	for whole := true; whole && kept < len(l.segments); kept++ {
		s := l.segments[kept]
		whole, err = s.scan(ends[kept], replay)
		if err != nil {
			return err
		}
		l.damaged = !whole
		l.size.Add(s.end.Load())
		l.next = s.number + 1
	}
	for _, s := range l.segments[kept:] {
		err = errors.Join(err, s.file.Close())
	}
	l.segments = l.segments[:kept]
	for _, number := range slices.Backward(numbers[kept:]) {
		l.damaged = true
		err = errors.Join(err, l.fs.Remove(l.path(number)))
	}
	return errors.Join(err, SyncDir(l.fs, l.dir))
}

func (l *Log) list() ([]uint64, error) {
	if err := MakeDir(l.fs, l.dir); err != nil {
		return nil, err
	}
	names, err := l.fs.List(l.dir)
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, nameFormat, &number); err == nil && name == fmt.Sprintf(nameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// openSegments opens those before the first gap or bad header, and returns where each should end.
func (l *Log) openSegments(numbers []uint64) (ends []int64, err error) {
	for i, number := range numbers {
		if number != numbers[0]+uint64(i) {
			break
		}
		if err := diskio.Settle(l.fs, l.path(number)); err != nil {
			return nil, err
		}
		file, err := l.fs.Open(l.path(number))
		if err != nil {
			return nil, err
		}
		s := &segment{number: number, file: file}
		previousEnd, err := s.previousEnd(file)
		if errors.Is(err, ErrCorrupt) {
			return ends, file.Close()
		}
		l.segments = append(l.segments, s)
		if err != nil {
			return nil, err
		}
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		if i > 0 {
			ends[i-1] = previousEnd
		}
		ends = append(ends, info.Size())
	}
	return ends, nil
}

// Damaged reports whether Open cut anything off.
func (l *Log) Damaged() bool { return l.damaged }

// Size returns the bytes that the records take.
func (l *Log) Size() int64 { return l.size.Load() }

// Append adds records, all to one segment, and returns once they are durable.
// After an error the log goes on without them, so the call can be repeated;
// but a restart before the next success may find the first few of them.
func (l *Log) Append(records ...[]byte) ([]Location, error) { return l.append(records, false) }

// AppendFromReserve is Append, but goes on into the reserve if the disk is full.
func (l *Log) AppendFromReserve(records ...[]byte) ([]Location, error) {
	return l.append(records, true)
}

func (l *Log) append(records [][]byte, fromReserve bool) ([]Location, error) {
	if len(records) == 0 || l.unread != nil {
		return nil, l.unread
	}
	// The reserve is in the last segment, so it can be used only by staying there.
	if !l.writable || l.last().end.Load() >= l.segmentSize && !fromReserve {
		return l.appendSegment(records, fromReserve)
	}
	if err := l.last().reserve(l.Reserve, records); err != nil && !fromReserve {
		return nil, err
	}
	before := l.last().end.Load()
	locations, err := l.last().write(l.buffer, records)
	l.writable = err == nil
	l.size.Add(l.last().end.Load() - before)
	return locations, err
}

func (l *Log) appendSegment(records [][]byte, fromReserve bool) ([]Location, error) {
	file, err := l.fs.Create(l.path(l.next), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &segment{number: l.next, file: file}
	if err := s.reserve(l.Reserve, records); err != nil && !fromReserve {
		return nil, errors.Join(err, file.Close(), l.fs.Remove(l.path(s.number)))
	}
	// The new header may survive a failure, and would cut off anything added to the last segment.
	l.writable = false
	var previousEnd int64
	if len(l.segments) > 0 {
		previousEnd = l.last().end.Load()
		l.ReleaseReserve()
	}
	locations, err := s.write(l.buffer, append([][]byte{header(previousEnd)}, records...))
	if err == nil {
		err = SyncDir(l.fs, l.dir)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), l.fs.Remove(l.path(s.number)))
	}
	l.mu.Lock()
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	l.next++
	l.writable = true
	l.size.Add(s.end.Load())
	return locations[1:], nil
}

// Read returns a record, or ErrTrimmed, ErrCorrupt or the disk's error.
func (l *Log) Read(at Location) ([]byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 || at.Segment < l.segments[0].number || at.Segment > l.last().number {
		return nil, ErrTrimmed
	}
	s := l.segments[at.Segment-l.segments[0].number]
	return s.read(s.file, at)
}

// TrimBefore deletes the segments before the given one, which may be all of them.
func (l *Log) TrimBefore(segment uint64) error {
	for len(l.segments) > 0 && l.segments[0].number < segment {
		s := l.segments[0]
		s.trimmed.Store(true)
		if err := l.fs.Remove(l.path(s.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		l.mu.Lock()
		l.segments = l.segments[1:]
		l.mu.Unlock()
		l.writable = l.writable && len(l.segments) > 0
		l.size.Add(-s.end.Load())
		// One at a time, so that a crash leaves no gap, which would read as damage.
		if err := errors.Join(s.file.Close(), SyncDir(l.fs, l.dir)); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the log's files.
func (l *Log) Close() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments = nil
	return err
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf(nameFormat, number))
}

// MakeDir creates dir and its parents so that they survive a power cut.
func MakeDir(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := files.PathDir(dir)
	if err := MakeDir(files, parent); err != nil {
		return err
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(files, parent)
}

// SyncDir makes the names in dir durable.
func SyncDir(files vfs.FS, dir string) error {
	handle, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}
