package chain

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// Time in these tests is simulated, so only waiting counts.
const farTrip = 80 * time.Millisecond

// A busySource is a distant publisher whose head moves while a worker follows it. Its blocks are all made beforehand.
type busySource struct {
	*source
	batches bool
	// padding is added to the size of each advertisement.
	padding int
	// unknown is the error for a block that it lacks, or nil for the usual one.
	unknown error
	// places bounds the requests under way.
	places chan struct{}
	memory ahead.Memory
	// served is the head. peeked, if set, is what a sample gets instead.
	served, peeked  atomic.Value
	away            atomic.Bool
	requests, heads atomic.Int64
	misses          atomic.Int64
	wake            chan struct{}
	kill            func()

	// released holds when each advertisement was first served, and slowest is the longest that one took to be committed.
	released sync.Map
	slowest  atomic.Int64
}

func newBusySource(p *source, atOnce int) *busySource {
	s := &busySource{source: p, places: make(chan struct{}, atOnce), memory: ahead.Memory{Limit: share}, wake: make(chan struct{}, 1)}
	s.served.Store(cid.Undef)
	return s
}

// uploads makes n advertisements on top of a head, of hashes from first on.
func (s *source) uploads(on cid.Cid, first, n int) (ads []cid.Cid) {
	s.head = on
	for _, hash := range count(first, n) {
		ads = append(ads, s.add(fmt.Sprint(hash), "m", hash))
	}
	return ads
}

