package client

import (
	"iter"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// maxBatch keeps a node's work on one request to about a millisecond. A place in a batch fits a byte.
const maxBatch = 256

// A batch is the lookups of one request. Those for one bucket share a query, so a hot
// key costs a node one scan for each request. That is sound because none has been sent yet.
type batch struct {
	lookups []*call
	queries []lookup.Query
	// first is the place of each query's first lookup, and next that of the one after each, or 0.
	first, next [maxBatch]uint8
	// recent guesses a query's ID from the start of its prefix.
	recent [256]uint8
}

func (b *batch) add(l *call, q lookup.Query) {
	place, guess := uint8(len(b.lookups)), &b.recent[q.Key[0]^q.Key[1]]
	b.lookups = append(b.lookups, l)
	if int(*guess) < len(b.queries) && b.queries[*guess] == q {
		first := b.first[*guess]
		b.next[place], b.next[first] = b.next[first], place
		return
	}
	*guess = uint8(len(b.queries))
	b.queries, b.first[*guess] = append(b.queries, q), place
}

// askers yields the lookups that share a query.
func (b *batch) askers(id int) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for place := b.first[id]; yield(b.lookups[place]) && b.next[place] != 0; {
			place = b.next[place]
		}
	}
}
