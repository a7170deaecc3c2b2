package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A mount is one process's way to the bucket.
type mount struct {
	*bucket
	of loop.Addr
}

func (m mount) Create(ctx context.Context, name string, data []byte) error {
	if slices.Contains(m.readOnlyFor, m.of) {
		return errBucket
	}
	return m.bucket.Create(ctx, name, data)
}

// A hangingEnv never ends a node's work with the archive, while the bucket hangs for that node.
type hangingEnv struct {
	loop.Env
	mount mount
}

func (e hangingEnv) Work(q loop.Queue, work, done func()) {
	if !slices.Contains(e.mount.hangsFor, e.mount.of) || !strings.Contains(string(q), "archive") {
		e.Env.Work(q, work, done)
	}
}

func TestALeaderThatAloneCannotWriteTheArchiveHandsOver(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, "")
		leader := c.status.Leader
		c.bucket.readOnlyFor = c.catalog
		c.holds("the same leader, while no member can write", 15*time.Second, func() bool { return c.status.Leader == leader })
		c.bucket.readOnlyFor = []loop.Addr{leader}
		c.awaitProgress()
	})
}

func TestACopyForTheArchiveEndsAlthoughANodesMountHangs(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 3, "")
		crash(c.workers...)
		c.bucket.hangsFor = []loop.Addr{c.nodes[0].Addr}
		c.snapshot()
		c.bucket.hangsFor = append(c.bucket.hangsFor, c.nodes[1].Addr, c.nodes[2].Addr)
		c.await("status to name a node", func() bool {
			return strings.Contains(strings.Join(c.status.Archive.Problems, " "), "has stored nothing")
		})
	})
}

func TestARefillFallsBackOnAnOlderCopy(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := stillArchived(t, w, 6, "")
		w.Run(2 * time.Second)
		c.snapshot()
		c.bucket.refused = "index/"
		w.Run(2 * time.Second)
		parts := slices.DeleteFunc(slices.Sorted(maps.Keys(c.bucket.objects)), func(name string) bool { return !strings.Contains(name, "/slots-") })
		delete(c.bucket.objects, parts[len(parts)-1])
		c.restoreFromArchive(c.nodes...)
		c.awaitRecovery()
	})
}
