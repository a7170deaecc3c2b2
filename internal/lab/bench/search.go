package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

// errNothingHeld ends a benchmark, but not without a report of its steps.
var errNothingHeld = errors.New("no rate was held")

// highest returns a run of that length at the highest rate that is held, and reports every step under key.
func (r *rig) highest(ctx context.Context, key string, mix synth.MixOptions, from float64, length time.Duration) (best *trial, err error) {
	search := load.Search{
		From: cmp.Or(r.Near, from), Near: r.Near > 0, Probe: sized(r, 5*time.Second, 2*time.Second), Full: length, Precision: sized(r, 0.06, 0.12),
	}
	if err := r.warm(ctx, search.From/2); err != nil {
		return nil, err
	}
	var steps []load.Step
	var reported []any
	for step, more := search.Next(nil); more; step, more = search.Next(steps) {
		t, err := r.run(ctx, search.Plan(step), mix, nil)
		if t != nil { // also after a wrong answer
			summary := t.summary()
			summary["probe"] = !step.Full
			reported = append(reported, summary)
			r.report[key] = reported
		}
		if err != nil {
			return nil, err
		}
		step.Held, step.VoidBy = t.held() == nil, t.voidBy()
		steps = append(steps, step)
		if step.Full && step.Held && step.VoidBy == "" {
			best = t // a search never goes back below a rate that held
		}
		if err := r.recoverFrom(ctx, t, mix); err != nil {
			return nil, err
		}
	}
	found := load.Found(steps)
	r.Log.Info("the search has ended", "rate", found.Rate, "limited_by", found.LimitedBy, "stalls", found.Stalls, "steps", len(steps))
	r.report[key+"_stalls"] = found.Stalls
	if r.noteLimit(found.LimitedBy); best == nil {
		return nil, fmt.Errorf("%w: the limit was set by the %s", errNothingHeld, found.LimitedBy)
	}
	return best, nil
}

// recoverFrom follows a run that failed, or that the host spoiled, with light ones until one is sound.
// Servers then stop shedding, clients stop throttling, and one stall or one spell of theft does not take two steps.
func (r *rig) recoverFrom(ctx context.Context, t *trial, mix synth.MixOptions) (err error) {
	const forServers, forHost = 4, 15 // runs at most
	light := load.Plan{Rate: t.Rate / 4, Duration: sized(r, warmUp, warmUp/4)}
	for i := 0; err == nil && (i < forServers && t.held() != nil || i < forHost && t.voidBy() == load.Host); i++ {
		t, err = r.run(ctx, light, mix, nil)
	}
	return err
}

// atGivenRate returns a run at the rate that the options give. It repeats one that is void, and reports them all.
func (r *rig) atGivenRate(ctx context.Context, mix synth.MixOptions) (*trial, error) {
	if err := r.warm(ctx, r.Rate); err != nil {
		return nil, err
	}
	var reported []any
	for {
		t, err := r.profiled(ctx, r.Rate, mix)
		if err != nil {
			return nil, err
		}
		reported = append(reported, t.summary())
		r.report["steps"] = reported
		if by := t.voidBy(); by == "" {
			return t, nil
		} else if len(reported) > load.MaxRepeats {
			r.noteLimit(by)
			return t, nil
		}
		if err := r.recoverFrom(ctx, t, mix); err != nil {
			return nil, err
		}
	}
}

// profiled makes a run of the usual length, and takes profiles of it if the options ask for them.
func (r *rig) profiled(ctx context.Context, rate float64, mix synth.MixOptions) (*trial, error) {
	defer r.profile(ctx, r.length())()
	return r.run(ctx, load.Plan{Rate: rate, Duration: r.length()}, mix, nil)
}

// noteLimit reports whose limit a rate is. Once one is not the servers', the benchmark's value is not theirs either.
func (r *rig) noteLimit(by load.Party) {
	if by != load.Servers {
		r.Log.Warn("this rate is not the servers' limit", "limited_by", by)
		r.limitedBy = by
	}
	r.report["limited_by"] = by
}

// noteResult adds a figure to the report. If the generator or the host limited it, it is null, and the number gets another name.
func (r *rig) noteResult(name string, value float64) {
	if r.limitedBy == "" {
		r.note(name, value)
		return
	}
	r.report[name], r.report["limited_by"] = nil, r.limitedBy
	r.note("limited_"+name, value)
}

// heldRate is heldFor one window, which is enough to set the load of an event.
func (r *rig) heldRate(ctx context.Context) (float64, error) {
	return r.heldFor(ctx, min(r.length(), window))
}

// heldFor returns the highest rate that is held for so long, or the one that the options give.
func (r *rig) heldFor(ctx context.Context, length time.Duration) (float64, error) {
	rate := r.Rate
	if rate == 0 {
		t, err := r.highest(ctx, "held_rate_search", synth.MixOptions{}, r.firstRate(), length)
		if err != nil {
			return 0, err
		}
		rate = t.Rate
	}
	r.note("held_rate", rate)
	return rate, nil
}
