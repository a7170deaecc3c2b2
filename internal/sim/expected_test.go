package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestAWorkerThatDiesIsMissedUntilItIsForgotten(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		client := c.operator.Program().(*worker).client
		expect := func(down ...string) {
			t.Helper()
			w.Run(6 * time.Second)
			if !slices.Equal(c.status.WorkersDown, down) {
				t.Fatalf("at %v the workers that are down are %q, want %q", w.Now(), c.status.WorkersDown, down)
			}
		}
		join := func(name string, stopping bool) {
			joiner := c.workers[0].Program().(*worker).client
			joiner.Join(control.Joining{Worker: control.Worker{Name: name}, Stopping: stopping}, func(control.Roster, error) {})
			w.Run(time.Second)
		}
		join("stops", false)
		join("stops", true)
		expect("stops")
		join("dies", false)
		crash(c.leader())
		expect("dies")
		join("succeeds", false)
		expect("succeeds")
		client.Administer(operator.Command{Verb: operator.ForgetWorker, Name: "succeeds"}, func(string, error) {})
		expect()
	})
}

func TestANodeLearnsWhetherAWorkerCanDescribeProviders(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		n, stopping := c.nodes[0].Program().(node), false
		var beat func()
		beat = func() {
			w.After(250*time.Millisecond, beat)
			c.workers[0].Program().(*worker).client.Join(control.Joining{Worker: control.Worker{Name: "w"}, Stopping: stopping}, func(control.Roster, error) {})
		}
		expect := func(when string, want bool) {
			t.Helper()
			var got []bool
			w.Run(100 * time.Millisecond)
			if n.WorkerUp() {
				t.Errorf("%s it goes by an old word", when)
			}
			n.AwaitWorker(func(up bool) { got = append(got, up) })
			if w.Run(3 * time.Second); !slices.Equal(got, []bool{want}) {
				t.Errorf("%s it got %v", when, got)
			}
		}
		expect("before any worker", false)
		beat()
		expect("with a worker", true)
		mend := w.Split(c.nodes[:1], c.members)
		expect("cut from the catalog", true)
		mend()
		stopping = true
		w.Run(time.Second)
		expect("with one that is stopping", false)
		stopping = false
		crash(c.leader())
		expect("through an election", true)
		crash(c.leader())
		expect("without a majority", false)
	})
}
