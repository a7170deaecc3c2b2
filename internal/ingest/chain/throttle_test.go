package chain

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestThrottledChainGoesOnAndLetsANewAdvertisementPass(t *testing.T) {
	w := newWorld(t)
	long, fresh := w.publisher("long"), w.publisher("fresh")
	const ads = 4000
	for n := range ads {
		long.add(strconv.Itoa(n), "m", n)
	}
	fresh.add("a", "m", -1)
	synctest.Test(t, func(t *testing.T) {
		th := limits.NewThrottle()
		time.Sleep(time.Second)
		th.Observe(1000, 1000) // which takes it to its least rate
		long.follower.Throttle, fresh.follower.Throttle = th, th
		began := time.Now()
		long.sync()
		took, want := time.Since(began).Seconds(), float64(ads*(limits.WalkWork+limits.AdWork+1))/limits.MinRate
		if took < 0.8*want || took > want {
			t.Errorf("the long chain took %.2f s, want about %.2f", took, want)
		}
		began = time.Now()
		fresh.sync()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the new advertisement waited %v", waited)
		}
	})
	w.wantState(wire.Acknowledged, long.head, fresh.head)
}

// A timedSource notes when each chunk of one advertisement is asked for.
type timedSource struct {
	round.Source
	asked []time.Time
}

func (s *timedSource) Entries(root cid.Cid, effort fetch.Effort) round.ReadEntries {
	read := s.Source.Entries(root, effort)
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		s.asked = append(s.asked, time.Now())
		return read(ctx, at)
	}
}

func TestThrottleSpreadsOutTheChunksAtTheCostOfHalfAStep(t *testing.T) {
	const chunks, inChunk = 12, 5000
	for _, limited := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w, th := newWorld(t), limits.NewThrottle()
			p := w.publisher("p")
			p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: w.link(slices.Collect(slices.Chunk(count(0, chunks*inChunk), inChunk))...)})
			var wantGap time.Duration
			if time.Sleep(time.Second); limited {
				th.Observe(1000, 1000) // which takes it to its least rate
				wantGap = inChunk * time.Second / (2 * limits.MinRate)
			}
			source, cfg, began := &timedSource{Source: p.follower.Source}, &p.follower.Config, time.Now()
			cfg.Source, cfg.Runtime, cfg.Throttle = source, round.Goroutines{}, th
			p.sync()
			// The first step waits for its chunks. After that they are ahead.
			most := time.Duration(chunks*inChunk+th.StepWork()/2) * time.Second / time.Duration(th.Rate())
			if took := time.Since(began); took > most || len(source.asked) != chunks {
				t.Fatalf("%d chunks took %v, and the limit allows %d in %v", len(source.asked), took, chunks, most)
			}
			for i := 1; i < chunks; i++ {
				if gap := source.asked[i].Sub(source.asked[i-1]); gap < wantGap || !limited && gap > 0 {
					t.Errorf("with a limit of %d, chunk %d was asked for %v after the last, want %v", th.Rate(), i, gap, wantGap)
				}
			}
			w.wantState(wire.Acknowledged, p.head)
		})
	}
}
