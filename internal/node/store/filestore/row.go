package filestore

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// A key is an index.Key as two integers, which compare in two instructions.
type key struct {
	head uint64
	tail uint32
}

func keyOf(b []byte) key { return key{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:])} }

func (k key) put(b *index.Key) {
	binary.BigEndian.PutUint64(b[:], k.head)
	binary.BigEndian.PutUint32(b[8:], k.tail)
}

func (k key) less(other key) bool {
	return k.head < other.head || (k.head == other.head && k.tail < other.tail)
}

const slotShift = 48

func (k key) slot() index.Slot { return index.Slot(k.head >> slotShift) }

func (k key) next() key {
	k.tail++
	if k.tail == 0 {
		k.head++
	}
	return k
}

func (k key) previous() key {
	if k.tail--; k.tail == math.MaxUint32 {
		k.head--
	}
	return k
}

// A keyRange includes both its ends.
type keyRange struct{ first, last key }

func rangeOf(s index.Span) keyRange {
	return keyRange{key{uint64(s.First) << slotShift, 0}, key{uint64(s.Last+1)<<slotShift - 1, math.MaxUint32}}
}

// limit makes r end no later than last, or at its first key.
func (r *keyRange) limit(last key) {
	if last.less(r.first) {
		r.last = r.first
	} else if last.less(r.last) {
		r.last = last
	}
}

// A row's tag is its generation, then inlineFlag if an inline record follows its value, and then a byte for the value's size.
const (
	inlineFlag      = 1 << 8
	generationShift = 9
	maxGeneration   = index.MaxGeneration
)

const _ = maxGeneration << generationShift // which must not overflow

// A row is an entry whose value lies in a separate buffer, so that merging moves 24 bytes.
type row struct {
	head uint64
	tail uint32
	at   uint32 // where the value starts
	tag  uint64
}

func (r *row) key() key                     { return key{r.head, r.tail} }
func (r *row) generation() index.Generation { return index.Generation(r.tag >> generationShift) }
func (r *row) size() uint8                  { return uint8(r.tag) }
func (r *row) value(data []byte) []byte     { return data[r.at:][:r.size():r.size()] }
func (r *row) hasInline() bool              { return r.tag&inlineFlag != 0 }
func (r *row) inline(data []byte) inline    { return inlineAt(data[r.at:][r.size():]) }
func (r *row) isAlias(data []byte) bool     { return r.hasInline() && r.inline(data).isAlias() }

// dataSize returns the size of the value and of any inline record.
func (r *row) dataSize(data []byte) int {
	if r.hasInline() {
		return int(r.size()) + inlineSize(data[r.at:][r.size():])
	}
	return int(r.size())
}

func (r *row) less(other *row) bool {
	if r.head != other.head {
		return r.head < other.head
	}
	return r.tail < other.tail || (r.tail == other.tail && r.tag < other.tag)
}

// twin reports whether two rows are the same entry. Dedup removes most twins; one that
// is stored costs space until the next merge, and never shows in an answer.
func (r *row) twin(other *row) bool {
	return (r.tag^other.tag)>>generationShift == 0 && r.key() == other.key() // the tag first, since keys often repeat
}

// mergeRows fills dst with the rows of a and b. It works from the back, so dst may start with a.
func mergeRows(dst, a, b []row) {
	i := len(a) - 1
	for j := len(b) - 1; j >= 0; j-- {
		for ; i >= 0 && b[j].less(&a[i]); i-- {
			dst[i+j+1] = a[i]
		}
		dst[i+j+1] = b[j]
	}
	if i >= 0 && &dst[0] != &a[0] {
		copy(dst, a[:i+1])
	}
}

// A batch collects sorted sequences of rows and merges them into one.
type batch struct {
	rows []row
	data []byte // holds the rows' values

	starts  []int // of the sequences not yet merged
	spare   []row
	extents []extent
	// keepData makes the values of earlier rows outlast a reset.
	keepData bool
	// most, unless it is 0, makes gather fail with errTooMany rather than read about that many rows.
	most int
	// inlineOnly lets gather leave out files that have no inline records. It is only for a single key.
	inlineOnly bool
	reader
}

