package index

import (
	"iter"
	"sort"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A GenerationRange is the generations from First through Last.
type GenerationRange struct{ First, Last Generation }

// A GenerationSet is ranges in rising order that neither overlap nor touch. The contexts
// that one step adds have consecutive generations, so a set of them takes a few bytes.
type GenerationSet []GenerationRange

// Add appends g, which must be past all that the set has.
func (s *GenerationSet) Add(g Generation) { s.AddRange(GenerationRange{g, g}) }

// AddRange appends r, which must be past all that the set has.
func (s *GenerationSet) AddRange(r GenerationRange) {
	if n := len(*s); n > 0 && (*s)[n-1].Last+1 == r.First {
		(*s)[n-1].Last = r.Last
	} else {
		*s = append(*s, r)
	}
}

// Has reports whether g is in the set.
func (s GenerationSet) Has(g Generation) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].Last >= g })
	return i < len(s) && s[i].First <= g
}

// Last returns the highest generation, or 0 if there is none.
func (s GenerationSet) Last() Generation {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}

// Through returns those that are not past last. It may share the set's memory.
func (s GenerationSet) Through(last Generation) GenerationSet {
	n := sort.Search(len(s), func(i int) bool { return s[i].Last > last })
	if n < len(s) && s[n].First <= last {
		return append(s[:n:n], GenerationRange{s[n].First, last})
	}
	return s[:n]
}

// Without returns a set that lacks some generations, which are in order.
func (s GenerationSet) Without(gone []Generation) (rest GenerationSet) {
	for _, r := range s {
		for ; len(gone) > 0 && gone[0] <= r.Last; gone = gone[1:] {
			if gone[0] > r.First {
				rest = append(rest, GenerationRange{r.First, gone[0] - 1})
			}
			r.First = max(r.First, gone[0]+1)
		}
		if r.First <= r.Last {
			rest = append(rest, r)
		}
	}
	return rest
}

// All yields the generations in order.
func (s GenerationSet) All() iter.Seq[Generation] {
	return func(yield func(Generation) bool) {
		for _, r := range s {
			for g := r.First; g <= r.Last; g++ {
				if !yield(g) {
					return
				}
			}
		}
	}
}

// Append encodes s. Each range is its distance from the one before, and its length less one.
func (s GenerationSet) Append(dst []byte) []byte {
	var last Generation
	return codec.AppendList(dst, s, func(r GenerationRange, dst []byte) []byte {
		dst, last = codec.AppendUint(codec.AppendUint(dst, r.First-last), r.Last-r.First), r.Last
		return dst
	})
}

// ReadGenerationSet decodes a GenerationSet.
func ReadGenerationSet(r *codec.Reader) (s GenerationSet) {
	for range r.Count() {
		distance, more := codec.Uint[Generation](r), codec.Uint[Generation](r)
		first := s.Last() + distance
		if distance == 0 || max(distance, more, first+more) > MaxGeneration {
			r.Fail()
			return nil
		}
		s.AddRange(GenerationRange{first, first + more})
	}
	return s
}
