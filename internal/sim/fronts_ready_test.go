package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestAFrontThatReachesNoNodeIsNeitherReadyNorListed(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		c.w.Split([]*world.Process{a}, c.nodes)
		c.w.Split([]*world.Process{b}, c.nodes[1:])
		c.holds("the front that reaches one node is ready", 10*time.Second, func() bool { return ready(b) == nil })
		troubled := slices.ContainsFunc(c.status.Fronts, func(f control.FrontStatus) bool { return f.Name == "front1" && f.Trouble != "" })
		if ready(a) == nil || !c.listed(b) || !troubled {
			c.Errorf("the other says %v, and status has %+v", ready(a), c.status.Fronts)
		}
	})
}

func TestAFrontThatMissesANewKeyIsUnreadyWithinALease(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		c.w.Split([]*world.Process{a}, c.members)
		c.w.Run(5 * time.Second)
		old := c.status.Map.Version
		c.give(operator.Command{Verb: operator.RotateKey})
		c.await("the nodes to have the key", func() bool {
			return !slices.ContainsFunc(c.nodes, func(p *world.Process) bool { return p.Program().(node).Map().Version == old })
		})
		c.w.Run(replication.Lease + 100*time.Millisecond)
		c.holds("only the front with the key is ready", 10*time.Second, func() bool { return ready(a) != nil && ready(b) == nil })
	})
}

func TestAFrontOrSpareThatCannotStoreNewKeysIsUnreadyWithinALease(t *testing.T) {
	forFronts(t, func(c *cluster, a, b *world.Process) {
		serving := slices.Clone(c.nodes)
		c.startSpares()
		stuck, sound := c.nodes[len(serving)], c.nodes[len(serving)+1]
		c.await("the spares", c.allReady)
		a.Slowness, stuck.Slowness = time.Hour, time.Hour
		c.w.Run(5 * time.Second)
		old := c.status.Map.Version
		c.give(operator.Command{Verb: operator.RotateKey})
		c.await("the nodes to have the key", func() bool {
			return !slices.ContainsFunc(serving, func(p *world.Process) bool { return p.Program().(node).Map().Version == old })
		})
		c.w.Run(replication.Lease + 200*time.Millisecond)
		c.holds("only those with the key are ready", 10*time.Second, func() bool {
			return ready(a) != nil && ready(stuck) != nil && ready(b) == nil && ready(sound) == nil
		})
		if !c.listed(b) {
			c.Errorf("status has %+v", c.status.Fronts)
		}
	})
}

func TestAWipedFrontIsReadyOnlyWithAllThatWasPublished(t *testing.T) {
	forFronts(t, func(c *cluster, a, _ *world.Process) {
		for range 20 {
			c.providers[0].advertise(c.w)
			c.w.Run(100 * time.Millisecond)
		}
		before := c.published()
		a.Crash(false)
		a.Disk.Restore(world.Image{})
		a.Start()
		if !c.w.RunUntil(recoveryTimeout, func() bool { return ready(a) == nil }) {
			c.Fatal("it never became ready")
		}
		records := a.Program().(node).Records()
		if records == nil {
			c.Fatal("it is ready without records")
		}
		defer records.Release()
		if records.Position() < before {
			c.Errorf("it is ready at position %d of %d", records.Position(), before)
		}
	})
}

func TestASpareThatHearsOnlyTheCatalogAndCannotStoreNewKeysIsUnready(t *testing.T) {
	forFronts(t, func(c *cluster, _, _ *world.Process) {
		serving := slices.Clone(c.nodes)
		c.startSpares()
		stuck, sound := c.nodes[len(serving)], c.nodes[len(serving)+1]
		c.await("the spares", c.allReady)
		c.w.Split([]*world.Process{stuck, sound}, serving)
		stuck.Slowness = time.Hour
		c.w.Run(5 * time.Second)
		old := c.status.Map.Version
		c.give(operator.Command{Verb: operator.RotateKey})
		c.await("the nodes to have the key", func() bool {
			return !slices.ContainsFunc(serving, func(p *world.Process) bool { return p.Program().(node).Map().Version == old })
		})
		c.w.Run(replication.Lease + 200*time.Millisecond)
		c.holds("only the spare with the key is ready", 10*time.Second, func() bool { return ready(stuck) != nil && ready(sound) == nil })
	})
}

