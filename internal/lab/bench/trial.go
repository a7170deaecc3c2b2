package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

// A trial is one run of lookups during the standard stream of ingestion.
type trial struct {
	*load.Result
	// These count the stream's hashes: those released during the run, and those overdue at its end.
	offered, overdue uint64
	used             reading
	slow             []slowSecond
	conditions       conditions
	// ofOther is set for another index, which in its favour is judged by its lookups alone.
	ofOther bool
}

// voidBy returns who spoiled the trial, if anyone did.
func (t *trial) voidBy() load.Party {
	by, _ := t.conditions.void()
	return by
}

// held returns nil if the trial's rate was held.
func (t *trial) held() error {
	if t.ofOther {
		return t.Held(1)
	}
	return t.Held(max(1-float64(t.overdue)/(synth.StandardRate*t.Elapsed.Seconds()), 0))
}

// perLookup divides by the number of lookups.
func (t *trial) perLookup(x float64) float64 { return round(x / float64(t.Total.Offered)) }

// run offers a plan of lookups while the stream plays. If event is set, it runs beside
// them and the trial ends when it returns, or fails if the plan ends first.
func (r *rig) run(ctx context.Context, plan load.Plan, mix synth.MixOptions, event func(context.Context) error) (*trial, error) {
	resume, err := r.getReady(ctx, plan.Rate, plan.Duration)
	if err != nil {
		return nil, err
	}
	defer resume()
	t, before := &trial{ofOther: r.index.cluster == nil}, r.chains.Released(r.world.Stream).Hashes()
	t.used, err = r.measure(func() error {
		running, stop := context.WithCancel(ctx)
		var group errgroup.Group
		if event != nil {
			group.Go(func() error { defer stop(); return event(running) })
		}
		samples, err := r.sampled(running, func(ctx context.Context) error {
			t.Result = r.lookUp(ctx, r.reader, plan, mix)
			return nil
		})
		if err == nil {
			t.slow, t.conditions = explain(t.Result, samples), conditionsOf(samples, t.LaggingShare(plan))
		}
		if len(plan.Pauses) > 0 { // the burst after one is meant to be more than can be sent at once
			t.conditions.Lagging = 0
		}
		t.offered, t.overdue = r.chains.Released(r.world.Stream).Hashes()-before, r.overdue()
		stop()
		return errors.Join(err, group.Wait(), ctx.Err())
	})
	if err != nil {
		return nil, err
	}
	if t.Total.Timely > max(t.Total.Offered/2, 1000) { // or the stream and the failures have made most of it
		r.garbagePerLookup = t.perLookup(float64(t.used.allocated))
	}
	_, void := t.conditions.void()
	r.Log.Info("ran", "rate", math.Round(plan.Rate), "for", t.Elapsed.Round(time.Second), "p99_ms", load.Milliseconds(load.WorstP99(t.Windows)),
		"server_cores", t.used.cores(t.used.total().CPU), "generator_cores", t.used.cores(t.used.generator.CPU), "stolen_cores", t.used.stolen(),
		"bytes_per_lookup", t.perLookup(float64(t.used.bytes)), "not_held", t.held(), "void", void, "slow_seconds", countCauses(t.slow))
	return t, t.FirstWrong
}

// getReady brings the nodes, the readers and the stream to where a run can begin. Call resume when that has ended.
func (r *rig) getReady(ctx context.Context, rate float64, length time.Duration) (resume func(), err error) {
	if err := r.goCold(ctx); err != nil {
		return nil, err
	}
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	if r.index.cluster == nil && r.overdue() > 0 { // another index may be slower than the stream, and would never catch up
		if err := r.endStream(ctx); err != nil {
			return nil, err
		}
	}
	r.playStream()
	if err := r.catchUp(ctx); err != nil {
		return nil, err
	}
	// An event's plan is only a limit, and far longer than the run.
	return host.PutOffCollection(uint64(r.garbagePerLookup * rate * min(length, r.length()).Seconds()))
}

const warmUp = 2 * time.Second

// warm makes short runs that do not count, in which the gateways open their connections and the nodes map their files.
// It begins gently, since cold servers at the full rate would shed load and have the clients throttle.
func (r *rig) warm(ctx context.Context, rate float64) error {
	for _, share := range []float64{0.25, 1} {
		if _, err := r.run(ctx, load.Plan{Rate: share * rate, Duration: sized(r, warmUp, warmUp/2)}, synth.MixOptions{}, nil); err != nil {
			return err
		}
	}
	return nil
}

