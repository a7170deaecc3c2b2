package chain

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
)

func TestThrottledChainGoesOnAndLetsANewAdvertisementPass(t *testing.T) {
	w := newWorld(t)
	long, fresh := w.publisher("long"), w.publisher("fresh")
	const ads = 4000
	for n := range ads {
		long.add(strconv.Itoa(n), "m", n)
	}
	fresh.add("a", "m", -1)
	synctest.Test(t, func(t *testing.T) {
		th := limits.NewThrottle()
		time.Sleep(time.Second)
		th.Observe(1000, 1000) // which takes it to its least rate
		long.follower.Throttle, fresh.follower.Throttle = th, th
		began := time.Now()
		long.sync()
		took, want := time.Since(began).Seconds(), float64(ads*(limits.WalkWork+limits.AdWork+1))/limits.MinRate
		if took < 0.8*want || took > want {
			t.Errorf("the long chain took %.2f s, want about %.2f", took, want)
		}
		began = time.Now()
		fresh.sync()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the new advertisement waited %v", waited)
		}
	})
	w.wantState(wire.Acknowledged, long.head, fresh.head)
}
