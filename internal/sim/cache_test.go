package sim

import (
	"errors"
	"io"
	"path"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/sim/world"
)

var (
	allCached    = filestore.Options{CacheBytes: 1 << 20}
	blocksCached = filestore.Options{CacheBytes: 1 << 20, LargestResident: 200}
)

// cache picks the memory of a store that is being opened.
func (c *cluster) cache() filestore.Options {
	if len(c.caches) > 0 {
		return world.Pick(c.w, c.caches)
	}
	return world.Pick(c.w, []filestore.Options{allCached, blocksCached, blocksCached, {}})
}

// keepReadingSlowly sends lookups whose disk reads take up to seconds, while the node goes on changing.
func (c *cluster) keepReadingSlowly() {
	c.w.After(c.w.Upto(50*time.Millisecond), func() {
		p, r := world.Pick(c.w, c.nodes), index.Bucket(world.Pick(c.w, keys), world.Pick(c.w, []int{index.KeyBits, 4}))
		if n, ok := p.Program().(node); ok {
			if reading, err := n.Begin(); err == nil {
				c.answerSlowly(n, reading, lookup{p, r, c.published()}, new(store.Fetch))
			}
		}
		c.keepReadingSlowly()
	})
}

func (c *cluster) answerSlowly(n node, reading *replica.Reading, l lookup, fetch *store.Fetch) {
	ended := func() bool {
		if l.node.Program() == world.Program(n) && !c.closed && errors.Is(c.try(reading, l, fetch), store.ErrNotFetched) {
			return false
		}
		fetch.Release()
		reading.Release()
		return true
	}
	if ended() {
		return
	}
	c.w.After(c.w.Upto(c.w.Millis(1, 100, 1500)), func() {
		if ended() { // other lookups may have brought its blocks in
			return
		}
		done := make(chan struct{})
		reading.Fetch([]*store.Fetch{fetch}, func([]*store.Fetch) { close(done) })
		<-done
		c.answerSlowly(n, reading, l, fetch)
	})
}

// No lookup meets damage to a file that is in memory, so only the scrub can keep it from spreading to a second copy.
func TestDamageUnderTheCacheIsRepaired(t *testing.T) {
	world.ForSeeds(t, 2, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, shape{Format: index.Compact, Members: 3, Nodes: 3, Retention: 1 << 20, Pace: 300 * time.Millisecond})
		c.caches = []filestore.Options{allCached}
		p := c.nodes[0]
		p.Crash(false)
		p.Start()
		w.Run(10 * time.Second)
		c.awaitRecovery()
		w.Run(20 * time.Second) // until merges have ended
		const dir = "node/data/store"
		names, err := p.Disk.Files().List(dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			if path.Ext(name) == ".hx" {
				p.Disk.Flip(path.Join(dir, name), func(int) int { return 0 })
			}
		}
		sound := func() bool { return filestore.Inspect(p.Disk.Files(), dir, io.Discard) == nil }
		if sound() {
			t.Fatal("nothing was damaged")
		}
		for end := w.Now() + recoveryTimeout; !sound() || !c.answersAll(p); w.Run(pollPeriod) {
			if w.Now() > end {
				t.Fatal("the damage is still on disk")
			}
		}
	})
}
