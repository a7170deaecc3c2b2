package refetch

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// Sources returns the publishers that may have a provider's entries. Some may repeat.
func Sources(s *rows.State, id peer.ID) []peer.ID {
	return append(policy.EverSpeakers(s, id), cmp.Or(s.Provider(id).Publisher, id))
}

// Served returns those sources that are followed, and have served a head.
func Served(s *rows.State, id peer.ID) []peer.ID {
	return slices.DeleteFunc(Sources(s, id), func(publisher peer.ID) bool { return !s.Followed(publisher) || !s.Chain(publisher).Known() })
}

// KeepSource has a publisher asked for a provider's entries, although it has lost its permission.
func KeepSource(x *rows.Tx, publisher, id peer.ID) {
	x.Set(rows.Key(rows.FormerSpace, string(publisher), string(id)))
}

// Debtors returns, in order, the providers whose entries a publisher may be able to give again. A denied provider's stay out until it is
// allowed.
func Debtors(s *rows.State, publisher peer.ID) (debtors []wire.Debtor) {
	providers := policy.SpokenFor(s, publisher)
	s.Scan(rows.Key(rows.FormerSpace, string(publisher)), "", func(id string, _ []byte) bool {
		providers = append(providers, peer.ID(id))
		return true
	})
	slices.Sort(providers)
	for _, id := range slices.Compact(providers) {
		if r := &s.Provider(id).Refetch; (r.Pending() || r.Wants()) && s.Policy(id).Standing != operator.Denied {
			excusable := r.Pending() && excusable(s, publisher, id) && (r.Absence == rows.Returned || !slices.Contains(r.Lacking, publisher))
			debtors = append(debtors, wire.Debtor{
				Provider: id, Preparing: r.Stage != rows.NoStage || r.Deleted(), Deleted: r.Deleted(), Optional: !r.Pending(), Excusable: excusable,
			})
		}
	}
	return debtors
}
