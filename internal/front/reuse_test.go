package front

import (
	"testing"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestASmallRequestNeverHoldsTheMemoryOfALargeOne(t *testing.T) {
	for queries := lookup.MaxQueries; queries > 0; queries-- {
		x := unusedExchange(queries)
		if len(x.Queries) != queries || cap(x.Queries) >= 4*queries || x.Queries[0].Large {
			t.Fatalf("%d queries got room for %d, beginning with %+v", queries, cap(x.Queries), x.Queries[0])
		}
		x.Queries[0].Large = true
		x.life.usual.Store(true)
		x.release()
		x.release()
	}
}
