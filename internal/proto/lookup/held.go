package lookup

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Mark names one version of the records: a published position in one cluster's log, and the
// epoch of the leader that wrote it, since a catalog that is rolled back uses positions again.
// The zero Mark names nothing.
type Mark struct {
	Cluster, Epoch uint64
	Position       index.Position
}

// Append encodes m.
func (m Mark) Append(dst []byte) []byte {
	return codec.AppendUint(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, m.Cluster), m.Epoch), m.Position)
}

// ReadMark decodes a Mark.
func ReadMark(r *codec.Reader) Mark {
	ids := r.Fixed(16)
	if ids == nil {
		return Mark{}
	}
	return Mark{binary.BigEndian.Uint64(ids), binary.BigEndian.Uint64(ids[8:]), codec.Uint[index.Position](r)}
}

// Generations is the range of context records from First up to, but not including, End.
type Generations struct{ First, End index.Generation }

// Contains reports whether g is in the range.
func (r Generations) Contains(g index.Generation) bool { return r.First <= g && g < r.End }

// MaxRanges bounds the ranges in a Held.
const MaxRanges = 4

// maxHeldSize is the size of the largest encoded Held.
const maxHeldSize = 1 + 16 + binary.MaxVarintLen64 + binary.MaxVarintLen32 + 1 + MaxRanges*2*binary.MaxVarintLen64

// A Held says which records an asker has, exactly as they were at Mark. The zero Held has none.
// The asker must keep that version until the answer is back.
type Held struct {
	Mark Mark
	// Providers is the number of the last provider record held. All before it are held too, hidden or not.
	Providers index.ProviderNumber
	// Contexts is in rising order. Unused ranges are zero, and come last.
	Contexts [MaxRanges]Generations
	// Flat asks for the buckets of protocol 6. It goes with no ranges, and is never encoded.
	Flat bool
}

// HasContext reports whether g lies in one of the ranges.
func (h *Held) HasContext(g index.Generation) bool {
	for i := 0; i < MaxRanges && h.Contexts[i].End != 0; i++ {
		if h.Contexts[i].Contains(g) {
			return true
		}
	}
	return false
}

// Includes reports whether h has every record that other has, at the same position or a later one.
// Whether their marks lie on one log is for the caller to know.
func (h *Held) Includes(other *Held) bool {
	if h.Mark.Position < other.Mark.Position || h.Providers < other.Providers {
		return false
	}
	for _, wanted := range other.Ranges() {
		if !slices.ContainsFunc(h.Ranges(), func(r Generations) bool { return r.First <= wanted.First && wanted.End <= r.End }) {
			return false
		}
	}
	return true
}

// Ranges returns the ranges of Contexts that are in use.
func (h *Held) Ranges() []Generations {
	n := 0
	for n < MaxRanges && h.Contexts[n].End != 0 {
		n++
	}
	return h.Contexts[:n]
}

// Append encodes h.
func (h Held) Append(dst []byte) []byte {
	if h.Mark == (Mark{}) {
		return codec.AppendBool(dst, false)
	}
	dst = codec.AppendUint(h.Mark.Append(codec.AppendBool(dst, true)), h.Providers)
	dst = codec.AppendCount(dst, len(h.Ranges()))
	for _, r := range h.Ranges() {
		dst = codec.AppendUint(codec.AppendUint(dst, r.First), r.End)
	}
	return dst
}

// ReadHeld decodes a Held.
func ReadHeld(r *codec.Reader) (h Held) {
	if !r.Bool() {
		return h
	}
	h.Mark, h.Providers = ReadMark(r), codec.Uint[index.ProviderNumber](r)
	n := r.Count()
	if n > MaxRanges || h.Mark == (Mark{}) {
		r.Fail()
		return Held{}
	}
	end := index.Generation(0)
	for i := range n {
		next := Generations{codec.Uint[index.Generation](r), codec.Uint[index.Generation](r)}
		if next.First < end || next.End <= next.First {
			r.Fail()
		}
		h.Contexts[i], end = next, next.End
	}
	return h
}
