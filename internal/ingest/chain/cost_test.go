package chain

import (
	"context"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A countingCatalog counts a follower's calls.
type countingCatalog struct {
	wire.Catalog
	steps, queries int
}

func (c *countingCatalog) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	c.steps++
	return c.Catalog.Commit(step)
}

func (c *countingCatalog) Query(ctx context.Context, query []byte) (control.Answer, error) {
	c.queries++
	return c.Catalog.Query(ctx, query)
}

// announceEach adds so many uploads, and announces each on its own.
func (s *source) announceEach(n int) (ads []cid.Cid) {
	for range n {
		number := len(s.ads)
		ads = append(ads, s.add(name(number).String(), "m", number))
		if err := s.announce(); err != nil {
			s.t.Fatal(err)
		}
	}
	return ads
}

func TestARoundOfAnnouncedAdvertisementsTakesTwoQueriesAndAStep(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.announceEach(1)
	p.sync()
	calls := &countingCatalog{Catalog: p.follower.Ledger.Catalog}
	p.follower.Ledger.Catalog = calls
	for _, n := range []int{1, 5, 1, 12} {
		ads := p.announceEach(n)
		calls.steps, calls.queries = 0, 0
		if err := p.round(); err != nil || calls.steps != 1 || calls.queries != 2 {
			t.Errorf("%d advertisements took %d steps and %d queries, with error %v", n, calls.steps, calls.queries, err)
		}
		w.wantState(wire.Acknowledged, ads...)
		if kept := p.chain().Contact.Announced; len(kept) != n {
			t.Errorf("the ledger keeps %d announces, of which %d were new", len(kept), n)
		}
	}
}

func TestAnnouncedAdvertisementsThatARoundLeavesGetTheirDistance(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.announceEach(1)
	p.sync()
	ads := p.announceEach(5)
	w.failing[w.ads[ads[1]].Entries] = fetch.ErrUnreachable
	_ = p.round()
	w.wantState(wire.Acknowledged, ads[0])
	for i, ad := range ads[1:] {
		if s := w.status(ad); s.State != wire.Waiting || s.Distance != uint64(3-i) || s.Lag != 4 {
			t.Errorf("advertisement %d has %+v", i+1, s)
		}
	}
	clear(w.failing)
	p.sync()
	w.wantState(wire.Acknowledged, ads...)
}
