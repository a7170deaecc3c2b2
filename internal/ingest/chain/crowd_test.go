package chain

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A level is how much a worker has been given and has not yet passed on. It is counted outside the worker's own books.
type level struct {
	mu        sync.Mutex
	now, peak int
}

func (l *level) add(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.now += n
	l.peak = max(l.peak, l.now)
}

// A crowd is one worker with many chains, and a catalog that is slower than their publishers.
type crowd struct {
	*world
	turns    *limits.Turns
	throttle *limits.Throttle
	memory   ahead.Memory
	catalog  wire.Catalog
	// unverified counts advertisements from their fetch until they are verified, and hashes from their fetch until their step.
	unverified, hashes level
	running            sync.WaitGroup
}

func newCrowd(t *testing.T, share int, commit time.Duration) *crowd {
	w := newWorld(t)
	c := &crowd{world: w, turns: limits.NewTurns(4, share), throttle: limits.NewThrottle(), memory: ahead.Memory{Limit: share}}
	c.catalog = &farCatalog{Catalog: w.Client(auth.Ingest).Catalog, delay: commit}
	return c
}

// A crowdSource is one of a crowd's publishers.
type crowdSource struct {
	*busySource
	crowd *crowd
	// stall is how long each piece takes beyond the round trip.
	stall time.Duration
	// pieces has those that it has served.
	pieces sync.Map
}

func (c *crowd) source(name string) *crowdSource {
	s := &crowdSource{busySource: newBusySource(c.publisher(name), 32), crowd: c}
	s.batches = true
	return s
}

func (s *crowdSource) counted(link ahead.Link) ahead.Link {
	verify := link.Verify
	s.crowd.unverified.add(1)
	link.Size, link.Verify = 600, func() wire.Ad { s.crowd.unverified.add(-1); return verify() }
	return link
}

func (s *crowdSource) Advertisement(ctx context.Context, id cid.Cid) (ahead.Link, error) {
	link, err := s.busySource.Advertisement(ctx, id)
	return s.counted(link), err
}

func (s *crowdSource) PeekLinks(ctx context.Context, from, until cid.Cid, limit int) ([]ahead.Link, error) {
	links, err := s.busySource.PeekLinks(ctx, from, until, limit)
	for i := range links {
		links[i] = s.counted(links[i])
	}
	return links, err
}

func (s *crowdSource) Entries(root cid.Cid, effort fetch.Effort) round.ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		select {
		case <-time.After(s.stall):
		case <-ctx.Done():
		}
		piece, err := s.busySource.Entries(root, effort)(ctx, at)
		// A first piece may be dropped, since its size was not known.
		if _, again := s.pieces.LoadOrStore(root.KeyString()+string(at), true); len(at) > 0 && !again {
			s.crowd.hashes.add(len(piece.Hashes))
		}
		return piece, err
	}
}

// A slowQueries answers each query a tenth of a second late.
type slowQueries struct{ wire.Catalog }

func (c slowQueries) Query(ctx context.Context, query []byte) (control.Answer, error) {
	time.Sleep(100 * time.Millisecond)
	return c.Catalog.Query(ctx, query)
}

// load follows a chain until it has reached its head. It sends how long that took.
func (c *crowd) load(ctx context.Context, s *crowdSource, committed func(*wire.Advance)) <-chan time.Duration {
	s.served.Store(s.head)
	s.tell(s.head)
	cfg, took, began := s.follower.Config, make(chan time.Duration, 1), time.Now()
	cfg.Source, cfg.Shortcuts, cfg.AheadMemory, cfg.Runtime, cfg.Turns, cfg.Throttle = s, s, &c.memory, round.Goroutines{}, c.turns, c.throttle
	cfg.Ledger.Catalog, cfg.Committed = slowQueries{c.catalog}, committed
	c.running.Go(func() {
		f := New(cfg)
		defer f.Close()
		for again, err := f.Round(ctx); err != nil && ctx.Err() == nil; again, err = f.Round(ctx) {
			time.Sleep(again)
		}
		took <- time.Since(began)
	})
	return took
}

// wantAllFree waits for the chains.
func (c *crowd) wantAllFree() {
	c.t.Helper()
	c.running.Wait()
	if inHand, waiting := c.turns.AdsInHand(); inHand != 0 || waiting != 0 || c.turns.Prefetched() != 0 || c.memory.Used() != 0 {
		c.t.Errorf("%d bytes stay in hand, %d in pieces and %d read ahead, and %d rounds wait", inHand, c.turns.Prefetched(), c.memory.Used(), waiting)
	}
}

// updates makes n advertisements without entries.
func (s *crowdSource) updates(n int) {
	for i := range n {
		s.publish(wire.Ad{ContextID: []byte("c"), Metadata: fmt.Append(nil, i)})
	}
}

func TestACrowdOfWalksStaysWithinItsShareAndLetsAQuietChainPass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const chains, ads, share, cost = 40, 700, 2 << 20, 2200
		c := newCrowd(t, share, time.Second)
		var all []*crowdSource
		for i := range chains {
			s := c.source(fmt.Sprint(i))
			s.updates(ads)
			all = append(all, s)
		}
		quiet := c.source("quiet")
		quiet.updates(100)
		for _, s := range all {
			c.load(t.Context(), s, nil)
		}
		time.Sleep(10 * time.Second)
		if _, waiting := c.turns.AdsInHand(); waiting < chains/2 {
			t.Errorf("only %d chains wait for memory", waiting)
		}
		if took := <-c.load(t.Context(), quiet, nil); took > 15*time.Second {
			t.Errorf("the quiet chain took %v", took)
		}
		c.wantAllFree()
		if most := (2*share + chains*limits.LightAds) / cost; c.unverified.peak > most {
			t.Errorf("%d advertisements were held at once, want at most %d", c.unverified.peak, most)
		}
		for _, s := range all {
			c.wantState(wire.Acknowledged, s.head)
		}
	})
}