// work starts a new worker, which follows the chain until it is killed.
func (s *busySource) work(turns *limits.Turns) {
	s.restart()
	cfg := s.follower.Config
	cfg.Source, cfg.Shortcuts, cfg.AheadMemory, cfg.Runtime, cfg.Turns = s, s, &s.memory, round.Goroutines{}, turns
	cfg.Committed = func(step *wire.Advance) {
		for _, op := range step.Ops {
			if at, ok := s.released.Load(op.Ad.CID); ok {
				s.slowest.Store(max(s.slowest.Load(), int64(time.Since(at.(time.Time)))))
			}
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := round.Goroutines{}.Start(func() {
		f := New(cfg)
		defer f.Close()
		for ctx.Err() == nil {
			again, _ := f.Round(ctx)
			select {
			case <-ctx.Done():
			case <-s.wake:
			case <-time.After(again):
			}
		}
	})
	s.kill = func() {
		cancel()
		if ended(); s.memory.Used() != 0 {
			s.t.Errorf("%d bytes stay in use", s.memory.Used())
		}
	}
}

func (s *busySource) tell(ad cid.Cid) {
	if _, err := s.Client(auth.Ingest).Send(time.Now(), &wire.Announce{Publisher: s.id, Ad: ad, Open: true})(context.Background()); err != nil {
		s.t.Errorf("announcing: %v", err)
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// play serves advertisements at a rate, and announces the first, the last, and one in so many.
func (s *busySource) play(ads []cid.Cid, perSecond, announceEvery int) {
	for i, ad := range ads {
		time.Sleep(time.Second / time.Duration(perSecond))
		s.released.Store(ad, time.Now())
		if s.served.Store(ad); i%announceEvery == 0 || i == len(ads)-1 {
			s.tell(ad)
		}
	}
}

func (s *busySource) travel(ctx context.Context) error {
	s.places <- struct{}{}
	defer func() { <-s.places }()
	s.requests.Add(1)
	select {
	case <-time.After(farTrip):
	case <-ctx.Done():
	}
	if s.away.Load() || ctx.Err() != nil {
		return fetch.ErrUnreachable
	}
	return nil
}

func (s *busySource) Head(ctx context.Context, _ cid.Cid) (cid.Cid, error) {
	s.heads.Add(1)
	if err := s.travel(ctx); err != nil {
		return cid.Undef, err
	}
	return s.served.Load().(cid.Cid), nil
}

func (*busySource) MayFork(context.Context, cid.Cid, bool) bool { return true }

func (s *busySource) Advertisement(ctx context.Context, id cid.Cid) (ahead.Link, error) {
	if err := s.travel(ctx); err != nil {
		return ahead.Link{}, err
	} else if _, has := s.ads[id]; !has {
		s.misses.Add(1)
		return ahead.Link{}, cmp.Or(s.unknown, fetch.ErrMissing)
	}
	link, err := s.source.Advertisement(ctx, id)
	link.Size += s.padding
	return link, err
}

func (s *busySource) Entries(root cid.Cid, effort fetch.Effort) round.ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		if err := s.travel(ctx); err != nil {
			return fetch.Piece{}, err
		}
		return s.source.Entries(root, effort)(ctx, at)
	}
}

func (s *busySource) Pace() fetch.Pace {
	return fetch.Pace{RoundTrip: farTrip, Allowed: cap(s.places), Most: cap(s.places)}
}

func (s *busySource) SendsAdBatches() bool    { return s.batches }
func (s *busySource) SendsEntryBatches() bool { return s.batches }

func (s *busySource) PeekHead(ctx context.Context) (cid.Cid, error) {
	head, err := s.Head(ctx, cid.Undef)
	if other, lies := s.peeked.Load().(cid.Cid); lies {
		head = other
	}
	return head, err
}

func (s *busySource) PeekLinks(ctx context.Context, from, until cid.Cid, limit int) ([]ahead.Link, error) {
	link, err := s.Advertisement(ctx, from)
	links := []ahead.Link{link}
	for s.batches && err == nil && len(links) < limit && link.Previous.Defined() && link.Previous != until {
		link, err = s.source.Advertisement(ctx, link.Previous)
		links = append(links, link)
	}
	return links, err
}

func (s *busySource) PeekEntries(ctx context.Context, roots []cid.Cid) map[cid.Cid]fetch.Piece {
	if s.travel(ctx) != nil {
		return nil
	}
	pieces := map[cid.Cid]fetch.Piece{}
	for _, root := range roots {
		if piece, err := s.source.Entries(root, fetch.Once)(ctx, nil); err == nil {
			pieces[root] = piece
		}
	}
	return pieces
}

// wantWithin gives the worker some time, kills it, and checks that no advertisement took longer.
func (s *busySource) wantWithin(most time.Duration, ads []cid.Cid) {
	s.t.Helper()
	time.Sleep(most)
	s.kill()
	s.wantState(wire.Acknowledged, ads...)
	slowest := time.Duration(s.slowest.Load())
	if s.t.Logf("the slowest took %v; there were %d requests, %d for the head", slowest, s.requests.Load(), s.heads.Load()); slowest > most {
		s.t.Errorf("an advertisement took %v", slowest)
	}
	if chain := s.chain(); chain.Outstanding() > 0 || chain.FallsBehind {
		s.t.Errorf("the chain's progress is %+v", chain.Progress)
	}
}

func (w *world) wantEachFetchedOnce() {
	w.t.Helper()
	for id, n := range w.fetched {
		if n != 1 {
			w.t.Fatalf("%s was fetched %d times", id, n)
		}
	}
}

// withBusySource runs a test of a chain of n uploads, none of them served yet, whose worker is running.
func withBusySource(t *testing.T, n, atOnce int, batches bool, test func(s *busySource, ads []cid.Cid)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := newWorld(t).publisher("p")
		ads := p.uploads(cid.Undef, 0, n)
		s, turns := newBusySource(p, atOnce), limits.NewTurns(4, share)
		s.batches = batches
		s.work(turns)
		defer func() { s.kill() }()
		if test(s, ads); turns.Prefetched() != 0 {
			t.Errorf("%d bytes stay lent", turns.Prefetched())
		}
	})
}

