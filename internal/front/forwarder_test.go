package front

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

func TestAPeerThatIsAskedOftenIsStillProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newQuietCluster(t, index.Compact)
		elected := make(chan struct{})
		wait := func(index.Range) { <-elected }
		c.nodes[3].beforeFind.Store(&wait)
		c.nodes[4].cutOff.Store(true)
		c.nodes[5].cutOff.Store(true)
		upper := lookup.Query{Key: index.Key{0x80}, Bits: 16}
		var asking sync.WaitGroup
		for began := time.Now(); time.Since(began) < 2*route.DownAfter; time.Sleep(25 * time.Millisecond) {
			asking.Go(func() {
				if a := c.nodes[0].ask(upper)[0]; a.Status != lookup.OK {
					t.Errorf("a lookup that waited at a live peer got %v", a.Status)
				}
			})
		}
		close(elected)
		asking.Wait()
	})
}