// lookUp offers a plan of checked lookups.
func (r *rig) lookUp(ctx context.Context, reader load.Reader, plan load.Plan, mix synth.MixOptions) *load.Result {
	plan.Excuse, mix.Even = r.excuse, r.Even
	result := load.Run(ctx, plan, load.Checked(reader, r.checker, r.chains.Progress(), mix, r.runs.Add(1)))
	r.wrong.Add(uint64(result.Total.Wrong))
	return result
}

// firstRate is where a search begins.
func (r *rig) firstRate() float64 {
	if r.reads == load.IPNI {
		return 1000 * float64(len(r.servers))
	}
	gateways, apps := 40_000.0, 8000.0 // a second per core
	if r.Nodes >= wideNodes {          // where lookups travel alone
		gateways /= 10
	}
	if r.browsers {
		apps /= 2
	}
	if r.Cached < 1 {
		gateways, apps = gateways/8, apps/4
	}
	return float64(len(r.servers)) / (*r.AppShare/apps + (1-*r.AppShare)/gateways)
}

// atHalfRate runs event at half the held rate, and reports whether that was held throughout.
func (r *rig) atHalfRate(ctx context.Context, limit time.Duration, mix synth.MixOptions, event func(context.Context) error) (*trial, error) {
	rate, err := r.heldRate(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.warm(ctx, rate/2); err != nil {
		return nil, err
	}
	t, err := r.run(ctx, load.Plan{Rate: rate / 2, Duration: limit}, mix, func(ctx context.Context) error {
		if err := sleep(ctx, 2*time.Second); err != nil {
			return err
		}
		defer r.profile(ctx, 5*time.Second)()
		if err := event(ctx); err != nil {
			return fmt.Errorf("within %v: %w", limit, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return t, r.describe(t)
}

func (t *trial) summary() map[string]any {
	summary := map[string]any{
		"rate": math.Round(t.Rate), "seconds": round(t.Elapsed.Seconds()), "p99_ms": load.Milliseconds(load.WorstP99(t.Windows)), "stolen_cores": t.used.stolen(),
		"server_cpu_us_per_lookup": t.perLookup(float64(t.used.total().CPU.Microseconds())), "slow_seconds_by_cause": countCauses(t.slow),
		"generator_cpu_us_per_lookup": t.perLookup(float64(t.used.generator.CPU.Microseconds())),
	}
	t.judge(summary)
	return summary
}

// judge writes whether the trial held and whether it was void, each with its reason.
func (t *trial) judge(report map[string]any) {
	report["held"], report["conditions"] = t.held() == nil, t.conditions
	delete(report, "not_held")
	if why := t.held(); why != nil {
		report["not_held"] = why.Error()
	}
	delete(report, "void")
	if _, why := t.conditions.void(); why != "" {
		report["void"] = why
	}
}

// describe adds a trial to the report.
func (r *rig) describe(t *trial) error {
	r.report["lookups"] = t.Result
	t.judge(r.report)
	if first := cmp.Or(t.FirstFailure, t.FirstRefusal); first != nil {
		r.report["first_unanswered"] = first.Error()
	}
	r.report["slow_seconds"], r.report["slow_seconds_by_cause"] = t.slow, countCauses(t.slow)
	r.report["stream_offered"], r.report["stream_overdue"] = t.offered, t.overdue
	r.report["bytes_per_lookup"] = t.perLookup(float64(t.used.bytes))
	r.report["server_cpu_us_per_lookup"] = t.perLookup(float64(t.used.total().CPU.Microseconds()))
	r.report["cpu_us_per_lookup"] = t.used.cpuByRole(float64(t.Total.Offered) / 1e6)
	r.report["generator_collections"] = t.used.collections
	r.report["generator_garbage_bytes_per_lookup"] = t.perLookup(float64(t.used.allocated))
	r.report["generator_cpu_us_per_lookup"] = t.perLookup(float64(t.used.generator.CPU.Microseconds()))
	r.report["disk_bytes_per_lookup"] = t.perLookup(float64(t.used.total().Read))
	return errors.Join(r.describeUse(t.used), r.describeCold(t))
}
