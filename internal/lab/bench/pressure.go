package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

// bulkySize leaves room in the largest advertisement for its other fields.
const bulkySize = wire.MaxAdSize * 15 / 16

// leastBulky is less than any index keeps of those, and twenty times a usual entry with its records.
const leastBulky = 6 << 10

// deepContexts gives each provider 36,000 entries in one bucket, just under the default quota.
const deepContexts = 2400

// neighbours finds the held rate before the providers of large records and deep buckets come, and removes them at the end.
func neighbours(ctx context.Context, r *rig) (float64, error) {
	habits, err := r.chosen(load.Habits()...)
	if err != nil {
		return 0, err
	}
	if err := r.startLoaded(ctx, synth.Config{Bulky: bulkySize, Deep: deepContexts}); err != nil {
		return 0, err
	}
	if r.Rate, err = r.heldRate(ctx); err != nil {
		return 0, err
	}
	if err := errors.Join(r.load(ctx, slices.Concat(r.world.Bulky, r.world.Deep)), r.checkBulky(ctx)); err != nil {
		return 0, err
	}
	layout, err := load.FetchLayout(ctx, r.index.find[0])
	if err != nil {
		return 0, err
	}
	ill := load.Neighbours{Habits: habits, Keys: layout.Keys, Deep: r.world.Multihash(r.world.BesideDeep), Apart: r.Apart}
	var most peak
	var beside *load.Result // the usual readers, asking for another hash in the deep bucket
	var counts map[string]*load.NeighbourCounts
	t, err := r.atHalfRate(ctx, 10*time.Minute, synth.MixOptions{}, func(ctx context.Context) (err error) {
		length := r.lasting(time.Minute, 20*time.Second)
		ctx, cancel := context.WithTimeout(ctx, length)
		var asking sync.WaitGroup
		defer asking.Wait()
		defer cancel()
		asking.Go(func() {
			beside = r.lookUp(ctx, r.reader, load.Plan{Rate: 20, Duration: length}, synth.MixOptions{OneKey: 1, Key: r.world.BesideDeep})
		})
		most, err = r.peakDuring(ctx, func(ctx context.Context) (err error) {
			counts, err = ill.Run(ctx, r.index.find)
			return err
		})
		return err
	})
	if err != nil {
		return 0, err
	}
	delete(r.report, "bytes_per_lookup") // which has the neighbours' too
	r.report["neighbours"], r.report["peaks"], r.report["unanswered"] = counts, most, t.Total.Unanswered()
	r.report["in_the_deep_bucket"] = beside
	if err := cmp.Or(beside.FirstWrong, r.index.intact()); err != nil {
		return 0, err
	}
	return load.Milliseconds(load.WorstP99(t.Windows)), r.load(ctx, slices.Concat(r.world.BulkyRemoval, r.world.DeepRemoval))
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

// overload floods the cluster with one kind of reader at a time, and returns the first share.
func overload(ctx context.Context, r *rig) (value float64, err error) {
	kinds, err := r.chosen("mix", "gateways", "apps", "browsers")
	if err != nil {
		return 0, err
	}
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	if r.reads != load.Prefix {
		kinds = []string{"gateways"}
	}
	rates := map[string]float64{"mix": r.Rate, "gateways": r.Rate, "apps": r.AppRate, "browsers": r.BrowserRate}
	appsInMix := r.AppShare
	var shares []float64
	for _, kind := range kinds {
		r.disconnect()
		r.Rate, r.AppShare, r.browsers = rates[kind], new(1.0), kind == "browsers"
		multiples := []float64{2, 3}
		switch kind {
		case "mix":
			r.AppShare, multiples = appsInMix, []float64{2}
		case "gateways":
			r.AppShare, multiples = new(0.0), []float64{3}
		}
		if err := r.section(kind, func() error {
			rate, err := r.heldRate(ctx)
			for i := 0; err == nil && i < len(multiples); i++ {
				err = r.section(fmt.Sprint("times_", multiples[i]), func() error {
					share, held, err := r.flood(ctx, rate, multiples[i])
					// If that was held, a stall has cut the search short, and the share would flatter.
					for err == nil && held && r.Rate == 0 {
						rate *= multiples[i]
						share, held, err = r.flood(ctx, rate, multiples[i])
					}
					r.note("held_rate", rate)
					shares = append(shares, share)
					return err
				})
			}
			return err
		}); err != nil {
			return 0, err
		}
	}
	return shares[0], nil
}

// flood offers a multiple of the held rate, and returns the timely answers as a share of that rate, and whether this was held too.
func (r *rig) flood(ctx context.Context, held, multiple float64) (float64, bool, error) {
	const grace = 2 // seconds in which servers may take stock
	if err := r.warm(ctx, held/2); err != nil {
		return 0, false, err
	}
	plan := load.Plan{Rate: multiple * held, Duration: r.lasting(2*window, window/2)}
	defer r.profile(ctx, plan.Duration)()
	t, err := r.run(ctx, plan, synth.MixOptions{}, nil)
	if err != nil {
		return 0, false, err
	}
	share, later := float64(t.Total.Timely)/t.Elapsed.Seconds()/held, load.Together(t.Seconds[min(grace, len(t.Seconds)):])
	r.note("share", share)
	r.note("rest_refused_within_100_ms", float64(later.Prompt)/float64(later.Offered-later.Timely))
	r.report["generator_kept_up"] = t.KeptUp() == nil
	return share, t.held() == nil, r.describe(t)
}

// pause stands still several times, with time to recover from each.
func pause(ctx context.Context, r *rig) (float64, error) {
	const first, gap = 2, 8 // seconds
	if err := r.startLoaded(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	rate, err := r.heldRate(ctx)
	if err != nil {
		return 0, err
	}
	if err := r.warm(ctx, rate/2); err != nil {
		return 0, err
	}
	plan := load.Plan{Rate: rate / 2, Duration: time.Duration(first+gap*sized(r, 5, 3)) * time.Second}
	for at := first; at < int(plan.Duration/time.Second); at += gap {
		plan.Pauses = append(plan.Pauses, at)
	}
	defer r.profile(ctx, plan.Duration)()
	t, err := r.run(ctx, plan, synth.MixOptions{}, nil)
	if err != nil {
		return 0, err
	}
	var recoveries []int // seconds from the end of each pause until p99 stays under the limit
	for _, at := range plan.Pauses {
		after, slow := t.Seconds[at+1:at+gap], 0
		for i := range after {
			if after[i].Percentile(99) > load.Limit {
				slow = i + 1
			}
		}
		recoveries = append(recoveries, slow)
	}
	r.report["seconds_to_recover"] = recoveries
	err = r.describe(t)
	delete(r.report, "held") // which lookups that waited a second cannot be
	delete(r.report, "not_held")
	return float64(t.Total.Unanswered()), err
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
