package lookup

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Bucket is the entries that answer one query in protocol 2. It stands alone, so it can be
// moved from one frame to another unread. A bucket with no entries has no bytes.
//
//	bucket = bytes(records) | bytes(what all keys start with) | usual value size | groups
//	group  = the rest of one key | bytes(entries)
//	entry  = uint(2 × number + 1 if flags follow) | flags and the fields that they call for | value
//
// The number is the context's if that is named, and otherwise the provider's if that is named.
type Bucket []byte

// An entry without flags names both its records and has a value of the usual size.
const (
	flagMore = 1 << iota
	flagWholeContext
	flagWholeProvider
	flagValueSize
	flagsEnd
)

// NamedEntrySize is about the least that an entry takes in a bucket.
const NamedEntrySize = 24

// MaxBucketSize leaves room in a frame for its header and a request full of refusals.
const MaxBucketSize = MaxFrameSize - headerRoom - 8*MaxQueries

// maxEntries is about as many as a frame of protocol 1 can hold, and more than any server sends. A forged entry may take
// one byte, and a hundred once it is decoded.
const maxEntries = MaxFrameSize / NamedEntrySize

// A BucketWriter appends buckets. It keeps its memory from one to the next.
type BucketWriter struct {
	dst []byte
	// start is where the bucket starts in dst, and group where the open group's entries do, or 0.
	start, group int
	key          index.Key
	shared       int
	valueSize    int
	// flat is set for a bucket of protocol 6, where valueSize and contextSize are the last entry's.
	flat        bool
	contextSize int
	recordSet
}

// Begin starts a bucket at the end of dst, for keys that share their first bits.
func (w *BucketWriter) Begin(dst []byte, bits int) {
	w.dst, w.start, w.group, w.shared, w.flat = dst, len(dst), 0, bits/8, false
	w.reset()
}

// Len returns about the size of the bucket so far.
func (w *BucketWriter) Len() int { return len(w.dst) - w.start + len(w.records) }

// AddNamed adds an entry that names both its records. Entries are added in key order.
func (w *BucketWriter) AddNamed(key *index.Key, g index.Generation, value []byte) {
	if w.group == 0 || *key != w.key {
		w.open(key, len(value))
	}
	w.dst = appendNamed(w.dst, g, value, w.valueSize)
}

func appendNamed(dst []byte, g index.Generation, value []byte, usualSize int) []byte {
	if len(value) != usualSize {
		return append(append(binary.AppendUvarint(dst, uint64(g)<<1|1), flagValueSize, byte(len(value))), value...)
	}
	return append(binary.AppendUvarint(dst, uint64(g)<<1), value...)
}

// compactValueSize is that of format compact.
const compactValueSize = 16

// readShortUvarint decodes a varint of up to 4 bytes, in little-endian order and without a branch. A longer one gives a size over 4.
func readShortUvarint(varint uint32) (n uint32, size int) {
	ends := ^varint & 0x80808080
	varint &= ends ^ (ends - 1)
	return varint&0x7f | varint>>1&0x3f80 | varint>>2&0x1fc000 | varint>>3&0xfe00000, bits.TrailingZeros32(ends)/8 + 1
}

// Add adds any entry. Entries are added in key order, and their records must not change before End.
func (w *BucketWriter) Add(e *Entry) {
	if w.flat {
		w.addFlat(e)
		return
	}
	if e.Context == nil && e.Provider == nil && !e.More {
		w.AddNamed(&e.Key, e.Generation, e.Value)
		return
	}
	if w.group == 0 || e.Key != w.key {
		w.open(&e.Key, len(e.Value))
	}
	var number uint64
	if e.Context == nil {
		number = uint64(e.Generation)
	} else if e.Provider == nil {
		number = uint64(e.ProviderNumber)
	}
	dst := append(binary.AppendUvarint(w.dst, number<<1|1), 0)
	flagsAt, flags := len(dst)-1, byte(0)
	if e.More {
		flags |= flagMore
	}
	if e.Context != nil {
		dst, flags = codec.AppendUint(dst, w.place(contextRecord, e.Context)), flags|flagWholeContext
	}
	if e.Provider != nil {
		dst, flags = codec.AppendUint(dst, w.place(providerRecord, e.Provider)), flags|flagWholeProvider
	}
	if len(e.Value) != w.valueSize {
		dst, flags = append(dst, byte(len(e.Value))), flags|flagValueSize
	}
	dst[flagsAt] = flags
	w.dst = append(dst, e.Value...)
}

// open starts the group of a key, and with the first group the bucket.
func (w *BucketWriter) open(key *index.Key, valueSize int) {
	if w.group == 0 {
		w.dst, w.valueSize = append(codec.AppendBytes(append(w.dst, 0), key[:w.shared]), byte(valueSize)), valueSize
	} else {
		w.dst = setLength(w.dst, w.group)
	}
	w.dst = append(append(w.dst, key[w.shared:]...), 0)
	w.key, w.group = *key, len(w.dst)
}

