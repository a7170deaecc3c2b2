package admission

import (
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAnAddressWithMuchWorkIsPaced(t *testing.T) {
	shares, now := NewShares(), time.Now()
	r := Reader{Address: netip.MustParseAddr("192.0.2.1")}
	if shares.Charge(r, heavyWork/2, now).heavy != nil || shares.Charge(r, heavyWork, now).heavy == nil {
		t.Error("the reader did not become heavy with its second charge")
	}
	var p Pacer
	for range 1000 {
		if p.Enter(shares.Charge(r, 1, now.Add(5*memory)), roundWork, now) != nil {
			t.Fatal("a reader that has rested had to wait")
		}
	}
}

func TestABacklogHoldsUpNeitherOtherAddressesNorItsQuietNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := Pacer{Yield: func() { time.Sleep(time.Millisecond) }}
		work := roundWork * Cost(runtime.GOMAXPROCS(0)) // one a round
		flood := Rank{ShedAfter, new(Account)}
		var backlog []<-chan struct{}
		for range 1000 {
			backlog = append(backlog, p.Enter(flood, work, time.Now()))
		}
		began := time.Now()
		for name, r := range map[string]Rank{"another address": {minLimit, new(Account)}, "a quiet neighbour": {maxLimit, flood.heavy}} {
			time.Sleep(100 * time.Millisecond)
			asked := time.Now()
			<-p.Enter(r, work, asked)
			if waited := time.Since(asked); waited > 2*time.Millisecond {
				t.Errorf("%s waited %v", name, waited)
			}
		}
		for _, ready := range slices.DeleteFunc(backlog, func(c <-chan struct{}) bool { return c == nil }) {
			<-ready
		}
		if took := time.Since(began); took < 990*time.Millisecond || took > 1010*time.Millisecond {
			t.Errorf("1,000 rounds of work took %v", took)
		}
	})
}
