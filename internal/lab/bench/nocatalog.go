package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// errMissed means that the catalog died at a moment that left no lookup in doubt, which proves nothing.
var errMissed = errors.New("the catalog did not die in the middle of the round")

const additions = "additions"

// noCatalog takes the catalog away three times: during a change of address of a provider with a 64th
// of all hashes, the removal of those, and the largest advertisement of new hashes, which gives the value.
// Only that outage is long, and has a zone killed in it.
func noCatalog(ctx context.Context, r *rig) (percent float64, err error) {
	r.quickly(additions)
	all := []string{"change_of_address", "removal", additions}
	parts, err := r.chosen(slices.Clone(all)...)
	if err != nil {
		return 0, err
	}
	r.outlast = true
	// A quick index is so small that even the smallest full round would touch 6% of its buckets, so its burst is smaller than a round.
	if err := r.startOwn(ctx, synth.Config{Outage: sized(r, 1_000_000, max(r.Hashes/2048, 1))}); err != nil {
		return 0, err
	}
	rate, err := r.heldRate(ctx)
	if err != nil {
		return 0, err
	}
	outages := r.world.Outages
	for i, name := range all {
		if !slices.Contains(parts, name) {
			continue
		}
		// After a miss, the next provider makes the same change.
		for err = errMissed; errors.Is(err, errMissed) && len(outages) > 0; {
			o := outages[0]
			chain, touches := []synth.Script{o.Held, o.Move, o.Removal, o.Burst}, []synth.Script{o.Held, o.Held, o.Burst}
			if err := r.load(ctx, chain[i]); err != nil {
				return 0, err
			}
			percent, err = r.withoutCatalog(ctx, name, chain[i+1], touches[i], rate/2)
			if errors.Is(err, errMissed) {
				r.Log.Info("missed the round", "during", name)
				outages = outages[1:]
			}
		}
		if err != nil {
			return 0, fmt.Errorf("%s: %w", name, err)
		}
	}
	return percent, nil
}

// withoutCatalog returns the percent of lookups that are not answered in time once the catalog has
// died during a change, which bears on the hashes of touches.
func (r *rig) withoutCatalog(ctx context.Context, name string, change, touches synth.Script, rate float64) (percent float64, err error) {
	if err := r.warm(ctx, rate); err != nil {
		return 0, err
	}
	// The stream's rounds would be held open in place of this one.
	if err := errors.Join(r.endStream(ctx), r.chains.Prepare(ctx, change)); err != nil {
		return 0, err
	}
	resume, err := host.PutOffCollection(0)
	if err != nil {
		return 0, err
	}
	defer resume()
	if err := r.killCatalogDuring(ctx, change); err != nil {
		return 0, err
	}

	excuseOneServer := r.excuseApps()
	// A lookup in doubt is refused within seconds. If none of these is by then, the outage is cut short.
	running, stop := context.WithCancel(ctx)
	defer stop()
	probed := make(chan *load.Result, 1)
	go func() {
		changed := touches[0].Entries[0]
		touched := r.lookUp(ctx, r.reader, load.Plan{Rate: 500, Duration: time.Second},
			synth.MixOptions{OneKey: 1, Key: changed.First, Spread: uint64(changed.End - changed.First)})
		if touched.Total.Refused == 0 {
			stop()
		}
		probed <- touched
	}()
	length := r.lasting(time.Minute, 6*time.Second)
	var harming errgroup.Group
	if name == additions {
		length = r.lasting(10*time.Minute, 42*time.Second)
		harming.Go(func() error { return r.bounceZone(running, length/3, excuseOneServer) })
	}
	outage := r.lookUp(running, r.reader, load.Plan{Rate: rate, Duration: length}, synth.MixOptions{})
	touched := <-probed
	if err := cmp.Or(outage.FirstWrong, touched.FirstWrong, harming.Wait(), r.watched(ctx, func(ctx context.Context) error {
		return cmp.Or(revive(ctx, r.index.cluster.Role(auth.Catalog)), r.index.cluster.WaitReady(ctx), r.chains.Wait(ctx, change))
	})); err != nil {
		return 0, err
	}
	if touched.Total.Refused == 0 {
		return 0, errMissed
	}
	percent = 100 * (1 - float64(outage.Total.Timely)/float64(outage.Total.Offered))
	r.report[name] = map[string]any{
		"percent": round(percent), "lookups": outage, "changed_hashes": touches.Hashes(), "lost_with_the_zone": outage.Total.Excused,
		"seconds_mostly_in_time":         len(slices.DeleteFunc(slices.Clone(outage.Seconds), func(w load.Window) bool { return 2*w.Timely < w.Offered })),
		"changed_hashes_refused_percent": round(100 * float64(touched.Total.Refused) / float64(touched.Total.Offered)),
	}
	r.Log.Info("ran without the catalog", "during", name, "not_in_time_percent", round(percent))
	return percent, nil
}

// bounceZone waits, kills the nodes and fronts of the third zone, waits again and starts them. Without a catalog they may not get ready.
func (r *rig) bounceZone(ctx context.Context, wait time.Duration, beforeKill func()) (err error) {
	if sleep(ctx, wait) != nil {
		return nil // the outage was cut short
	}
	zone := r.index.zone(r.index.cluster.Role(auth.Node)[2].Zone)
	beforeKill()
	each(zone, (*local.Process).Kill)
	_ = sleep(ctx, wait) // they must be started in any case
	for _, p := range zone {
		err = errors.Join(err, p.Start())
	}
	return err
}

// killCatalogDuring kills every member at the worst moment: the nodes have a change and expect its
// publication, and cannot tell whether it came. That usually lasts a few milliseconds. Here a frozen
// node holds the round until the followers are dead, so the leader proposes what cannot commit.
func (r *rig) killCatalogDuring(ctx context.Context, change synth.Script) error {
	leader, err := r.leader(ctx)
	if err != nil {
		return err
	}
	straggler := r.index.cluster.Role(auth.Node)[0]
	serve := r.chains.Withhold(change[0].Provider) // until the rounds of the announce itself are over
	r.chains.Announce(change)
	err = sleep(ctx, time.Second)
	straggler.Freeze()
	serve()
	err = cmp.Or(err, awaitRound(ctx, leader))
	for _, member := range r.index.cluster.Role(auth.Catalog) {
		if member != leader {
			member.Kill()
		}
	}
	straggler.Thaw()
	defer leader.Kill()
	return cmp.Or(err, sleep(ctx, 500*time.Millisecond))
}

// awaitRound returns once a round has waited for a node long enough for the others to have it, or
// when the frozen node is about to lose its lease.
func awaitRound(ctx context.Context, leader *local.Process) error {
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		s, err := scrapeAll(ctx, []*local.Process{leader})
		if err != nil || s[0].values["hushdex_catalog_round_age_seconds"] > 0.2 {
			return err
		}
		if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
