package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	fullUploads, quickUploads = 20_000_000, 40_000
	// A load of uploads is measured in stretches, which are a million each at full size.
	fullStretches, quickStretches = 20, 4
)

// anyUploads asks only for uploads, old and new, removed or not.
var anyUploads = synth.MixOptions{Recent: 0.1, Uploads: 0.9}

// uploadCount returns how many uploads to load. It fails if the folder may have some already.
func (r *rig) uploadCount() (int, error) {
	if r.Dir != "" && local.Exists(r.Dir) {
		return 0, errors.New("this benchmark measures what uploads add to an index that has none: start from an empty folder")
	}
	return cmp.Or(r.Uploads, sized(r, fullUploads, quickUploads)), nil
}

// uploads loads them into an empty index: from many chains, and then a stretch more from one.
// It returns the cost of the first of its parts.
func uploads(ctx context.Context, r *rig) (value float64, err error) {
	parts, err := r.chosen("many", "one")
	if err != nil {
		return 0, err
	}
	n, err := r.uploadCount()
	if err != nil {
		return 0, err
	}
	stretches := sized(r, fullStretches, quickStretches)
	c := synth.Config{Uploads: n, Uploaders: synth.StandardUploaders, LoneUploads: max(n/stretches, 1)}
	if !slices.Contains(parts, "many") {
		c.Uploads, c.LoneUploads = 0, n
	}
	if err := r.start(ctx, c); err != nil {
		return 0, err
	}
	delete(r.report, "hashes") // of the base, which is not loaded
	for _, part := range parts {
		chains := r.world.Uploaders
		if part == "one" {
			chains = []*synth.Provider{r.world.LoneUploader}
		}
		if err := r.section(part, func() error {
			cost, err := r.costOfAnUpload(ctx, chains, stretches)
			value, stretches = cmp.Or(value, cost), 1
			return err
		}); err != nil {
			return 0, err
		}
	}
	return value, r.sampleOf(ctx, anyUploads)
}

// costOfAnUpload loads whole chains, and returns the µs of CPU that the servers use for an upload until they have settled.
// The changes and removals among the uploads are charged to them.
func (r *rig) costOfAnUpload(ctx context.Context, chains []*synth.Provider, stretches int) (float64, error) {
	length := chains[0].Len()
	among := func(advertisements int) float64 { return float64(len(chains) * synth.Uploads(advertisements)) }
	var costs []float64
	var seconds float64
	used, err := r.measure(func() error {
		for i := range stretches {
			from, to := length*i/stretches, length*(i+1)/stretches
			if i == stretches-1 {
				defer r.profile(ctx, r.length())()
			}
			stretch, err := r.measure(func() error { return r.loadUploads(ctx, chains, to) })
			if err != nil {
				return err
			}
			costs = append(costs, round(float64(stretch.total().CPU.Microseconds())/(among(to)-among(from))))
			seconds += stretch.elapsed.Seconds()
			r.Log.Info("loaded", "uploads", int(among(to)), "us_each", costs[i])
		}
		return r.settle(ctx, r.calm())
	})
	if err != nil {
		return 0, err
	}
	n := among(length)
	cost := float64(used.total().CPU.Microseconds()) / n
	r.report["chains"], r.report["uploads"], r.report["us_by_stretch"] = len(chains), int(n), costs
	r.report["us_by_role"] = used.cpuByRole(n / 1e6)
	r.note("us", cost)
	r.note("last_stretch_times_the_first", costs[stretches-1]/costs[0])
	r.note("uploads_per_second", n/seconds)
	r.note("generator_us", float64(used.generator.CPU.Microseconds())/n)
	r.note("bytes_written", float64(used.total().Written)/n)
	r.describeFetches(chains...)
	return cost, r.describeUse(used)
}

// loadUploads has the index ingest the first advertisements of each chain as fast as it can.
func (r *rig) loadUploads(ctx context.Context, chains []*synth.Provider, each int) error {
	if err := r.watched(ctx, func(ctx context.Context) error { return r.chains.LoadUploads(ctx, chains, each) }); err != nil {
		return fmt.Errorf("load uploads: %w", err)
	}
	return nil
}

// describeFetches reports how often the index has fetched each block of some uploaders' whole chains.
func (r *rig) describeFetches(chains ...*synth.Provider) {
	var ads, chunks, adsServed, chunksServed int64
	for _, p := range chains {
		a, c := r.chains.Served(p)
		ads, chunks, adsServed, chunksServed = ads+int64(p.Len()), chunks+int64(synth.Uploads(p.Len())), adsServed+a, chunksServed+c
	}
	r.note("fetches_per_advertisement", float64(adsServed)/float64(ads))
	r.note("fetches_per_chunk", float64(chunksServed)/float64(chunks))
}
