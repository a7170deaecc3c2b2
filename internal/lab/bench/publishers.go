package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	farRoundTrip = 80 * time.Millisecond
	// These are advertisements a second: of the far publisher, and of all nearChains together.
	farRate, nearRate = 300, 1700
	nearChains        = 4

	manyProviders = 5000
	// manyApps leaves the lab enough of its 20,000 files, since each of manyProviders takes three.
	manyApps = 2000
)

// nearUploads sends a few lookups to uploads, so that the event itself is checked.
var nearUploads = synth.MixOptions{Recent: 0.01, Uploads: 0.01}

// farUploads plays every chain to its end, and then gives the index a while to catch up.
func farUploads(ctx context.Context, r *rig) (float64, error) {
	length := r.lasting(5*time.Minute, 20*time.Second)
	uploadsAt := func(rate float64) int { return max(synth.Uploads(int(rate*length.Seconds())), 1) }
	if err := r.startLoaded(ctx, synth.Config{
		Uploads: uploadsAt(nearRate), Uploaders: nearChains, LoneUploads: uploadsAt(farRate), LoneRoundTrip: farRoundTrip,
	}); err != nil {
		return 0, err
	}
	far, near := r.world.LoneUploader, r.world.Uploaders
	all := append([]*synth.Provider{far}, near...)
	late := make([]time.Duration, len(all))
	var farDelays, nearDelays synth.Stats
	halfway := func() bool { return r.chains.Progress().Ceiling(far) >= far.Ad(far.Len()/2).Done() }
	if err := r.timeIngestion(ctx, length+sized(r, time.Minute, 12*time.Second), halfway, func(ctx context.Context) error {
		var playing errgroup.Group
		var lasts synth.Script
		for i, p := range all {
			rate := float64(nearRate) / nearChains
			if p == far {
				rate = farRate
			}
			lasts = append(lasts, p.Ad(p.Len()-1))
			playing.Go(func() (err error) {
				late[i], err = r.chains.PlayUploads(ctx, p, rate)
				return err
			})
		}
		err := errors.Join(playing.Wait(), r.chains.Wait(ctx, lasts))
		farDelays, nearDelays = r.delaysSince(synth.Stats{}, far), r.delaysSince(synth.Stats{}, near...)
		return err
	}); err != nil {
		return 0, err
	}
	r.report["advertisements"], r.report["acknowledged"] = far.Len(), r.chains.Acknowledged(far)
	r.note("p50_seconds", farDelays.Delay(0.5).Seconds())
	r.note("near_p99_seconds", nearDelays.Delay(0.99).Seconds())
	r.note("publishers_late_seconds", slices.Max(late).Seconds())
	r.describeFetches(far)
	return farDelays.Delay(0.99).Seconds(), r.sampleOf(ctx, anyUploads)
}

// farBacklog counts only what is acknowledged in the time allowed. The publisher offers batches.
func farBacklog(ctx context.Context, r *rig) (perSecond float64, err error) {
	uploads := synth.Uploads(cmp.Or(r.Ads, sized(r, 1_000_000, 20_000)))
	if err := r.startLoaded(ctx, synth.Config{LoneUploads: uploads, LoneRoundTrip: farRoundTrip, LoneBatches: true}); err != nil {
		return 0, err
	}
	far := r.world.LoneUploader
	backlog := synth.Script{far.Ad(far.Len() - 1)}
	if err := r.prepareUnseen(ctx, backlog); err != nil {
		return 0, err
	}
	fetched := func() int64 { ads, _ := r.chains.Served(far); return ads }
	halfway := func() bool { return fetched() >= int64(far.Len()/2) }
	if err := r.timeIngestion(ctx, r.lasting(15*time.Minute, 20*time.Second), halfway, func(ctx context.Context) error {
		began := time.Now()
		r.chains.Announce(backlog)
		err := r.chains.Wait(ctx, backlog)
		seconds, acknowledged := time.Since(began).Seconds(), r.chains.Acknowledged(far)
		perSecond = float64(acknowledged) / seconds
		r.report["advertisements"], r.report["acknowledged"] = far.Len(), acknowledged
		r.note("seconds", seconds)
		r.note("fetched_per_second", float64(fetched())/seconds)
		return err
	}); err != nil {
		return 0, err
	}
	r.describeFetches(far)
	return perSecond, r.sampleOf(ctx, anyUploads)
}

