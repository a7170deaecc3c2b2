package view

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// providerShortfall compares a provider's entries with those that it had in the backup.
func providerShortfall(s *rows.State, id peer.ID) *wire.Shortfall {
	p := s.Provider(id)
	f := &wire.Shortfall{Peer: id, At: max(p.Refetch.WholeAt, p.SwappedAt)}
	switch {
	case p.Hidden:
	case p.Erased && (s.Policy(id).Standing == operator.Denied || !slices.ContainsFunc(policy.Speakers(s, id), s.Followed)): // as good as hidden
	case p.Erased || rebuild.Of(s, id) != nil && rebuild.Of(s, id).Converted:
		f.Reason = "it is being rebuilt: " + rebuild.Status(s, id, 0).Reason
	case p.Refetch.Emptied():
		f.Reason = "its entries are not back"
	case p.Refetch.Owed > 0:
		f.Reason = fmt.Sprintf("the entries of %d of its advertisements are not back", p.Refetch.Owed)
		if problem := refetchProblem(s, id); problem.State != "" {
			f.Reason += ": " + problem.Reason
		}
	case p.Refetch.Gate == rows.HeldForChains:
		f.Reason = recovery.ShortOf(s, id).Reason
	case slices.ContainsFunc(refetch.Served(s, id), func(publisher peer.ID) bool { return refetch.AwaitsPayments(s, publisher, id) }):
		f.Reason = fmt.Sprintf("the entries of %d of its advertisements are postponed, may have come after the backup, and have yet to be asked for", p.Postponed)
	}
	return f
}

// chainShortfall tells whether a chain has caught up with what it advertised after the backup.
func chainShortfall(s *rows.State, publisher peer.ID) *wire.Shortfall {
	ch := s.Chain(publisher)
	f := &wire.Shortfall{Peer: publisher, At: max(ch.Drained, ch.ListClosedAt)}
	switch u := ch.CatchUp; {
	case !recovery.ShowsAny(s, publisher):
	case recovery.Behind(s, publisher):
		f.Reason = "its chain has not been read to its head"
	case recovery.Unreached(s, publisher).Defined() && (ch.Presence < wire.Silent || !history.Passed(s, u.Expected, publisher)):
		f.Reason = fmt.Sprintf("its chain had reached %s, and has not again", recovery.Unreached(s, publisher))
	default:
		f.Reason = u.Doubted()
		return f
	}
	if problem := (&wire.Publisher{Chain: *ch, Lists: lists.AllOpened(s, publisher)}).Problem(); f.Reason != "" && problem.State != "" {
		f.Reason += ": " + problem.Reason
	}
	return f
}

// listUnheard adds the peers that the policy for id allows and of which no chain is known. They may have begun after the backup.
// It also adds its revoked publishers whose chains fall short, and count for no other provider.
func listUnheard(s *rows.State, p *wire.Page, id peer.ID) {
	const reason = "no chain of it is known, so what it advertised after the backup would be missing"
	own, known := s.Policy(id), func(publisher peer.ID) bool { return s.Chain(publisher).Known() }
	if own.Standing == operator.Denied {
		return
	}
	if own.Standing == operator.Allowed && !slices.ContainsFunc(policy.EverSpeakers(s, id), known) {
		p.Add(&wire.Shortfall{Peer: id, Reason: "it is allowed, and " + reason})
	}
	for _, publisher := range own.Revoked {
		if ad := recovery.Unreached(s, publisher); ad.Defined() && !recovery.ShowsAny(s, publisher) {
			p.Add(&wire.Shortfall{Peer: publisher, Reason: fmt.Sprintf("it published for %s, and its chain had reached %s, and has not again", id, ad)})
		}
	}
	for _, publisher := range own.Publishers {
		if !known(publisher) && publisher != s.Provider(id).Signer && s.Policy(publisher).Standing != operator.Denied {
			p.Add(&wire.Shortfall{Peer: publisher, Reason: fmt.Sprintf("it may publish for %s, and %s", id, reason)})
		}
	}
}
