package front

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPlaceRestsForAMultipleOfItsWork(t *testing.T) {
	for work, want := range map[time.Duration]time.Duration{0: 0, 10 * time.Millisecond: 30 * time.Millisecond, time.Minute: maxRest} {
		synctest.Test(t, func(t *testing.T) {
			places, granted := newTurns(1, 1), make(chan *turn, 1)
			take := func() *turn {
				places.take(netip.Addr{}, 0, func(t *turn) { granted <- t })
				return <-granted
			}
			first, began := take(), time.Now()
			time.Sleep(work)
			first.restSince(began, greedyRest)
			if next := take(); next == nil || time.Since(began) != work+want {
				t.Errorf("after %v of work the next got %v, %v later", work, next, time.Since(began)-work)
			}
		})
	}
}
