// Package lookup is the native lookup protocol: many lookups in the body of one
// POST, answered by a stream of frames. It carries prefixes of second hashes
// one way and sealed bytes the other. docs/protocol.md describes it in full.
package lookup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Protocol is the first byte of a request, and of the body of each frame that answers it.
type Protocol uint8

const (
	// Protocol1 answers with whole records.
	Protocol1 Protocol = 1
	// Protocol2 lets a request say which records its sender holds, and names those.
	Protocol2 Protocol = 2
	// Protocol4 is Protocol2 with the newest position that each side knows to be published. See Watermark.
	Protocol4 Protocol = 4
)

// The protocol's place under a find URL.
const (
	LookupPath = "/hushdex/v1/lookup"
	// BehindHeader marks the response of a replica that forwards much or all, for lack of a lease or of entries.
	BehindHeader = "Hushdex-Behind"
	ContentType  = "application/vnd.hushdex.lookup"
)

const (
	// MaxQueries bounds a request.
	MaxQueries = 1024
	// MaxRequestSize is the size of the largest request.
	MaxRequestSize = 3 + binary.MaxVarintLen64 + maxHeldSize + MaxQueries*(1+index.KeySize)
	// MaxCandidates is how many keys a prefix may be meant to cover. A bucket that happens to hold more is still served.
	MaxCandidates = 1 << 14
	// MaxContexts bounds the newest contexts of one provider that a key's answer carries unless
	// all are asked for. Past them it carries only the newest of each class.
	MaxContexts = 64
	// MaxContextsSize bounds the records of those newest contexts.
	MaxContextsSize = 32 << 10
)

// allFlag shares a byte with the prefix length, which is at most 96.
const allFlag = 0x80

// A Query asks for every entry whose key starts with a prefix.
type Query struct {
	// Key holds the prefix. Its later bits are never sent.
	Key  index.Key
	Bits uint8
	// All lifts the limit of MaxContexts.
	All bool
	// Nonces goes with All, and cuts each entry's records down to the nonce that IPNI's own reader gets. Only the mesh carries it.
	Nonces bool
}

// Range returns the keys that q asks for.
func (q Query) Range() index.Range { return index.Bucket(q.Key, int(q.Bits)) }

// A Request is the body of a POST. The answer to Queries[i] has the ID i.
type Request struct {
	Protocol Protocol
	// Published, in protocols 4 and 6, is a position that no answer may be from before.
	Published index.Position
	// Protocols 2 and 4 have Held, and protocol 6 has Claim.
	Held    Held
	Claim   Claim
	Queries []Query
}

// HasPositions reports whether the request has Published, and is answered by frames of protocol 4.
func (r *Request) HasPositions() bool { return r.Protocol == Protocol4 || r.Protocol == Protocol6 }

// Append encodes r.
func (r *Request) Append(dst []byte) []byte {
	dst = append(dst, byte(r.Protocol))
	if r.HasPositions() {
		dst = codec.AppendUint(dst, r.Published)
	}
	if r.Protocol == Protocol6 {
		dst = append(dst, byte(r.Claim))
	} else if r.Protocol != Protocol1 {
		dst = r.Held.Append(dst)
	}
	return codec.AppendList(dst, r.Queries, Query.Append)
}

// Append encodes q.
func (q Query) Append(dst []byte) []byte {
	head, prefix := q.Bits, q.Range().First
	if q.All {
		head |= allFlag
	}
	return append(append(dst, head), prefix[:(q.Bits+7)/8]...)
}

var errVersion = errors.New("unknown protocol version: this server speaks 1, 2, 4 and 6")

// Parse replaces r with a decoded request, and reuses the memory of r.Queries.
func (r *Request) Parse(request []byte) error {
	in := codec.NewReader(request)
	*r = Request{Protocol: codec.Uint[Protocol](in), Queries: r.Queries[:0]}
	switch r.Protocol {
	case Protocol1:
	case Protocol2:
		r.Held = ReadHeld(in)
	case Protocol4:
		r.Published, r.Held = codec.Uint[index.Position](in), ReadHeld(in)
	case Protocol6:
		if r.Published, r.Claim = codec.Uint[index.Position](in), codec.Uint[Claim](in); r.Claim >= claimsEnd {
			in.Fail()
		}
	default:
		return errVersion
	}
	n := in.Count()
	if n > MaxQueries {
		return fmt.Errorf("%d lookups in one request, and the limit is %d", n, MaxQueries)
	}
	r.Queries = slices.Grow(r.Queries, n)
	for range n {
		head := in.Fixed(1)
		if head == nil || head[0]&^allFlag > index.KeyBits {
			return codec.ErrMalformed
		}
		q := Query{Bits: head[0] &^ allFlag, All: head[0]&allFlag != 0}
		prefix := in.Fixed(int(q.Bits+7) / 8)
		copy(q.Key[:], prefix)
		// A client that leaves bits set past its prefix leaks them, and should hear of it.
		if spare := q.Bits % 8; spare != 0 && q.Key[q.Bits/8]<<spare != 0 {
			return errors.New("bits are set past the end of a prefix")
		}
		r.Queries = append(r.Queries, q)
	}
	return in.Close()
}

// AppendRequest encodes a request of protocol 1.
func AppendRequest(dst []byte, queries []Query) []byte {
	return (&Request{Protocol: Protocol1, Queries: queries}).Append(dst)
}
