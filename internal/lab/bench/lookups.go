package bench

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

func lookup(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	stopCopying := r.keepCopying(ctx)
	t, err := r.best(ctx, synth.MixOptions{}, r.firstRate())
	if err := errors.Join(err, stopCopying()); err != nil {
		return 0, err
	}
	return r.perCore(t), r.countCandidates(ctx)
}

// lookupReal returns the kB that a lookup moves at the held rate, with its request and all that readers fetch meanwhile.
func lookupReal(ctx context.Context, r *rig) (float64, error) {
	perCore, err := lookup(ctx, r)
	if err != nil {
		return 0, err
	}
	r.noteResult("per_core", perCore)
	r.limitedBy = "" // an answer has the same size at any rate
	bytes, _ := r.report["bytes_per_lookup"].(float64)
	return bytes / 1000, nil
}

// perCore returns a trial's rate for each server core, or 0 if it was not held.
func (r *rig) perCore(t *trial) float64 {
	if t.held() != nil {
		return 0
	}
	return t.Rate / float64(len(r.servers))
}

// countCandidates reports the mean size of the buckets that default lookups get.
func (r *rig) countCandidates(ctx context.Context) error {
	if r.reads != load.Prefix {
		return nil
	}
	apps, err := load.NewApps(load.ReaderOptions{Find: r.index.find, Apps: 8, Candidates: r.Candidates})
	if err != nil {
		return err
	}
	defer apps.Close()
	if err := apps.Ready(ctx); err != nil {
		return err
	}
	result := r.lookUp(ctx, apps, load.Plan{Rate: 1000, Duration: time.Second}, synth.MixOptions{})
	r.note("candidates", apps.Candidates())
	return result.FirstWrong
}

// best reports a run at the highest held rate, or at the rate that the options give.
func (r *rig) best(ctx context.Context, mix synth.MixOptions, from float64) (t *trial, err error) {
	if r.Rate > 0 {
		t, err = r.atGivenRate(ctx, mix)
	} else if t, err = r.highest(ctx, "search", mix, from, r.length()); err == nil && r.Profiles != "" {
		_, err = r.profiled(ctx, t.Rate, mix)
	}
	if err != nil {
		return nil, err
	}
	r.note("rate", t.Rate)
	if err := r.describe(t); err != nil {
		return nil, err
	}
	rates := r.FixedRates
	if len(rates) == 0 && r.Rate == 0 {
		rates = ratesBelow(t.Rate, sized(r, 3, 2))
	}
	return t, r.describeCosts(ctx, rates, mix)
}

// ratesBelow returns the n highest rates up to a limit that are 1,000 times a power of two, so that two builds' reports have some in common.
func ratesBelow(limit float64, n int) (rates []float64) {
	for highest := int(math.Floor(math.Log2(limit / 1000))); n > 0; n-- {
		rates = append(rates, math.Ldexp(1000, highest+1-n))
	}
	return rates
}

// describeCosts reports the CPU of a lookup at each rate. That is far steadier than the held rate, which the tail sets.
func (r *rig) describeCosts(ctx context.Context, rates []float64, mix synth.MixOptions) error {
	var costs []any
	for _, rate := range rates {
		t, err := r.run(ctx, load.Plan{Rate: rate, Duration: sized(r, r.length(), 2*time.Second)}, mix, nil)
		if err != nil {
			return err
		}
		cost := t.summary()
		cost["cpu_us_per_lookup"], cost["stream_offered"] = t.used.cpuByRole(float64(t.Total.Offered)/1e6), t.offered
		costs = append(costs, cost)
		r.report["at_fixed_rates"] = costs
	}
	return nil
}
