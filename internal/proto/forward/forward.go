// Package forward is how fronts and nodes ask the replicas that hold a lookup's keys.
// It is protocol 3 of package lookup, on the mesh, with a request that says more.
package forward

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// An Alias is the name by which IPNI's own reader asks for a context.
type Alias [sha256.Size]byte

// A Query is one lookup inside the cluster.
type Query struct {
	lookup.Query
	// Large has the replica answer however much that takes. Otherwise it may say lookup.OverBudget.
	Large bool
	// ByAlias asks for one context's record, as an entry with nothing else. The prefix then only chooses the replica.
	ByAlias bool
	Alias   Alias
	// For is whose share of the replica it comes out of.
	For admission.Name
	// Published is a position that the answer may not be from before. A reader's word goes only with its own queries, since it may be false.
	Published index.Position
}

// AliasTimeout is how long a query ByAlias may wait for its answer.
const AliasTimeout = time.Minute

// RemovalMemory is how long a removed context still answers by its alias, at least. It outlasts a lookup that has waited out an overload.
const RemovalMemory = AliasTimeout + 10*time.Second

// ExpectedKeys returns how many keys q probably finds in an index of so many.
func (q *Query) ExpectedKeys(keys uint64) uint64 { return keys >> q.Bits }

// wideAt is how many keys make a prefix wide: far more than a default lookup asks for.
const wideAt = 256

// Wide reports whether q's prefix is meant for over wideAt keys.
func (q *Query) Wide(keys uint64) bool { return Wide(q.Bits, keys) }

// Wide is Query.Wide for a prefix of some length.
func Wide(bits uint8, keys uint64) bool { return keys>>bits > wideAt }

// Greedy reports whether q, if it is large, is so by its asker's choice.
func (q *Query) Greedy(keys uint64) bool { return q.All || q.Wide(keys) }

// BusyFrom is how many lookups under way make a front's reader a flood, whose lookups travel apart.
// A gateway with 10,000 a second has as many only if its nodes stand still for a tenth of a second.
const BusyFrom = 1000

// Floods reports whether lookups are those of a flood that is spread over connections, by what admission.Reader.Open says of them.
func Floods(name admission.Name, ofNetwork int) bool {
	return !name.Assured && name.Connection != 0 && ofNetwork > BusyFrom
}

// floodMemory outlasts the time for which a node serves a new backlog before it refuses again.
const floodMemory = 3 * time.Second

// A Flood says whether a reader is one. Quick refusals leave it few lookups under way, so it stays one for floodMemory.
type Flood struct{ until time.Time }

// Is takes how many of the reader's lookups are under way.
func (f *Flood) Is(underWay int, now time.Time) bool {
	if underWay > BusyFrom {
		f.until = now.Add(floodMemory)
	}
	return now.Before(f.until)
}

// A Request asks one replica. One without queries only asks for a frame's header.
type Request struct {
	// TimeLeft is how long the asker will wait.
	TimeLeft time.Duration
	// MapVersion is that of the asker's shard map. A replica forwards what it cannot answer only if its own is newer, so nothing goes in a circle.
	MapVersion uint64
	// Published is the asker's lookup.Watermark. Parse raises each query's to it.
	Published index.Position
	Held      lookup.Held
	Queries   []Query
}

const (
	flagAll = 1 << iota
	flagNonces
	flagLarge
	flagAlias
	flagNamed
	flagPublished
	// flagAssured needs a key with a floor, which a cluster can have only once all its processes know the flag.
	flagAssured
)

// MaxQuerySize is the size of the largest encoded Query.
const MaxQuerySize = index.KeySize + 2 + len(Alias{}) + 3*binary.MaxVarintLen32 + binary.MaxVarintLen64

// Append encodes m.
func (m *Request) Append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendCount(dst, int(max(m.TimeLeft.Milliseconds(), 0))), m.MapVersion)
	dst = codec.AppendCount(m.Held.Append(codec.AppendUint(dst, m.Published)), len(m.Queries))
	for i := range m.Queries {
		q := &m.Queries[i]
		named, ahead := q.For.Network|q.For.Connection|q.For.Weight != 0, q.Published > m.Published
		flags := flag(q.All, flagAll) | flag(q.Nonces, flagNonces) | flag(q.Large, flagLarge) | flag(q.ByAlias, flagAlias)
		dst = append(append(dst, q.Key[:]...), q.Bits, flags|flag(named, flagNamed)|flag(ahead, flagPublished)|flag(q.For.Assured, flagAssured))
		if q.ByAlias {
			dst = append(dst, q.Alias[:]...)
		}
		if named {
			dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, q.For.Network), q.For.Connection), q.For.Weight)
		}
		if ahead {
			dst = codec.AppendUint(dst, q.Published)
		}
	}
	return dst
}

func flag(set bool, f byte) byte {
	if set {
		return f
	}
	return 0
}

// Parse replaces m with a decoded request, and reuses the memory of m.Queries.
func (m *Request) Parse(request []byte) error {
	r := codec.NewReader(request)
	*m = Request{TimeLeft: time.Duration(codec.Uint[uint32](r)) * time.Millisecond, MapVersion: r.Uint64(), Queries: m.Queries[:0]}
	m.Published, m.Held = codec.Uint[index.Position](r), lookup.ReadHeld(r)
	n := r.Count()
	if n > lookup.MaxQueries {
		return codec.ErrMalformed
	}
	m.Queries = slices.Grow(m.Queries, n)
	for range n {
		head := r.Fixed(index.KeySize + 2)
		if head == nil || head[index.KeySize] > index.KeyBits {
			return codec.ErrMalformed
		}
		flags := head[index.KeySize+1]
		q := Query{Query: lookup.Query{Key: index.Key(head), Bits: head[index.KeySize], All: flags&flagAll != 0, Nonces: flags&flagNonces != 0}}
		q.Large, q.ByAlias = flags&flagLarge != 0, flags&flagAlias != 0
		if q.ByAlias {
			copy(q.Alias[:], r.Fixed(len(q.Alias)))
		}
		if flags&flagNamed != 0 {
			q.For = admission.Name{Network: codec.Uint[uint32](r), Connection: codec.Uint[uint32](r), Weight: codec.Uint[uint32](r)}
		}
		q.For.Assured = flags&flagAssured != 0
		if q.Published = m.Published; flags&flagPublished != 0 {
			q.Published = max(q.Published, codec.Uint[index.Position](r))
		}
		m.Queries = append(m.Queries, q)
	}
	return r.Close()
}
