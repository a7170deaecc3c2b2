//go:build kube

package kube

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	answers "github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

// A workload is providers that keep publishing, and readers whose every answer is checked.
type workload struct {
	t       *testing.T
	world   *synth.World
	chains  *synth.Publishers
	checker *answers.Checker
	readers map[string]load.Reader
	runs    uint32
}

func startWorkload(t *testing.T, s *services) *workload {
	w := &workload{t: t, world: synth.New(synth.Config{Seed: 1, Hashes: 20_000, Stream: 1_000_000})}
	w.chains = must(synth.Start(w.world, synth.Options{Listen: hostAddress + ":0", Ingest: []string{"http://" + s.expose(t, "index-announce")}}))
	w.checker = answers.New(w.chains.Progress(), answers.Options{})
	var playing sync.WaitGroup
	t.Cleanup(func() {
		playing.Wait()
		check(w.chains.Close())
	})
	w.within(func(ctx context.Context) error { return w.chains.Load(ctx, w.world.Base) })
	playing.Go(func() { _ = w.chains.Play(t.Context(), w.world.Stream, 500) }) // which fails only when it is stopped

	find := []string{"http://" + s.expose(t, "index-find")}
	w.readers = map[string]load.Reader{
		"find":    must(load.NewReader(load.ReaderOptions{Protocol: load.Prefix, Find: find, Gateways: 2})),
		"relay":   must(load.NewReader(load.ReaderOptions{Protocol: load.Prefix, Find: find, Gateways: 2, Relay: "https://" + s.expose(t, "index-relay"), RelayGateways: true})),
		"gateway": must(load.NewPlainReader("http://" + s.expose(t, "index-gateway"))),
	}
	for _, reader := range w.readers {
		t.Cleanup(reader.Close)
		w.within(reader.Ready)
	}
	return w
}

func (w *workload) within(work func(context.Context) error) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	if err := work(ctx); err != nil {
		w.t.Fatal(err)
	}
}

// during has every reader ask while events happen, and then awaits a new advertisement. No lookup may be wrong, fail or be refused.
func (w *workload) during(what string, events func()) {
	w.t.Helper()
	ctx, stop := context.WithCancel(w.t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	for _, service := range slices.Sorted(maps.Keys(w.readers)) {
		w.runs++
		lookups := load.Checked(w.readers[service], w.checker, w.chains.Progress(), synth.MixOptions{Recent: 0.3}, w.runs)
		reading.Go(func() {
			began := time.Now()
			r := load.Run(ctx, load.Plan{Rate: 100, Duration: time.Hour}, lookups)
			w.t.Logf("%s, by the Service %s: %d lookups in %.0f s", what, service, r.Total.Offered, time.Since(began).Seconds())
			if r.FirstWrong != nil || r.FirstFailure != nil || r.FirstRefusal != nil || r.Total.Timely == 0 {
				w.t.Errorf("%s, by the Service %s: %+v; wrong: %v; failed: %v; refused: %v", what, service, r.Total, r.FirstWrong, r.FirstFailure, r.FirstRefusal)
			}
		})
	}
	events()
	next := len(w.chains.Released(w.world.Stream))
	w.within(func(ctx context.Context) error { return w.chains.Wait(ctx, w.world.Stream[:next+1]) })
}
