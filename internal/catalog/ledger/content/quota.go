package content

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A usage is how much of its quota a provider has used.
type usage struct{ hashes, contexts, crowding, extendedBytes uint64 }

// UsageOf returns a provider's usage as it is now.
func UsageOf(p *rows.Provider) usage { return usage{p.Hashes, p.Contexts, p.Crowding, p.ExtendedBytes} }

// CheckQuota refuses whatever has grown since before and is past its limit. A
// provider that is over its quota can still remove, and update what it has.
func CheckQuota(x *rows.Tx, id peer.ID, before usage) *wire.Refusal {
	now, q := UsageOf(x.Provider(id)), policy.Quota(x, id)
	for _, limit := range [...]struct {
		before, now, most uint64
		name              string
	}{
		{before.hashes, now.hashes, q.Hashes, "hashes"},
		{before.contexts, now.contexts, q.Contexts, "contexts"},
		{before.crowding, now.crowding, q.Crowding, "entries crowded into one part of the key space"},
		{before.extendedBytes, now.extendedBytes, x.Rules().ExtendedBytes, "bytes of contextual extended providers"},
	} {
		if limit.now > limit.before && limit.now > limit.most {
			return wire.Refuse(wire.OverLimit, "the provider would pass its quota of %d %s", limit.most, limit.name)
		}
	}
	return nil
}
