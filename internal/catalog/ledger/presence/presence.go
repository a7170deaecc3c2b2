// Package presence decides whether a provider is shown, hidden or deleted, from its policy and its publishers' silence.
package presence

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Review hides or shows a provider, by its policy and the most present of its publishers.
func Review(x *rows.Tx, id peer.ID) { ReviewAfter(x, id, false) }

// ReviewAfter is Review after a command. If the provider was denied before, that is why it was hidden.
func ReviewAfter(x *rows.Tx, id peer.ID, wasDenied bool) {
	if x.Provider(id).Number == 0 {
		if x.Policy(id).Standing == operator.Denied { // A rebuild may just have left it empty.
			content.DropRetired(x, id)
		}
		return
	}
	p, best := x.EditProvider(id), presenceOf(x.State, id)
	if best == wire.Present && p.Refetch.Deleted() {
		refetch.WelcomeBack(x, id)
	}
	silent := best == wire.Silent || best != wire.Present && p.Hidden && !wasDenied && x.Under(version.Eighth) && revokedIsSilent(x.State, id)
	content.SetHidden(p, silent || p.Refetch.Deleted() || x.Policy(id).Standing == operator.Denied)
	if p.Hidden {
		recovery.HoldBack(x, id)
	}
}

// ReviewSpokenFor is Review for each provider of a publisher.
func ReviewSpokenFor(x *rows.Tx, publisher peer.ID) {
	for _, id := range policy.SpokenFor(x.State, publisher) {
		Review(x, id)
	}
}

// revokedIsSilent reports whether a provider may be hidden for the silence of a publisher that it no longer has. Revoking that is no sign of life.
func revokedIsSilent(s *rows.State, id peer.ID) bool {
	return slices.ContainsFunc(s.Policy(id).Revoked, func(publisher peer.ID) bool { return s.Chain(publisher).Presence >= wire.Silent })
}

// DeleteIfGone drops a provider's entries if all its publishers are Gone, and reports whether it did.
func DeleteIfGone(x *rows.Tx, id peer.ID) bool {
	p := x.Provider(id)
	gone := p.Number != 0 && !p.Refetch.Deleted() && presenceOf(x.State, id) == wire.Gone
	if gone {
		refetch.DeleteForSilence(x, id)
	}
	return gone
}

// presenceOf returns that of the most present of a provider's publishers.
func presenceOf(s *rows.State, id peer.ID) wire.Presence {
	best := wire.Unheard
	for _, publisher := range policy.Speakers(s, id) {
		if presence := s.Chain(publisher).Presence; presence != wire.Unheard && (best == wire.Unheard || presence < best) {
			best = presence
		}
	}
	return best
}

// Silent reports whether a provider that is stored and not denied has lost all the publishers that it had.
func Silent(s *rows.State, id peer.ID) bool {
	if p := s.Provider(id); p.Number == 0 || p.Refetch.Deleted() || s.Policy(id).Standing == operator.Denied {
		return false
	}
	heard := slices.DeleteFunc(policy.Speakers(s, id), func(publisher peer.ID) bool { return s.Chain(publisher).Presence == wire.Unheard })
	return len(heard) > 0 && !slices.ContainsFunc(heard, func(publisher peer.ID) bool { return s.Chain(publisher).Silence == 0 })
}
