package ledger

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// providerShortfall compares a provider's entries with those that it had in the backup.
func (s *state) providerShortfall(id peer.ID) *wire.Shortfall {
	p := s.provider(id)
	f := &wire.Shortfall{Peer: id, At: max(p.Refill.WholeAt, p.SwappedAt)}
	switch {
	case p.Hidden:
	case p.Erased && (s.policy(id).Standing == wire.Denied || !slices.ContainsFunc(s.speakers(id), s.followed)): // as good as hidden
	case p.Erased || s.rebuildOf(id) != nil && s.rebuildOf(id).Converted:
		f.Reason = "it is being rebuilt: " + s.rebuildStatus(id, 0).Reason
	case p.Refill.emptied():
		f.Reason = "its entries are not back"
	case p.Refill.Owed > 0:
		f.Reason = fmt.Sprintf("the entries of %d of its advertisements are not back", p.Refill.Owed)
		if problem := s.refillProblem(id); problem.State != "" {
			f.Reason += ": " + problem.Reason
		}
	case p.Refill.Gate == heldForChains:
		f.Reason = s.shortOf(id).Reason
	case slices.ContainsFunc(s.served(id), func(publisher peer.ID) bool { return s.awaitsPayments(publisher, id) }):
		f.Reason = fmt.Sprintf("the entries of %d of its advertisements are postponed, may have come after the backup, and have yet to be asked for", p.Postponed)
	}
	return f
}

// behind reports whether a chain has yet to be read to its head, and would be: its workers do not find it barred, and it is not hidden for silence.
func (s *state) behind(publisher peer.ID) bool {
	ch, barred := s.chain(publisher), s.barred(publisher, false)
	// A restore by release 92966d8 leaves a chain nothing but the addresses that have served it.
	unread := ch.CatchUp.IsBehind() || ch.CatchUp.Phase == wire.MayBeBehind && ch.Known() || ch.Restarting() || len(s.openLists(publisher)) > 0 || len(ch.Addrs) > 0 && (ch.Drained == 0 || !ch.Known())
	return unread && ch.Presence != wire.Silent && (barred == "" || ch.Waiting != barred)
}

// showsAny reports whether a publisher speaks for a provider that is not denied.
func (s *state) showsAny(publisher peer.ID) bool {
	return slices.ContainsFunc(s.spokenFor(publisher), func(id peer.ID) bool { return s.policy(id).Standing != wire.Denied })
}

// chainShortfall tells whether a chain has caught up with what it advertised after the backup.
func (s *state) chainShortfall(publisher peer.ID) *wire.Shortfall {
	ch := s.chain(publisher)
	f := &wire.Shortfall{Peer: publisher, At: max(ch.Drained, ch.ListClosedAt)}
	switch u := ch.CatchUp; {
	case !s.showsAny(publisher):
	case s.behind(publisher):
		f.Reason = "its chain has not been read to its head"
	case s.unreached(publisher).Defined() && (ch.Presence < wire.Silent || !s.passed(u.Expected, publisher)):
		f.Reason = fmt.Sprintf("its chain had reached %s, and has not again", s.unreached(publisher))
	default:
		f.Reason = u.Doubted()
		return f
	}
	if problem := (&wire.Publisher{Chain: *ch, Lists: s.openLists(publisher)}).Problem(); f.Reason != "" && problem.State != "" {
		f.Reason += ": " + problem.Reason
	}
	return f
}

// listUnheard adds the peers that the policy for id allows and of which no chain is known. They may have begun after the backup.
// It also adds its revoked publishers whose chains fall short, and count for no other provider.
func listUnheard(s *state, p *wire.Page, id peer.ID) {
	const reason = "no chain of it is known, so what it advertised after the backup would be missing"
	policy, known := s.policy(id), func(publisher peer.ID) bool { return s.chain(publisher).Known() }
	if policy.Standing == wire.Denied {
		return
	}
	if policy.Standing == wire.Allowed && !slices.ContainsFunc(s.everSpeakers(id), known) {
		p.Add(&wire.Shortfall{Peer: id, Reason: "it is allowed, and " + reason})
	}
	for _, publisher := range policy.Revoked {
		if ad := s.unreached(publisher); ad.Defined() && !s.showsAny(publisher) {
			p.Add(&wire.Shortfall{Peer: publisher, Reason: fmt.Sprintf("it published for %s, and its chain had reached %s, and has not again", id, ad)})
		}
	}
	for _, publisher := range policy.Publishers {
		if !known(publisher) && publisher != s.provider(id).Signer && s.policy(publisher).Standing != wire.Denied {
			p.Add(&wire.Shortfall{Peer: publisher, Reason: fmt.Sprintf("it may publish for %s, and %s", id, reason)})
		}
	}
}
