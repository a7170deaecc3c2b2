package fetch

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	shares "github.com/hushdex/hushdex/internal/ingest/budget"
)

func wantBudgetFree(t *testing.T, n *Network) {
	t.Helper()
	got, want := n.budget, newBudget(shares.OfProcess())
	if got.fallbacks.free != want.fallbacks.free || got.usualBodies.free != want.usualBodies.free ||
		got.largeBodies.free != want.largeBodies.free || got.trees.free != want.trees.free ||
		got.strangersUsual.free != want.strangersUsual.free || got.strangersLarge.free != want.strangersLarge.free ||
		got.requests.free != want.requests.free || got.unanswered.free != want.unanswered.free {
		t.Errorf("places are still taken: %v, %v, %v, %v", got.fallbacks.holders, got.usualBodies.holders, got.largeBodies.holders, got.trees.holders)
	}
}

func TestAnswersThatNeverEndLeaveRoomForAnotherPublisher(t *testing.T) {
	var bomb bytes.Buffer
	z := gzip.NewWriter(&bomb)
	must(z.Write(make([]byte, MaxChunkSize-1)))
	check(z.Flush())
	c := newChain(cid.DagCBOR)
	c.extend()
	large := c.chunks(hashes(100_000), 100_000)
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, c, 10)
		for i := 1; i < len(s.addrs); i++ {
			s.set(i, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Encoding", "gzip")
				_, _ = w.Write(bomb.Bytes())
				w.(http.Flusher).Flush()
				hang(w, r)
			})
		}
		var reads sync.WaitGroup
		took := allocatedBy(func() {
			for range 8 {
				reads.Go(func() { _, _ = s.Entries(linkFor(true), Retry).Read(t.Context(), nil) })
			}
			time.Sleep(time.Second / 2)
		})
		if took > 256<<20 {
			t.Errorf("one publisher took %d MiB", took>>20)
		}
		began := time.Now()
		must(s.network.Client(c.id, s.addrs[0]).Entries(large, Retry).Read(t.Context(), nil))
		if time.Since(began) > 0 {
			t.Errorf("another waited %v", time.Since(began))
		}
		reads.Wait()
		wantBudgetFree(t, s.network)
	})
}

func TestGeneralDecodersWaitForRoom(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	odd := c.putBytes([]byte(`{"x":[` + string(bytes.Repeat([]byte("{},"), smallTree)) + `{}]}`))
	hamt := c.putBytes([]byte(`{"hamt":[{"/":{"bytes":""}},[{"/":"` + odd.String() + `"}]]}`))
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, c, 1)
		for _, full := range []bool{false, true} {
			for full && s.network.budget.trees.free > 0 {
				must(s.network.budget.trees.take(t.Context(), new(Client)))
			}
			for name, read := range map[string]func(context.Context) error{
				"advertisement": func(ctx context.Context) error { _, err := s.Advertisement(ctx, odd); return err },
				"chunk":         func(ctx context.Context) error { _, err := s.Entries(odd, Retry).Read(ctx, nil); return err },
				"HAMT node":     func(ctx context.Context) error { _, err := s.Entries(hamt, Retry).Read(ctx, nil); return err },
			} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				if err := read(ctx); errors.Is(err, errNoRoom) != full {
					t.Errorf("%s: %v", name, err)
				}
				cancel()
			}
			if !full {
				wantBudgetFree(t, s.network)
			}
		}
	})
}

func TestSlowAnswerKeepsNoRoomWhileItAwaitsACaller(t *testing.T) {
	c := newChain(cid.DagCBOR)
	c.extend()
	chunk := c.chunks(hashes(5000), 5000)
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, c, 1)
		s.set(0, func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(time.Minute):
				c.at(adPath)(w, r)
			case <-r.Context().Done():
			}
		})
		_, err := s.Entries(chunk, Retry).Read(t.Context(), nil)
		wantKind(t, err, ErrUnreachable)
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		wantBudgetFree(t, s.network)
		must(s.Entries(chunk, Retry).Read(t.Context(), nil))
		wantBudgetFree(t, s.network)
	})
}

func TestStrangersOfManyPublishersLeaveRoomForAPrimary(t *testing.T) {
	c := newChain(cid.DagCBOR)
	c.extend()
	large := c.chunks(hashes(100_000), 100_000)
	for _, sent := range []int{smallBody + 1, usualBody + 1} {
		start := make([]byte, sent)
		synctest.Test(t, func(t *testing.T) {
			s := newSites(t, c, 2)
			s.set(1, func(w http.ResponseWriter, r *http.Request) {
				_, _ = w.Write(start)
				w.(http.Flusher).Flush()
				hang(w, r)
			})
			var reads sync.WaitGroup
			for range 100 {
				reads.Go(func() { _, _ = s.network.Client(c.id, s.addrs...).Entries(linkFor(true), Retry).Read(t.Context(), nil) })
			}
			time.Sleep(time.Second)
			began := time.Now()
			if must(s.Entries(large, Retry).Read(t.Context(), nil)); time.Since(began) > 0 {
				t.Errorf("it waited %v", time.Since(began))
			}
			reads.Wait()
			wantBudgetFree(t, s.network)
		})
	}
}
