// Package forward is the mesh protocol by which fronts and nodes pass lookups to the replicas that hold their keys.
//
// A message is the protocol's byte, its type and a serial. A request then holds queries, and is a
// probe if it has none. One or more replies follow it, which together answer each query once.
package forward

import (
	"crypto/sha256"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// MaxQueries bounds a request.
const MaxQueries = 256

// An Alias is the name by which IPNI's own reader asks for a context.
type Alias [sha256.Size]byte

// A Query is one lookup inside the cluster.
type Query struct {
	lookup.Query
	// ByAlias asks for one context's record, as an entry with nothing else. The prefix then only chooses the replica.
	ByAlias bool
	Alias   Alias
}

// ExpectedKeys returns how many keys q probably finds in an index of so many.
func (q *Query) ExpectedKeys(keys uint64) uint64 { return keys >> q.Bits }

// wideAt is how many keys make a prefix wide: far more than a default lookup asks for.
const wideAt = 256

// Wide reports whether q's prefix is meant for over wideAt keys.
func (q *Query) Wide(keys uint64) bool { return q.ExpectedKeys(keys) > wideAt }

// Greedy reports whether q, if it is large, is so by its asker's choice.
func (q *Query) Greedy(keys uint64) bool { return q.All || q.Wide(keys) }

// Sheddable is false for a stock reader's follow-up: that reader would take a refusal for a removal.
func (q *Query) Sheddable() bool { return !q.ByAlias }

// Large is the status of a query that would read too much to share a request with others. It must be asked again
// in a request that is marked Large. Readers never see it.
const Large = lookup.TooLarge + 1

const (
	requestType byte = iota
	replyType
)

// IsReply reports whether a message of this protocol is a reply.
func IsReply(payload []byte) bool { return len(payload) > 1 && payload[1] == replyType }

// A Request asks one replica.
type Request struct {
	Serial uint64
	// Large puts the queries in the replica's queue for large lookups.
	Large   bool
	Held    lookup.Held
	Queries []Query
}

// Encode returns the message.
func (m *Request) Encode() []byte {
	dst := append(make([]byte, 0, 64+len(m.Queries)*(3+index.KeySize)), loop.ForwardProtocol, requestType)
	dst = codec.AppendCount(m.Held.Append(codec.AppendBool(codec.AppendUint(dst, m.Serial), m.Large)), len(m.Queries))
	for i := range m.Queries {
		q := &m.Queries[i]
		dst = codec.AppendBool(codec.AppendBool(codec.AppendBool(append(append(dst, q.Key[:]...), q.Bits), q.All), q.Nonces), q.ByAlias)
		if q.ByAlias {
			dst = append(dst, q.Alias[:]...)
		}
	}
	return dst
}

// ParseRequest decodes a message.
func ParseRequest(payload []byte) (*Request, error) {
	r := open(payload, requestType)
	m := &Request{Serial: r.Uint64(), Large: r.Bool(), Held: lookup.ReadHeld(r)}
	n := r.Count()
	if n > MaxQueries {
		return nil, codec.ErrMalformed
	}
	m.Queries = make([]Query, n)
	for i := range m.Queries {
		q := &m.Queries[i]
		copy(q.Key[:], r.Fixed(index.KeySize))
		q.Bits, q.All, q.Nonces, q.ByAlias = codec.Uint[uint8](r), r.Bool(), r.Bool(), r.Bool()
		if q.ByAlias {
			copy(q.Alias[:], r.Fixed(len(q.Alias)))
		}
		if q.Bits > index.KeyBits {
			r.Fail()
		}
	}
	return m, r.Close()
}

func open(payload []byte, messageType byte) *codec.Reader {
	r := codec.NewReader(payload)
	if head := r.Fixed(2); head == nil || head[1] != messageType {
		r.Fail()
	}
	return r
}

// A ReplyHead starts a reply. Answers are appended to it with lookup.Reply.Append.
type ReplyHead struct {
	Serial uint64
	// Behind says that the replica can answer little or nothing at present.
	Behind bool
	// Keys estimates the index's distinct keys, or is 0.
	Keys uint64
}

// Append encodes h.
func (h ReplyHead) Append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendBool(codec.AppendUint(append(dst, loop.ForwardProtocol, replyType), h.Serial), h.Behind), h.Keys)
}

// A ReplyParser reads a reply. What it returns aliases the message.
type ReplyParser struct {
	ReplyHead
	r *codec.Reader
}

// ParseReply reads a reply's head.
func ParseReply(payload []byte) ReplyParser {
	r := open(payload, replyType)
	return ReplyParser{ReplyHead{r.Uint64(), r.Bool(), r.Uint64()}, r}
}

// Next returns the next answer, or false at the end or on an error.
func (p ReplyParser) Next() (lookup.Reply, bool) {
	if p.r.Len() == 0 {
		return lookup.Reply{}, false
	}
	a := lookup.Reply{ID: int(codec.Uint[uint16](p.r)), Status: codec.Uint[lookup.Status](p.r), Bucket: p.r.Bytes()}
	if a.Status > Large || a.Status != lookup.OK && len(a.Bucket) > 0 {
		p.r.Fail()
	}
	return a, p.r.Err() == nil
}

// Err reports whether the reply, as far as it was read, is malformed.
func (p ReplyParser) Err() error { return p.r.Err() }
