package fair

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLongestRestGoesAheadAndStarvesNobody(t *testing.T) {
	var q Queue[string]
	for range 1000 {
		q.Push("busy", 0)
	}
	for range 1000 {
		q.Push("rested", 2*time.Second)
	}
	gone := q.Push("gone", time.Hour)
	q.Push("quiet", time.Minute)
	if !q.Remove(gone) || q.Remove(gone) {
		t.Error("a place must leave once")
	}
	var order []string
	for q.Len() > 0 {
		order = append(order, q.Pop())
	}
	if want := []string{"busy", "busy", "busy", "quiet", "busy", "busy", "busy", "rested"}; !slices.Equal(order[:len(want)], want) || len(order) != 2001 {
		t.Errorf("%d left the queue, beginning with %v", len(order), order[:len(want)])
	}
	if len(q.rested) != 0 {
		t.Errorf("an empty queue still holds %d places", len(q.rested))
	}
}

// rounds starts so many, each of which makes one query and then waits for its publisher for an hour. It returns how many have begun.
func rounds(ctx context.Context, g *Gate, n int, rest, query time.Duration) *atomic.Int64 {
	return roundsAfter(ctx, g, n, Past{Rest: rest, LastRound: longRound}, query)
}

func roundsAfter(ctx context.Context, g *Gate, n int, past Past, query time.Duration) *atomic.Int64 {
	var begun atomic.Int64
	pause := func(d time.Duration) {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	for range n {
		go func() {
			round, leave, err := g.Enter(ctx, past)
			if err != nil {
				return
			}
			defer leave()
			begun.Add(1)
			end := g.Ask(round)
			pause(query)
			end(true)
			pause(time.Hour)
		}()
	}
	synctest.Wait()
	return &begun
}

func TestRoundsWaitOnlyForTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		ctx, cancel := context.WithCancel(t.Context())
		rounds(ctx, g, 1, 0, time.Microsecond)
		time.Sleep(time.Second)
		busy := rounds(ctx, g, 5000, 0, time.Second)
		quiet := rounds(ctx, g, 1, time.Minute, time.Second)
		if busy.Load() != leastWindow || quiet.Load() != 0 {
			t.Errorf("%d rounds began at a catalog that had answered none", busy.Load()+quiet.Load())
		}
		time.Sleep(time.Second)
		if synctest.Wait(); quiet.Load() != 1 || busy.Load() != 2*leastWindow-1 {
			t.Errorf("after the first answers, %d busy chains and %d quiet ones have begun", busy.Load(), quiet.Load())
		}
		cancel()
		if synctest.Wait(); g.asking != 0 || g.Waiting() != 0 {
			t.Errorf("%d places are held and %d wanted, with no round left", g.asking, g.Waiting())
		}
	})
}

func TestAFarCatalogIsNoBusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		begun := rounds(t.Context(), g, 5000, time.Minute, 150*time.Millisecond)
		if time.Sleep(3 * time.Second); begun.Load() != 5000 {
			t.Errorf("%d of 5000 rounds began in 3 s", begun.Load())
		}
	})
}

func TestARoundThatAsksNothingGivesItsPlaceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		for range 2 * leastWindow {
			_, leave, err := g.Enter(t.Context(), Past{})
			if err != nil {
				t.Fatal(err)
			}
			leave()
			leave()
		}
		if g.Ask(t.Context()); g.asking != 0 {
			t.Errorf("%d places are held", g.asking)
		}
	})
}

func TestOnlyBusyChainsWaitForOthersLongRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		busy, quiet := rounds(t.Context(), g, 1000, 0, 0), rounds(t.Context(), g, 1000, leastRest, 0)
		if busy.Load() != mostBusy || quiet.Load() != 1000 {
			t.Errorf("%d busy chains and %d quiet ones have begun", busy.Load(), quiet.Load())
		}
		time.Sleep(longRound)
		if synctest.Wait(); busy.Load() != 2*mostBusy {
			t.Errorf("%d busy chains have begun, while the first of them hang", busy.Load())
		}
	})
}

func TestPublishersThatAreStuckHoldNoPlaceOfABusyChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		roundsAfter(t.Context(), g, 2000, Past{LastRound: time.Minute, Stuck: true}, 0)
		if busy := rounds(t.Context(), g, mostBusy, 0, 0); busy.Load() != mostBusy {
			t.Errorf("%d busy chains have begun", busy.Load())
		}
	})
}

func TestSlowPublishersHoldUpAQuickOneOnlyUntilItHasRested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		slow, quick := rounds(t.Context(), g, 2000, 0, 0), roundsAfter(t.Context(), g, 1, Past{LastRound: 20 * time.Millisecond}, 0)
		time.Sleep(leastRest)
		if synctest.Wait(); slow.Load() != mostBusy || quick.Load() != 1 {
			t.Errorf("%d slow chains and %d quick ones have begun", slow.Load(), quick.Load())
		}
	})
}
