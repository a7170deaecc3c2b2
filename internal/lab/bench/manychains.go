package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	usualChainCores, peakChainCores = 8, 20
	// These are advertisements a second. Quiet chains publish in turn, so each does once in 20 s.
	usualAdRate, peakAdRate = 2000, 10_000
	quietChains, quietRate  = 80, 4
	// lookupsBesideChains is the lookups a second beside them, unless the options give a held rate.
	lookupsBesideChains = 10_000
	// killEvery is the time between two kills of one role.
	killEvery = 8 * time.Second
)

// A chainLoad is one part of many-chains.
type chainLoad struct {
	rate  float64
	cores int
	event func(context.Context) error
}

// manyChains returns the p99 of the first of its parts.
func manyChains(ctx context.Context, r *rig) (value float64, err error) {
	r.quickly("usual")
	parts, err := r.chosen("usual", "reset", "peak", "overload")
	if err != nil {
		return 0, err
	}
	shrink := sized(r, 1.0, 5.0)
	usual, peak := cmp.Or(r.AdRate, usualAdRate/shrink), cmp.Or(r.AdRate, peakAdRate/shrink)
	loads := map[string]chainLoad{
		"usual":    {usual, usualChainCores, r.killInTurn},
		"reset":    {usual, usualChainCores, r.resetLargest},
		"peak":     {peak, peakChainCores, r.killInTurn},
		"overload": {3 * peak, peakChainCores, r.killInTurn},
	}
	length := r.lasting(time.Minute, 15*time.Second)
	var ads float64
	for _, part := range parts {
		ads += loads[part].rate * length.Seconds()
	}
	c, err := r.announcers(ads)
	if err != nil {
		return 0, err
	}
	r.keepsBlocks = slices.Contains(parts, "reset")
	if err := r.startOwn(ctx, c); err != nil {
		return 0, err
	}
	if err := r.introduceAnnouncers(ctx); err != nil {
		return 0, err
	}
	taken := map[string]float64{}
	for _, part := range parts {
		if err := r.section(part, func() error {
			if err := r.giveServers(loads[part].cores); err != nil {
				return err
			}
			played, err := r.playAnnouncers(ctx, loads[part].rate, length, loads[part].event)
			value, taken[part] = cmp.Or(value, played.p99), played.perSecond
			return err
		}); err != nil {
			return 0, err
		}
	}
	if len(parts) > 1 && taken["peak"] > 0 && slices.Contains(parts, "overload") {
		r.note("overload_keeps", taken["overload"]/taken["peak"])
	}
	return value, r.sampleOf(ctx, anyUploads)
}

// announcers returns the world of many-chains, whose busy chains are long enough to offer so many advertisements in all.
func (r *rig) announcers(ads float64) (synth.Config, error) {
	chains := cmp.Or(r.Chains, sized(r, manyProviders, manyProviders/5))
	if most := synth.MaxUploaders - quietChains; chains < 1 || chains > most || !(r.AdRate >= 0) {
		return synth.Config{}, fmt.Errorf("--chains must be from 1 to %d, and --ad-rate may not be negative", most)
	}
	r.Apps, r.report["chains"] = cmp.Or(r.Apps, manyApps), chains
	// Chains are drawn at random, so some take more than their share.
	return synth.Config{Uploads: int(2*ads) + 40*chains, Uploaders: chains, Announce: true, Quiet: quietChains}, nil
}

// introduceAnnouncers has the index follow every chain. First announces are the subject of the benchmark providers.
func (r *rig) introduceAnnouncers(ctx context.Context) error {
	var firsts synth.Script
	for _, p := range slices.Concat(r.world.Uploaders, r.world.Quiet) {
		firsts = append(firsts, p.Ad(0))
	}
	return r.onAllCores(func() error {
		r.chains.Announce(firsts)
		if !r.awaitAnnouncers(ctx, stalled) {
			return cmp.Or(context.Cause(ctx), fmt.Errorf("the chains' first advertisements were not acknowledged in %v", stalled))
		}
		return nil
	})
}

// awaitAnnouncers reports whether all that the chains have released was acknowledged within a limit.
func (r *rig) awaitAnnouncers(ctx context.Context, limit time.Duration) bool {
	for end := time.Now().Add(limit); len(r.chains.Waiting(r.world.Uploaders...))+len(r.chains.Waiting(r.world.Quiet...)) > 0; {
		if sleep(ctx, 250*time.Millisecond) != nil || time.Now().After(end) {
			return false
		}
	}
	return true
}

// giveServers moves the servers to so many cores, unless the options name theirs. The generator keeps a third of all.
func (r *rig) giveServers(cores int) (err error) {
	if r.Cores == 0 && len(r.ServerCores)+len(r.ReaderCores) == 0 && len(r.allowed) > 1 {
		cores = min(cores, len(r.allowed)*2/3)
		r.servers = r.allowed[:cores]
		err = errors.Join(place(r.index.cluster.Processes, r.servers), r.moveGenerator(r.allowed[cores:]))
	}
	r.report["server_cores"], r.report["generator_cores"] = len(r.servers), len(r.generator)
	return err
}

// played is what became of the announcers' advertisements: the p99 of their delays in seconds, and how many a second were acknowledged.
type played struct{ p99, perSecond float64 }

