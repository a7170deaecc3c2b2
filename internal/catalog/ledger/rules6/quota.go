package rules6

import (
	"cmp"

	"github.com/libp2p/go-libp2p/core/peer"
)

// A Quota bounds one provider. A field that is 0 takes its default.
type Quota struct {
	// Hashes bounds the hashes sent for live contexts. The ledger sees no hash,
	// so one that is sent again under a new entries link counts again.
	Hashes   uint64
	Contexts uint64
	// Crowding bounds the entries that a provider may put in one 256th of the
	// key space, beyond twice the even share. Twice as many stop it if they lie in one bucket.
	Crowding uint64
	// Ads bounds the advertisements in the peer's own chain, but for those whose record the catalog has dropped again.
	Ads uint64
}

// DefaultQuota goes into the rules that this program proposes. It must not stop the
// largest honest provider for many years. Take one with a quarter of a network:
// 30 billion entries in 10 million contexts, and each week 10 billion more hashes,
// mostly repeats, in 100,000 advertisements. It
// reaches none of these in 18 years. One that advertises each upload may have 100 million
// contexts, renew each nine times, and remove and add others without end. Honest second hashes never crowd, except for
// popular blocks in many contexts, which count for less: see RuleSet.SharedFrom.
var DefaultQuota = Quota{Hashes: 10_000_000_000_000, Contexts: 200_000_000, Crowding: 40_000, Ads: 1_000_000_000}

func (q *Quota) code(c *coder) {
	number(c, &q.Hashes)
	number(c, &q.Contexts)
	number(c, &q.Crowding)
	number(c, &q.Ads)
}

// or fills the unset fields of q from other.
func (q Quota) or(other Quota) Quota {
	return Quota{
		cmp.Or(q.Hashes, other.Hashes), cmp.Or(q.Contexts, other.Contexts), cmp.Or(q.Crowding, other.Crowding), cmp.Or(q.Ads, other.Ads),
	}
}

func (s *state) quotaUnder(provider peer.ID, g globals) Quota {
	return s.policy(provider).Quota.or(g.Quota).or(s.rules().Quota)
}

func (x *tx) quota(provider peer.ID) Quota { return x.quotaUnder(provider, x.global) }

// usage is what a provider's quota bounds.
type usage struct {
	Hashes, Contexts, ExtendedBytes uint64
	// Crowding is how far the fullest region is past twice the even share.
	Crowding uint64
	// Spread counts recent entries by region, or is empty.
	Spread []uint32
	// Levelled counts the entries that removals have taken off Spread, or that Shared has kept out of it. They still count toward the even share.
	Levelled uint64
	// Shared is by region.
	Shared []sharedKeys
}

func (u *usage) code(c *coder) {
	number(c, &u.Hashes)
	number(c, &u.Contexts)
	number(c, &u.ExtendedBytes)
	number(c, &u.Crowding)
	list(c, &u.Spread, number)
	if c.has(fourthEncoding) {
		number(c, &u.Levelled)
	}
	if c.has(sixthEncoding) {
		list(c, &u.Shared, record)
	}
}

func (u *usage) release(c *contextRecord) {
	if c.life() != 0 {
		u.Contexts--
	}
	u.Hashes -= c.Hashes
	u.ExtendedBytes -= c.Extension.size()
}

// check refuses whatever has grown since before and is past its limit. A
// provider that is over its quota can still remove, and update what it has.
func (u *usage) check(before usage, q Quota, r *RuleSet) *Refusal {
	for _, limit := range [...]struct {
		before, now, most uint64
		name              string
	}{
		{before.Hashes, u.Hashes, q.Hashes, "hashes"},
		{before.Contexts, u.Contexts, q.Contexts, "contexts"},
		{before.Crowding, u.Crowding, q.Crowding, "entries crowded into one part of the key space"},
		{before.ExtendedBytes, u.ExtendedBytes, r.ExtendedBytes, "bytes of contextual extended providers"},
	} {
		if limit.now > limit.before && limit.now > limit.most {
			return refuse(OverLimit, "the provider would pass its quota of %d %s", limit.most, limit.name)
		}
	}
	return nil
}
