package front

import (
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestAPanicInAQueuedReadFailsOnlyItsLookup(t *testing.T) {
	for _, cold := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, queries := newTestCluster(t, index.Compact), distinct(2, 16)
			for _, n := range c.nodes {
				n.cold.Store(cold)
				n.beforeFind.Store(new(func(r index.Range) {
					if r == queries[0].Range() {
						panic("a bug")
					}
				}))
			}
			for i, want := range []lookup.Status{lookup.Unavailable, lookup.OK} {
				if got := c.nodes[0].lookUpAs("192.0.2.1", queries[i]); got != want {
					t.Errorf("cold %t: lookup %d got %v, not %v", cold, i, got, want)
				}
			}
		})
	}
}
