// Package coding is the ledger's binary format, for its steps, queries, replies and rows.
package coding

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// Every command, query, reply and stored record starts with the version of its encoding.
const (
	// First is that of release 92966d8, Second that of 1f2b03a, Third that of 202b94c, Fourth that of f9691e9,
	// Fifth that of 949f21bb, Sixth that of ab2859b0, and Seventh that of 7273c2bc and of rules 8. Rows stay in the table as they are until they next change.
	First   = 2
	Second  = 5
	Third   = 6
	Fourth  = 7
	Fifth   = 8
	Sixth   = 9
	Seventh = 10
	Newest  = Seventh
)

// A Coder either writes or reads, so that one method per type lists its fields for both.
type Coder struct {
	out      []byte
	in       *codec.Reader // nil when writing
	encoding byte
}

// Has reports whether the fields that an encoding added are there. If not, they keep their zero values.
func (c *Coder) Has(encoding byte) bool { return c.encoding >= encoding }

// Is reports whether the data has exactly this encoding.
func (c *Coder) Is(encoding byte) bool { return c.encoding == encoding }

// Reading reports whether the coder fills values, and does not write them.
func (c *Coder) Reading() bool { return c.in != nil }

// HasMore reports whether data is left to read.
func (c *Coder) HasMore() bool { return c.in.Len() > 0 }

// Fail marks the data that is being read as malformed.
func (c *Coder) Fail() { c.in.Fail() }

// SkipNumbers reads past numbers or flags that only an earlier encoding has.
func (c *Coder) SkipNumbers(n int) {
	for range n {
		c.in.Uint64()
	}
}

// Readable reports whether data starts with an encoding that this program can read.
func Readable(data []byte) bool {
	return len(data) > 0 && (data[0] == First || data[0] >= Second && data[0] <= Newest)
}

// Coded is a value that lists its fields to a Coder.
type Coded interface{ Code(*Coder) }

// writers saves growing a buffer for each encoding.
var writers = sync.Pool{New: func() any { return new(Coder) }}

// write returns one of writers, which holds the parts' encoding.
func write(encoding byte, parts []Coded) *Coder {
	c := writers.Get().(*Coder)
	c.out, c.encoding = append(c.out[:0], encoding), encoding
	for _, part := range parts {
		part.Code(c)
	}
	return c
}

// Encode returns the parts in the newest encoding.
func Encode(parts ...Coded) []byte { return EncodeAs(Newest, parts...) }

// EncodeAs returns the parts in a given encoding.
func EncodeAs(encoding byte, parts ...Coded) []byte {
	c := write(encoding, parts)
	defer writers.Put(c)
	return bytes.Clone(c.out)
}

// Append appends what Encode would return.
func Append(dst []byte, parts ...Coded) []byte {
	c := write(Newest, parts)
	defer writers.Put(c)
	return append(dst, c.out...)
}

// Equal reports whether two values have the same encoding.
func Equal(a, b Coded) bool {
	first, second := write(Newest, []Coded{a}), write(Newest, []Coded{b})
	defer writers.Put(first)
	defer writers.Put(second)
	return bytes.Equal(first.out, second.out)
}

// Size returns the length of what Encode would.
func Size(parts ...Coded) int {
	c := write(Newest, parts)
	defer writers.Put(c)
	return len(c.out)
}

// Decode fills v, which then aliases data.
func Decode(data []byte, v Coded) error {
	if !Readable(data) {
		return fmt.Errorf("%w: not a version of the ledger's format that this program reads", codec.ErrMalformed)
	}
	c := Coder{in: codec.NewReader(data[1:]), encoding: data[0]}
	v.Code(&c)
	return c.in.Close()
}

// DecodeAtLeast is decode for a command or a query, which may not have an encoding before the given one.
func DecodeAtLeast(encoding byte, data []byte, v Coded) error {
	if Readable(data) && data[0] < encoding {
		return fmt.Errorf("%w: it is from an earlier release", codec.ErrMalformed)
	}
	return Decode(data, v)
}

// Number codes an unsigned integer.
func Number[T codec.Unsigned](c *Coder, v *T) {
	if c.in == nil {
		c.out = codec.AppendUint(c.out, *v)
	} else {
		*v = codec.Uint[T](c.in)
	}
}

// Text codes a string.
func Text[T ~string](c *Coder, v *T) {
	if c.in == nil {
		c.out = codec.AppendBytes(c.out, *v)
	} else {
		*v = T(c.in.Bytes())
	}
}

// List codes a slice, with item for each element.
func List[T any](c *Coder, v *[]T, item func(*Coder, *T)) {
	if c.in != nil {
		n := c.in.Count()
		*v = slices.Grow([]T(nil), min(n, 1024)) // Memory follows the items that really decode, not the length claimed.
		for i := 0; i < n && c.in.Err() == nil; i++ {
			*v = append(*v, *new(T))
			item(c, &(*v)[i])
		}
		return
	}
	c.out = codec.AppendCount(c.out, len(*v))
	for i := range *v {
		item(c, &(*v)[i])
	}
}

