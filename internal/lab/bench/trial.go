package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

// ackGrace is how long past its share of the stream an advertisement still counts as acknowledged.
const ackGrace = 2 * time.Second

// A trial is one run of lookups during the standard stream of ingestion.
type trial struct {
	*load.Result
	// These count the stream's hashes.
	offered, acknowledged uint64
	used                  reading
}

// held returns nil if the trial's rate was held.
func (t *trial) held() error {
	if t.offered == 0 {
		return t.Held(1)
	}
	return t.Held(float64(t.acknowledged) / float64(t.offered))
}

// run offers a plan of lookups while the stream plays. If event is set, it runs beside
// them and the trial ends when it returns, or fails if the plan ends first.
func (r *rig) run(ctx context.Context, plan load.Plan, mix synth.MixOptions, event func(context.Context) error) (*trial, error) {
	t, before := new(trial), r.chains.Stats()
	ours := r.chains.Released(r.world.Stream)
	var err error
	t.used, err = r.index.measure(func() error {
		running, stop := context.WithCancel(ctx)
		var group errgroup.Group
		group.Go(func() error {
			if !r.Idle && r.chains.Play(running, r.world.Stream, synth.StandardRate) == nil {
				return errors.New("the stream of advertisements has run out: start from an empty folder")
			}
			return nil
		})
		if event != nil {
			group.Go(func() error { defer stop(); return event(running) })
		}
		t.Result = r.lookUp(running, plan, mix)
		stop()
		return errors.Join(group.Wait(), ctx.Err())
	})
	if err != nil {
		return nil, err
	}

	// An advertisement is released whole at the start of its share of the stream, which
	// is up to 12 s long. The last one is not overdue until that has passed.
	released := r.chains.Released(r.world.Stream)[len(ours):]
	t.offered = released.Hashes()
	due := t.Start.Add(time.Duration(float64(t.offered) / synth.StandardRate * float64(time.Second)))
	if err := r.watched(ctx, func(ctx context.Context) error { return r.chains.Wait(ctx, released) }); err != nil {
		return nil, err
	}
	for _, ack := range r.chains.Stats().Since(before).Acks {
		if ack.Ad.Provider.Number < r.world.Config.Providers && ack.Announced.Add(ack.Delay).Sub(due) <= ackGrace {
			t.acknowledged += ack.Ad.Entries.Len()
		}
	}
	r.Log.Info("ran", "rate", math.Round(plan.Rate), "for", t.Elapsed.Round(time.Second), "p99_ms", load.Milliseconds(load.WorstP99(t.Windows)),
		"server_cores", round(t.used.total().CPU.Seconds()/t.used.elapsed.Seconds()),
		"generator_cores", round(t.used.generator.CPU.Seconds()/t.used.elapsed.Seconds()), "not_held", t.held())
	return t, t.FirstWrong
}

// lookUp offers a plan of checked lookups.
func (r *rig) lookUp(ctx context.Context, plan load.Plan, mix synth.MixOptions) *load.Result {
	result := load.Run(ctx, plan, load.Checked(r.reader, r.checker, r.chains.Progress(), mix, r.runs.Add(1)))
	r.wrong.Add(uint64(result.Total.Wrong))
	return result
}

// highest returns a run of full length at the highest rate that is held.
func (r *rig) highest(ctx context.Context, mix synth.MixOptions, from float64) (last *trial, err error) {
	search := load.Search{
		From: from, Probe: sized(r, 5*time.Second, 2*time.Second), Confirm: r.Duration,
		Precision: sized(r, 0.06, 0.12), Climb: !r.Quick,
	}
	var tried []any
	_, err = search.Highest(ctx, func(ctx context.Context, plan load.Plan) (bool, error) {
		t, err := r.run(ctx, plan, mix, nil)
		if err != nil {
			return false, err
		}
		tried = append(tried, t.summary())
		if t.held() != nil {
			return false, nil
		}
		last = t
		return true, nil
	})
	r.report["search"] = tried
	return last, err
}

// firstRate is where a search begins.
func (r *rig) firstRate() float64 {
	if r.reads == load.IPNI {
		return 1000 * float64(len(r.servers))
	}
	return 25_000 * float64(len(r.servers))
}

// heldRate returns the highest rate that is held, or the one that the options give.
func (r *rig) heldRate(ctx context.Context) (float64, error) {
	rate := r.Rate
	if rate == 0 {
		t, err := r.highest(ctx, synth.MixOptions{}, r.firstRate())
		if err != nil {
			return 0, err
		}
		rate = t.Rate
		delete(r.report, "search")
	}
	r.note("held_rate", rate)
	return rate, nil
}

// atHalfRate runs event at half the held rate, and reports whether that was held throughout.
func (r *rig) atHalfRate(ctx context.Context, limit time.Duration, mix synth.MixOptions, event func(context.Context) error) (*trial, error) {
	rate, err := r.heldRate(ctx)
	if err != nil {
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
	return map[string]any{
		"rate": math.Round(t.Rate), "seconds": round(t.Elapsed.Seconds()),
		"p99_ms": load.Milliseconds(load.WorstP99(t.Windows)), "held": t.held() == nil,
	}
}

// describe adds a trial to the report.
func (r *rig) describe(t *trial) (err error) {
	r.report["lookups"], r.report["held"] = t.Result, t.held() == nil
	if why := t.held(); why != nil {
		r.report["not_held"] = why.Error()
	}
	r.report["stream_offered"], r.report["stream_acknowledged"] = t.offered, t.acknowledged
	r.report["cores_used"] = t.used.cpuByRole(t.used.elapsed.Seconds())
	r.note("generator_cores_used", t.used.generator.CPU.Seconds()/t.used.elapsed.Seconds())
	r.report["memory_mib"], err = r.index.memory()
	return err
}
