package front

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// slowLowerGroup returns a cluster whose first group reads so slowly from its disks, and a node that must forward to it.
func slowLowerGroup(t *testing.T, read time.Duration, serial bool) *testNode {
	c := newTestCluster(t, index.Compact)
	c.fill(500)
	for _, n := range c.nodes[:3] {
		n.cold.Store(true)
		n.diskTakes.Store(int64(read))
		n.serialDisk = serial
	}
	return c.nodes[3]
}

func TestAFloodThatIsForwardedFailsOnlyItself(t *testing.T) {
	for _, flood := range []struct{ connections, each int }{{16, 200}, {300, 1}} {
		synctest.Test(t, func(t *testing.T) {
			front, end := slowLowerGroup(t, 2*time.Millisecond, true), time.Now().Add(4*time.Second)
			queries := distinct(flood.connections*flood.each+100, 16)
			var readers sync.WaitGroup
			var floodRefused, othersRefused atomic.Int64
			ask := func(address string, refused *atomic.Int64, queries ...lookup.Query) {
				readers.Go(func() {
					for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
						if front.lookUpAs(address, queries...) != lookup.OK {
							refused.Add(1)
						}
					}
				})
			}
			for i := range flood.connections {
				ask("192.0.2.1", &floodRefused, queries[100+i*flood.each:][:flood.each]...)
			}
			for i := range 4 {
				ask(fmt.Sprint("198.51.100.", i), &othersRefused, queries[8*i:][:1+2*i]...)
			}
			if readers.Wait(); floodRefused.Load() == 0 || othersRefused.Load() > 0 {
				t.Errorf("%+v: %d of its requests met a refusal, and %d of others'", flood, floodRefused.Load(), othersRefused.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestARequestThatNodesServeSlowlyEndsWithinAReadersTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		front, began := slowLowerGroup(t, 900*time.Millisecond, false), time.Now()
		front.cluster.keys.Store(200 << 16) // so that a window holds few lookups
		if worst, took := front.lookUpAs("192.0.2.1", distinct(lookup.MaxQueries, 16)...), time.Since(began); worst == lookup.OK || took > 5*time.Second {
			t.Errorf("it ended after %v, at worst with %v", took, worst)
		}
		time.Sleep(time.Minute)
	})
}

func TestARequestIsGivenTheTimeThatItsReaderTakesAndNoMore(t *testing.T) {
	for _, test := range []struct{ read, pause, within time.Duration }{{0, 6 * time.Second, 8 * time.Second}, {900 * time.Millisecond, 0, 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			front, began := slowLowerGroup(t, test.read, false), time.Now()
			c := front.cluster
			c.keys.Store(200 << 16)
			for i := range index.Generation(300) {
				c.add(match(index.Key{}, 1, i)) // so that answers fill the buffers
			}
			queries := distinct(lookup.MaxQueries, 16)
			for i := 0; i < len(queries); i += 2 {
				queries[i] = queries[0]
			}
			body := front.post(queries...).Body
			time.Sleep(test.pause)
			var answers []lookup.Answer
			for more, _, ok := c.frame(body); ok; more, _, ok = c.frame(body) {
				answers = append(answers, more...)
				time.Sleep(time.Millisecond)
			}
			refused := slices.ContainsFunc(answers, func(a lookup.Answer) bool { return a.Status != lookup.OK })
			if took := time.Since(began); len(answers) != len(queries) || refused && test.read == 0 || took > test.within {
				t.Errorf("%+v: %d answers after %v, with refusals: %v", test, len(answers), took, refused)
			}
			time.Sleep(time.Minute)
		})
	}
}
