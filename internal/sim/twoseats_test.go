package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// These tests take the catalog away from a group that has already lost a node. The pair that is left is then the panel.

// twoSeatCluster returns one group with a node that has been down for some seconds, and the numbers of the other two.
func twoSeatCluster(t *testing.T, w *world.World) (c *cluster, down *world.Process, pair []int) {
	c = quietCluster(t, w, 3, 0)
	order := w.Rand.Perm(3)
	crash(c.nodes[order[0]])
	w.Run(pastLease + time.Second)
	return c, c.nodes[order[0]], order[1:]
}

func (c *cluster) numbered(numbers []int) (nodes []*world.Process) {
	for _, n := range numbers {
		nodes = append(nodes, c.nodes[n])
	}
	return nodes
}

// startSpares adds one in each zone.
func (c *cluster) startSpares() {
	for range 3 {
		c.nodes = append(c.nodes, c.addNode(len(c.nodes)))
		c.nodes[len(c.nodes)-1].Start()
	}
}

func TestWithoutTheCatalogAPairAnswers(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c, _, numbers := twoSeatCluster(t, w)
		pair := c.numbered(numbers)
		if w.Chance(0.5) { // its successor takes its place in the pair
			c.restartAfter(pair[0], time.Second)
			w.Run(2 * pastLease)
		}
		c.publishChanges()
		w.Run(time.Second)
		crash(c.members...)
		for end := w.Now() + 10*time.Second; w.Now() < end; w.Run(w.Upto(300 * time.Millisecond)) {
			c.expectAnswering(pair...)
		}
		start(c.members...)
		c.publishChanges()
	})
}

// The third node returns on the catalog's side, and makes a majority with a twin or with spares.
func TestWithoutTheCatalogAPairIsNotPassedOver(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		pair := c.numbered(numbers)
		mend := w.Split(pair, append(slices.Clone(c.members), down))
		start(down)
		twin, spares := w.Chance(0.7), w.Chance(0.5)
		if twin {
			c.startTwin(numbers[0], pair[0].Disk.Image())
		}
		if spares || !twin {
			c.startSpares()
		}
		if w.Chance(0.5) {
			c.restartAfter(c.leader(), time.Second)
		}
		for range 10 {
			c.change()
			w.Run(2 * time.Second)
		}
		c.expectAnswering(pair...)
		if !strings.Contains(c.status.Stalled, string(pair[1].Addr)) {
			t.Fatalf("the status says %q", c.status.Stalled)
		}
		mend()
		c.awaitAcknowledged()
	})
}

// One of the pair hears that it has ended, and the other is cut off with the first process of its name.
func TestWithoutTheCatalogAPairNeedsBothItsProcesses(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		pair := c.numbered(numbers)
		w.Split(pair[:1], c.members)
		w.Split(pair, []*world.Process{down})
		start(down)
		w.Run(pastLease)
		w.Split(pair[1:], c.members)
		c.startTwin(numbers[1], pair[1].Disk.Image())
		c.publishChanges()
		w.Run(pastLease)
		c.expectRefusing(pair...)
	})
}

func TestAPairEndsOnceTheThirdNodeIsBack(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		start(down)
		w.Run(pastLease)
		crash(c.servers()...)
		c.lose(c.nodes[numbers[0]])
		start(c.servers()...)
		c.orders = []operator.Command{{Verb: operator.Trust}} // A power cut has cost a node. That word ends no seat.
		c.publishChanges()
	})
}

func TestAPairEndsWhenOneOfItIsRestartedInPlace(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		crash(c.numbered(numbers)...)
		start(down, c.nodes[numbers[0]])
		c.publishChanges()
	})
}

func TestAPairThatIsLostNeedsNoOperator(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		c, down, numbers := twoSeatCluster(t, w)
		pair := c.numbered(numbers)
		crash(pair...)
		start(down)
		c.change()
		if w.Chance(0.5) {
			c.moveNode(numbers[0])
			c.await("the status to name the pair", func() bool { return strings.Contains(c.status.Stalled, "may be cut off and still answering") })
		} else {
			pair[0].Disk.Restore(world.Image{})
			start(pair[0])
		}
		c.awaitAcknowledged()
	})
}

// Each fault of this test lasts for about as long as a panel takes to change or its grants to begin.
func TestWithoutTheCatalogRandomPartitionsHideNothing(t *testing.T) {
	world.ForSeeds(t, 4, func(t *testing.T, w *world.World) {
		s := randomShape(w)
		s.Nodes, s.Spares, s.Reshaping = 3, 0, false
		c := newCluster(t, w, s)
		c.await("the first answer", func() bool { return c.status.Map != nil && c.allReady() })
		n := w.Rand.IntN(3)
		nodes := append(slices.Clone(c.nodes), c.startTwin(n, c.nodes[n].Disk.Image()))
		w.Weather.Straggle, w.Weather.StraggleDelay = world.Pick(w, []float64{0, 0.02}), 2*time.Second
		some := func() []*world.Process {
			return slices.DeleteFunc(slices.Clone(nodes), func(*world.Process) bool { return w.Chance(0.5) })
		}
		for range 20 {
			lasts := w.Upto(8 * time.Second)
			switch w.Rand.IntN(5) {
			case 0:
				c.restartAfter(world.Pick(w, c.nodes), lasts)
			case 1:
				c.restartAfter(c.leader(), time.Second)
			case 2:
				w.After(lasts, w.Split(some(), some()))
			default:
				w.After(lasts, w.Split(some(), c.members))
			}
			w.Run(w.Upto(4 * time.Second))
		}
		w.Weather = world.Calm
		crash(c.twins...)
		c.awaitRecovery()
	})
}
