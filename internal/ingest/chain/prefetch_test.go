package chain

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

const (
	roundTrip = 20 * time.Millisecond
	// usualPiece is 16,384 entries in format compact.
	usualPiece = 448 << 10
	// share is that of a worker with 2 GiB.
	share = 128 << 20
)

// A farSource takes a round trip for each request.
type farSource struct {
	*source
	turns *limits.Turns
	// mostLent is the most of the share that was seen in use.
	seen     sync.Mutex
	mostLent int
}

func (s *farSource) Advertisement(ctx context.Context, id cid.Cid) (ahead.Link, error) {
	time.Sleep(roundTrip)
	return s.source.Advertisement(ctx, id)
}

func (s *farSource) Entries(root cid.Cid, effort fetch.Effort) round.ReadEntries {
	read := s.source.Entries(root, effort)
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		time.Sleep(roundTrip)
		s.seen.Lock()
		s.mostLent = max(s.mostLent, s.turns.Prefetched())
		s.seen.Unlock()
		return read(ctx, at)
	}
}

// Time here is simulated, so only waiting counts.
func TestFarChainCostsAboutARoundTripForEachAdvertisement(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		ads, chunks, chunkSize int
		// lentAlready stands for other chains. most is in round trips for each advertisement.
		lentAlready int
		most        float64
	}{
		"one chunk":      {600, 1, 10, 0, 1.06},
		"many chunks":    {200, 20, 10, 0, 2},
		"a tight budget": {40, 8, 512, share, 5},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			var ads []cid.Cid
			for n := range test.ads {
				var chunks [][]int
				for c := range test.chunks {
					chunks = append(chunks, count((n*test.chunks+c)*test.chunkSize, test.chunkSize))
				}
				ads = append(ads, p.publish(wire.Ad{ContextID: []byte(strconv.Itoa(n)), Metadata: []byte("m"), Entries: w.link(chunks...)}))
			}
			synctest.Test(t, func(t *testing.T) {
				far, cfg := &farSource{source: p, turns: limits.NewTurns(4, share)}, p.follower.Config
				lend(far.turns, test.lentAlready)
				cfg.Source, cfg.Runtime, cfg.Turns = far, round.Goroutines{}, far.turns
				p.follower = New(cfg)
				began := time.Now()
				p.sync()
				if trips := float64(time.Since(began)/roundTrip) / float64(test.ads); trips > test.most {
					t.Errorf("each advertisement took %.2f round trips", trips)
				}
				if over := far.mostLent - share; over > download.CurrentPieces*limits.FetchOverhead*usualPiece || far.turns.Prefetched() != test.lentAlready {
					t.Errorf("the budget was passed by %d bytes, and %d stay lent", over, far.turns.Prefetched())
				}
			})
			w.wantState(wire.Acknowledged, ads...)
			for id, n := range w.fetched {
				if n != 1 {
					t.Fatalf("%s was fetched %d times", id, n)
				}
			}
			for n := range test.ads * test.chunks {
				w.wantFound(n*test.chunkSize, strconv.Itoa(n/test.chunks)+"=m@")
			}
		})
	}
}

// An emptySource serves chunks without hashes for ever, apart from one link, at which it stalls.
type emptySource struct {
	*source
	stalls cid.Cid
	served atomic.Int32
}

func (s *emptySource) Entries(root cid.Cid, _ fetch.Effort) round.ReadEntries {
	return func(context.Context, fetch.Cursor) (fetch.Piece, error) {
		if root == s.stalls {
			time.Sleep(time.Minute)
		} else if s.served.Add(1) < 100_000 {
			return fetch.Piece{Next: fetch.Cursor{1}}, nil
		}
		return fetch.Piece{}, fetch.ErrUnreachable
	}
}

func TestEmptyChunksCountInTheBudget(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.add("b", "m", 2)
	if err := p.announce(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		empty, cfg := &emptySource{source: p, stalls: w.link([]int{1})}, p.follower.Config
		cfg.Source, cfg.Runtime, cfg.Turns = empty, round.Goroutines{}, limits.NewTurns(4, share)
		p.follower = New(cfg)
		_ = p.round()
		if n := empty.served.Load(); n == 0 || n > share/(2<<10) {
			t.Errorf("%d chunks were held for a later advertisement", n)
		}
	})
}

// lend has another chain take so much of what all chains share.
func lend(turns *limits.Turns, bytes int) {
	limits.NewBudget(turns, nil, false).Charge(limits.LightWork + bytes)
}

// One advertisement in 64 has so many chunks that all those up to the next such have come meanwhile.
func TestLongAdvertisementsAreFetchedSideBySideThoughManyShortOnesLieBetween(t *testing.T) {
	t.Parallel()
	const ads, every, longChunks, shortSize = 256, 64, 100, 1500
	w := newWorld(t)
	p := w.publisher("p")
	var last cid.Cid
	for n := range ads {
		chunks := [][]int{count(0, shortSize)}
		for c := 1; n%every == every/2 && c < longChunks; c++ {
			chunks = append(chunks, count(shortSize+c, 1))
		}
		last = p.publish(wire.Ad{ContextID: []byte(strconv.Itoa(n)), Metadata: []byte("m"), Entries: w.link(chunks...)})
	}
	synctest.Test(t, func(t *testing.T) {
		far, cfg := &farSource{source: p, turns: limits.NewTurns(4, share)}, p.follower.Config
		cfg.Source, cfg.Runtime, cfg.Turns = far, round.Goroutines{}, far.turns
		p.follower = New(cfg)
		began := time.Now()
		p.sync()
		if trips := int(time.Since(began)/roundTrip) - ads; trips > 2*longChunks {
			t.Errorf("after the walk, the entries took %d round trips", trips)
		}
	})
	w.wantState(wire.Acknowledged, last)
}
