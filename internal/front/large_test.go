package front

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestWaitingLargeLookupsHoldMemoryAndEndWithTheirReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookups, takes = 1000, 100 * time.Millisecond
		c := newTestCluster(t, index.Compact)
		c.crowdOut(serve.LargeAt)
		node := c.nodes[0]
		node.beforeLarge.Store(new(func(index.Range) { time.Sleep(takes) }))
		ws := node.dialStream()
		storetest.Must(t, ws.WriteMessage(websocket.BinaryMessage, streamRequest(0, lookup.Held{}, slices.Repeat([]lookup.Query{{Bits: 96, All: true}}, lookups)...)))
		go func() {
			for err := error(nil); err == nil; _, _, err = ws.ReadMessage() {
			}
		}()
		time.Sleep(takes / 2)
		if held := node.metric("hushdex_lookups_held_bytes"); held < lookups*querySize {
			t.Errorf("%d lookups wait, and %v bytes are counted", node.open.Load(), held)
		}
		ws.Close()
		if time.Sleep(2 * takes); !node.holdsNothing() {
			t.Errorf("%d lookups outlive their reader", node.open.Load())
		}
	})
}

func TestLargeLookupsThatCrossBetweenGroupsNeverWaitForEachOther(t *testing.T) {
	for _, q := range []lookup.Query{everything, {Bits: 0, All: true}} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.fill(10)
			for _, n := range c.nodes {
				n.beforeLarge.Store(new(func(index.Range) { time.Sleep(time.Millisecond) }))
			}
			// Readers fill every slot before any node hears from another.
			cutOff := func(cut bool) {
				for _, n := range c.nodes {
					n.cutOff.Store(cut)
				}
			}
			cutOff(true)
			defer time.Sleep(time.Second) // for writes that are still held back
			time.AfterFunc(time.Millisecond, func() { cutOff(false) })
			var readers sync.WaitGroup
			began := time.Now()
			for _, n := range c.nodes {
				for range 2 * (4 + runtime.GOMAXPROCS(0)) {
					readers.Go(func() { n.wantTruth(q) })
				}
			}
			if readers.Wait(); time.Since(began) > answerTimeout/3 {
				t.Errorf("%+v took %v", q, time.Since(began))
			}
		})
	}
}
