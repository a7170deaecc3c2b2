package filestore

import (
	"slices"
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

// A memtable holds the entries that are in no file yet. Copies share memory:
// only the newest is added to, and that writes nothing that the others see.
type memtable struct {
	segments []*segment // from the largest down
	values   []byte
	rows     int
}

func (m *memtable) bytes() int { return len(m.values) + m.rows*rowSize }

// stage copies a run's values, and adds its rows to those that the next add will take.
func (m *memtable) stage(b *batch, run index.Run) {
	start, size := len(b.rows), int(run.ValueSize)
	tag, at := uint64(run.Generation)<<8|uint64(size), len(m.values)
	var rows []row
	b.rows, rows = extend(b.rows, run.Len())
	m.values, _ = extend(m.values, len(rows)*size)
	for i := range rows {
		entry := run.Entry(i)
		k := keyOf(entry)
		rows[i] = row{k.head, k.tail, uint32(at), tag}
		at += copyValue(m.values[at:], entry[index.KeySize:])
	}
	b.endSequence(start)
}

// add takes the staged rows, and their memory. It leaves each segment at least ratio times the next.
func (m *memtable) add(b *batch, ratio int) {
	if len(b.rows) == 0 {
		return
	}
	b.sort()
	m.rows += len(b.rows)
	keep, total := len(m.segments), len(b.rows)
	for ; keep > 0 && len(m.segments[keep-1].rows) < ratio*total; keep-- {
		total += len(m.segments[keep-1].rows)
	}
	rows := slices.Grow(b.rows, total-len(b.rows))
	for _, s := range slices.Backward(m.segments[keep:]) {
		merged := rows[:len(rows)+len(s.rows)]
		mergeRows(merged, rows, s.rows)
		rows = merged
	}
	m.segments = append(m.segments[:keep:keep], newSegment(rows))
}

func (m *memtable) drop(spans index.Spans) {
	old := m.segments
	m.segments, m.rows = nil, 0
	for _, s := range old {
		rows := slices.DeleteFunc(slices.Clone(s.rows), func(r row) bool {
			return spans.Covers(index.Span{First: r.key().slot(), Last: r.key().slot()})
		})
		m.add(&batch{rows: rows}, 1)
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
