package filestore

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// A cell has 4 to 8 rows on average, so about one in ten of its 64 bits is set.
	rowsPerCell = 4
	rowSize     = int(unsafe.Sizeof(row{}))
)

// A segment is sorted rows in memory. It is never empty and never changes.
type segment struct {
	grid
	rows   []row
	starts []uint32 // each cell's first row, and then the end
	// oldest and newest bound the rows' generations.
	oldest, newest index.Generation
}

func newSegment(rows []row) *segment {
	s := &segment{rows: rows, oldest: maxGeneration, grid: newGrid(keyRange{rows[0].key(), rows[len(rows)-1].key()}, len(rows)/rowsPerCell)}
	s.starts, s.occupied = make([]uint32, s.cells+1), make([]uint64, s.cells)
	for i := range rows {
		s.starts[s.cell(rows[i].head)+1] = uint32(i + 1)
		s.occupy(rows[i].head)
		s.oldest, s.newest = min(s.oldest, rows[i].generation()), max(s.newest, rows[i].generation())
	}
	for i := range s.cells {
		s.starts[i+1] = max(s.starts[i], s.starts[i+1])
	}
	return s
}

// from returns the rows whose key is k or later.
func (s *segment) from(k key) []row {
	cell := s.cell(k.head)
	low, high := s.starts[cell], s.starts[cell+1]
	for low < high {
		if middle := (low + high) / 2; s.rows[middle].key().less(k) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return s.rows[low:]
}

// fromEntry also leaves out k's rows before a generation.
func (s *segment) fromEntry(k key, g index.Generation) []row {
	rows := s.from(k)
	if g == 0 {
		return rows
	}
	return rows[sort.Search(len(rows), func(i int) bool { return rows[i].key() != k || rows[i].generation() >= g }):]
}

// A memtable holds the entries that are in no file yet. Copies share memory:
// only the newest is added to, and that writes nothing that the others see.
type memtable struct {
	segments []*segment // from the oldest on
	// values holds a run's inline record once, and its offset after each of the run's values.
	values []byte
	rows   int
	// fileBytes is what the values and inline records will take in files.
	fileBytes int
}

func (m *memtable) bytes() int { return len(m.values) + m.rows*rowSize }

// offsetSize is that of an offset in values.
const offsetSize = 4

func (m *memtable) inlineOf(r *row) inline {
	return inlineAt(m.values[binary.BigEndian.Uint32(m.values[r.at:][r.size():]):])
}

// stage copies a run's values and its inline record, which may be empty, and appends its rows to those that the next add will take.
func (m *memtable) stage(staged []row, run index.Run, record inline) []row {
	size, recordAt := int(run.ValueSize), len(m.values)
	tag := uint64(run.Generation)<<generationShift | uint64(size)
	if len(record) > 0 {
		m.values = append(m.values, record...)
		tag, size = tag|inlineFlag, size+offsetSize
	}
	at := len(m.values)
	m.fileBytes += run.Len() * (int(run.ValueSize) + at - recordAt)
	staged, rows := extend(staged, run.Len())
	m.values, _ = extend(m.values, len(rows)*size)
	for i := range rows {
		entry := run.Entry(i)
		k := keyOf(entry)
		rows[i] = row{k.head, k.tail, uint32(at), tag}
		at += copyValue(m.values[at:], entry[index.KeySize:])
		if tag&inlineFlag != 0 {
			binary.BigEndian.PutUint32(m.values[at:], uint32(recordAt))
			at += offsetSize
		}
	}
	return staged
}

// add takes the staged rows, and their memory. Lookups in doubt wait for it, so
// it merges only segments that come to at most limit rows, and leaves the rest to mergeMemtable.
func (m *memtable) add(staged []row, ratio, limit int) {
	if len(staged) == 0 {
		return
	}
	m.rows += len(staged)
	keep := outweighing(m.segments, len(staged), ratio, limit)
	m.segments = append(m.segments[:keep:keep], mergeSegments(sortRows(staged), m.segments[keep:]))
}

// outweighing returns how many segments stay when so many rows follow them and take in
// the rest: each segment that is under ratio times the sum, until that would pass limit.
func outweighing(segments []*segment, rows, ratio, limit int) (keep int) {
	for keep = len(segments); keep > 0; keep-- {
		next := len(segments[keep-1].rows)
		if next >= ratio*rows || rows+next > limit {
			break
		}
		rows += next
	}
	return keep
}

// mergeSegments takes the memory of rows, which are sorted.
func mergeSegments(rows []row, segments []*segment) *segment {
	more := 0
	for _, s := range segments {
		more += len(s.rows)
	}
	rows = slices.Grow(rows, more)
	for _, s := range slices.Backward(segments) {
		merged := rows[:len(rows)+len(s.rows)]
		mergeRows(merged, rows, s.rows)
		rows = merged
	}
	return newSegment(rows)
}

// mergeMemtable does the merging of segments that add has left, since a lookup reads each one.
func (s *fileStore) mergeMemtable(ratio int) {
	v := s.view()
	v.Release() // segments need no files
	all := v.trees[entryTree].mem.segments
	// The newest rows may be merged by an Apply meanwhile.
	end := outweighing(all, 1, s.quickMerge+1, s.quickMerge)
	if end < 2 {
		return
	}
	first := outweighing(all[:end-1], len(all[end-1].rows), ratio, math.MaxInt)
	if first == end-1 {
		return
	}
	merged := mergeSegments(nil, all[first:end])

	s.writing.Lock()
	defer s.writing.Unlock()
	next := s.current.snapshot
	if m := &next.trees[entryTree].mem; len(m.segments) >= end && slices.Equal(m.segments[:end], all[:end]) {
		m.segments = slices.Concat(all[:first], []*segment{merged}, m.segments[end:])
		s.publish(next)
	}
}

func (m *memtable) drop(spans index.Spans) {
	old := m.segments
	m.segments, m.rows = nil, 0
	for _, s := range old {
		rows := slices.DeleteFunc(slices.Clone(s.rows), func(r row) bool {
			return spans.Covers(index.Span{First: r.key().slot(), Last: r.key().slot()})
		})
		m.add(rows, 1, math.MaxInt)
	}
}

// count returns about how many entries lie in a span.
func (m *memtable) count(span index.Span) (n int) {
	for _, s := range m.segments {
		n += len(s.from(rangeOf(span).first)) - len(s.from(rangeOf(span).last))
	}
	return n
}

// span returns the slots from the first entry's to the last's. There must be entries.
func (m *memtable) span() index.Span {
	span := index.Span{First: index.Slots - 1}
	for _, s := range m.segments {
		span = index.Span{First: min(span.First, s.rows[0].key().slot()), Last: max(span.Last, s.rows[len(s.rows)-1].key().slot())}
	}
	return span
}
