package readpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/sim/world"
)

const replicas = 3

// A cluster has groups of three nodes, one in each zone, and some fronts.
type cluster struct {
	t             *testing.T
	w             *world.World
	nodes, fronts []*server
	shards        []lookup.Shard
	crowds        []*crowd

	// refusedAt is when some server last refused each query.
	refusedAt map[query]time.Duration
}

// simulate runs a test on a new cluster for each of some seeds.
func simulate(t *testing.T, seeds uint64, groups, fronts int, test func(*cluster)) {
	if race.Enabled {
		t.Skip("a run has one goroutine")
	}
	t.Parallel()
	world.ForSeeds(t, seeds, func(t *testing.T, w *world.World) { test(newCluster(t, w, groups, fronts)) })
}

func newCluster(t *testing.T, w *world.World, groups, fronts int) *cluster {
	c := &cluster{t: t, w: w, refusedAt: map[query]time.Duration{}}
	add := func(name string, group int) *server {
		return &server{host: host{cluster: c}, name: name, group: group, disk: disk{rate: diskRate}, missShare: missShare, slowness: 1}
	}
	for g := range groups {
		c.shards = append(c.shards, lookup.Shard{Last: index.Slot(((g+1)*index.Slots+groups-1)/groups - 1), Group: g})
		for range replicas {
			c.nodes = append(c.nodes, add(fmt.Sprint("node ", len(c.nodes)), g))
		}
	}
	for i := range fronts {
		c.fronts = append(c.fronts, add(fmt.Sprint("front ", i), noGroup))
	}
	return c
}

func (c *cluster) groupOf(q query) int { return int(q.slot()) * len(c.shards) / index.Slots }

func (c *cluster) servers() []*server { return slices.Concat(c.nodes, c.fronts) }

// halfRate is half of what the nodes hold.
func (c *cluster) halfRate() float64 { return heldRate / 2 * float64(len(c.nodes)) }

// loseZone silences one node of every group, with no word to anybody. They come back as new processes.
func (c *cluster) loseZone(zone int) (restore func()) {
	var undo []func()
	for i := zone; i < len(c.nodes); i += replicas {
		thaw := c.nodes[i].freeze()
		undo = append(undo, func() { c.nodes[i].kill()(); thaw() })
	}
	return all(undo...)
}

func all(fs ...func()) func() {
	return func() {
		for _, f := range fs {
			f()
		}
	}
}

// stutter has a host stand still for some time in every period.
func (h *host) stutter(pause, period time.Duration) (stop func()) {
	var stopped bool
	var again func()
	again = func() {
		if !stopped {
			h.w.After(pause, h.freeze())
			h.w.After(period, again)
		}
	}
	again()
	return func() { stopped = true }
}

// set changes a setting until undo.
func set[T any](setting *T, to T) (undo func()) {
	was := *setting
	*setting = to
	return func() { *setting = was }
}

// during has a fault last for some time.
func (c *cluster) during(d time.Duration, undo func()) {
	c.w.Run(d)
	undo()
}

func sum(servers []*server, of func(*server) int) (total int) {
	for _, s := range servers {
		total += of(s)
	}
	return total
}

func (c *cluster) refused() int { return sum(c.servers(), func(s *server) int { return s.refused }) }
