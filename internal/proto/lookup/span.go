package lookup

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Protocol5 names records for a reader behind a relay. Its request says that the reader holds all records, but not as of
// which mark, since that would tell readers apart. The response says in which versions the named records are right.
//
//	request  = 0x05 | list(query)
//	response = 0x05 | span | a frame of protocol 2
//	span     = 0x00 if nothing is named, or 0x01 | u64(cluster) | uint(first position) | list(u64(epoch) | uint(its last position))
const Protocol5 Protocol = 5

// AppendEncapsulatedRequest encodes a request of protocol 1 or 5 as it goes through a relay, with one query.
func AppendEncapsulatedRequest(dst []byte, p Protocol, q Query) []byte {
	return q.Append(append(dst, byte(p), 1))
}

// ParseEncapsulatedRequest undoes AppendEncapsulatedRequest.
func ParseEncapsulatedRequest(request []byte) (p Protocol, q Query, _ error) {
	p = Protocol1
	if len(request) > 0 && Protocol(request[0]) == Protocol5 {
		p, request = Protocol5, append([]byte{byte(Protocol1)}, request[1:]...)
	}
	var r Request
	if err := r.Parse(request); err != nil {
		return p, q, err
	}
	if len(r.Queries) != 1 || r.Protocol != Protocol1 {
		return p, q, errors.New("a sealed request holds one lookup, in protocol 1 or 5")
	}
	return p, r.Queries[0], nil
}

// A Span is a stretch of one log. Each record that an answer names is the same at all its marks. The zero Span has none.
type Span struct {
	Cluster uint64
	First   index.Position
	Ends    []EpochEnd
}

// An EpochEnd is the last position of a Span that one leader is known to have written. A copy from past it may be of a log that was rolled back.
type EpochEnd struct {
	Epoch uint64
	Last  index.Position
}

// IsZero reports whether the span is that of an answer which names nothing.
func (s Span) IsZero() bool { return len(s.Ends) == 0 }

// Contains reports whether the records as of m may complete the answer.
func (s Span) Contains(m Mark) bool {
	return m.Cluster == s.Cluster && m.Position >= s.First &&
		slices.ContainsFunc(s.Ends, func(e EpochEnd) bool { return e.Epoch == m.Epoch && m.Position <= e.Last })
}

// Append starts a response of protocol 5, which a frame completes.
func (s Span) Append(dst []byte) []byte { return s.append(append(dst, byte(Protocol5))) }

func (s Span) append(dst []byte) []byte {
	if dst = codec.AppendBool(dst, !s.IsZero()); s.IsZero() {
		return dst
	}
	dst = codec.AppendUint(binary.BigEndian.AppendUint64(dst, s.Cluster), s.First)
	return codec.AppendList(dst, s.Ends, func(e EpochEnd, dst []byte) []byte {
		return codec.AppendUint(binary.BigEndian.AppendUint64(dst, e.Epoch), e.Last)
	})
}

// CutSpan undoes Span.Append.
func CutSpan(response []byte) (s Span, frame []byte, err error) {
	r := codec.NewReader(response)
	if codec.Uint[Protocol](r) != Protocol5 {
		r.Fail()
	}
	return readSpan(r), r.Rest(), r.Err()
}

func readSpan(r *codec.Reader) (s Span) {
	if r.Bool() {
		s.Cluster, s.First = readFixed64(r), codec.Uint[index.Position](r)
		s.Ends = codec.List(r, func(r *codec.Reader) EpochEnd { return EpochEnd{readFixed64(r), codec.Uint[index.Position](r)} })
	}
	return s
}

func readFixed64(r *codec.Reader) uint64 {
	if b := r.Fixed(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}