// setLength writes the length of dst[from:] into the one byte before it, and makes room if it needs more.
func setLength(dst []byte, from int) []byte {
	size := len(dst) - from
	if size < 0x80 {
		dst[from-1] = byte(size)
		return dst
	}
	var room [binary.MaxVarintLen64]byte
	return slices.Replace(dst, from-1, from, codec.AppendCount(room[:0], size)...)
}

// End returns dst with the bucket.
func (w *BucketWriter) End() []byte {
	dst := w.dst
	w.dst = nil
	w.forget()
	if w.group == 0 {
		return dst
	}
	dst = setLength(dst, w.group)
	if len(w.records) == 0 {
		return dst
	}
	var room [binary.MaxVarintLen64]byte
	length, end := codec.AppendCount(room[:0], len(w.records)), len(dst)
	added := len(length) - 1 + len(w.records)
	dst = slices.Grow(dst, added)[:end+added]
	copy(dst[w.start+1+added:], dst[w.start+1:end])
	copy(dst[w.start+copy(dst[w.start:], length):], w.records)
	return dst
}

// AppendEntries appends all the entries. They alias b.
func (b Bucket) AppendEntries(dst []Entry) ([]Entry, error) { return b.decode(dst, nil) }

// LeastEntries guesses how many entries b has from its size, without decoding them. It errs on the low side.
func (b Bucket) LeastEntries() int {
	const entrySize, flatEntrySize = 4 * NamedEntrySize, 512
	if b.IsFlat() {
		return len(b) / flatEntrySize
	}
	r := codec.NewReader(b)
	r.Bytes() // the records
	return r.Len() / entrySize
}

// AppendEntriesOf appends the entries of one key, and does not decode the others. They alias b.
func (b Bucket) AppendEntriesOf(dst []Entry, key index.Key) ([]Entry, error) {
	return b.decode(dst, &key)
}

func (b Bucket) decode(dst []Entry, only *index.Key) ([]Entry, error) {
	if len(b) == 0 {
		return dst, nil
	} else if b.IsFlat() {
		return b.decodeFlat(dst, only)
	}
	r := codec.NewReader(b)
	records, shared, valueSize := r.Bytes(), r.Bytes(), r.Fixed(1)
	if len(shared) > index.KeySize || r.Len() == 0 {
		return dst, codec.ErrMalformed
	}
	var key index.Key
	copy(key[:], shared)
	for r.Len() > 0 {
		copy(key[len(shared):], r.Fixed(index.KeySize-len(shared)))
		entries, sound := r.Bytes(), true
		if only == nil || bytes.Equal(key[:], only[:]) {
			dst, sound = decodeGroup(dst, &key, entries, records, valueSize[0])
		}
		if !sound || len(entries) == 0 {
			r.Fail()
		}
	}
	return dst, r.Err()
}

func decodeGroup(dst []Entry, key *index.Key, entries, records []byte, valueSize byte) (_ []Entry, sound bool) {
	// A front does this for every entry of an app's answer, and nearly all are of the usual kind.
	for len(entries) >= 4 && entries[0]&1 == 0 && len(dst) < maxEntries {
		head, size := readShortUvarint(binary.LittleEndian.Uint32(entries))
		end := size + int(valueSize)
		if size > 4 || end > len(entries) {
			break
		}
		dst = append(dst, Entry{})
		e := &dst[len(dst)-1]
		e.Key, e.Generation, e.Value, entries = *key, index.Generation(head>>1), entries[size:end:end], entries[end:]
	}
	r := codec.NewReader(entries)
	for r.Len() > 0 {
		if len(dst) >= maxEntries {
			return dst, false
		}
		dst = append(dst, Entry{Key: *key})
		e, head, size := &dst[len(dst)-1], r.Uint64(), valueSize
		e.Generation = index.Generation(head >> 1)
		if head&1 != 0 {
			size = e.readFlagged(r, records, size)
		}
		e.Value = r.Fixed(int(size))
	}
	return dst, r.Err() == nil
}

// readFlagged reads an entry's flags and what they call for, and returns the size of its value.
func (e *Entry) readFlagged(r *codec.Reader, records []byte, usual byte) (valueSize byte) {
	flags := r.Uint64()
	whole := func() []byte {
		record, found := recordAt(records, codec.Uint[uint32](r))
		if !found {
			r.Fail()
		}
		return record
	}
	if flags >= flagsEnd || flags&flagWholeContext != 0 && e.Generation > math.MaxUint32 {
		r.Fail()
	}
	e.More = flags&flagMore != 0
	if flags&flagWholeContext != 0 {
		e.Generation, e.ProviderNumber, e.Context = 0, index.ProviderNumber(e.Generation), whole()
	}
	if flags&flagWholeProvider != 0 {
		e.Provider = whole()
	}
	if flags&flagValueSize != 0 {
		if size := r.Fixed(1); size != nil {
			return size[0]
		}
	}
	return usual
}
