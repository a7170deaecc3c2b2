package fetch

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime/datamodel"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"

	"github.com/hushdex/hushdex/internal/outside"
)

// A scanner reads the one spelling of a block that encoders really write, many
// times faster than a general decoder. It fails on any other spelling, valid or
// not, and the block then goes to go-libipni. So a scanner can never refuse a
// good block, and need only agree with go-libipni on what it accepts.
//
// After a failure every read returns a zero value, and every loop ends.
type scanner interface {
	// fields yields each key of a map, and the caller reads its value.
	fields() iter.Seq[[]byte]
	// items yields once for each item of a list, and the caller reads it.
	items() iter.Seq[int]
	bytes() []byte
	text() []byte
	link() datamodel.Link
	boolean() bool
	fail()
	// finished reports whether all the input was read without a failure.
	finished() bool
}

func newScanner(link cid.Cid, block []byte) scanner {
	switch link.Type() {
	case cid.DagCBOR:
		return &cborScanner{input{rest: block}}
	case cid.DagJSON:
		return &jsonScanner{input: input{rest: block}}
	}
	return &cborScanner{input{failed: true}}
}

type input struct {
	rest   []byte
	failed bool
}

func (in *input) fail()          { in.rest, in.failed = nil, true }
func (in *input) finished() bool { return !in.failed && len(in.rest) == 0 }

// skip reads token if it comes next.
func (in *input) skip(token string) bool {
	if len(in.rest) < len(token) || string(in.rest[:len(token)]) != token {
		return false
	}
	in.rest = in.rest[len(token):]
	return true
}

func (in *input) expect(token string) {
	if !in.skip(token) {
		in.fail()
	}
}

func (in *input) take(n int) []byte {
	if n < 0 || n > len(in.rest) {
		in.fail()
		return nil
	}
	taken := in.rest[:n:n]
	in.rest = in.rest[n:]
	return taken
}

func (in *input) either(yes, no string) bool {
	if in.skip(yes) {
		return true
	}
	in.expect(no)
	return false
}

// A jsonScanner reads DAG-JSON with no white space, escapes or padding.
type jsonScanner struct {
	input
	// decoded is the memory of every byte string returned. It is sized once,
	// for all that the input could hold, so it never moves.
	decoded []byte
}

func (s *jsonScanner) sequence(opening, closing string, yield func(int) bool) {
	s.expect(opening)
	if s.skip(closing) {
		return
	}
	for i := 0; !s.failed && yield(i); i++ {
		if !s.either(",", closing) {
			return
		}
	}
}

func (s *jsonScanner) fields() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.sequence("{", "}", func(int) bool {
			key := s.text()
			s.expect(":")
			return yield(key)
		})
	}
}

func (s *jsonScanner) items() iter.Seq[int] {
	return func(yield func(int) bool) { s.sequence("[", "]", yield) }
}

func (s *jsonScanner) bytes() []byte {
	s.expect(`{"/":{"bytes":"`)
	if s.decoded == nil {
		s.decoded = make([]byte, base64.RawStdEncoding.DecodedLen(len(s.rest)))
	}
	encoded := s.take(bytes.IndexByte(s.rest, '"'))
	n, err := base64.RawStdEncoding.Decode(s.decoded, encoded)
	// The lengths differ if Decode passed over a line break, which JSON forbids here.
	if err != nil || base64.RawStdEncoding.EncodedLen(n) != len(encoded) {
		s.fail()
	}
	s.expect(`"}}`)
	value := s.decoded[:n:n]
	s.decoded = s.decoded[n:]
	return value
}

func (s *jsonScanner) text() []byte {
	s.expect(`"`)
	text := s.take(slices.IndexFunc(s.rest, func(b byte) bool { return b == '"' || b == '\\' || b < ' ' || b > '~' }))
	s.expect(`"`)
	return text
}

func (s *jsonScanner) link() datamodel.Link {
	s.expect(`{"/":`)
	text := s.text()
	s.expect("}")
	if id, err := outside.Link(string(text)); err == nil {
		return cidlink.Link{Cid: id}
	}
	s.fail()
	return nil
}

func (s *jsonScanner) boolean() bool { return s.either("true", "false") }

// A cborScanner reads DAG-CBOR. The byte strings that it returns are parts of its input.
type cborScanner struct{ input }

// CBOR's major types, as they appear in an item's first byte.
const (
	cborBytes = 2 << 5
	cborText  = 3 << 5
	cborList  = 4 << 5
	cborMap   = 5 << 5
)

// length reads the head of an item of the given type, in its shortest form.
func (s *cborScanner) length(major byte) int {
	var n uint32
	size := 0
	switch r := s.rest; {
	case len(r) >= 2 && r[0] == major+24 && r[1] >= 24:
		n, size = uint32(r[1]), 2
	case len(r) >= 1 && r[0]-major < 24:
		n, size = uint32(r[0]-major), 1
	case len(r) >= 3 && r[0] == major+25 && r[1] != 0:
		n, size = uint32(binary.BigEndian.Uint16(r[1:])), 3
	case len(r) >= 5 && r[0] == major+26 && r[1] == 0 && r[2] != 0: // no block has 2^24 of anything
		n, size = binary.BigEndian.Uint32(r[1:]), 5
	default:
		s.fail()
	}
	s.rest = s.rest[size:]
	return int(n)
}

func (s *cborScanner) fields() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for range s.length(cborMap) {
			if s.failed || !yield(s.text()) {
				return
			}
		}
	}
}

func (s *cborScanner) items() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range s.length(cborList) {
			if s.failed || !yield(i) {
				return
			}
		}
	}
}

func (s *cborScanner) bytes() []byte { return s.take(s.length(cborBytes)) }
func (s *cborScanner) text() []byte  { return s.take(s.length(cborText)) }
func (s *cborScanner) boolean() bool { return s.either("\xf5", "\xf4") }

func (s *cborScanner) link() datamodel.Link {
	s.expect("\xd8\x2a") // tag 42
	if raw := s.bytes(); len(raw) > 0 && raw[0] == 0 {
		if id, err := cid.Cast(raw[1:]); err == nil {
			return cidlink.Link{Cid: id}
		}
	}
	s.fail()
	return nil
}
