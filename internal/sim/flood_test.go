package sim

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A floodable store is under pressure when a test says so.
type floodable struct {
	store.Store
	c    *cluster
	node loop.Addr
}

func (c *cluster) openStore(node loop.Addr) func(vfs.FS, string, *slog.Logger) (store.Store, error) {
	return func(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error) {
		s, err := c.cache().Open(fs, dir, log)
		return floodable{s, c, node}, err
	}
}

func (s floodable) Pressure() store.Pressure {
	p := s.Store.Pressure()
	_, p.Wait = s.c.floods[s.node]
	return p
}

func (s floodable) Maintain(idle bool) (bool, error) {
	if err := s.c.floods[s.node]; err != nil {
		return false, err
	}
	return s.Store.Maintain(idle)
}

func TestAFloodedNodeIsWaitedForWhileItsMergesWork(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		c := servingCluster(t, w)
		// Nobody waits for a spare.
		flooded := c.nodes[slices.IndexFunc(c.nodes, func(p *world.Process) bool { return c.status.Map.GroupOf(string(p.Addr)) != 0 })]
		flood := func(merges error) (advanced, answering bool) {
			c.floods = map[loop.Addr]error{flooded.Addr: merges}
			w.Run(2 * time.Second)
			before := c.published()
			w.Run(10 * time.Second)
			return c.published() > before, ready(flooded) == nil
		}
		if advanced, answering := flood(nil); advanced || !answering {
			t.Fatalf("while merges work: ingestion went on %v, the node answers %v", advanced, answering)
		}
		if advanced, answering := flood(errors.New("the disk is full")); !advanced || answering {
			t.Fatalf("while merges fail: ingestion went on %v, the node answers %v", advanced, answering)
		}
		c.floods = nil
		c.awaitRecovery()
	})
}
