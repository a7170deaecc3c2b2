package front

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestAFrozenGroupGivesErrorsInTimeAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		node := c.nodes[0]
		node.wantTruth(high)
		for _, n := range c.nodes[3:] {
			n.cutOff.Store(true)
		}
		var readers sync.WaitGroup
		frozen := time.Now()
		for range 1000 {
			readers.Go(func() {
				// A pause fails no lookup. Once the silence has lasted, each is refused at once.
				began, limit := time.Now(), max(nodeSilence+time.Second/2-time.Since(frozen), 0)+250*time.Millisecond
				if a := node.lookUp(high)[0]; a.Status != lookup.Unavailable || time.Since(began) > limit {
					t.Errorf("got %v after %v", a.Status, time.Since(began))
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		readers.Wait()
		c.nodes[4].cutOff.Store(false)
		began := time.Now()
		c.eventually("the group answers", func() bool { return node.lookUp(high)[0].Status == lookup.OK })
		if took := time.Since(began); took > 1500*time.Millisecond {
			t.Errorf("the first answer came after %v", took)
		}
		node.wantTruth(high)
	})
}
