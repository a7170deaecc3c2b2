package sim

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func (c *cluster) startFront(self loop.Addr, name string) *world.Process {
	p := c.w.Add(self, auth.Node, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		opened, err := replica.Open(env, replica.Config{
			Node: index.Node{Name: name, Mesh: string(self), URL: "http://" + name}, Front: true,
			Catalog: c.catalog, FS: fs, Dir: "front", OpenStore: c.openStore(self), Log: log,
		})
		return node{opened}, err
	})
	p.Start()
	return p
}

// listed reports whether every node has a list of just these fronts.
func (c *cluster) listed(fronts ...*world.Process) bool {
	return !slices.ContainsFunc(c.nodes, func(p *world.Process) bool {
		return !slices.EqualFunc(p.Program().(node).Fronts(), fronts, func(n index.Node, f *world.Process) bool { return n.Mesh == string(f.Addr) })
	})
}

// holds runs the world for a while, and fails the test at the first instant that the condition is false.
func (c *cluster) holds(what string, d time.Duration, condition func() bool) {
	c.Helper()
	if c.w.RunUntil(d, func() bool { return !condition() }) {
		c.Fatalf("at %v it stopped being so that %s", c.w.Now(), what)
	}
}

// forFronts runs f on clusters that two fronts have joined late, so that some must copy their records.
func forFronts(t *testing.T, f func(c *cluster, a, b *world.Process)) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		a, b := c.startFront("front1", "front1"), c.startFront("front2", "front2")
		c.await("the fronts to be listed", func() bool { return c.listed(a, b) && ready(a) == nil && ready(b) == nil })
		f(c, a, b)
	})
}

func TestANewLeaderKeepsTheListOfFronts(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		leader := c.members[slices.Index(c.catalog, c.status.Leader)]
		c.w.Split([]*world.Process{leader}, slices.Concat(c.members, []*world.Process{a, b})) // nodes still hear from it
		c.holds("both fronts are listed", 15*time.Second, func() bool { return c.listed(a, b) })
	})
}

func TestTheListOfFrontsOutlastsTheCatalog(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		for _, p := range c.members {
			p.Crash(false)
		}
		c.holds("both fronts are listed", 15*time.Second, func() bool { return c.listed(a, b) })
		b.Crash(false)
		for _, p := range c.members {
			p.Start()
		}
		c.holds("no list is empty", 15*time.Second, func() bool {
			return !slices.ContainsFunc(c.nodes, func(p *world.Process) bool { return len(p.Program().(node).Fronts()) == 0 })
		})
		c.await("the dead front to be dropped", func() bool { return c.listed(a) })
	})
}

func TestAFrontThatHasStoppedIsKnownAfterEveryRestart(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		known := func() bool { return slices.Contains(a.Program().(node).KnownURLs(), "http://front2") }
		c.await("the front to be known", known)
		all := append(c.servers(), a)
		crash(append(all, b)...)
		start(all...)
		c.await("the front to be known again", known)
	})
}

func TestAStoppingFrontLeavesTheListAtOnce(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		a.Program().(node).Resign()
		if !c.w.RunUntil(time.Second, func() bool { return c.listed(b) && !a.Program().(node).Listed() }) {
			c.Fatal("it is still listed")
		}
	})
}

func TestAFrontIsReadyWhileItReachesTheCatalogOrANode(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		c.w.Split([]*world.Process{a, b}, c.members)
		c.w.Split([]*world.Process{b}, c.nodes)
		c.holds("the front that reaches nodes is ready", 15*time.Second, func() bool { return ready(a) == nil })
		if ready(b) == nil {
			c.Error("a front that is cut off is ready")
		}
	})
}

func TestAFrontThatLacksTheRecordsIsNeitherReadyNorListed(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := readyCluster(t, w)
		before, front := c.published(), c.startFront("front1", "front1")
		c.w.RunUntil(recoveryTimeout, func() bool { return ready(front) == nil || !c.listed() })
		if front.Program().(node).Map() == nil {
			t.Fatal("it is ready or listed without a shard map")
		}
		c.await("it to be listed", func() bool { return len(c.status.Fronts) == 1 && c.status.Fronts[0].State == "serving" })
		if at := c.status.Fronts[0].Position; at < before {
			t.Errorf("it serves at position %d, and %d was published before it started", at, before)
		}
	})
}

func TestNoAcknowledgementWaitsForAFront(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		c.repeat(100*time.Millisecond, func() { c.providers[0].advertise(c.w) })
		a.Freeze()
		b.Crash(true)
		for range 4 { // the length of a lease
			before := c.published()
			if !c.w.RunUntil(1500*time.Millisecond, func() bool { return c.published() > before }) {
				c.Fatalf("at %v nothing is published: %s", c.w.Now(), c.status.Stalled)
			}
			c.w.Run(time.Second)
		}
	})
}

func TestAFrontNeverTakesANodesPlace(t *testing.T) {
	forFronts(t, func(c *cluster, _, _ *world.Process) {
		dead, version := c.nodes[0], c.status.Map.Version
		dead.Crash(false)
		namesake := c.startFront("front3", string(dead.Addr))
		c.holds("the map is unchanged", 20*time.Second, func() bool { return c.status.Map.Version == version })
		if _, err := namesake.Program().(node).Begin(); err == nil || ready(namesake) != nil {
			c.Errorf("a front with the node's name: a reading gives %v, and readiness %v", err, ready(namesake))
		}
	})
}

func TestAFrontIsMissedHoweverItLeft(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		third := c.startFront("front3", "front3")
		c.await("it to be listed", func() bool { return c.listed(a, b, third) })
		stop := func(p *world.Process) {
			c.w.Run(time.Second)
			p.Program().(node).Resign()
			c.w.Run(time.Second)
			p.Crash(false)
		}
		expect := func(running int, down ...string) {
			c.Helper()
			c.w.Run(5 * time.Second)
			if s := c.status; len(s.Fronts) != running || !slices.EqualFunc(s.FrontsDown, down, func(n index.Node, name string) bool { return n.Name == name }) {
				c.Fatalf("%v are running and %v down, want %d and %q", s.Fronts, s.FrontsDown, running, down)
			}
		}
		stop(a)
		expect(2, "front1")
		c.operator.Program().(*worker).client.Administer(operator.Command{Verb: operator.ForgetFront, Name: "front1"}, func(string, error) {})
		expect(2)
		b.Crash(false)
		expect(1, "front2")
		stop(third) // its return must not hide the other's death
		third.Start()
		expect(1, "front2")
		b.Start()
		expect(2)
		stop(b)
		stop(third)
		expect(0, "front2", "front3")
	})
}

func TestTheURLsOfReplacedNodesAndDeadSparesStayKnown(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 2)
		replaced := c.nodesOf(1)[0]
		replaced.Crash(false)
		c.give(replacementOf(replaced))
		c.await("a spare to take its place", func() bool { return !slices.Contains(c.nodesOf(1), replaced) })
		spare := c.nodes[slices.IndexFunc(c.nodes, func(p *world.Process) bool { return p != replaced && !slices.Contains(c.nodesOf(1), p) })]
		w.Run(time.Second)
		crash(append(slices.Clone(c.members), spare)...)
		start(c.members...)
		front := c.startFront("front1", "front1")
		want := []string{"http://" + string(replaced.Addr), "http://" + string(spare.Addr), "http://front1"}
		slices.Sort(want)
		c.await("their URLs to be known", func() bool {
			return slices.Equal(slices.Sorted(slices.Values(front.Program().(node).KnownURLs())), want)
		})
	})
}
