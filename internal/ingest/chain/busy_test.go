package chain

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// slowBy makes every request take some time.
func (w *world) slowBy(d time.Duration) {
	w.fault = func(cid.Cid) error {
		w.now = w.now.Add(d)
		return nil
	}
}

func TestEachTurnOfALongListAppliesSomeAndCountsTheRest(t *testing.T) {
	const ads = 1500
	w, id := newWorld(t), peerID("provider")
	p := w.publisher("host")
	for n := range ads {
		p.publishFor(id, p.adding(fmt.Sprint(n), "m", n))
	}
	p.sync()
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: id, Publisher: p.id})
	w.slowBy(10 * time.Millisecond)
	for range 3 {
		before := w.provider(id).Contexts
		_ = p.round()
		if applied, lag := w.provider(id).Contexts, p.chain().Lists[0].Lag; applied == before || applied+lag != ads {
			t.Fatalf("a turn goes from %d to %d advertisements, with a lag of %d", before, applied, lag)
		}
	}
	w.fault = nil
	if p.sync(); w.provider(id).Contexts != ads {
		t.Fatalf("%d are applied", w.provider(id).Contexts)
	}
}

func TestARebuildEndsWhileAllItsPublishersGoOn(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	all := append(w.publishersOf(p.id, "second", "third"), p)
	for n := range 30 {
		if n == len(all) {
			w.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true, Accept: true})
		}
		// Each turn for the rebuild is so long that all other live chains get a round.
		for _, s := range all {
			s.publishFor(p.id, s.adding(fmt.Sprint(n, s.id), "m", n))
			_ = s.announce()
			r, _ := s.follower.readLive(t.Context())
			r.own.End(false)
		}
		w.Refresh()
		_, _ = all[n%len(all)].follower.Round(t.Context())
		w.now = w.now.Add(time.Second)
	}
	w.wantNoRebuild()
}

// A narrowLink lets a chunk through only if it was the only one asked for before the last was used.
type narrowLink struct {
	*source
	opened *int
}

// Start runs a task only when it is awaited, so that several can be under way.
func (narrowLink) Start(task func()) func() { return sync.OnceFunc(task) }

func (l narrowLink) Entries(root cid.Cid, effort fetch.Effort) round.ReadEntries {
	*l.opened++
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		if *l.opened > 1 {
			return fetch.Piece{}, fetch.ErrTooSlow
		}
		*l.opened, l.now = 0, l.now.Add(30*time.Second)
		return l.source.Entries(root, effort)(ctx, at)
	}
}

func TestANarrowLinkGetsOneBlockAtATime(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	link := narrowLink{p, new(int)}
	p.follower.Source, p.follower.Runtime = link, link
	for n := range 6 {
		p.add(fmt.Sprint(n), "m", n)
	}
	_ = p.announce()
	for range 2 {
		*link.opened = 0
		_ = p.round()
	}
	w.wantShown(0, 1, 2, 3, 4, 5)
}

func TestARebuildEndsThoughWalkingWhatIsNewTakesAWholeTurn(t *testing.T) {
	w := newWorld(t)
	p, n := w.publisher("p"), 0
	publish := func(ads int) {
		for range ads {
			n++
			p.add(fmt.Sprint(n), "m", n)
		}
		_ = p.announce()
		_ = p.round()
	}
	publish(100)
	w.forget(p.id)
	w.slowBy(100 * time.Millisecond)
	for range 80 {
		publish(20)
	}
	w.wantNoRebuild()
}
