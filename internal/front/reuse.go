package front

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

// A usual lookup allocates nothing, because its exchange and its call are used again. Whatever takes
// an unusual path is left to the collector, so no such path has to say when it is done with them.
var (
	// exchanges is by sizeClass. In one pool all would grow to the largest request in turn, and hold far more than is counted for them.
	exchanges [bits.UintSize / 2]sync.Pool
	calls     = sync.Pool{New: func() any { return new(forwarded) }}
)

// sizeClass returns the exponent of the least power of four that holds so many queries.
func sizeClass(queries int) int { return (bits.Len(uint(max(queries, 1)-1)) + 1) / 2 }

// unusedExchange returns one that is zero, with so many queries.
func unusedExchange(queries int) *exchange {
	class := sizeClass(queries)
	x, found := exchanges[class].Get().(*exchange)
	if !found {
		x = new(exchange)
		x.Queries = make([]forward.Query, 1<<(2*class))
	}
	x.Queries = x.Queries[:queries]
	clear(x.Queries)
	return x
}

// A lifetime says when nothing refers to an exchange any more.
type lifetime struct {
	// usual is set by a maker that keeps no reference. It is cleared for a lookup that is large, or that a router may still have.
	usual atomic.Bool
	// ended counts two events, in any order: the job has started every lookup, and the pass that settled the last has sent its answer.
	ended atomic.Int32
}

// release notes one of the events that end x's lifetime. The caller must not use x afterwards.
func (x *exchange) release() {
	if x.life.ended.Add(1) == 2 && x.life.usual.Load() {
		queries := x.Queries[:0]
		*x = exchange{}
		x.Queries = queries
		exchanges[sizeClass(cap(queries))].Put(x)
	}
}

// Finish implements admission.Finisher.
func (x *exchange) Finish(*admission.Pass) { x.release() }

// Finish implements admission.Finisher.
func (c *forwarded) Finish(*admission.Pass) {
	*c = forwarded{}
	calls.Put(c)
}
