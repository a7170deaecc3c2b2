package ledger

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// crowding_Admit counts a run that a context gets, and refuses it if its provider crowds a bucket.
// Entries that are fetched again were admitted before, so they are only counted.
func (x *tx) crowding_Admit(p *provider, c *contextRecord, op *wire.Op, run index.Run) *wire.Refusal {
	r := x.rules()
	p.spread(run, c, r, x.sampler(sampleSpace, &contextRecord{}, 0)) // All contexts share this secret.
	if op.Action != wire.Refetch {
		if p.crowdedBy(run, r) {
			return wire.Refuse(wire.OverLimit, "its hashes were chosen to crowd a bucket: %d second hashes lie over %d times closer together than the rest", r.DenseKeys, r.DenseFactor)
		}
		// The step that passes the quota is applied, so that the finding is kept.
		if refusal := x.providerBefore(op.Ad.Provider).Sampled.check(x.quota(op.Ad.Provider)); refusal != nil {
			return refusal
		}
	}
	x.sample(p, c, op.Ad.ContextID, run)
	return nil
}

// crowding_Removed takes a context that is being removed out of its provider's counts.
func crowding_Removed(p *provider, c *contextRecord) {
	p.level(c)
	p.Sampled.Samples -= c.Samples
	p.Copies.Samples -= min(c.CopySamples, p.Copies.Samples)
}

// crowding_Recount forgets a context's samples, since its entries are to be sent again.
func crowding_Recount(p *provider, c *contextRecord) {
	p.Sampled.Samples -= min(c.Samples, p.Sampled.Samples)
	p.Copies.Samples -= min(c.CopySamples, p.Copies.Samples)
	c.Samples, c.CopySamples, c.Peaks = 0, 0, nil
}

// findings is what a step has sampled. The table does not show that yet.
type findings struct {
	// copySamples holds the places that it has added to copySampleSpace.
	copySamples Map[index.ProviderNumber, []uint64]
	// checkedBucket is whether it has called bucketIsFull.
	checkedBucket bool
}