func TestAFarBusyChainIsKeptUpWith(t *testing.T) {
	for name, test := range map[string]struct {
		ads, perSecond, announceEvery int
		batches                       bool
	}{
		"by sampled heads": {1200, 300, 1e9, false},
		"by announces":     {2400, 1e6, 10, false},
		"by batches":       {1200, 1000, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			withBusySource(t, test.ads, 160, test.batches, func(s *busySource, ads []cid.Cid) {
				s.play(ads[:1], 1, 1)
				time.Sleep(time.Second)
				s.play(ads[1:], test.perSecond, test.announceEvery)
				s.wantWithin(8*time.Second, ads)
				s.wantEachFetchedOnce()
				if heads := s.heads.Load(); heads > int64(len(ads)/8) {
					s.t.Errorf("the head was asked for %d times", heads)
				}
			})
		})
	}
}

func TestAFewAnnouncedAdvertisementsAreFetchedTogetherAndNeedNoSamples(t *testing.T) {
	withBusySource(t, 13, 64, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[:1], 1000, 1)
		time.Sleep(time.Second)
		s.kill()
		s.play(ads[1:], 1000, 1)
		s.heads.Store(0)
		<-s.wake
		s.work(nil)
		s.wantWithin(8*farTrip, ads)
		if n := s.heads.Load(); n != 1 {
			t.Errorf("the head was asked for %d times", n)
		}
	})
}

func TestABacklogIsReadInBatches(t *testing.T) {
	withBusySource(t, 2000, 32, true, func(s *busySource, ads []cid.Cid) {
		s.play(ads[len(ads)-1:], 1, 1)
		s.wantWithin(2*time.Second, ads)
		s.wantEachFetchedOnce()
		s.wantFound(1234, "1234=m@")

		before := s.requests.Load()
		s.order(operator.Command{Verb: operator.Reset, Peer: s.id})
		s.Refresh()
		s.work(nil)
		time.Sleep(3 * time.Second)
		if left, requests := s.provider(s.id).Resends, s.requests.Load()-before; left > 0 || requests > 40 || requests < 30 {
			s.t.Errorf("after %d requests, a refetch has %d advertisements left", requests, left)
		}
	})
}

func TestASuccessorStartsFromTheAnnouncesThatItHasMissed(t *testing.T) {
	withBusySource(t, 800, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[:200], 100, 5)
		s.kill()
		s.play(ads[200:600], 100, 5)
		s.work(nil)
		s.play(ads[600:], 100, 5)
		s.wantWithin(10*time.Second, ads)
	})
}

func TestASuccessorStartsFromTheHeadsThatWereSampled(t *testing.T) {
	withBusySource(t, 2400, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[:1], 1, 1)
		time.Sleep(time.Second)
		played := round.Goroutines{}.Start(func() { s.play(ads[1:], 300, 1e9) })
		time.Sleep(6 * time.Second)
		s.kill()
		s.work(nil)
		played()
		s.wantWithin(20*time.Second, ads)
	})
}

// What is to be fetched is more than the memory holds, and more than announces have credit for.
func TestASuccessorCatchesUpWithALongAbsence(t *testing.T) {
	withBusySource(t, 5400, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[:1], 1, 1)
		time.Sleep(time.Second)
		s.kill()
		s.padding = 3000
		s.play(ads[1:5000], 300, 50)
		s.work(nil)
		s.play(ads[5000:], 300, 50)
		s.wantWithin(35*time.Second, ads[len(ads)-1:])
		s.wantEachFetchedOnce()
	})
}

func TestAnOutageLosesNoStartingPoints(t *testing.T) {
	withBusySource(t, 800, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[:300], 100, 5)
		s.away.Store(true)
		s.play(ads[300:600], 100, 5)
		s.away.Store(false)
		s.play(ads[600:], 100, 5)
		s.wantWithin(10*time.Second, ads)
	})
}

