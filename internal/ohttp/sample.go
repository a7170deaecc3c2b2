package ohttp

import "slices"

// sampledSizes are those that a Sample chooses from. They are few, so that servers choose alike
// and seldom choose again: each choice shows a relay another cut through the buckets.
var sampledSizes = [...]int{
	2 << 10, 3 << 10, 4 << 10, 6 << 10, 8 << 10, 12 << 10, smallestResponse, 24 << 10, 32 << 10, 48 << 10, 64 << 10,
	96 << 10, 128 << 10, 192 << 10, 256 << 10, 384 << 10, 512 << 10, 768 << 10, 1 << 20, // for a pin that the index has outgrown 60-fold
}

const (
	// answerOverhead is about what an encapsulated answer takes besides its bucket.
	answerOverhead = 167
	// The usual size is so many percent of the sample's 95th percentile, or more. About 99 buckets in 100 then fit with the first,
	// and 199 in 200 with the second. A higher percentile would vary much from one sample to the next. See journal/padding.md.
	namedMargin, wholeMargin = 120, 130
)

// A Sample says how large an index's answers are. That depends on how full its buckets are, and on how many small contexts they have.
type Sample struct {
	bits uint8
	// Nearly all buckets fit these, with their records named and whole.
	named, whole int
}

// NewSample takes both sizes of some random buckets, for prefixes of so many bits. It sorts them.
func NewSample(bits uint8, named, whole []int) *Sample {
	large := func(sizes []int) int {
		slices.Sort(sizes)
		return sizes[len(sizes)*95/100]
	}
	return &Sample{bits, large(named) * namedMargin / 100, large(whole) * wholeMargin / 100}
}

// PaddedSize returns the size to which an answer of n bytes is padded: the usual one for its prefix, or twice that, or
// else as the function PaddedSize says. A nil sample leaves it to that function.
func (s *Sample) PaddedSize(bits uint8, named bool, n int) int {
	if s == nil {
		return PaddedSize(n)
	}
	shorter := min(max(int(s.bits)-int(bits), 0), 16) // an older pin has larger buckets
	need := max(s.whole<<shorter+answerOverhead, smallestResponse)
	if named {
		need = s.named<<shorter + answerOverhead
	}
	usual, _ := slices.BinarySearch(sampledSizes[:], need)
	for _, i := range [...]int{usual, usual + 2} {
		if i < len(sampledSizes) && n <= sampledSizes[i] {
			return sampledSizes[i]
		}
	}
	return PaddedSize(n)
}
