// Package crowding finds providers that put too many entries in one bucket, which would burden every reader of that bucket. It has
// four measures: counts by region (spread.go), close keys in one step (density.go), a secret sample of all keys (sample.go), and a
// finer sample for small contexts (copies.go).
package crowding

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Admit counts a run that a context gets, and refuses it if its provider crowds a bucket.
// Entries that are fetched again were admitted before, so they are only counted.
func Admit(x *rows.Tx, p *rows.Provider, c *rows.Context, op *wire.Op, run index.Run) *wire.Refusal {
	r := x.Rules()
	found := rows.Local[findings](x.State)
	if found.shared == (sampler{}) {
		found.shared = samplerFor(x, rows.SampleSpace, &rows.Context{}, 0)
	}
	spread(&p.ProviderCrowding, run, c, r, found.shared)
	if op.Action != wire.Refetch {
		if crowdedBy(&p.ProviderCrowding, run, r) {
			return wire.Refuse(wire.OverLimit, "its hashes were chosen to crowd a bucket: %d second hashes lie over %d times closer together than the rest", r.DenseKeys, r.DenseFactor)
		}
		// The step that passes the quota is applied, so that the finding is kept.
		if refusal := checkDensest(&x.ProviderBefore(op.Ad.Provider).Sampled, policy.Quota(x, op.Ad.Provider)); refusal != nil {
			return refusal
		}
	}
	sample(x, p, c, op.Ad.ContextID, run)
	return nil
}

// Removed takes a context that is being removed out of its provider's counts.
func Removed(x *rows.Tx, p *rows.Provider, c *rows.Context) {
	EndGeneration(x, p, c)
	level(&p.ProviderCrowding, c)
	p.Sampled.Samples -= c.Samples
	p.Copies.Samples -= min(c.CopySamples, p.Copies.Samples)
}

// Recount forgets a context's samples, since its entries are to be sent again.
func Recount(p *rows.Provider, c *rows.Context) {
	p.Sampled.Samples -= min(c.Samples, p.Sampled.Samples)
	p.Copies.Samples -= min(c.CopySamples, p.Copies.Samples)
	c.Recounted = c.Recounted || c.Samples+c.CopySamples > 0
	c.Samples, c.CopySamples, c.Peaks = 0, 0, nil
}

// findings is what a step has sampled. The table does not show that yet.
type findings struct {
	// copySamples holds the places that it has added to CopySampleSpace.
	copySamples rows.Map[index.ProviderNumber, []uint64]
	// shared has the secret that all contexts share.
	shared sampler
	// checkedBucket is whether it has called bucketIsFull.
	checkedBucket bool
}

// Forget starts the counts afresh that tell whether a provider crowds the key space.
func Forget(x *rows.Tx, p *rows.Provider) {
	x.DeleteAll(rows.Key(rows.SampleSpace, rows.Ordered(p.Number)))
	x.DeleteAll(rows.Key(rows.CopySampleSpace, rows.Ordered(p.Number)))
	x.DeleteAll(rows.Key(rows.SampledSpace, rows.Ordered(p.Number)))
	p.Spread, p.Levelled, p.Crowding, p.Recent, p.Sampled.Densest, p.Copies.Crowded = nil, 0, 0, nil, 0, nil
	p.Shared = nil
}
