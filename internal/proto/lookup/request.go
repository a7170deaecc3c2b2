// Package lookup is the native lookup protocol: many lookups in the body of one
// POST, answered by a stream of frames. It carries prefixes of second hashes
// one way and sealed bytes the other. docs/protocol.md describes it in full.
package lookup

import (
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Version is the first byte of a request and of a frame's body.
const Version = 1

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
	MaxRequestSize = 3 + MaxQueries*(1+index.KeySize)
	// MaxCandidates bounds the distinct keys of one answer.
	MaxCandidates = 1 << 14
	// MaxContexts is how many contexts of one provider a key's answer carries unless all are asked for.
	MaxContexts = 64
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
}

// Range returns the keys that q asks for.
func (q Query) Range() index.Range { return index.Bucket(q.Key, int(q.Bits)) }

// AppendRequest encodes a request. The answer to queries[i] has the ID i.
func AppendRequest(dst []byte, queries []Query) []byte {
	return codec.AppendList(append(dst, Version), queries, func(q Query, dst []byte) []byte {
		head, prefix := q.Bits, q.Range().First
		if q.All {
			head |= allFlag
		}
		return append(append(dst, head), prefix[:(q.Bits+7)/8]...)
	})
}

var errVersion = errors.New("unknown protocol version")

// ParseRequest decodes a request.
func ParseRequest(request []byte) ([]Query, error) {
	r := codec.NewReader(request)
	if r.Uint64() != Version {
		return nil, errVersion
	}
	n := r.Count()
	if n > MaxQueries {
		return nil, fmt.Errorf("%d lookups in one request, and the limit is %d", n, MaxQueries)
	}
	queries := make([]Query, 0, n)
	for range n {
		head := r.Fixed(1)
		if head == nil || head[0]&^allFlag > index.KeyBits {
			return nil, codec.ErrMalformed
		}
		q := Query{Bits: head[0] &^ allFlag, All: head[0]&allFlag != 0}
		copy(q.Key[:], r.Fixed(int(q.Bits+7)/8))
		// A client that leaves bits set past its prefix leaks them, and should hear of it.
		if q.Key != q.Range().First {
			return nil, errors.New("bits are set past the end of a prefix")
		}
		queries = append(queries, q)
	}
	return queries, r.Close()
}
