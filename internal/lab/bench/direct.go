package bench

import (
	"cmp"
	"context"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
)

// directRate gives each of 32 gateways 16 lookups a second for each of 48 nodes, so nearly all travel alone.
const directRate = 24_000

// lookupDirect returns the cost of the first of its parts.
func lookupDirect(ctx context.Context, r *rig) (value float64, err error) {
	parts, err := r.chosen("cached", "cold")
	if err != nil {
		return 0, err
	}
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	r.Rate = cmp.Or(r.Rate, directRate)
	cached := map[string]float64{"cached": 1, "cold": coldShare}
	if r.Cached < 1 {
		cached["cold"] = r.Cached
	}
	for _, part := range parts {
		r.Cached = cached[part]
		if err := r.section(part, func() error {
			cost, err := r.costOfALookup(ctx)
			value = cmp.Or(value, cost)
			return err
		}); err != nil {
			return 0, err
		}
	}
	return value, nil
}

// costOfALookup returns the µs of CPU that a lookup adds to the nodes and the lab, over what they use during the stream alone.
func (r *rig) costOfALookup(ctx context.Context) (float64, error) {
	// The 1,536 pairs connect at a low rate, since a client may answer a slow handshake with another.
	if err := cmp.Or(r.warm(ctx, r.Rate/16), r.warm(ctx, r.Rate/2)); err != nil {
		return 0, err
	}
	t, err := r.best(ctx, synth.MixOptions{}, 0)
	if err != nil {
		return 0, err
	}
	idle, err := r.run(ctx, load.Plan{Rate: 1, Duration: r.length()}, synth.MixOptions{}, nil)
	if err != nil {
		return 0, err
	}
	cores := func(used reading) (nodes, lab float64) {
		return used.cpuByRole(used.elapsed.Seconds())[auth.Node], used.cores(used.generator.CPU)
	}
	nodes, lab := cores(t.used)
	idleNodes, idleLab := cores(idle.used)
	perCore := t.used.elapsed.Seconds() * 1e6 / float64(t.Total.Offered)
	node, client := (nodes-idleNodes)*perCore, (lab-idleLab)*perCore
	r.report["cores_without_lookups"] = map[string]float64{"node": idleNodes, "generator": idleLab}
	r.note("node_us", node)
	r.note("client_us", client)
	r.note("together_us", node+client)
	return node + client, nil
}
