package index

import (
	"sort"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// MaxValueSize bounds a sealed value. Format ipni needs 16 bytes, a peer ID and a context ID.
const MaxValueSize = 255

// A Run is entries of one generation in strictly rising key order. Each is a
// key followed by a sealed value of ValueSize bytes. A key and a generation
// fix the value, so twins are identical. An entry without a value denies its key.
type Run struct {
	Generation Generation
	ValueSize  uint8
	Data       []byte
}

// Stride returns the size of one entry.
func (r Run) Stride() int { return KeySize + int(r.ValueSize) }

// Len returns the number of entries.
func (r Run) Len() int { return len(r.Data) / r.Stride() }

// Entry returns entry i: its key, then its value.
func (r Run) Entry(i int) []byte { return r.Data[i*r.Stride() : (i+1)*r.Stride()] }

// Key returns the key of entry i.
func (r Run) Key(i int) Key { return Key(r.Data[i*r.Stride():]) }

// Value returns the sealed value of entry i.
func (r Run) Value(i int) []byte { return r.Entry(i)[KeySize:] }

// Search returns the index of the first entry whose key is k or later.
func (r Run) Search(k Key) int {
	return sort.Search(r.Len(), func(i int) bool { return r.Key(i).Compare(k) >= 0 })
}

// Slice returns the entries inside s, sharing r's memory.
func (r Run) Slice(s Span) Run {
	from := sort.Search(r.Len(), func(i int) bool { return r.Key(i).Slot() >= s.First })
	to := sort.Search(r.Len(), func(i int) bool { return r.Key(i).Slot() > s.Last })
	r.Data = r.Data[from*r.Stride() : to*r.Stride()]
	return r
}

// Within returns the entries inside some slots. It may share r's memory.
func (r Run) Within(slots Spans) Run {
	if len(slots) == 1 {
		return r.Slice(slots[0])
	}
	part := r
	part.Data = nil
	if r.Len() < len(slots) {
		for i := range r.Len() {
			if slot := r.Key(i).Slot(); slots.Covers(Span{slot, slot}) {
				part.Data = append(part.Data, r.Entry(i)...)
			}
		}
		return part
	}
	for _, span := range slots {
		part.Data = append(part.Data, r.Slice(span).Data...)
	}
	return part
}

// Sorted reports whether the keys strictly rise.
func (r Run) Sorted() bool {
	for i := 1; i < r.Len(); i++ {
		if r.Key(i-1).Compare(r.Key(i)) >= 0 {
			return false
		}
	}
	return true
}

// A Cursor is a place among entries: just past the entry with this key and
// generation. With generation 0 it is just before the key.
type Cursor struct {
	Key        Key
	Generation Generation
}

// Append encodes c.
func (c Cursor) Append(dst []byte) []byte {
	return codec.AppendUint(append(dst, c.Key[:]...), c.Generation)
}

// ReadCursor decodes a Cursor.
func ReadCursor(r *codec.Reader) (c Cursor) {
	copy(c.Key[:], r.Fixed(KeySize))
	c.Generation = codec.Uint[Generation](r)
	return c
}

// A Page is entries in order, on their way from one store to another.
type Page struct {
	// Data is in the store's own encoding.
	Data []byte
	// Next is past the last entry. If Done is not set, more may follow it.
	Next Cursor
	Done bool
}

// Append encodes r.
func (r Run) Append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(dst, r.Generation), r.ValueSize), r.Data)
}

// ReadRun decodes a Run. It checks the run's size but not its order.
func ReadRun(r *codec.Reader) Run {
	run := Run{codec.Uint[Generation](r), codec.Uint[uint8](r), r.Bytes()}
	if len(run.Data)%run.Stride() != 0 {
		r.Fail()
	}
	return run
}