func (b *batch) reset() {
	b.rows, b.starts = b.rows[:0], b.starts[:0]
	if !b.keepData {
		b.data = b.data[:0]
	}
}

var errLargeKey = errors.New("the entries of one key take over 4 GiB")

// checkRoom fails unless a row could point at all of the data, and so many more bytes.
func (b *batch) checkRoom(more int) error {
	if uint64(len(b.data)+more) > math.MaxUint32 {
		return errLargeKey
	}
	return nil
}

// endSequence notes that the rows from start on are in order. Sequences of like
// size merge at once, which keeps the whole sort at n log k.
func (b *batch) endSequence(start int) {
	if start == len(b.rows) {
		return
	}
	b.starts = append(b.starts, start)
	for n := len(b.starts); n > 1 && b.starts[n-1]-b.starts[n-2] < 2*(len(b.rows)-b.starts[n-1]); n-- {
		b.mergeLast()
	}
}

func (b *batch) sort() {
	for len(b.starts) > 1 {
		b.mergeLast()
	}
}

func (b *batch) mergeLast() {
	n := len(b.starts)
	start, middle := b.starts[n-2], b.starts[n-1]
	b.starts = b.starts[:n-1]
	b.spare = append(b.spare[:0], b.rows[middle:]...)
	mergeRows(b.rows[start:], b.rows[start:middle], b.spare)
}

// copyValue is copy, without a call for the 16 bytes of format compact.
func copyValue(dst, value []byte) int {
	if len(value) != 16 {
		return copy(dst, value)
	}
	words := [16]byte(value)
	*(*[16]byte)(dst) = words
	return 16
}

// extend lengthens s by n items of any content, and returns it and them.
func extend[T any](s []T, n int) (whole, added []T) {
	whole = slices.Grow(s, n)[:len(s)+n]
	return whole, whole[len(s):]
}

// A grid cuts a range of keys into equal cells by their leading bits. Keys are
// uniform, so a key's cell is all the index that most lookups need.
type grid struct {
	shift uint8
	base  uint64 // the first cell's keys, shifted
	cells int
	// occupied, if it is kept, says which 64ths of each cell have a key. Most
	// lookups find nothing among recent entries, and so need not read them.
	occupied []uint64
}

// newGrid returns the finest grid over r that has at most the given number of cells, or two.
func newGrid(r keyRange, cells int) grid {
	shift := uint8(63)
	for shift > 0 && r.last.head>>(shift-1)-r.first.head>>(shift-1) < uint64(cells) {
		shift--
	}
	base := r.first.head >> shift
	return grid{shift: shift, base: base, cells: int(r.last.head>>shift-base) + 1}
}

// cell returns the cell of a key's head, or the nearest one.
func (g *grid) cell(head uint64) int {
	return int(min(max(head>>(g.shift&63), g.base)-g.base, uint64(g.cells-1)))
}

// misses reports whether r lies outside all cells.
func (g *grid) misses(r *keyRange) bool {
	return r.last.head>>(g.shift&63) < g.base || r.first.head>>(g.shift&63) > g.base+uint64(g.cells-1)
}

// start returns the head of the first key of a cell.
func (g *grid) start(cell int) uint64 { return (g.base + uint64(cell)) << g.shift }

// bit returns the bit of the 64th of its cell that a key lies in.
func (g *grid) bit(head uint64) uint64 { return 1 << (head << (64 - g.shift) >> 58) }

func (g *grid) occupy(head uint64) { g.occupied[g.cell(head)] |= g.bit(head) }

// bitsIn returns 0 only if no key lies in r. Not being a bool, it needs no branch on what it loads.
func (g *grid) bitsIn(r *keyRange) uint64 {
	if g.occupied == nil || (r.first.head^r.last.head)>>(g.shift&63) != 0 {
		return 1
	}
	return g.occupied[g.cell(r.first.head)] & (2*g.bit(r.last.head) - g.bit(r.first.head))
}
