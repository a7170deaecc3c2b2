package serve

import (
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestAPeerThatIsAskedOftenIsStillProbed(t *testing.T) {
	c := newQuietCluster(t, index.Compact)
	elected := make(chan struct{})
	wait := func(index.Range) { <-elected }
	c.nodes[3].beforeFind.Store(&wait)
	c.nodes[4].cutOff.Store(true)
	c.nodes[5].cutOff.Store(true)
	upper := index.Bucket(index.Key{0x80}, 16)
	var asking sync.WaitGroup
	for began := time.Now(); time.Since(began) < 2*downAfter; time.Sleep(probeEvery / 4) {
		asking.Go(func() {
			if a := c.nodes[0].ask(fromSelf, []query{{Range: upper}}, time.Now())[0]; a.Status != lookup.OK {
				t.Errorf("a lookup that waited at a live peer got %v", a.Status)
			}
		})
	}
	close(elected)
	asking.Wait()
}
