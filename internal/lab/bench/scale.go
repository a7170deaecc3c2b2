package bench

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// The data and the lookups are the same at every size of cluster, so that only the cost of its size varies.
const (
	scaleHashes   = 1_000_000
	scaleContexts = 1000
	scaleRate     = 5000
)

// scale measures what it costs to keep many nodes in step, and then kills a zone.
func scale(ctx context.Context, r *rig) (seconds float64, err error) {
	r.Hashes, r.report["hashes"], r.oneThread = scaleHashes, scaleHashes, true
	r.Contexts = scaleContexts
	if err := r.start(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	if err := r.load(ctx, r.world.Base); err != nil {
		return 0, err
	}
	// The first run opens the connections, and does not count.
	if _, err := r.run(ctx, load.Plan{Rate: scaleRate, Duration: 5 * time.Second}, synth.MixOptions{}, nil); err != nil {
		return 0, err
	}
	plan, processes := load.Plan{Rate: scaleRate, Duration: r.length()}, r.index.cluster.Processes
	before, err := scrapeAll(ctx, processes)
	if err != nil {
		return 0, err
	}
	acks := r.chains.Stats()
	defer r.profile(ctx, plan.Duration)()
	t, err := r.run(ctx, plan, synth.MixOptions{}, nil)
	if err != nil {
		return 0, err
	}
	seconds = r.chains.Stats().Since(acks).Delay(0.99).Seconds()
	r.note("acknowledge_p50_seconds", r.chains.Stats().Since(acks).Delay(0.5).Seconds())
	after, err := scrapeAll(ctx, processes)
	if err != nil {
		return 0, err
	}
	var leader *local.Process
	var asked, read, forwarded, connections float64
	for i, p := range processes {
		grew := func(name string) float64 { return after[i].values[name] - before[i].values[name] }
		asked, read = asked+grew("hushdex_lookups_asked_total"), read+grew("hushdex_lookups_read_total")
		if p.Role == auth.Node {
			forwarded, connections = forwarded+grew("hushdex_lookups_forwarded_total"), connections+after[i].values["hushdex_mesh_connections"]
		}
		if after[i].values["hushdex_catalog_leading"] == 1 {
			leader = p
			r.note("leader_cores", t.used.usage[p.PID()].CPU.Seconds()/t.used.elapsed.Seconds())
			r.note("leader_messages_per_second", grew("hushdex_mesh_messages_total")/after[i].at.Sub(before[i].at).Seconds())
		}
	}
	r.note("asked_share", asked/read)
	r.note("forwarded_share", forwarded/read)
	r.note("connections_per_node", connections/float64(r.Nodes))
	if err := r.describe(t); err != nil {
		return 0, err
	}
	if leader == nil {
		return 0, errors.New("the catalog has no leader")
	}
	return seconds, r.loseZone(ctx, plan, leader)
}

// loseZone kills a third of the nodes and the catalog's leader, two seconds into a run.
func (r *rig) loseZone(ctx context.Context, plan load.Plan, leader *local.Process) error {
	cluster, acks := r.index.cluster, r.chains.Stats()
	zone := cluster.Role(auth.Node)[0].Zone
	t, err := r.run(ctx, load.Plan{Rate: plan.Rate, Duration: 10 * plan.Duration}, nearRecent, func(ctx context.Context) error {
		if err := sleep(ctx, 2*time.Second); err != nil {
			return err
		}
		var killing sync.WaitGroup
		killing.Go(leader.Kill)
		for _, node := range cluster.Role(auth.Node) {
			if node.Zone == zone {
				killing.Go(node.Kill)
			}
		}
		killing.Wait()
		return sleep(ctx, plan.Duration)
	})
	if err != nil {
		return err
	}
	lost := map[string]any{
		"lookups": t.Result, "longest_acknowledgement_seconds": round(r.chains.Stats().Since(acks).Delay(1).Seconds()),
	}
	if t.FirstRefusal != nil {
		lost["first_refusal"] = t.FirstRefusal.Error()
	}
	r.report["zone_lost"] = lost
	return nil
}

// A scrape is one process's counters and gauges, each summed over its labels.
type scrape struct {
	at     time.Time
	values map[string]float64
}

func scrapeAll(ctx context.Context, processes []*local.Process) ([]scrape, error) {
	scrapes := make([]scrape, len(processes))
	for i, p := range processes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/metrics", nil)
		if err != nil {
			return nil, err
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		response.Body.Close()
		if err != nil {
			return nil, err
		}
		scrapes[i] = scrape{time.Now(), map[string]float64{}}
		for name, family := range families {
			for _, m := range family.GetMetric() {
				scrapes[i].values[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return scrapes, nil
}