func TestWrongAnnouncesCostLittle(t *testing.T) {
	for kind, wrong := range map[string]func(i int, offChain []cid.Cid) cid.Cid{
		"of nothing":       func(i int, _ []cid.Cid) cid.Cid { return name("nothing", i) },
		"of another chain": func(i int, offChain []cid.Cid) cid.Cid { return offChain[i*9%len(offChain)] },
	} {
		t.Run(kind, func(t *testing.T) {
			withBusySource(t, 600, 160, false, func(s *busySource, ads []cid.Cid) {
				offChain := s.uploads(cid.Undef, 10_000, 6000)
				stranger := round.Goroutines{}.Start(func() {
					for i := range 600 {
						time.Sleep(10 * time.Millisecond)
						s.tell(wrong(i, offChain))
					}
				})
				s.play(ads, 100, 10)
				stranger()
				s.wantWithin(8*time.Second, ads)
				s.wantFound(10_000)
				if extra := s.requests.Load() - s.heads.Load() - int64(2*len(ads)); extra > 4200 {
					s.t.Errorf("the stranger has caused %d requests", extra)
				}
			})
		})
	}
}

func TestAWrongAnnounceThatLooksLikeAnOutageIsAskedForOnlyTwice(t *testing.T) {
	withBusySource(t, 300, 160, false, func(s *busySource, ads []cid.Cid) {
		s.kill()
		s.unknown = fetch.ErrUnreachable
		for i := range 10 {
			s.tell(name("nothing", i))
		}
		s.play(ads[len(ads)-1:], 1, 1)
		s.work(nil)
		s.wantWithin(30*time.Second, ads)
		if extra := s.requests.Load() - s.heads.Load() - int64(2*len(ads)); extra > 20 {
			s.t.Errorf("the stranger has caused %d requests", extra)
		}
	})
}

// Samples may come from anywhere in the chain, or from a branch that no round is ever served.
// The catalog names the last few announces in every round.
func TestAnAnnouncedAdvertisementThatIsMissingIsAskedForOnce(t *testing.T) {
	withBusySource(t, 600, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[:100], 100, 10)
		s.tell(name("nothing", 0))
		s.play(ads[100:], 100, 50)
		s.wantWithin(8*time.Second, ads)
		if n := s.misses.Load(); n != 1 {
			s.t.Errorf("it was asked for %d times", n)
		}
	})
}

func TestWrongSamplesChangeNothing(t *testing.T) {
	for _, batches := range []bool{false, true} {
		t.Run(fmt.Sprint("batches=", batches), func(t *testing.T) {
			withBusySource(t, 900, 160, batches, func(s *busySource, ads []cid.Cid) {
				s.head = ads[100]
				branch := s.uploads(s.remove("7"), 10_000, 900)
				all, random := slices.Concat(ads, branch), rand.New(rand.NewPCG(1, 2))
				for some := range slices.Chunk(ads, 10) {
					s.peeked.Store(all[random.IntN(len(all))])
					s.play(some, 100, 10)
				}
				s.wantWithin(10*time.Second, ads)
				s.wantState(wire.Unknown, branch...)
				s.wantFound(7, "7=m@")
			})
		})
	}
}

func TestAForkInTheMiddleOfAParallelWalk(t *testing.T) {
	for _, from := range []int{10, 190, 290} { // applied, being walked, and only fetched ahead
		for _, batches := range []bool{false, true} {
			t.Run(fmt.Sprint(from, " batches=", batches), func(t *testing.T) {
				withBusySource(t, 300, 160, batches, func(s *busySource, ads []cid.Cid) {
					s.head = ads[from]
					branch := s.uploads(s.remove("7"), 10_000, 200)
					s.play(ads, 100, 10)
					s.play(branch, 100, 10)
					s.wantWithin(8*time.Second, slices.Concat(ads[:from+1], branch))
					s.wantFound(7)
					s.wantFound(10_199, "10199=m@")
					applied := slices.IndexFunc(append(ads, branch[0]), func(ad cid.Cid) bool { return ad == branch[0] || s.status(ad).State != wire.Acknowledged })
					s.wantState(wire.Unknown, ads[applied:]...)
					if forked := !s.chain().Forked.IsZero(); forked != (applied > from+1) {
						s.t.Errorf("%d of the old branch are applied, and Forked is %v", applied, forked)
					}
				})
			})
		}
	}
}

