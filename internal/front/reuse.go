package front

import (
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/admission"
)

// A usual lookup allocates nothing, because its exchange and its call are used again. Whatever takes
// an unusual path is left to the collector, so no such path has to say when it is done with them.
var (
	exchanges = sync.Pool{New: func() any { return new(exchange) }}
	calls     = sync.Pool{New: func() any { return new(forwarded) }}
)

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
		exchanges.Put(x)
	}
}

// Finish implements admission.Finisher.
func (x *exchange) Finish(*admission.Pass) { x.release() }

// Finish implements admission.Finisher.
func (c *forwarded) Finish(*admission.Pass) {
	*c = forwarded{}
	calls.Put(c)
}
