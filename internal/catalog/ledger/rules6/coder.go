package rules6

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// Every command, query, reply and stored record starts with the version of its encoding.
const (
	// firstEncoding is that of release 92966d8, secondEncoding that of 1f2b03a, thirdEncoding that of 202b94c, fourthEncoding that of f9691e9,
	// and fifthEncoding that of 949f21bb. Rows stay in the table as they are until they next change.
	firstEncoding  = 2
	secondEncoding = 5
	thirdEncoding  = 6
	fourthEncoding = 7
	fifthEncoding  = 8
	sixthEncoding  = 9
	newestEncoding = sixthEncoding
)

// A coder either writes or reads, so that one method per type lists its fields for both.
type coder struct {
	out      []byte
	in       *codec.Reader // nil when writing
	encoding byte
}

// has reports whether the fields that an encoding added are there. If not, they keep their zero values.
func (c *coder) has(encoding byte) bool { return c.encoding >= encoding }

// skipNumbers reads past numbers or flags that only an earlier encoding has.
func (c *coder) skipNumbers(n int) {
	for range n {
		c.in.Uint64()
	}
}

func readable(data []byte) bool {
	return len(data) > 0 && (data[0] == firstEncoding || data[0] >= secondEncoding && data[0] <= newestEncoding)
}

type coded interface{ code(*coder) }

type pointerTo[T any] interface {
	*T
	coded
}

// writers saves growing a buffer for each encoding.
var writers = sync.Pool{New: func() any { return new(coder) }}

// write returns one of writers, which holds the parts' encoding.
func write(encoding byte, parts []coded) *coder {
	c := writers.Get().(*coder)
	c.out, c.encoding = append(c.out[:0], encoding), encoding
	for _, part := range parts {
		part.code(c)
	}
	return c
}

func encode(parts ...coded) []byte { return encodeAs(newestEncoding, parts...) }

func encodeAs(encoding byte, parts ...coded) []byte {
	c := write(encoding, parts)
	defer writers.Put(c)
	return bytes.Clone(c.out)
}

func encodedSize(parts ...coded) int {
	c := write(newestEncoding, parts)
	defer writers.Put(c)
	return len(c.out)
}

// decode fills v, which then aliases data.
func decode(data []byte, v coded) error {
	if !readable(data) {
		return fmt.Errorf("%w: not a version of the ledger's format that this program reads", codec.ErrMalformed)
	}
	c := coder{in: codec.NewReader(data[1:]), encoding: data[0]}
	v.code(&c)
	return c.in.Close()
}

// decodeAtLeast is decode for a command or a query, which may not have an encoding before the given one.
func decodeAtLeast(encoding byte, data []byte, v coded) error {
	if readable(data) && data[0] < encoding {
		return fmt.Errorf("%w: it is from an earlier release", codec.ErrMalformed)
	}
	return decode(data, v)
}

func number[T codec.Unsigned](c *coder, v *T) {
	if c.in == nil {
		c.out = codec.AppendUint(c.out, *v)
	} else {
		*v = codec.Uint[T](c.in)
	}
}

func text[T ~string](c *coder, v *T) {
	if c.in == nil {
		c.out = codec.AppendBytes(c.out, *v)
	} else {
		*v = T(c.in.Bytes())
	}
}

func list[T any](c *coder, v *[]T, item func(*coder, *T)) {
	if c.in != nil {
		var read *T // one for all, since it escapes
		*v = codec.List(c.in, func(*codec.Reader) (zero T) {
			if read == nil {
				read = new(T)
			}
			*read = zero
			item(c, read)
			return *read
		})
		return
	}
	c.out = codec.AppendCount(c.out, len(*v))
	for i := range *v {
		item(c, &(*v)[i])
	}
}

// record adapts a type's code method to list.
func record[T any, P pointerTo[T]](c *coder, v *T) {
	P(v).code(c)
}

func (c *coder) bytes(v *[]byte) {
	if c.in == nil {
		c.out = codec.AppendBytes(c.out, *v)
	} else {
		*v = c.in.Bytes()
	}
}

func (c *coder) flag(v *bool) {
	if c.in == nil {
		c.out = codec.AppendBool(c.out, *v)
	} else {
		*v = c.in.Bool()
	}
}

func (c *coder) cid(v *cid.Cid) {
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

func (c *coder) duration(v *time.Duration) {
	if c.in == nil {
		c.out = codec.AppendUint(c.out, uint64(*v))
	} else {
		*v = time.Duration(c.in.Uint64())
	}
}

func (c *coder) time(v *time.Time) {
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

func (c *coder) extended(v *seal.Extended) {
	text(c, &v.ID)
	list(c, &v.Addrs, text)
	c.bytes(&v.Metadata)
}
