package index

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Slot is the first 16 bits of a key: the unit in which keys are owned, moved and repaired.
type Slot uint16

// Slots is the number of slots.
const Slots = 1 << 16

// A Span is the slots from First to Last, both included.
type Span struct{ First, Last Slot }

// Everything is the span of all keys.
var Everything = Span{0, Slots - 1}

// Len returns the number of slots in s.
func (s Span) Len() int { return int(s.Last) - int(s.First) + 1 }

// Range returns the keys in s.
func (s Span) Range() Range {
	var first, last Key
	binary.BigEndian.PutUint16(first[:], uint16(s.First))
	binary.BigEndian.PutUint16(last[:], uint16(s.Last))
	return Range{first, Bucket(last, 16).Last}
}

// Append encodes s.
func (s Span) Append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, s.First), s.Last)
}

// ReadSpan decodes a Span.
func ReadSpan(r *codec.Reader) Span {
	s := Span{codec.Uint[Slot](r), codec.Uint[Slot](r)}
	if s.First > s.Last {
		r.Fail()
	}
	return s
}

// Spans is a set of slots, as sorted spans that neither overlap nor touch.
// Its methods never change their receiver.
type Spans []Span

// With returns the union of the set and more, which may be in any order.
func (set Spans) With(more ...Span) Spans {
	all := slices.Concat(set, more)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	var union Spans
	for _, s := range all {
		if n := len(union); n > 0 && int(s.First) <= int(union[n-1].Last)+1 {
			union[n-1].Last = max(union[n-1].Last, s.Last)
		} else {
			union = append(union, s)
		}
	}
	return union
}

// Without returns the slots of the set that are not in other.
func (set Spans) Without(other Spans) Spans {
	var rest Spans
	for _, s := range set {
		next := int(s.First)
		for _, cut := range other[other.search(s.First):] {
			if cut.First > s.Last {
				break
			}
			if int(cut.First) > next {
				rest = append(rest, Span{Slot(next), cut.First - 1})
			}
			next = int(cut.Last) + 1
		}
		if next <= int(s.Last) {
			rest = append(rest, Span{Slot(next), s.Last})
		}
	}
	return rest
}

// Within returns the slots of the set that are also in other.
func (set Spans) Within(other Spans) Spans { return set.Without(set.Without(other)) }

// Includes reports whether every slot of other is in the set.
func (set Spans) Includes(other Spans) bool { return len(other.Without(set)) == 0 }

// Covers reports whether every slot of s is in the set.
func (set Spans) Covers(s Span) bool {
	i := set.search(s.First)
	return i < len(set) && set[i].First <= s.First && s.Last <= set[i].Last
}

// Len returns the number of slots in the set.
func (set Spans) Len() int {
	n := 0
	for _, s := range set {
		n += s.Len()
	}
	return n
}

// search returns the index of the first span that ends at or after slot.
func (set Spans) search(slot Slot) int {
	return sort.Search(len(set), func(i int) bool { return set[i].Last >= slot })
}

// Append encodes the set.
func (set Spans) Append(dst []byte) []byte { return codec.AppendList(dst, set, Span.Append) }

// ReadSpans decodes a set.
func ReadSpans(r *codec.Reader) Spans { return Spans(nil).With(codec.List(r, ReadSpan)...) }
