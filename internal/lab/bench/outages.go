package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// failover does one harm after another. Each lasts for longer than a lease, so that the
// catalog drops the process and takes it back.
func failover(ctx context.Context, r *rig) (float64, error) {
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	nodes, fronts := r.index.cluster.Role(auth.Node), r.index.cluster.Role(local.Front)
	away, rest := sized(r, 15*time.Second, 6*time.Second), sized(r, 5*time.Second, time.Second)
	var line *delayLine
	type phase struct {
		name string
		harm func(context.Context) error
	}
	phases := []phase{
		{"node_killed", func(ctx context.Context) (err error) {
			nodes[0].Kill()
			line, err = interpose(nodes[0])
			if err != nil {
				return err
			}
			r.index.undo = append(r.index.undo, line.close)
			return cmp.Or(sleep(ctx, away), revive(ctx, nodes[:1]))
		}},
		{"node_frozen", func(ctx context.Context) error {
			nodes[1].Freeze()
			err := sleep(ctx, away)
			nodes[1].Thaw()
			return cmp.Or(err, nodes[1].WaitReady(ctx))
		}},
		{"node_slow", func(ctx context.Context) error {
			line.delay.Store(int64(45 * time.Millisecond))
			defer line.delay.Store(0)
			return sleep(ctx, away)
		}},
	}
	// Each connection to the front that is killed may cost one lookup, and no other may fail.
	var excusable atomic.Int64
	r.excuse = func(err error) bool { return errors.Is(err, load.ErrDisconnected) && excusable.Add(-1) >= 0 }
	if len(fronts) > 1 {
		phases = append(phases, phase{"front_killed", func(ctx context.Context) error {
			excusable.Store(int64((cmp.Or(r.Apps, load.StandardApps) + len(fronts) - 1) / len(fronts)))
			fronts[0].Kill()
			return cmp.Or(sleep(ctx, away), revive(ctx, fronts[:1]))
		}})
	}
	phases = append(phases, phase{"leader_killed", r.killLeaders})

	starts := make([]time.Time, len(phases)+1)
	t, err := r.atHalfRate(ctx, 10*time.Minute, nearRecent, func(ctx context.Context) error {
		for i, p := range phases {
			r.Log.Info("harming", "phase", p.name)
			starts[i] = time.Now()
			if err := cmp.Or(p.harm(ctx), sleep(ctx, rest)); err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
		}
		starts[len(phases)] = time.Now()
		return nil
	})
	if err != nil {
		return 0, err
	}
	delete(r.report, "bytes_per_lookup") // which has the proxy's too
	second := func(at time.Time) int { return min(int(at.Sub(t.Start)/time.Second), len(t.Seconds)) }
	byPhase := map[string]float64{}
	for i, p := range phases {
		byPhase[p.name] = load.Milliseconds(load.WorstP99(t.Seconds[second(starts[i]):second(starts[i+1])]))
	}
	r.report["worst_p99_ms"], r.report["unanswered"], r.report["lost_with_the_front"] = byPhase, t.Total.Unanswered(), t.Total.Excused
	return load.Milliseconds(load.WorstP99(t.Seconds)), nil
}

// killLeaders kills whichever member leads every 4 s, and starts it again at once.
func (r *rig) killLeaders(ctx context.Context) error {
	kills := sized(r, 15, 4)
	r.report["leaders_killed"] = kills
	for range kills {
		leader, err := r.leader(ctx)
		if err != nil {
			return err
		}
		next := time.Now().Add(4 * time.Second)
		leader.Kill()
		if err := cmp.Or(leader.Start(), sleep(ctx, time.Until(next))); err != nil {
			return err
		}
	}
	return r.index.cluster.WaitReady(ctx)
}

// leader waits until a member of the catalog leads.
func (r *rig) leader(ctx context.Context) (*local.Process, error) {
	for {
		for _, member := range r.index.cluster.Role(auth.Catalog) {
			// A member that is still starting does not answer.
			if s, err := scrapeAll(ctx, []*local.Process{member}); err == nil && s[0].values["hushdex_catalog_leading"] == 1 {
				return member, nil
			}
		}
		if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return nil, fmt.Errorf("wait for a leader: %w", err)
		}
	}
}

// noCatalog takes the catalog away three times: during the largest advertisement of new hashes,
// a change of address of a provider with a 64th of all hashes, and the removal of those.
func noCatalog(ctx context.Context, r *rig) (float64, error) {
	// A round holds about a 2,048th of the full index. A quick one is so small that a round would touch a quarter of its buckets.
	c := synth.Config{Burst: sized(r, 1_000_000, max(r.Hashes/2048, 1)), Huge: max(r.Hashes/64, 1), HugeMoves: true}
	if err := r.startOwn(ctx, c); err != nil {
		return 0, err
	}
	w := r.world
	if err := r.load(ctx, w.Huge); err != nil {
		return 0, err
	}
	rate, err := r.heldRate(ctx)
	if err != nil {
		return 0, err
	}
	percent, err := r.withoutCatalog(ctx, "additions", w.Burst, w.Burst, rate/2)
	if err == nil {
		_, err = r.withoutCatalog(ctx, "change_of_address", w.HugeMove, w.Huge, rate/2)
	}
	if err == nil {
		_, err = r.withoutCatalog(ctx, "removal", w.HugeRemoval, w.Huge, rate/2)
	}
	return percent, err
}

// withoutCatalog returns the percent of lookups that are not answered in time once the catalog has
// died during a change, which bears on the hashes of touches.
func (r *rig) withoutCatalog(ctx context.Context, name string, change, touches synth.Script, rate float64) (float64, error) {
	if err := r.warm(ctx, rate); err != nil {
		return 0, err
	}
	// The stream's rounds would be held open in place of this one.
	if err := errors.Join(r.endStream(ctx), r.chains.Prepare(ctx, change)); err != nil {
		return 0, err
	}
	if err := r.killCatalogDuring(ctx, change); err != nil {
		return 0, err
	}
	outage := r.lookUp(ctx, r.reader, load.Plan{Rate: rate, Duration: r.lasting(time.Minute, 12*time.Second)}, synth.MixOptions{})
	changed := touches[0].Entries[0]
	touched := r.lookUp(ctx, r.reader, load.Plan{Rate: 200, Duration: time.Second / 2},
		synth.MixOptions{OneKey: 1, Key: changed.First, Spread: uint64(changed.End - changed.First)})
	missed := 100 * (1 - float64(outage.Total.Timely)/float64(outage.Total.Offered))
	r.report[name] = map[string]any{
		"percent": round(missed), "lookups": outage, "changed_hashes": touches.Hashes(),
		// If none of these is refused, the nodes had nothing in doubt and the kill missed the round.
		"changed_hashes_refused_percent": round(100 * float64(touched.Total.Unanswered()) / float64(touched.Total.Offered)),
	}
	r.Log.Info("ran without the catalog", "during", name, "missed_percent", round(missed))
	return missed, cmp.Or(outage.FirstWrong, touched.FirstWrong, r.watched(ctx, func(ctx context.Context) error {
		return cmp.Or(revive(ctx, r.index.cluster.Role(auth.Catalog)), r.index.cluster.WaitReady(ctx), r.chains.Wait(ctx, change))
	}))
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
	err = cmp.Or(err, sleep(ctx, 500*time.Millisecond))
	for _, member := range r.index.cluster.Role(auth.Catalog) {
		if member != leader {
			member.Kill()
		}
	}
	straggler.Thaw()
	defer leader.Kill()
	return cmp.Or(err, sleep(ctx, 500*time.Millisecond))
}
