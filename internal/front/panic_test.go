package front

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestAPanicInSendingAtThePassesEndLeavesTheServerWorking(t *testing.T) {
	for _, function := range []string{"(*output).flush", "(*forwarder).Encode"} {
		synctest.Test(t, func(t *testing.T) {
			c, query := newTestCluster(t, index.Compact), lookup.Query{Bits: 16}
			n := c.nodes[0]
			var met atomic.Bool
			n.beforeState.Store(new(func() {
				if bytes.Contains(debug.Stack(), []byte(function)) {
					met.Store(true)
					panic("a bug")
				}
			}))
			for _, n := range c.nodes { // so the lookup is forwarded, and its refusal waits for the pass's end
				n.noLease.Store(true)
			}
			response, err := c.client.Post(n.url+lookup.LookupPath, lookup.ContentType, bytes.NewReader(lookup.AppendRequest(nil, []lookup.Query{query})))
			if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusServiceUnavailable) || !met.Load() {
				t.Errorf("%s panicked: %t, and the lookup got %v", function, met.Load(), response)
			}
			n.beforeState.Store(nil)
			c.nodes[1].noLease.Store(false)
			time.Sleep(time.Minute)
			n.wantTruth(query)
		})
	}
}