// providers has those that hang announce first, so that the workers are already waiting for them.
func providers(ctx context.Context, r *rig) (float64, error) {
	r.Apps = cmp.Or(r.Apps, manyApps)
	if err := r.startLoaded(ctx, synth.Config{Many: manyProviders}); err != nil {
		return 0, err
	}
	healthy, hanging := r.world.Many, r.world.ManyHanging
	if err := r.prepareUnseen(ctx, slices.Concat(healthy, hanging)); err != nil {
		return 0, err
	}
	var publishers []*synth.Provider
	for _, ad := range healthy {
		publishers = append(publishers, ad.Provider)
	}
	var delays synth.Stats
	halfway := func() bool { return r.chains.Acknowledged(publishers[len(publishers)/2]) > 0 }
	if err := r.timeIngestion(ctx, r.lasting(5*time.Minute, 45*time.Second), halfway, func(ctx context.Context) error {
		before := r.chains.Stats()
		r.chains.Announce(hanging)
		if err := sleep(ctx, 2*time.Second); err != nil {
			return err
		}
		began, unfetched := time.Now(), slices.Clone(publishers)
		r.chains.Announce(healthy)
		err := during(ctx, 50*time.Millisecond, func() error {
			if len(unfetched) > 0 {
				r.note("all_fetched_seconds", time.Since(began).Seconds())
			}
			unfetched = slices.DeleteFunc(unfetched, func(p *synth.Provider) bool { _, chunks := r.chains.Served(p); return chunks > 0 })
			return nil
		}, func(ctx context.Context) error { return r.chains.Wait(ctx, healthy) })
		delays = r.delaysSince(before, publishers...)
		r.report["failed_announces"], r.report["acknowledged"] = r.chains.Stats().Since(before).FailedAnnounces, len(healthy)-len(r.chains.Waiting(publishers...))
		return err
	}); err != nil {
		return 0, err
	}
	r.report["providers"], r.report["hanging"] = len(healthy), len(hanging)
	r.note("longest_seconds", delays.Delay(1).Seconds())
	return delays.Delay(0.99).Seconds(), r.checkEverywhere(ctx, healthy)
}

// timeIngestion runs work at half the held rate, and reports whether it finished within a limit. Running out of time is a
// result and no error. If the options say so, the workers are killed and started again once halfway returns true.
func (r *rig) timeIngestion(ctx context.Context, limit time.Duration, halfway func() bool, work func(context.Context) error) error {
	if r.KillWorkers && r.index.cluster == nil {
		return errors.New("--kill-workers needs a cluster of the benchmark's own")
	}
	_, err := r.atHalfRate(ctx, limit+time.Minute, nearUploads, func(ctx context.Context) error {
		limited, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		killed := false
		err := during(limited, 50*time.Millisecond, func() error {
			if !r.KillWorkers || killed || !halfway() {
				return nil
			}
			killed = true
			return restart(ctx, r.index.cluster.Role(auth.Ingest), (*local.Process).Kill)
		}, work)
		r.report["finished"], r.report["workers_killed"] = err == nil, killed
		if errors.Is(err, context.DeadlineExceeded) {
			return nil
		}
		return err
	})
	return err
}

// delaysSince returns how long some providers have waited for each acknowledgement. One that is still due counts as if it came now.
func (r *rig) delaysSince(before synth.Stats, providers ...*synth.Provider) synth.Stats {
	waiting := r.chains.Waiting(providers...)
	return synth.Stats{Acks: append(r.chains.Stats().Since(before).Of(providers...).Acks, waiting...)}
}
