// Package policy keeps what the operator has decided about each provider: whether it is allowed, which publishers have permission to
// speak for it, and its quota. It also keeps the past operator commands.
package policy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/seal"
)

// Standing returns a peer's standing. A rebuild ignores that its own providers are denied, since the operator may want the old content hidden
// meanwhile.
func Standing(s *rows.State, id peer.ID) operator.Standing {
	if standing := s.Policy(id).Standing; standing != operator.Denied || !s.Rebuild.Names(id) {
		return standing
	}
	return operator.Allowed
}

func barOf(s *rows.State, id peer.ID, open bool) wire.Bar {
	switch standing := Standing(s, id); {
	case standing == operator.Denied:
		return wire.BarDenied
	case standing == operator.Unlisted && !open:
		return wire.BarUnlisted
	}
	return wire.NoBar
}

func explain(bar wire.Bar, id peer.ID) string {
	switch bar {
	case wire.BarDenied:
		return fmt.Sprintf("%s is denied by the operator", id)
	case wire.BarUnlisted:
		return fmt.Sprintf("%s is not on this index's allow list", id)
	}
	return ""
}

// Bars returns why a peer is not ingested, or "".
func Bars(s *rows.State, id peer.ID, open bool) string { return explain(barOf(s, id, open), id) }

// ChainBar returns what keeps a publisher's chain from being followed.
func ChainBar(s *rows.State, publisher peer.ID, open bool) wire.Bar {
	bar := barOf(s, publisher, open)
	if bar == wire.BarUnlisted && slices.ContainsFunc(SpokenFor(s, publisher), func(id peer.ID) bool { return Standing(s, id) == operator.Allowed }) {
		return wire.NoBar
	}
	return bar
}

// Barred returns that in words, or "".
func Barred(s *rows.State, publisher peer.ID, open bool) string {
	return explain(ChainBar(s, publisher, open), publisher)
}

// QuotaUnder returns a provider's quota, with the defaults of g for what its policy leaves unset.
func QuotaUnder(s *rows.State, provider peer.ID, g rows.Globals) operator.Quota {
	return s.Policy(provider).Quota.Or(g.Quota).Or(s.Rules().Quota)
}

// Quota returns the quota that holds for a provider in this step.
func Quota(x *rows.Tx, provider peer.ID) operator.Quota {
	return QuotaUnder(x.State, provider, x.Global)
}

// SkipsMissing reports whether a chain may go on without entries that are missing. It takes the provider's setting, or else the publisher's, or else that for all.
func SkipsMissing(s *rows.State, publisher, provider peer.ID) bool {
	return cmp.Or(s.Policy(provider).OnMissing, s.Policy(publisher).OnMissing, s.Globals().OnMissing) == operator.MissingIsSkipped
}

// Denied returns those of some extended providers that the operator has denied.
func Denied(s *rows.State, extended []seal.Extended) (ids []peer.ID) {
	for _, e := range extended {
		if s.Policy(e.ID).Standing == operator.Denied {
			ids = append(ids, e.ID)
		}
	}
	return ids
}
