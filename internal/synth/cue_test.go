package synth

import (
	"strings"
	"testing"
	"time"
)

func TestCuesReachEveryPart(t *testing.T) {
	config, index := small, startIndex(t)
	config.Huge, config.Replay = 30, 8
	var urls []string
	for i := range 2 {
		w, s := start(t, config, Options{Ingest: []string{index}, Part: Part{i, 2}})
		ok(t, s.Load(t.Context(), w.Base))
		urls = append(urls, s.URL())
	}
	for _, c := range []struct {
		script string
		hashes uint64
	}{{"huge", 30}, {"huge-removal", 0}, {"replay", 80}, {"replay", 0}} {
		parts := must(Cue{Script: c.script, Until: 1}.Send(t.Context(), urls))
		if got := parts[0].Acknowledged + parts[1].Acknowledged; got != c.hashes {
			t.Errorf("%s: %d hashes acknowledged, want %d", c.script, got, c.hashes)
		}
	}
	must(Cue{Script: "stream", Rate: 1, Duration: time.Second}.Send(t.Context(), urls))
	progress := must(Follow(t.Context(), urls)).progress
	for _, ad := range []*Ad{progress.world.HugeRemoval[0], progress.world.Stream[0]} {
		if progress.Floor(ad.Provider, progress.Now()) < ad.Done() {
			t.Errorf("a reader does not know that advertisement %d of provider %d is acknowledged", ad.Seq, ad.Provider.Number)
		}
	}

	for want, cue := range map[string]Cue{"no script": {Script: "other", Until: 1}, "at most 1": {Script: "replay", Until: 2}} {
		if _, err := cue.Send(t.Context(), urls); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error with %q", cue, err, want)
		}
	}
}

func TestLaterUploadsFollowTheBase(t *testing.T) {
	config := Config{Hashes: 100, Providers: 2, Uploads: 40, LaterUploads: 100_000, Uploaders: 2}
	w, s := start(t, config, Options{Ingest: []string{startIndex(t)}})
	ok(t, s.LoadUploads(t.Context(), w.Uploaders, w.BaseUploads()))
	if got := s.Progress().Contexts(); got != 38 {
		t.Fatalf("the base has %d live uploads, want 40 less two removals", got)
	}
	must(Cue{Script: "uploads", Rate: 100, Duration: time.Second}.Send(t.Context(), []string{s.URL()}))
	for _, p := range w.Uploaders {
		if released := s.releasedOf(p); released <= w.BaseUploads() || released > w.BaseUploads()+51 || s.Acknowledged(p) != released {
			t.Errorf("%d advertisements are released and %d acknowledged, after a base of %d and 50 more at most", released, s.Acknowledged(p), w.BaseUploads())
		}
	}
}
