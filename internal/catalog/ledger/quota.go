package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func (s *state) quotaUnder(provider peer.ID, g globals) wire.Quota {
	return s.policy(provider).Quota.Or(g.Quota).Or(s.rules().Quota)
}

func (x *tx) quota(provider peer.ID) wire.Quota { return x.quotaUnder(provider, x.global) }

// A usage is how much of its quota a provider has used.
type usage struct{ hashes, contexts, crowding, extendedBytes uint64 }

// usageOf returns a provider's usage as it is now.
func usageOf(p *provider) usage { return usage{p.Hashes, p.Contexts, p.Crowding, p.ExtendedBytes} }

// checkQuota refuses whatever has grown since before and is past its limit. A
// provider that is over its quota can still remove, and update what it has.
func (x *tx) checkQuota(id peer.ID, before usage) *wire.Refusal {
	now, q := usageOf(x.provider(id)), x.quota(id)
	for _, limit := range [...]struct {
		before, now, most uint64
		name              string
	}{
		{before.hashes, now.hashes, q.Hashes, "hashes"},
		{before.contexts, now.contexts, q.Contexts, "contexts"},
		{before.crowding, now.crowding, q.Crowding, "entries crowded into one part of the key space"},
		{before.extendedBytes, now.extendedBytes, x.rules().ExtendedBytes, "bytes of contextual extended providers"},
	} {
		if limit.now > limit.before && limit.now > limit.most {
			return wire.Refuse(wire.OverLimit, "the provider would pass its quota of %d %s", limit.most, limit.name)
		}
	}
	return nil
}
