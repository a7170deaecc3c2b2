package yield

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestACrowdThatYieldsTakesFewDescriptors(t *testing.T) {
	var crowd sync.WaitGroup
	for range 20 * maxBells {
		crowd.Go(func() {
			for range 10 {
				ToNetwork()
			}
		})
	}
	if crowd.Wait(); len(bells.free) > maxBells {
		t.Fatalf("%d pipes stay open", len(bells.free))
	}
}

func TestABudgetEndsTheYieldsOnAFullCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stop atomic.Bool
	var hog sync.WaitGroup
	hog.Go(func() {
		for !stop.Load() {
			_ = time.Now()
		}
	})
	defer hog.Wait()
	defer stop.Store(true)
	var b Budget
	for b.spent < budget {
		b.ToNetwork()
	}
	spent, done := b.spent, Counter{Budget: &b}
	if done.Add(2 * stride); b.spent != spent {
		t.Errorf("it yielded for %v past its budget", b.spent-spent)
	}
}
