package yield

import (
	"sync"
	"testing"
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
