package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// A Shortfall is a reason why a reindexed cluster may answer otherwise than it did before.
type Shortfall struct {
	Peer peer.ID
	// Reason may quote a publisher. If it is empty, nothing of the peer is missing from position At on.
	Reason string
	At     index.Position
}

func (f *Shortfall) code(c *coder) {
	text(c, &f.Peer)
	text(c, &f.Reason)
	number(c, &f.At)
}

// providerShortfall compares a provider's entries with those that it had in the backup.
func (s *state) providerShortfall(id peer.ID) *Shortfall {
	p := s.provider(id)
	f := &Shortfall{Peer: id, At: max(p.Refill.WholeAt, p.SwappedAt)}
	switch {
	case p.Hidden:
	case p.Erased && (s.policy(id).Standing == Denied || !slices.ContainsFunc(s.speakers(id), s.followed)): // as good as hidden
	case p.Erased || s.rebuildOf(id) != nil && s.rebuildOf(id).Converted:
		f.Reason = "it is being rebuilt: " + s.rebuildStatus(id, 0).Reason
	case p.Refill.emptied():
		f.Reason = "its entries are not back"
	case p.Refill.Owed > 0:
		f.Reason = fmt.Sprintf("the entries of %d of its advertisements are not back", p.Refill.Owed)
		if problem := s.refillProblem(id); problem.State != "" {
			f.Reason += ": " + problem.Reason
		}
	case p.Refill.held():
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
	unread := ch.CatchUp.Behind || ch.CatchUp.Unheard && ch.known() || ch.restarting() || len(s.openLists(publisher)) > 0 || len(ch.Addrs) > 0 && (ch.Drained == 0 || !ch.known())
	return unread && ch.Presence != Silent && (barred == "" || ch.Waiting != barred)
}

// showsAny reports whether a publisher speaks for a provider that is not denied.
func (s *state) showsAny(publisher peer.ID) bool {
	return slices.ContainsFunc(s.spokenFor(publisher), func(id peer.ID) bool { return s.policy(id).Standing != Denied })
}

// chainShortfall tells whether a chain has caught up with what it advertised after the backup.
func (s *state) chainShortfall(publisher peer.ID) *Shortfall {
	ch := s.chain(publisher)
	f := &Shortfall{Peer: publisher, At: max(ch.Drained, ch.ListClosedAt)}
	switch u := ch.CatchUp; {
	case !s.showsAny(publisher):
	case s.behind(publisher):
		f.Reason = "its chain has not been read to its head"
	case s.unreached(publisher).Defined() && (ch.Presence < Silent || !s.passed(u.Expected, publisher)):
		f.Reason = fmt.Sprintf("its chain had reached %s, and has not again", s.unreached(publisher))
	default:
		f.Reason = u.Doubted()
		return f
	}
	if problem := (&Publisher{Chain: *ch, Lists: s.openLists(publisher)}).Problem(); f.Reason != "" && problem.State != "" {
		f.Reason += ": " + problem.Reason
	}
	return f
}

// listUnheard adds the peers that the policy for id allows and of which no chain is known. They may have begun after the backup.
// It also adds its revoked publishers whose chains fall short, and count for no other provider.
func (p *page) listUnheard(s *state, id peer.ID) {
	const reason = "no chain of it is known, so what it advertised after the backup would be missing"
	policy, known := s.policy(id), func(publisher peer.ID) bool { return s.chain(publisher).known() }
	if policy.Standing == Denied {
		return
	}
	if policy.Standing == Allowed && !slices.ContainsFunc(s.everSpeakers(id), known) {
		p.add(&Shortfall{Peer: id, Reason: "it is allowed, and " + reason})
	}
	for _, publisher := range policy.Revoked {
		if ad := s.unreached(publisher); ad.Defined() && !s.showsAny(publisher) {
			p.add(&Shortfall{Peer: publisher, Reason: fmt.Sprintf("it published for %s, and its chain had reached %s, and has not again", id, ad)})
		}
	}
	for _, publisher := range policy.Publishers {
		if !known(publisher) && publisher != s.provider(id).Signer && s.policy(publisher).Standing != Denied {
			p.add(&Shortfall{Peer: publisher, Reason: fmt.Sprintf("it may publish for %s, and %s", id, reason)})
		}
	}
}

// Shortfalls returns all that is known or feared to be missing since ForgetIngested, and a position by which the rest is back.
func (c Client) Shortfalls(ctx context.Context) (missing []Shortfall, through index.Position, err error) {
	// Chains come first: one that catches up meanwhile may cancel debts, but adds none.
	for _, kind := range []queryKind{unheardQuery, chainShortfallsQuery, providerShortfallsQuery} {
		found, err := ask[Shortfall](ctx, c, &query{Kind: kind})
		if err != nil {
			return nil, 0, err
		}
		for _, f := range found {
			if through = max(through, f.At); f.Reason != "" {
				missing = append(missing, f)
			}
		}
	}
	return missing, through, nil
}
