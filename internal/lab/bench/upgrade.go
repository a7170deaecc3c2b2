package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// upgrade loads a cluster of an earlier release, and restarts each process with the new program, in the order that the manual gives.
func upgrade(ctx context.Context, r *rig) (float64, error) {
	if r.OldBinary == "" || r.Dir != "" {
		return 0, errors.New("give --old-binary, the hushdex of the release to start from, and no --dir, since an upgraded cluster cannot go back")
	}
	r.redial = true // A front that stops must close the apps' idle connections.
	r.prepare = func(p *local.Process) error {
		p.SetBinary(r.OldBinary)
		return nil
	}
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	var phases []phase
	var before synth.Stats
	var began time.Time
	for _, role := range []auth.Role{auth.Catalog, auth.Node, local.Front, auth.Ingest} {
		for _, p := range r.index.cluster.Role(role) {
			phases = append(phases, phase{p.Name, func(ctx context.Context) error {
				if began.IsZero() {
					before, began = r.chains.Stats(), time.Now()
				}
				p.SetBinary(r.index.binary)
				return restart(ctx, []*local.Process{p}, (*local.Process).Stop)
			}})
		}
	}
	phases = append(phases, phase{"rise", func(ctx context.Context) error {
		err := cmp.Or(r.awaitRise(ctx), r.catchUp(ctx))
		r.note("seconds", time.Since(began).Seconds())
		r.note("acknowledge_max_seconds", r.chains.Stats().Since(before).Delay(1).Seconds())
		return err
	}})
	t, _, err := r.inPhases(ctx, sized(r, 5*time.Second, 2*time.Second), nearRecent, phases)
	if err != nil {
		return 0, err
	}
	r.report["worst_window_p99_ms"] = load.Milliseconds(load.WorstP99(t.Windows))
	return float64(t.Total.Unanswered()), r.sample(ctx)
}

// awaitRise returns once the cluster version is that of the leader's program.
func (r *rig) awaitRise(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stalled)
	defer cancel()
	for {
		leader, err := r.leader(ctx)
		if err != nil {
			return err
		}
		s, err := scrapeAll(ctx, []*local.Process{leader})
		if err != nil || s[0].values["hushdex_catalog_rules_version"] >= s[0].values["hushdex_program_version"] {
			return err
		}
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("wait for the cluster version to rise: %w", err)
		}
	}
}
