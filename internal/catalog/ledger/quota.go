package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func (s *state) quotaUnder(provider peer.ID, g globals) wire.Quota {
	return s.policy(provider).Quota.Or(g.Quota).Or(s.rules().Quota)
}

func (x *tx) quota(provider peer.ID) wire.Quota { return x.quotaUnder(provider, x.global) }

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

func (u *usage) Code(c *coding.Coder) {
	coding.Number(c, &u.Hashes)
	coding.Number(c, &u.Contexts)
	coding.Number(c, &u.ExtendedBytes)
	coding.Number(c, &u.Crowding)
	coding.List(c, &u.Spread, coding.Number)
	if c.Has(coding.Fourth) {
		coding.Number(c, &u.Levelled)
	}
	if c.Has(coding.Sixth) {
		coding.List(c, &u.Shared, coding.Record)
	}
}

func (u *usage) release(c *contextRecord) {
	if c.life() != 0 {
		u.Contexts--
	}
	u.Hashes -= c.Hashes
	u.ExtendedBytes -= c.Extension.Size()
}

// check refuses whatever has grown since before and is past its limit. A
// provider that is over its quota can still remove, and update what it has.
func (u *usage) check(before usage, q wire.Quota, r *wire.RuleSet) *wire.Refusal {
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
			return wire.Refuse(wire.OverLimit, "the provider would pass its quota of %d %s", limit.most, limit.name)
		}
	}
	return nil
}
