package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
)

// bulkySize leaves room in the largest advertisement for its other fields.
const bulkySize = ledger.MaxAdSize * 15 / 16

// leastBulky is less than any index keeps of those, and twenty times a usual entry with its records.
const leastBulky = 6 << 10

var illBehaved = load.Neighbours{Stalling: 1000, Deaf: 1000, Greedy: 16}

// neighbours finds the held rate before the providers of large records come, and removes them at the end.
func neighbours(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{Bulky: bulkySize}); err != nil {
		return 0, err
	}
	rate, err := r.heldRate(ctx)
	if err != nil {
		return 0, err
	}
	r.Rate = rate
	if err := errors.Join(r.load(ctx, r.world.Bulky), r.checkBulky(ctx)); err != nil {
		return 0, err
	}
	layout, err := load.FetchLayout(ctx, r.index.find[0])
	if err != nil {
		return 0, err
	}
	peak := map[auth.Role]int64{}
	t, err := r.atHalfRate(ctx, 10*time.Minute, synth.MixOptions{}, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.lasting(time.Minute, 20*time.Second))
		defer cancel()
		return during(ctx, 100*time.Millisecond, func() error {
			now, err := r.index.memory()
			for role, mib := range now {
				peak[role] = max(peak[role], mib)
			}
			return err
		}, func(ctx context.Context) (err error) {
			r.report["neighbours"], err = illBehaved.Run(ctx, r.index.find, layout.Keys)
			return err
		})
	})
	if err != nil {
		return 0, err
	}
	delete(r.report, "bytes_per_lookup") // which has the neighbours' too
	r.report["peak_memory_mib"], r.report["unanswered"] = peak, t.Total.Unanswered()
	if err := r.index.intact(); err != nil {
		return 0, err
	}
	return load.Milliseconds(load.WorstP99(t.Windows)), r.load(ctx, r.world.BulkyRemoval)
}

// checkBulky makes sure that the index took the large records, since it also acknowledges what it rejects.
func (r *rig) checkBulky(ctx context.Context) error {
	size, err := load.AnswerSize(ctx, r.index.find[0], r.world.Multihash(r.world.Bulky[0].Entries.At(1)))
	if err == nil && size < leastBulky {
		err = fmt.Errorf("a hash with the largest records has an answer of only %d bytes", size)
	}
	r.report["large_record_bytes"] = size
	return err
}

// overload floods the cluster with gateways alone, and then with apps alone.
func overload(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	gateways, err := r.flood(ctx, "gateways", 0, r.Rate, 3)
	if err != nil || r.reads != load.Prefix {
		return gateways, err
	}
	_, err = r.flood(ctx, "apps", 1, r.AppRate, 2)
	return gateways, err
}

// flood offers a multiple of the rate that one kind of reader holds, and returns their timely answers as a share of that rate.
func (r *rig) flood(ctx context.Context, name string, appShare, rate, multiple float64) (share float64, err error) {
	r.disconnect()
	r.AppShare, r.Rate = &appShare, rate
	err = r.section(name, func() error {
		rate, err := r.heldRate(ctx)
		if err != nil {
			return err
		}
		if err := r.warm(ctx, rate/2); err != nil {
			return err
		}
		defer r.profile(ctx, r.length())()
		t, err := r.run(ctx, load.Plan{Rate: multiple * rate, Duration: r.length()}, synth.MixOptions{}, nil)
		if err != nil {
			return err
		}
		share = float64(t.Total.Timely) / t.Elapsed.Seconds() / rate
		rest := t.Total.Offered - t.Total.Timely
		r.note("share", share)
		r.note("late_share_of_the_rest", float64(rest-t.Total.Refused)/float64(cmp.Or(rest, 1)))
		r.report["generator_kept_up"] = t.KeptUp() == nil
		return r.describe(t)
	})
	return share, err
}

// crowded asks for the crowded hash through the same clients as everything else.
func crowded(ctx context.Context, r *rig) (float64, error) {
	const contexts, perSecond = 26_000, 50
	if err := r.startLoaded(ctx, synth.Config{Crowd: contexts}); err != nil {
		return 0, err
	}
	if err := r.load(ctx, r.world.Crowd); err != nil {
		return 0, err
	}
	var crowd *load.Result
	t, err := r.atHalfRate(ctx, r.length()+time.Minute, synth.MixOptions{}, func(ctx context.Context) error {
		crowd = r.lookUp(ctx, r.reader, load.Plan{Rate: perSecond, Duration: r.length()}, synth.MixOptions{OneKey: 1, Key: synth.Crowded})
		return crowd.FirstWrong
	})
	if err != nil {
		return 0, err
	}
	r.report["crowded_lookups"] = crowd
	return load.Milliseconds(load.WorstP99(t.Windows)), nil
}