// Numbers is List for unsigned integers, and several times as fast.
func Numbers[T codec.Unsigned](c *Coder, v *[]T) {
	if c.in == nil {
		out := codec.AppendCount(c.out, len(*v))
		for _, number := range *v {
			out = binary.AppendUvarint(out, uint64(number))
		}
		c.out = out
		return
	}
	*v = nil
	n := c.in.Count()
	ahead := *c.in
	data, size := ahead.Rest(), 0
	if n > 0 {
		*v = make([]T, n, n+n/4) // so that a few more fit
	}
	for i := range n {
		number, width := binary.Uvarint(data[size:])
		if (*v)[i], size = T(number), size+width; width <= 0 || uint64(T(number)) != number {
			c.in.Fail()
			return
		}
	}
	c.in.Fixed(size)
}

// Record adapts a type's code method to list.
func Record[T any, P Pointer[T]](c *Coder, v *T) {
	P(v).Code(c)
}

func (c *Coder) Bytes(v *[]byte) {
	if c.in == nil {
		c.out = codec.AppendBytes(c.out, *v)
	} else {
		*v = c.in.Bytes()
	}
}

func (c *Coder) Flag(v *bool) {
	if c.in == nil {
		c.out = codec.AppendBool(c.out, *v)
	} else {
		*v = c.in.Bool()
	}
}

// Flags codes up to 64 flags as one number, so the first seven take one byte.
func (c *Coder) Flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if Number(c, &bits); c.in == nil {
		return
	}
	for i, flag := range flags {
		*flag = bits>>i&1 != 0
	}
	if bits>>len(flags) != 0 {
		c.in.Fail()
	}
}

// Fixed codes bytes whose length the reader knows.
func (c *Coder) Fixed(v []byte) {
	if c.in == nil {
		c.out = append(c.out, v...)
	} else {
		copy(v, c.in.Fixed(len(v)))
	}
}

// Count codes the length of a list whose items take a byte or more each, and returns it.
func (c *Coder) Count(n int) int {
	if c.in != nil {
		return c.in.Count()
	}
	c.out = codec.AppendCount(c.out, n)
	return n
}

// Pairs codes a list of numbers that take two bytes each.
func (c *Coder) Pairs(v *[]uint16) {
	n := c.Count(len(*v))
	if c.in != nil && n > 0 {
		*v = make([]uint16, n)
	}
	for i := range n {
		var pair [2]byte
		binary.BigEndian.PutUint16(pair[:], (*v)[i])
		if c.Fixed(pair[:]); c.in != nil {
			(*v)[i] = binary.BigEndian.Uint16(pair[:])
		}
	}
}

// commonPrefixes start the CIDs of DAG-JSON and DAG-CBOR blocks that are named by SHA-256.
var commonPrefixes = [...]string{"\x01\xa9\x02\x12\x20", "\x01\x71\x12\x20"}

// ShortCID is CID, with one byte in place of a common prefix.
func (c *Coder) ShortCID(v *cid.Cid) {
	var kind uint8
	for i, prefix := range commonPrefixes {
		if strings.HasPrefix(v.KeyString(), prefix) {
			kind = uint8(i + 1)
		}
	}
	switch Number(c, &kind); {
	case kind == 0:
		c.CID(v)
	case int(kind) > len(commonPrefixes):
		c.in.Fail()
	case c.in == nil:
		c.out = append(c.out, v.KeyString()[len(commonPrefixes[kind-1]):]...)
	default:
		*v, _ = cid.Cast(append([]byte(commonPrefixes[kind-1]), c.in.Fixed(sha256.Size)...)) // It fails only if the reader has.
	}
}

func (c *Coder) CID(v *cid.Cid) {
	if c.in == nil {
		c.out = codec.AppendBytes(c.out, v.KeyString())
	} else if raw := c.in.Bytes(); raw != nil {
		var err error
		*v, err = cid.Cast(raw)
		if err != nil {
			c.in.Fail()
		}
	}
}

func (c *Coder) Duration(v *time.Duration) {
	if c.in == nil {
		c.out = codec.AppendUint(c.out, uint64(*v))
	} else {
		*v = time.Duration(c.in.Uint64())
	}
}

func (c *Coder) Time(v *time.Time) {
	switch {
	case c.in != nil:
		if micros := c.in.Uint64(); micros != 0 {
			*v = time.UnixMicro(int64(micros)).UTC()
		}
	case v.IsZero():
		c.out = append(c.out, 0)
	default:
		c.out = codec.AppendUint(c.out, uint64(v.UnixMicro()))
	}
}

func (c *Coder) Extended(v *seal.Extended) {
	Text(c, &v.ID)
	List(c, &v.Addrs, Text)
	c.Bytes(&v.Metadata)
}

// Pointer is a pointer to a T that is Coded.
type Pointer[T any] interface {
	*T
	Coded
}