func TestACrowdOfLargeAdvertisementsStaysWithinItsShare(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]time.Duration{"near": 0, "slow": time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const chains, chunks, size, share = 40, 6, 1500, 512 << 10
				c := newCrowd(t, share, 10*time.Second)
				c.throttle.LimitSteps(size)
				var entries [][]int
				for i := range chunks {
					entries = append(entries, count(i*size, size))
				}
				var all []*crowdSource
				for i, root := 0, c.link(entries...); i < chains; i++ {
					s := c.source(fmt.Sprint(i))
					s.batches, s.stall = false, stall
					s.publish(wire.Ad{ContextID: []byte("c"), Metadata: []byte("m"), Entries: root})
					all = append(all, s)
				}
				for _, s := range all {
					first := size
					c.load(t.Context(), s, func(step *wire.Advance) {
						for _, op := range step.Ops {
							skipped := min(int(op.Hashes), first)
							first -= skipped
							c.hashes.add(skipped - int(op.Hashes))
						}
					})
				}
				c.wantAllFree()
				// A third of all that there is, which a worker without a bound holds almost whole.
				if most := chains * (chunks - 1) * size / 3; c.hashes.peak > most {
					t.Errorf("%d hashes were held at once, want at most %d", c.hashes.peak, most)
				}
				for _, s := range all {
					c.wantState(wire.Acknowledged, s.head)
				}
			})
		})
	}
}

func TestSlowPublishersThatHoldAllMemoryPassItOn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 1<<20, time.Second)
		ctx, stop := context.WithCancel(t.Context())
		var slow []*crowdSource
		for i := range 8 {
			s := c.source(fmt.Sprint(i))
			s.batches, s.stall = false, 8*time.Second
			chunks := make([][]int, 200)
			for n := range chunks {
				chunks[n] = []int{n}
			}
			s.publish(wire.Ad{ContextID: []byte("long"), Metadata: []byte("m"), Entries: c.link(chunks...)})
			s.updates(200)
			slow = append(slow, s)
		}
		other := c.source("other")
		other.updates(1000) // too many for a young round
		for _, s := range slow {
			c.load(ctx, s, nil)
		}
		time.Sleep(2 * time.Minute)
		if inHand, waiting := c.turns.AdsInHand(); waiting == 0 {
			t.Errorf("no chain waits for memory, with %d bytes in hand", inHand)
		}
		if took := <-c.load(ctx, other, nil); took > 20*time.Minute { // The first slow advertisement alone takes longer.
			t.Errorf("another backlog took %v", took)
		}
		stop()
		c.wantAllFree()
		c.wantState(wire.Acknowledged, other.head)
	})
}

func TestSlowPublishersYieldMemoryToAPromptOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 4<<20, 10*time.Millisecond)
		var slow []*crowdSource
		for i := range 16 {
			s := c.source(fmt.Sprint(i))
			s.batches, s.stall = false, 8*time.Second
			for n := range 260 {
				s.publish(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte("m"), Entries: c.link([]int{n})})
			}
			slow = append(slow, s)
		}
		for _, s := range slow {
			c.load(t.Context(), s, nil)
		}
		time.Sleep(time.Minute)
		for _, ads := range []int{60, 1000} {
			if inHand, waiting := c.turns.AdsInHand(); waiting == 0 {
				t.Errorf("no chain waits for memory, with %d bytes in hand", inHand)
			}
			prompt := c.source(fmt.Sprint("prompt", ads))
			prompt.updates(ads)
			if took := <-c.load(t.Context(), prompt, nil); took > 10*time.Second {
				t.Errorf("%d advertisements of a prompt publisher took %v", ads, took)
			}
		}
		c.wantAllFree()
		for _, s := range slow {
			c.wantState(wire.Acknowledged, s.head)
		}
	})
}

func TestACrowdOfShortBacklogsWithLongFieldsStaysWithinItsShare(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const chains, ads, share = 60, 12, 512 << 10
		var addrs []string
		for i := range 100 {
			addrs = append(addrs, fmt.Sprintf("/dns4/server-%d.provider.example.org/tcp/443/https", i))
		}
		c := newCrowd(t, share, 10*time.Second)
		var all []*crowdSource
		for i := range chains {
			s := c.source(fmt.Sprint(i))
			s.batches, s.stall = false, 150*time.Millisecond
			for n := range ads {
				s.publish(wire.Ad{ContextID: []byte("c"), Metadata: fmt.Append(nil, n), Addrs: addrs, Entries: c.link([]int{n})})
			}
			all = append(all, s)
		}
		for _, s := range all {
			c.load(t.Context(), s, nil)
		}
		most := 0
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			inHand, _ := c.turns.AdsInHand()
			most = max(most, inHand)
		}
		if most == 0 || most > share {
			t.Errorf("up to %d bytes were in hand, with a share of %d", most, share)
		}
		c.wantAllFree()
		for _, s := range all {
			c.wantState(wire.Acknowledged, s.head)
		}
	})
}
