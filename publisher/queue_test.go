package publisher

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

func TestAddAsksNothingOfTheIndex(t *testing.T) {
	index := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it asked for %s", r.URL) }))
	defer index.Close()
	cfg := Config{Dir: t.TempDir(), Ingest: index.URL, URL: "http://provider.example"}
	for n := range 3 {
		if n == 2 {
			cfg.Ingest, cfg.ShareChain = index.URL+"/another", true
		}
		must(must(Open(cfg)).Publish(t.Context(), uploading(n), Change{ContextID: []byte("old"), Remove: true}))
	}
}

func TestAddGivesUpWithItsContextAndAddsNothing(t *testing.T) {
	p := openFor(t, t.TempDir(), nil)
	before := must(p.Publish(t.Context(), uploading(0)))[0].Ad()
	slow := uploading(1)
	slow.Decide = func(*Change) error {
		for _, other := range []*Publisher{p, must(Open(p.cfg))} {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			if _, err := other.Publish(ctx, uploading(2)); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("while another held the lock: %v", err)
			}
			cancel()
		}
		return nil
	}
	must(p.Publish(t.Context(), slow))
	must(p.Publish(t.Context(), uploading(3)))
	if ads := must(p.chain.tailAfter(before)).ads; len(ads) != 2 {
		t.Errorf("two calls succeeded, and the chain grew by %d", len(ads))
	}
}

func TestPrepareHoldsNobodyUpAndIsRepeatedIfOvertaken(t *testing.T) {
	p := openFor(t, t.TempDir(), nil)
	overHTTP := uploading(0)
	overHTTP.Metadata = []byte{0xa0, 0x12, 0}
	meanwhile := [][]Change{{overHTTP}, {{ContextID: overHTTP.ContextID, Remove: true}}, {uploading(0), uploading(1)}}
	change := uploading(0)
	change.Prepare = func(*Change) error {
		_, err := p.Publish(t.Context(), meanwhile[0]...)
		meanwhile = meanwhile[1:]
		return err
	}
	if ad := must(p.Publish(t.Context(), change))[0].Ad(); len(meanwhile) > 0 || must(p.Head()) != ad {
		t.Errorf("%d calls are missing", len(meanwhile))
	}
}

func TestAddReadsNoAdvertisementDuringAReplacement(t *testing.T) {
	for _, count := range []int{1, packAfter + 1} {
		p := openFor(t, t.TempDir(), nil)
		replacing := uploading(-1)
		replacing.Replace = true
		begun := must(p.Publish(t.Context(), replacing))[0].Ad()
		must(p.Publish(t.Context(), uploads(count)...))
		must(0, os.Remove(p.chain.blockPath(begun)))
		if receipts, err := must(Open(p.cfg)).Publish(t.Context(), uploading(-1)); err != nil || len(receipts[0].Ads) != 2 {
			t.Errorf("after %d uploads: %v, %v", count, receipts, err)
		}
	}
}
