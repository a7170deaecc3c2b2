// Package codec holds the primitives of every binary format in Hushdex:
// unsigned varints and length-prefixed byte strings.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is cut short, out of range or followed by extra bytes.
var ErrMalformed = errors.New("malformed encoding")

// Unsigned is any integer that is written as a varint.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// AppendUint appends v as a varint.
func AppendUint[T Unsigned](dst []byte, v T) []byte {
	return binary.AppendUvarint(dst, uint64(v))
}

// AppendCount appends the length of a list.
func AppendCount(dst []byte, n int) []byte {
	return binary.AppendUvarint(dst, uint64(n))
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends v after its length.
func AppendBytes[T ~[]byte | ~string](dst []byte, v T) []byte {
	return append(AppendCount(dst, len(v)), v...)
}

// AppendTexts appends a list of strings.
func AppendTexts(dst []byte, texts []string) []byte {
	return AppendList(dst, texts, func(text string, dst []byte) []byte { return AppendBytes(dst, text) })
}

// AppendList appends the length of items and then each item.
func AppendList[T any](dst []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	dst = AppendCount(dst, len(items))
	for _, item := range items {
		dst = appendItem(item, dst)
	}
	return dst
}

// A Reader decodes a buffer. After the first failure every read returns a
// zero value, so a decoder checks once, at the end. Slices alias the buffer.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a Reader over buf.
func NewReader(buf []byte) *Reader { return &Reader{rest: buf} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.failed, r.rest = true, nil }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns ErrMalformed if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Close returns ErrMalformed if a read has failed or bytes are left over.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Uint64 reads a varint.
func (r *Reader) Uint64() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint reads a varint that must fit in T.
func Uint[T Unsigned](r *Reader) T {
	v := r.Uint64()
	if uint64(T(v)) != v {
		r.Fail()
		return 0
	}
	return T(v)
}

// Count reads the length of a list whose items take a byte or more each, so a
// forged length cannot exceed the input's size.
func (r *Reader) Count() int {
	n := r.Uint64()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool {
	v := r.Uint64()
	if v > 1 {
		r.Fail()
	}
	return v == 1
}

// Fixed reads exactly n bytes.
func (r *Reader) Fixed(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Bytes reads what AppendBytes wrote. An empty string reads as nil.
func (r *Reader) Bytes() []byte {
	if n := r.Count(); n > 0 {
		return r.Fixed(n)
	}
	return nil
}

// Text reads what AppendBytes wrote, as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Fixed(len(r.rest)) }

// List reads what AppendList wrote.
func List[T any](r *Reader, readItem func(*Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	// Memory follows the items that really decode, not the length claimed.
	items := make([]T, 0, min(n, 1024))
	for ; n > 0 && !r.failed; n-- {
		items = append(items, readItem(r))
	}
	return items
}

// AppendUints appends a list of varints.
func AppendUints[T Unsigned](dst []byte, items []T) []byte {
	return AppendList(dst, items, func(v T, dst []byte) []byte { return AppendUint(dst, v) })
}
