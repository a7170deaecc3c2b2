package lookup

import (
	"bytes"
	"encoding/binary"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A flat bucket is protocol 6's. Every context's record is whole, and stands beside its entry, so the bucket is written in one pass.
//
//	bucket = 0x00 | flatMark + how many bytes all keys start with (1 byte) | those bytes | entries
//	entry  = uint(8 × provider number + head bits) | [flags] | [the rest of its key] | [value size (1 byte)] | [uint(context size)]
//	         | value | context record | [uint(provider size) | provider record, if the number is 0]
//
// No other Bucket starts in that way. A record that the bucket has had already is uint(its offset in the bucket).
const flatMark = 0x20

// The bits of an entry's head. A key or size that is left out is the last entry's.
const (
	headFlags = 1 << iota
	headContextSize
	headKey
	headBits = iota
)

// Besides flagMore and flagValueSize, a flat entry has these flags.
const (
	flagContextAgain  = flagWholeContext
	flagProviderAgain = flagWholeProvider
)

// IsFlat reports whether b has the form of protocol 6, as an empty bucket does.
func (b Bucket) IsFlat() bool { return len(b) == 0 || len(b) > 1 && b[0] == 0 && b[1] >= flatMark }

// BeginFor is Begin for an asker that holds some records. If it wants a flat bucket, only Add may follow, with no context's record named.
func (w *BucketWriter) BeginFor(dst []byte, bits int, held *Held) {
	w.Begin(dst, bits)
	w.flat, w.valueSize, w.contextSize = held.Flat, compactValueSize, 0
}

func (w *BucketWriter) addFlat(e *Entry) {
	dst, head, flags := w.dst, uint64(0), byte(0)
	if len(dst) == w.start {
		dst, head = append(append(dst, 0, flatMark+byte(w.shared)), e.Key[:w.shared]...), headKey
	} else if e.Key != w.key {
		head = headKey
	}
	if len(e.Context) != w.contextSize {
		head |= headContextSize
	}
	context, contextAgain := w.seek(dst[w.start:], e.Context, 0)
	if contextAgain {
		flags |= flagContextAgain
	}
	var provider *placement
	var providerAgain bool
	if e.Provider == nil {
		head |= uint64(e.ProviderNumber) << headBits
	} else if provider, providerAgain = w.seekWithinTable(dst[w.start:], e.Provider, 0); providerAgain {
		flags |= flagProviderAgain
	}
	if e.More {
		flags |= flagMore
	}
	if len(e.Value) != w.valueSize {
		flags |= flagValueSize
	}
	if flags == 0 {
		dst = binary.AppendUvarint(dst, head)
	} else {
		dst = append(binary.AppendUvarint(dst, head|headFlags), flags)
	}
	if head&headKey != 0 {
		dst, w.key = append(dst, e.Key[w.shared:]...), e.Key
	}
	if flags&flagValueSize != 0 {
		dst, w.valueSize = append(dst, byte(len(e.Value))), len(e.Value)
	}
	if head&headContextSize != 0 {
		dst, w.contextSize = codec.AppendCount(dst, len(e.Context)), len(e.Context)
	}
	// The two may have been given the same place in the table, so the provider's is read before the context takes it.
	var providerEnd uint32
	if providerAgain {
		providerEnd = provider.end
	}
	dst = w.appendRecord(append(dst, e.Value...), e.Context, context, contextAgain)
	if providerAgain {
		dst = codec.AppendCount(codec.AppendCount(dst, len(e.Provider)), int(providerEnd)-len(e.Provider))
	} else if provider != nil {
		dst = w.appendRecord(codec.AppendCount(dst, len(e.Provider)), e.Provider, provider, false)
	}
	w.dst = dst
}

// appendRecord takes what seek has returned for the record.
func (w *BucketWriter) appendRecord(dst, record []byte, p *placement, again bool) []byte {
	if again {
		return codec.AppendCount(dst, int(p.end)-len(record))
	}
	dst = append(dst, record...)
	w.note(p, record, len(dst)-w.start)
	return dst
}

func (b Bucket) decodeFlat(dst []Entry, only *index.Key) ([]Entry, error) {
	r, shared := codec.NewReader(b[2:]), int(b[1]-flatMark)
	if shared > index.KeySize {
		return dst, codec.ErrMalformed
	}
	var e Entry
	copy(e.Key[:], r.Fixed(shared))
	record := func(size uint32, again bool) []byte {
		if !again {
			return r.Fixed(int(size))
		}
		start := uint64(codec.Uint[uint32](r))
		if end := start + uint64(size); end <= uint64(len(b)) {
			return b[start:end:end]
		}
		r.Fail()
		return nil
	}
	valueSize, contextSize, wanted := uint8(compactValueSize), uint32(0), false
	for first := true; first || r.Len() > 0; first = false {
		head, flags := r.Uint64(), uint64(0)
		if head&headFlags != 0 {
			flags = r.Uint64()
		}
		if head&headKey != 0 {
			copy(e.Key[shared:], r.Fixed(index.KeySize-shared))
			wanted = only == nil || bytes.Equal(e.Key[:], only[:])
		}
		if flags&flagValueSize != 0 {
			if size := r.Fixed(1); size != nil {
				valueSize = size[0]
			}
		}
		if head&headContextSize != 0 {
			contextSize = codec.Uint[uint32](r)
		}
		e.More, e.ProviderNumber, e.Provider = flags&flagMore != 0, index.ProviderNumber(head>>headBits), nil
		e.Value = r.Fixed(int(valueSize))
		if e.Context = record(contextSize, flags&flagContextAgain != 0); e.ProviderNumber == 0 {
			e.Provider = record(codec.Uint[uint32](r), flags&flagProviderAgain != 0)
		}
		if first && head&headKey == 0 || flags >= flagsEnd || uint64(e.ProviderNumber) != head>>headBits || len(dst) >= maxEntries {
			r.Fail()
		}
		if r.Err() != nil {
			return dst, r.Err()
		} else if wanted {
			dst = append(dst, e)
		}
	}
	return dst, nil
}
