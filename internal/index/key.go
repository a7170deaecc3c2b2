// Package index is the vocabulary that the ingest side and the read side share:
// keys, positions, sealed changes and the shard map. Nothing here holds plaintext.
package index

import (
	"bytes"
	"encoding/binary"
)

// KeySize is how much of a second hash the index keeps. With 60 billion keys of
// 96 bits, a lookup meets a stranger's key once in 10^18 tries.
const KeySize = 12

// KeyBits is KeySize in bits.
const KeyBits = 8 * KeySize

// A Key is the start of a second hash. Keys never go into logs, errors or metrics.
type Key [KeySize]byte

// Compare orders keys as byte strings.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Head returns the first 64 bits, which sort as the keys do.
func (k Key) Head() uint64 { return binary.BigEndian.Uint64(k[:]) }

// Slot returns the slot that k falls in.
func (k Key) Slot() Slot { return Slot(binary.BigEndian.Uint16(k[:])) }

// Next returns the key after k, or false if k is the last.
func (k Key) Next() (Key, bool) {
	for i := KeySize - 1; i >= 0; i-- {
		k[i]++
		if k[i] != 0 {
			return k, true
		}
	}
	return k, false
}

// A Range is the keys from First to Last, both included.
type Range struct{ First, Last Key }

// Exact returns the range that holds only k.
func Exact(k Key) Range { return Range{k, k} }

// Bucket returns the keys that share their first bits with k.
func Bucket(k Key, bits int) Range {
	r := Range{k, k}
	for i := bits / 8; i < KeySize; i++ {
		free := byte(0xff) >> max(bits-8*i, 0)
		r.First[i] &^= free
		r.Last[i] |= free
	}
	return r
}

// Contains reports whether k is in r.
func (r Range) Contains(k Key) bool { return r.First.Compare(k) <= 0 && k.Compare(r.Last) <= 0 }

// Span returns the slots that r touches.
func (r Range) Span() Span { return Span{r.First.Slot(), r.Last.Slot()} }

// Clip returns the part of r inside s, which must overlap it.
func (r Range) Clip(s Span) Range {
	bounds := s.Range()
	if r.First.Compare(bounds.First) < 0 {
		r.First = bounds.First
	}
	if r.Last.Compare(bounds.Last) > 0 {
		r.Last = bounds.Last
	}
	return r
}
