package client

import (
	"testing"
	"time"
)

// Without an estimate every lookup goes to the first shard, whose group may be down, and so no frame brings one.
func TestALaterLayoutGivesTheEstimateThatTheFirstLacked(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		x.layout.Keys = 0
		c := x.client(0, Options{})
		for _, keys := range []uint64{0, stored} {
			x.change(func() { x.layout.Keys = keys })
			c.refreshed.Store(0)
			for c.askGivenURLs(); c.refreshed.Load() == 0; {
				time.Sleep(time.Millisecond)
			}
		}
		if c.prefixBits() == 0 {
			t.Error("it would still ask for the whole index")
		}
		x.wantTruth(c, 1)
	})
}
