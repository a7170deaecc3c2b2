package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
)

func lookup(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	t, err := r.best(ctx, synth.MixOptions{}, r.firstRate())
	if err != nil {
		return 0, err
	}
	return r.perCore(t), r.countCandidates(ctx)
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
	plan := load.Plan{Rate: r.Rate, Duration: r.length()}
	if plan.Rate == 0 {
		t, err = r.highest(ctx, mix, from, plan.Duration)
		if err != nil {
			return nil, err
		}
		plan.Rate = t.Rate
	} else if err := r.warm(ctx, plan.Rate); err != nil {
		return nil, err
	}
	if t == nil || r.Profiles != "" {
		wait := r.profile(ctx, plan.Duration)
		again, err := r.run(ctx, plan, mix, nil)
		wait()
		if err != nil {
			return nil, err
		}
		t = cmp.Or(t, again)
	}
	r.note("rate", t.Rate)
	return t, r.describe(t)
}

// lookupCold counts every read of every process, so those of ingestion are charged to the lookups too.
func lookupCold(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	return r.cold(ctx, r.coldRuns)
}

// cold calls run with the size of the data, while the page cache is capped at a quarter of that.
func (r *rig) cold(ctx context.Context, run func(ctx context.Context, data int64) (float64, error)) (value float64, err error) {
	data, err := host.DiskSpace(r.index.dirs...)
	if err != nil {
		return 0, err
	}
	cage, err := host.NewCage()
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, cage.Close()) }()
	if err := r.index.emptyCacheInto(ctx, cage); err != nil {
		return 0, err
	}
	r.note("cache_cap_mib", float64(data/4>>20))
	err = during(ctx, 50*time.Millisecond, func() error { return cage.CapCache(data / 4) }, func(ctx context.Context) (err error) {
		value, err = run(ctx, data)
		return err
	})
	return value, err
}

// mostCached is a quarter, and room for what the stream adds and for memory that the nodes have just freed.
const mostCached = 0.4

func (r *rig) coldRuns(ctx context.Context, data int64) (float64, error) {
	// Fill the cache as the workload would, or the search would begin with less than its quarter.
	for began := time.Now(); time.Since(began) < sized(r, time.Minute, 6*time.Second); {
		if cached, err := host.Cached(r.index.dirs...); err != nil {
			return 0, err
		} else if cached > data/5 {
			break
		}
		if err := r.warm(ctx, r.firstRate()/4); err != nil {
			return 0, err
		}
	}
	best, err := r.best(ctx, synth.MixOptions{}, r.firstRate()/4)
	if err != nil {
		return 0, err
	}
	r.note("held_per_core", r.perCore(best))

	cached, err := host.Cached(r.index.dirs...)
	if err != nil {
		return 0, err
	}
	share := float64(cached) / float64(data)
	if share > mostCached {
		return 0, fmt.Errorf("%.0f%% of the data is in the page cache in spite of the cap", 100*share)
	}
	r.note("cached_share", share)
	perLookup, err := r.countReads(ctx, "", load.Plan{Rate: best.Rate, Duration: r.length()})
	if err != nil {
		return 0, err
	}
	r.Idle = true
	if err := r.endStream(ctx); err != nil {
		return 0, err
	}
	_, err = r.countReads(ctx, "idle_", load.Plan{Rate: best.Rate, Duration: r.length() / 3})
	return perLookup, err
}

// countReads returns the disk reads per lookup of one run. The kernel counts requests only for a
// whole disk, and only pages for a process. Neither can be too low, so the smaller is the figure.
func (r *rig) countReads(ctx context.Context, label string, plan load.Plan) (float64, error) {
	before, beforeErr := host.DiskReads(r.index.dirs[0])
	t, err := r.run(ctx, plan, synth.MixOptions{}, nil)
	after, afterErr := host.DiskReads(r.index.dirs[0])
	if err := errors.Join(beforeErr, err, afterErr); err != nil {
		return 0, err
	}
	answered := float64(t.Total.Offered - t.Total.Unanswered())
	requests, pages := float64(after-before)/answered, float64(t.used.total().Read)/float64(os.Getpagesize())/answered
	r.note(label+"disk_requests_per_lookup", requests)
	r.note(label+"pages_read_per_lookup", pages)
	return min(requests, pages), nil
}

func hotKey(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	standard, err := r.heldFor(ctx, r.length())
	if err != nil {
		return 0, err
	}
	r.Rate = 0 // it stood in for the standard mix only
	t, err := r.best(ctx, synth.MixOptions{OneKey: 0.5, Key: load.LastingHash(r.world)}, standard)
	if err != nil {
		return 0, err
	}
	var busiest, all time.Duration
	for pid, u := range t.used.usage {
		if t.used.roles[pid] == auth.Node {
			busiest, all = max(busiest, u.CPU), all+u.CPU
		}
	}
	r.note("busiest_node_cpu_share", float64(busiest)/float64(all))
	return t.Rate / standard, nil
}
