package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// cutZone has a member of the catalog, and no worker.
const cutZone = 2

// These are the round trips from the first zone to the second, the first to the third, and the second to the third.
var (
	farApart  = [3]time.Duration{80 * time.Millisecond, 120 * time.Millisecond, 150 * time.Millisecond}
	nearApart = [3]time.Duration{time.Millisecond, time.Millisecond, time.Millisecond}
)

// regions finds the held rate with no delay, and then moves the zones apart. It returns the worst window of any connected region.
func regions(ctx context.Context, r *rig) (value float64, err error) {
	r.quickly("apart", "cut")
	parts, err := r.chosen("apart", "cut", "near")
	if err != nil {
		return 0, err
	}
	if *r.Fronts != len(zoneNames) {
		return 0, errors.New("this benchmark has one front in each of three zones")
	}
	if err := host.TryDialler(); err != nil {
		return 0, err
	}
	network := new(zoneNetwork)
	defer func() {
		if r.index == nil {
			network.close()
		} else {
			r.index.undo = append(r.index.undo, network.close)
		}
	}()
	r.prepare = network.join
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	r.newReader = func() (load.Reader, error) { return r.newRegionReaders(network) }
	rate, err := r.heldRate(ctx)
	if err != nil {
		return 0, err
	}
	rate /= 2
	for _, part := range parts {
		if err := r.section(part, func() error {
			if network.separate(farApart); part == "near" {
				network.separate(nearApart)
				if err := r.keepToZones(ctx); err != nil {
					return err
				}
			}
			if err := r.warm(ctx, rate); err != nil {
				return err
			}
			if part == "near" {
				return r.describeLeaving(ctx, network, rate)
			}
			worst, err := r.inEachRegion(ctx, network, rate, part == "cut")
			if value = max(value, worst); err != nil || part == "cut" {
				return err
			}
			return r.describeLeaving(ctx, network, rate)
		}); err != nil {
			return 0, err
		}
	}
	return value, r.sample(ctx)
}

// keepToZones restarts the nodes and fronts in turn with --prefer-own-zone, if the build has that, and lets readers fetch the layout again.
func (r *rig) keepToZones(ctx context.Context) error {
	const flag, layoutAge = "--prefer-own-zone", 31 * time.Second
	if !local.HasFlag(ctx, r.index.binary, auth.Node, flag) {
		return nil
	}
	for _, p := range slices.Concat(r.index.cluster.Role(auth.Node), r.index.cluster.Role(local.Front)) {
		p.Stop()
		p.Argv = append(p.Argv, flag)
		if err := p.Start(); err != nil {
			return err
		}
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
	}
	select {
	case <-ctx.Done():
	case <-time.After(layoutAge):
	}
	return ctx.Err()
}

// inEachRegion has each region offer a third of a rate, and returns the worst p99 of a window, in ms.
// If one is cut off, that happens as the run begins, and its readers' answers are checked but not timed.
func (r *rig) inEachRegion(ctx context.Context, network *zoneNetwork, rate float64, cut bool) (worst float64, err error) {
	leader, err := r.leader(ctx)
	if err != nil {
		return 0, err
	}
	r.report["leader_zone"] = zoneNames[network.zoneOf(leader)]
	plan := load.Plan{Rate: rate / float64(len(zoneNames)), Duration: r.lasting(time.Minute, window/2)}
	resume, err := r.getReady(ctx, rate, plan.Duration)
	if err != nil {
		return 0, err
	}
	defer resume()
	defer r.profile(ctx, plan.Duration)()
	network.cut(cutZone, cut)
	defer network.cut(cutZone, false)
	var results [len(zoneNames)]*load.Result
	var samples []sample
	before, nodes := r.chains.Stats(), r.index.cluster.Role(auth.Node)
	counted, err := scrapeAll(ctx, nodes)
	if err != nil {
		return 0, err
	}
	used, err := r.measure(func() (err error) {
		samples, err = r.sampled(ctx, func(ctx context.Context) error {
			var asking sync.WaitGroup
			for zone, reader := range r.reader.(regionReaders) {
				asking.Go(func() { results[zone] = r.lookUp(ctx, reader, plan, nearRecent) })
			}
			asking.Wait()
			return ctx.Err()
		})
		return err
	})
	if err != nil {
		return 0, err
	}
	recounted, err := scrapeAll(ctx, nodes)
	if err != nil {
		return 0, err
	}
	for zone, result := range results {
		grew := func(metric string) (sum float64) {
			for i, p := range nodes {
				if network.zoneOf(p) == zone {
					sum += recounted[i].values[metric] - counted[i].values[metric]
				}
			}
			return sum
		}
		inDoubt := round(grew("hushdex_lookups_asked_total") / max(grew("hushdex_lookups_read_total"), 1))
		region := map[string]any{"lookups": result, "share_in_doubt": inDoubt, "cut_off": cut && zone == cutZone}
		if !cut || zone != cutZone {
			worst = max(worst, load.Milliseconds(load.WorstP99(result.Windows)))
			region["held"], region["slow_seconds"] = result.Held(1) == nil, explain(result, samples)
		}
		r.report[zoneNames[zone]], err = region, cmp.Or(err, result.FirstWrong)
	}
	r.report["stream_overdue"] = r.overdue()
	r.note("worst_window_p99_ms", worst)
	r.note("acknowledge_p99_seconds", r.delaysSince(before, r.world.Providers...).Delay(0.99).Seconds())
	return worst, cmp.Or(err, r.describeUse(used))
}

