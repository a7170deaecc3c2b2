package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// contexts loads millions of small contexts, one advertisement each. They then hold most entries, so
// those of a bucket share no record. Half of all lookups ask for their hashes.
func contexts(ctx context.Context, r *rig) (float64, error) {
	count := cmp.Or(r.Ads, sized(r, 5_000_000, 100_000))
	if err := r.startLoaded(ctx, synth.Config{Contexts: count}); err != nil {
		return 0, err
	}
	script, peak := r.world.Contexts, map[auth.Role]int64{}
	first, end := script[0].Entries[0].First, script[count-1].Entries[0].End
	r.report["contexts"], r.report["peak_memory_mib"] = count, peak
	err := during(ctx, 250*time.Millisecond, func() error {
		now, _ := r.index.memory() // it fails when a process has just been killed
		for role, mib := range now {
			peak[role] = max(peak[role], mib)
		}
		return nil
	}, func(ctx context.Context) error {
		loading, err := r.index.measure(func() error { return r.load(ctx, script) })
		if err != nil {
			return err
		}
		r.Log.Info("loaded", "after", loading.elapsed.Round(time.Second))
		r.report["loading"] = map[string]any{"seconds": round(loading.elapsed.Seconds()), "cpu_seconds": loading.cpuByRole(1)}
		if cluster := r.index.cluster; cluster != nil {
			began := time.Now()
			if err := restart(ctx, cluster.Processes, (*local.Process).Kill); err != nil {
				return err
			}
			r.report["start_up_seconds"] = round(time.Since(began).Seconds())
		}
		return r.settle(ctx)
	})
	if err != nil {
		return 0, err
	}
	t, err := r.best(ctx, synth.MixOptions{OneKey: 0.5, Key: first, Spread: uint64(end - first)}, r.firstRate()/2)
	if err != nil {
		return 0, err
	}
	if t.held() == nil {
		r.note("held_per_core", t.Rate/float64(len(r.servers)))
	}
	for role, mib := range r.report["memory_mib"].(map[auth.Role]int64) {
		peak[role] = max(peak[role], mib)
	}
	return float64(slices.Max(slices.Collect(maps.Values(peak)))), nil
}