// frontsAndAGroup returns a cluster of two groups, two fronts that serve, and the nodes that own slot 0.
func frontsAndAGroup(t *testing.T, w *world.World) (c *cluster, a, b *world.Process, group []*world.Process) {
	c = quietCluster(t, w, 6, 0)
	a, b = c.startFront("front1", "front1"), c.startFront("front2", "front2")
	c.await("the fronts to be listed", func() bool { return c.listed(a, b) && ready(a) == nil && ready(b) == nil })
	return c, a, b, slices.DeleteFunc(slices.Clone(c.nodes), func(p *world.Process) bool {
		return !slices.ContainsFunc(c.status.Map.Group(c.status.Map.Shards[0].Owner).Nodes, func(n index.Node) bool { return n.Mesh == string(p.Addr) })
	})
}

func TestAFrontThatIsCutFromOneGroupYieldsOnlyToOneThatIsNot(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, a, b, group := frontsAndAGroup(t, w)
		both := func() bool { return c.listed(a, b) && ready(a) == nil && ready(b) == nil }
		fails := func(front *world.Process) { front.Program().(node).Suspect(0) }

		fails(a)
		c.holds("a failure alone changes nothing", 5*time.Second, both)
		mendA := w.Split([]*world.Process{a}, group)
		fails(a)
		w.Run(replication.Lease + 2*time.Second)
		c.holds("only the front that reaches all serves", 5*time.Second, func() bool { return ready(a) != nil && ready(b) == nil && c.listed(b) })
		if f := c.status.Fronts[0]; f.State != string(replication.FrontCutOff) || f.Trouble == "" {
			t.Errorf("status has %+v", f)
		}
		mendB := w.Split([]*world.Process{b}, group)
		fails(b)
		w.Run(replication.Lease + 2*time.Second)
		c.holds("both serve if both are cut off", 5*time.Second, both)
		if a.Program().(node).Down(0) {
			t.Error("a group that is only out of reach is said to be down")
		}
		mendA()
		mendB()
		w.Run(3 * time.Second)
		crash(group...)
		fails(a)
		c.holds("a group that is down makes no front yield", 10*time.Second, func() bool { return ready(a) == nil && ready(b) == nil })
		if n := a.Program().(node); !n.Down(0) || n.Down(index.Slots-1) {
			t.Error("the front does not know which group is down")
		}
	})
}

func TestASpareThatReturnsIsReadyOnlyWithTheKeysThatChangedMeanwhile(t *testing.T) {
	forFronts(t, func(c *cluster, _, _ *world.Process) {
		c.startSpares()
		c.await("the spares", c.allReady)
		spare, old := c.nodes[len(c.nodes)-1], c.status.Map.OHTTP.IDs()
		spare.Crash(false)
		c.give(operator.Command{Verb: operator.RotateKey})
		c.w.Run(5 * time.Second)
		spare.Start()
		if !c.w.RunUntil(recoveryTimeout, func() bool { return ready(spare) == nil }) {
			c.Fatal("it never became ready")
		}
		if spare.Program().(node).Map().OHTTP.IDs() == old {
			c.Error("it is ready with the old keys")
		}
	})
}

func TestAFrontDoesNotYieldToOneThatIsOnlyIdle(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c, busy, idle, group := frontsAndAGroup(t, w)
		w.Split([]*world.Process{busy, idle}, group)
		busy.Program().(node).Suspect(0)
		c.holds("both serve", 10*time.Second, func() bool { return c.listed(busy, idle) && ready(busy) == nil && ready(idle) == nil })
	})
}