func TestLagCountsWhatIsFoundAheadAndAChainThatFallsBehindSaysSo(t *testing.T) {
	withBusySource(t, 2000, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[999:1500], 20, 20) // the first thousand take 80 s
		if chain := s.chain(); chain.FallsBehind {
			s.t.Errorf("it is behind after 25 s")
		}
		s.play(ads[1500:], 20, 20)
		chain := s.chain()
		if known := 1000 + uint64(50*time.Second/farTrip); !chain.FallsBehind || chain.Outstanding() > known || chain.Outstanding() < known-100 {
			s.t.Errorf("%d advertisements could be known, and the progress is %+v", known, chain.Progress)
		}
		if status := s.status(ads[998]); status.Lag != chain.Outstanding() {
			s.t.Errorf("an advertisement's status is %+v", status)
		}
		s.wantWithin(90*time.Second, ads)
		s.wantEachFetchedOnce()
	})
}

func TestALongBacklogAloneIsNotFallingBehind(t *testing.T) {
	withBusySource(t, 1000, 160, false, func(s *busySource, ads []cid.Cid) {
		s.play(ads[998:], 1, 1)
		time.Sleep(time.Minute)
		if chain := s.chain(); chain.FallsBehind || chain.Outstanding() < 700 || s.heads.Load() > 60 {
			s.t.Errorf("after %d requests for the head, the progress is %+v", s.heads.Load(), chain.Progress)
		}
	})
}

func TestNoChainWaitsForAnothersPublisher(t *testing.T) {
	for name, hashes := range map[string]int{"small": 10, "too large to do without a turn": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				var publishers []*source
				for i := range 200 {
					p := w.publisher(fmt.Sprint(i))
					p.add("c", "m", count(i*hashes, hashes)...)
					publishers = append(publishers, p)
				}
				turns := limits.NewTurns(4, share)
				for _, p := range publishers {
					s := newBusySource(p, 32)
					s.served.Store(p.head)
					s.tell(p.head)
					s.work(turns)
					defer s.kill()
				}
				time.Sleep(5 * farTrip)
				for _, p := range publishers {
					w.wantState(wire.Acknowledged, p.head)
				}
				w.wantEachFetchedOnce()
			})
		})
	}
}

func TestBacklogsOfSmallAdvertisementsDoNotAllQueueAtTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chains = 20
		w, turns, throttle := newWorld(t), limits.NewTurns(4, share), limits.NewThrottle()
		catalog := &farCatalog{Catalog: w.Client(auth.Ingest).Catalog, delay: time.Second}
		throttle.LimitSteps(limits.AdWork)
		var publishers []*source
		for i := range chains {
			p := w.publisher(fmt.Sprint(i))
			p.stopAt(p.uploads(cid.Undef, 100*i, 20)[0]) // so that the walk's steps are over
			cfg := &p.follower.Config
			cfg.Ledger.Catalog, cfg.Runtime, cfg.Turns, cfg.Throttle = catalog, round.Goroutines{}, turns, throttle
			publishers = append(publishers, p)
		}
		var all sync.WaitGroup
		for _, p := range publishers {
			all.Go(func() { _, _ = p.follower.Round(t.Context()) })
		}
		if all.Wait(); catalog.most > chains+4*steps.InFlight {
			t.Errorf("%d steps were in flight", catalog.most)
		}
		for _, p := range publishers {
			w.wantState(wire.Acknowledged, p.head)
		}
	})
}

func TestAPieceThatFindsNoRoomIsFetchedAgainWithATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("c", "m", count(0, 1000)...)
		s, turns := newBusySource(p, 32), limits.NewTurns(1, share)
		lend(turns, share)
		another := turns.NewTurn()
		another.TakeIfFree()
		s.work(turns)
		s.play([]cid.Cid{p.head}, 1, 1)
		time.Sleep(time.Second)
		if _, waiting := turns.Load(); waiting != 1 || turns.Prefetched() != share {
			t.Errorf("%d chains wait, and the budget is passed by %d bytes", waiting, turns.Prefetched()-share)
		}
		another.Give()
		s.wantWithin(2*time.Second, []cid.Cid{p.head})
		w.wantFound(0, "c=m@")
		w.wantFound(999, "c=m@")
	})
}
