package route

import "iter"

// MaxBatch keeps a node's work on one request to about a millisecond. A place in a batch fits a byte.
const MaxBatch = 256

// A batch is the lookups of one request. Those for one bucket share a query, so a hot
// key costs a node one scan for each request. That is sound because none has been sent yet.
type batch[Q comparable] struct {
	// Queries must not be changed. The ID of each is its place.
	Queries []Q
	calls   []*Call[Q]
	// first is the place of each query's first call, and next that of the one after each, or 0.
	first, next [MaxBatch]uint8
	// recent guesses a query's ID from its slot.
	recent [256]uint8
}

func (b *batch[Q]) add(c *Call[Q]) {
	place, guess := uint8(len(b.calls)), &b.recent[uint8(c.Slot>>8)^uint8(c.Slot)]
	b.calls = append(b.calls, c)
	if int(*guess) < len(b.Queries) && b.Queries[*guess] == c.Query {
		first := b.first[*guess]
		b.next[place], b.next[first] = b.next[first], place
		return
	}
	*guess = uint8(len(b.Queries))
	b.Queries, b.first[*guess] = append(b.Queries, c.Query), place
}

// askers yields the calls that share a query.
func (b *batch[Q]) askers(id int) iter.Seq[*Call[Q]] {
	return func(yield func(*Call[Q]) bool) {
		for place := b.first[id]; yield(b.calls[place]) && b.next[place] != 0; {
			place = b.next[place]
		}
	}
}

func (b *batch[Q]) full() bool { return len(b.calls) == MaxBatch }