// describeLeaving has one region ask at a time, and reports the share of its lookups that other zones' servers took in or read.
func (r *rig) describeLeaving(ctx context.Context, network *zoneNetwork, rate float64) error {
	servers := slices.Concat(r.index.cluster.Role(auth.Node), r.index.cluster.Role(local.Front))
	shares := map[string]float64{}
	for zone, reader := range r.reader.(regionReaders) {
		before, beforeErr := scrapeAll(ctx, servers)
		result := r.lookUp(ctx, reader, load.Plan{Rate: rate / float64(len(zoneNames)), Duration: sized(r, window, time.Second)}, synth.MixOptions{})
		after, afterErr := scrapeAll(ctx, servers)
		if err := errors.Join(beforeErr, afterErr, result.FirstWrong); err != nil {
			return err
		}
		for _, metric := range []string{"hushdex_lookups_total", "hushdex_lookups_read_total"} {
			var elsewhere, all float64
			for i, p := range servers {
				grew := after[i].values[metric] - before[i].values[metric]
				if all += grew; network.zoneOf(p) != zone {
					elsewhere += grew
				}
			}
			shares[zoneNames[zone]] = max(shares[zoneNames[zone]], round(elsewhere/all))
		}
	}
	r.report["share_leaving_its_zone"] = shares
	return nil
}

// regionReaders has the gateways and apps of each zone. As a Reader, it gives each lookup to any of them.
type regionReaders []load.Reader

// newRegionReaders gives each zone's readers its front, or with Options.ToNodes its gateways its nodes. Apps know no other
// address, so they skip the proxy, which would take two more files for each.
func (r *rig) newRegionReaders(network *zoneNetwork) (load.Reader, error) {
	var readers regionReaders
	for zone, front := range r.index.cluster.Role(local.Front) {
		o, part := r.readerOptions(*r.AppShare), synth.Part{Index: zone, Count: len(zoneNames)}
		o.Gateways, o.Apps = max(part.Of(cmp.Or(r.Gateways, load.StandardGateways)), 1), max(part.Of(cmp.Or(r.Apps, load.StandardApps)), 1)
		o.Find, o.AppFind, o.From = []string{front.URL}, []string{network.directURL(front)}, readerAddress(zone)
		if r.ToNodes {
			o.Find = nil
			for _, node := range r.index.cluster.Role(auth.Node) {
				if node.Zone == front.Zone {
					o.Find = append(o.Find, node.URL)
				}
			}
		}
		reader, err := load.NewReader(o)
		if err != nil {
			readers.Close()
			return nil, err
		}
		readers = append(readers, reader)
	}
	return readers, nil
}

func (readers regionReaders) Ready(ctx context.Context) (err error) {
	for _, reader := range readers {
		err = errors.Join(err, reader.Ready(ctx))
	}
	return err
}

func (readers regionReaders) Find(hash []byte, done func(check.Answer, error)) {
	readers[rand.IntN(len(readers))].Find(hash, done)
}

func (readers regionReaders) Close() {
	for _, reader := range readers {
		reader.Close()
	}
}
