package front

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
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

// Another goroutine sends the lookup and recycles its exchange. Nothing orders that after the rest of Waits, so the race detector sees any later use.
func TestALookupThatLeavesASlowDiskNoLongerTouchesItsExchange(t *testing.T) {
	s := &Server{metrics: &metrics{forwarded: prometheus.NewCounter(prometheus.CounterOpts{Name: "forwarded"})}, forwarder: new(forwarder)}
	l, x, recycled := &s.forwarder.usual, unusedExchange(1), false
	x.server, x.Deadline = s, time.Now().Add(time.Hour)
	l.router = route.New(route.Config[forward.Query]{Send: func(r *route.Request[forward.Query]) {
		for range r.Answered(0) {
			*x, recycled = exchange{}, true
		}
	}})
	l.own = l.router.NewOwn()
	l.own.Hear(route.Word{Arrived: x.Deadline, Behind: true})
	l.router.SetTable(&route.Table[forward.Query]{Shards: []lookup.Shard{{}}, Groups: [][]*nodeTarget{{l.router.NewTarget("other")}}})

	kept := make(chan serve.Sink)
	go func() { kept <- x.Waits(admission.Begin(time.Now()), 0) }()
	for ; !recycled; runtime.Gosched() {
		l.router.Flush()
	}
	if sink := <-kept; sink != nil {
		t.Fatal("the lookup was both sent on and kept")
	}
}
