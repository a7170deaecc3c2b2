package lookup

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// compactRoom is more than writeCompact touches for one row.
	compactRoom = 48
	// A generation below shortGeneration takes at most four bytes in an entry.
	shortGeneration = 1 << 27
)

// AddAllNamed is AddNamed for each of some rows.
func (w *BucketWriter) AddAllNamed(rows index.Rows) {
	compact := w.shared < 8 && areCompact(rows)
	for list := rows.List; len(list) > 0; {
		// Only AddNamed can open a bucket, or close a group whose length takes two bytes.
		key := list[0].Key()
		w.AddNamed(&key, list[0].Generation, rows.Data[list[0].ValueAt:][:list[0].ValueSize])
		if compact && w.valueSize == compactValueSize && len(list) > 1 {
			list = list[w.addCompact(list, rows.Data):]
		}
		list = list[1:]
	}
}

// areCompact reports whether all rows have a short generation, and a value of format compact that lies within the data.
func areCompact(rows index.Rows) bool {
	var sizes uint8
	var generations index.Generation
	var last uint32
	for i := range rows.List {
		r := &rows.List[i]
		sizes, generations, last = sizes|(r.ValueSize^compactValueSize), generations|r.Generation, max(last, r.ValueAt)
	}
	return sizes == 0 && generations < shortGeneration && uint64(last)+compactValueSize <= uint64(len(rows.Data))
}

// addCompact adds compact rows after the first, which has been added, and returns how many.
func (w *BucketWriter) addCompact(list []index.Row, data []byte) int {
	w.dst = slices.Grow(w.dst, len(list)*compactRoom)
	start := unsafe.Pointer(unsafe.SliceData(w.dst))
	last, at, group := writeCompact(&list[0], &list[len(list)-1], unsafe.Pointer(&data[0]), unsafe.Add(start, len(w.dst)), unsafe.Add(start, w.group), uintptr(w.shared))
	w.dst, w.group, w.key = w.dst[:uintptr(at)-uintptr(start)], int(uintptr(group)-uintptr(start)), last.Key()
	return int((uintptr(unsafe.Pointer(last)) - uintptr(unsafe.Pointer(&list[0]))) / unsafe.Sizeof(*last))
}

// varintShapes has, for each length in bits of a short generation, the size of its entry's varint and the bits that continue that.
var varintShapes = func() (shapes [32]struct{ size, marks uint32 }) {
	for length := range shapes {
		size := min(length/7+1, 4)
		shapes[length].size, shapes[length].marks = uint32(size), 0x808080>>(32-8*size)
	}
	return shapes
}()

// writeCompact writes the rows after r, up to the last or to one that follows a long group. It returns the last that it wrote,
// where that ends and where its group's entries start. The caller has made sure of areCompact, and of compactRoom for each row.
//
// This is a gateway's innermost loop. With slices it took 125 instructions for a row, mostly checks and spills, and here it takes 50.
func writeCompact(r, last *index.Row, data, at, group unsafe.Pointer, shared uintptr) (_ *index.Row, _, _ unsafe.Pointer) {
	shift := uint64(1) << (8 * shared & 63)
	for r != last {
		next := (*index.Row)(unsafe.Add(unsafe.Pointer(r), unsafe.Sizeof(*r)))
		differs := (next.Head ^ r.Head) | uint64(next.Tail^r.Tail)
		isNew, length := uintptr(int64(differs|-differs)>>63), uintptr(at)-uintptr(group)
		if length&isNew >= 0x80 {
			break
		}
		// Whether a key is new cannot be predicted. So every row writes its key and its group's length, and only a new key keeps its place.
		r = next
		*(*byte)(unsafe.Add(group, -1)) = byte(length)
		binary.BigEndian.PutUint64((*[8]byte)(at)[:], r.Head*shift)
		binary.BigEndian.PutUint32((*[4]byte)(unsafe.Add(at, 8-shared))[:], r.Tail)
		at = unsafe.Add(at, (index.KeySize+1-shared)&isNew)
		group = unsafe.Add(group, (uintptr(at)-uintptr(group))&isNew)

		n := uint32(r.Generation) << 1
		shape := &varintShapes[(bits.Len32(n|1)-1)&31]
		n += 3 * (n &^ 0x3fff) // opens two bits after the first 14
		n += n & 0x3f803f80    // and one after each 7
		binary.LittleEndian.PutUint32((*[4]byte)(at)[:], n|shape.marks)
		at = unsafe.Add(at, shape.size)
		value := *(*[compactValueSize]byte)(unsafe.Add(data, r.ValueAt))
		*(*[compactValueSize]byte)(at) = value
		at = unsafe.Add(at, compactValueSize)
	}
	return r, at, group
}