// playAnnouncers has the busy chains offer a rate for some time, beside the quiet ones, checked lookups and an event, which ends with its context.
// It then waits for the index to catch up. Running out of time for that is a result and no error.
func (r *rig) playAnnouncers(ctx context.Context, rate float64, length time.Duration, event func(context.Context) error) (p played, err error) {
	lookups := cmp.Or(r.Rate/2, sized(r, lookupsBesideChains, lookupsBesideChains/5.0))
	if err := r.warm(ctx, lookups); err != nil {
		return p, err
	}
	busy, timed, before := r.world.Uploaders, synth.Timed(r.world.Uploaders), r.chains.Stats()
	var released int
	t, err := r.run(ctx, load.Plan{Rate: lookups, Duration: length + stalled}, nearUploads, func(ctx context.Context) error {
		beside, stop := context.WithCancel(ctx)
		var group errgroup.Group
		group.Go(func() error { return event(beside) })
		group.Go(func() error { r.playQuiet(beside); return nil })
		group.Go(func() error {
			// The first third lets queues fill, and does not count toward the rate.
			if sleep(beside, length/3) == nil {
				defer r.profile(ctx, length/2)()
				p.perSecond = r.acknowledgedRate(beside, timed) * float64(len(busy)) / float64(len(timed))
			}
			return nil
		})
		var late time.Duration
		var err error
		released, late, err = r.chains.PlayAnnouncers(ctx, busy, rate, length)
		stop()
		err = errors.Join(err, group.Wait())
		r.note("publishers_late_seconds", late.Seconds())
		return err
	})
	if err != nil {
		return p, err
	}
	ended := time.Now()
	r.report["finished"] = r.awaitAnnouncers(ctx, max(length, 15*time.Second))
	r.note("finished_after_seconds", time.Since(ended).Seconds())
	delays, quiet := r.delaysSince(before, timed...), r.delaysSince(before, r.world.Quiet...)
	p.p99 = delays.Delay(0.99).Seconds()
	r.report["advertisements"], r.report["timed"] = released, len(delays.Acks)
	r.report["failed_announces"] = r.chains.Stats().Since(before).FailedAnnounces
	r.report["us_per_advertisement"] = t.used.cpuByRole(float64(released) / 1e6)
	r.note("offered_per_second", rate)
	r.note("acknowledged_per_second", p.perSecond)
	r.note("p50_seconds", delays.Delay(0.5).Seconds())
	r.note("p99_seconds", p.p99)
	r.note("quiet_p50_seconds", quiet.Delay(0.5).Seconds())
	r.note("quiet_longest_seconds", quiet.Delay(1).Seconds())
	r.Log.Info("played", "offered", rate, "acknowledged", round(p.perSecond), "p50", delays.Delay(0.5), "p99", delays.Delay(0.99), "quiet_longest", quiet.Delay(1))
	return p, errors.Join(ctx.Err(), r.describe(t))
}

// acknowledgedRate returns how many advertisements a second of some chains are acknowledged from now until ctx ends.
func (r *rig) acknowledgedRate(ctx context.Context, chains []*synth.Provider) float64 {
	began, before := time.Now(), r.chains.Stats()
	<-ctx.Done()
	return float64(len(r.chains.Stats().Since(before).Of(chains...).Acks)) / time.Since(began).Seconds()
}

// playQuiet has the quiet chains publish in turn until ctx ends. It begins with those that have published least.
func (r *rig) playQuiet(ctx context.Context) {
	released := func(p *synth.Provider) int { return int(r.chains.Progress().Ceiling(p) / 2) }
	for sleep(ctx, time.Second/quietRate) == nil {
		p := slices.MinFunc(r.world.Quiet, func(a, b *synth.Provider) int { return released(a) - released(b) })
		if seq := released(p); seq < p.Len() {
			r.chains.Announce(synth.Script{p.Ad(seq)})
		}
	}
}

// resetLargest has the index fetch all entries of its largest provider again, and reports how far that has come when ctx ends.
func (r *rig) resetLargest(ctx context.Context) error {
	largest := slices.MaxFunc(r.world.Providers[:r.world.Config.Providers], func(a, b *synth.Provider) int { return len(a.Contexts) - len(b.Contexts) })
	_, before := r.chains.Served(largest)
	if err := r.command(ctx, "provider", "reset", largest.ID.String(), "--dir", r.index.cluster.Dir); err != nil {
		return err
	}
	<-ctx.Done()
	_, after := r.chains.Served(largest)
	r.report["reset_contexts"], r.report["reset_chunks_fetched"] = len(largest.Contexts), after-before
	return nil
}

// killInTurn kills workers and leaders, if the options say so, and starts each again at once. It goes on until ctx ends.
func (r *rig) killInTurn(ctx context.Context) error {
	workers := r.index.cluster.Role(auth.Ingest)
	for turn := 0; sleep(ctx, killEvery/2) == nil; turn++ {
		var victim *local.Process
		if turn%2 == 0 && r.KillWorkers {
			victim = workers[turn/2%len(workers)]
		} else if turn%2 == 1 && r.KillLeaders {
			victim, _ = r.leader(ctx) // which fails only once ctx has ended
		}
		if victim != nil {
			r.Log.Info("killing", "process", victim.Name)
			victim.Kill()
			if err := victim.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}
