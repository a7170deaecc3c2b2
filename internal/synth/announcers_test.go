package synth

import (
	"context"
	"testing"
	"time"
)

func TestAnnouncersAreAcknowledgedOneByOne(t *testing.T) {
	t.Parallel()
	w := New(Config{Seed: 1, Hashes: 100, Providers: 2, Uploads: 30 * 20, Uploaders: 30, Announce: true})
	s := must(Start(w, Options{Ingest: []string{startIndex(t)}}))
	defer s.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	released, _, err := s.PlayAnnouncers(ctx, w.Uploaders, 1000, 100*time.Millisecond)
	if err != nil || released != 100 {
		t.Fatalf("released %d of 100 advertisements: %v", released, err)
	}
	var lasts Script
	for _, p := range w.Uploaders {
		if n := s.releasedOf(p); n > 0 {
			lasts = append(lasts, p.Ad(n-1))
		}
	}
	if err := s.Wait(ctx, lasts); err != nil {
		t.Fatal(err)
	}
	if acks := len(s.Stats().Acks); acks != released {
		t.Errorf("%d of %d advertisements were timed", acks, released)
	}
	if timed := len(Timed(w.Uploaders)); timed != 2 {
		t.Errorf("%d of 30 chains poll often, and 2 should", timed)
	}
}
