package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/remote"
)

// maxCommands bounds the commands in flight.
const maxCommands = 64

// A Plan says which of a list's providers are imported, and why the others are not.
type Plan struct {
	Providers []Provider
	// Earlier are their earlier publishers, oldest first.
	Earlier []Provider
	// Denials are those that the other indexer blocks and the policy here says nothing of. An open index would take them unless they are denied.
	Denials []peer.ID
	// Grants are the permissions that Examine has found grounds for.
	Grants  []operator.Command
	LeftOut []Note
	// Doubts are about providers that are taken or left as they are, and that the operator should look at.
	Doubts []Note
	// missing are left out although the other indexer answers with them.
	missing []Note

	policies map[peer.ID]wire.Policy
	blocked  map[peer.ID]bool
	// unfollowed are the chains that have yet to be started.
	unfollowed []Provider
	// unread has why a publisher's chain has yet to show which permission it is to get. It was last tried at searchedAt.
	unread       map[link]error
	searchedAt   time.Time
	allowPrivate bool
	// passed holds the providers whose listed advertisement has been seen applied. The ledger may forget it later.
	passed map[peer.ID]bool
}

// A Note says something about one provider. Its text may come from outside.
type Note struct {
	Provider peer.ID
	Text     string
}

// NewPlan leaves out whom the operator has denied, whom the other indexer blocks and, unless inactive is set, whom it hides.
func NewPlan(ctx context.Context, c wire.Client, list []Provider, inactive bool) (*Plan, error) {
	plan := &Plan{blocked: map[peer.ID]bool{}, passed: map[peer.ID]bool{}, unread: map[link]error{}}
	if err := plan.readPolicies(ctx, c); err != nil {
		return nil, err
	}
	unsure := map[peer.ID]bool{}
	for _, p := range list {
		plan.blocked[p.ID] = plan.blocked[p.ID] || p.Blocked
		unsure[p.ID] = unsure[p.ID] || p.mayBeBlocked && plan.policies[p.ID].Standing != operator.Allowed
	}
	for _, p := range list {
		leaveOut := func(why string) { plan.LeftOut = append(plan.LeftOut, Note{p.ID, why}) }
		switch policy := plan.policies[p.ID]; {
		case p.Blocked && policy.Standing == operator.Allowed:
			plan.Doubts = append(plan.Doubts, Note{p.ID, "the other indexer blocks it, and it is allowed here already; `hushdex provider deny` ends that"})
		case p.Blocked && policy.Undecided():
			plan.Denials = append(plan.Denials, p.ID)
		case plan.ruledOut(p) != "":
			leaveOut(plan.ruledOut(p))
		case p.Inactive && !inactive:
			leaveOut("the other indexer lists it as inactive; --inactive takes it too")
		case unsure[p.ID] || unsure[p.Publisher]:
			plan.missing = append(plan.missing, Note{p.ID, "a cache has kept an earlier 404 for it or its publisher, which hides whether the other indexer blocks that; " +
				"import again once it has expired, or decide with `hushdex provider allow` or `deny`"})
		case plan.blocked[p.Publisher] && plan.policies[p.Publisher].Standing != operator.Allowed:
			plan.missing = append(plan.missing, Note{p.ID, fmt.Sprintf("the other indexer blocks its publisher %s", p.Publisher)})
		case p.Inactive:
			plan.Doubts = append(plan.Doubts, Note{p.ID, "it is inactive, and the other indexer does not show whether it is blocked as well"})
			fallthrough
		default:
			plan.Providers = append(plan.Providers, p)
		}
	}
	return plan, nil
}

func (p *Plan) readPolicies(ctx context.Context, c wire.Client) error {
	rules, err := c.Rules(ctx)
	p.policies = map[peer.ID]wire.Policy{}
	for _, rule := range rules {
		p.policies[rule.Peer] = rule.Policy
	}
	return err
}

// ruledOut returns the decision here that keeps a provider, or its chain at this publisher, from being imported, or "".
func (p *Plan) ruledOut(q Provider) string {
	switch policy := p.policies[q.ID]; {
	case policy.Standing == operator.Denied && !q.Blocked && !q.mayBeBlocked && !q.Inactive:
		return "it is denied here, although the other indexer serves it; `hushdex provider allow` undoes that"
	case policy.Standing == operator.Denied:
		return "it is denied here"
	case policy.WasUnlisted():
		return "it has been unlisted here; `hushdex provider allow` undoes that"
	case p.policies[q.Publisher].Standing == operator.Denied && !p.blocked[q.Publisher]: // or an earlier run has denied it
		return fmt.Sprintf("its publisher %s is denied here", q.Publisher)
	case slices.Contains(policy.Revoked, q.Publisher):
		return fmt.Sprintf("its publisher %s is revoked here; `hushdex provider allow-publisher` undoes that", q.Publisher)
	}
	return ""
}

// Start allows the providers, gives the Grants, and has the chains followed that need wait for no earlier one. It can be repeated.
// It returns what the operator has decided otherwise since the plan was made, which stays so.
func (p *Plan) Start(ctx context.Context, c wire.Client) (overruled []Note, err error) {
	var permissions []operator.Command
	for _, provider := range p.Providers {
		permissions = append(permissions, operator.Command{Verb: operator.SetStanding, Peer: provider.ID, Standing: operator.Allowed})
	}
	// A chain may hold several providers' advertisements, and would reject those of one that is not allowed yet.
	if _, err = give(ctx, c, p.successions()); err == nil {
		overruled, err = give(ctx, c, append(permissions, p.Grants...))
	}
	if err == nil {
		err = p.readPolicies(ctx, c)
	}
	if err != nil {
		return overruled, err
	}
	ruledOut := func(q Provider) bool { return p.ruledOut(q) != "" }
	p.Providers, p.Earlier = slices.DeleteFunc(p.Providers, ruledOut), slices.DeleteFunc(p.Earlier, ruledOut)
	for _, provider := range slices.Concat(p.Earlier, p.Providers) {
		if provider.followable() {
			p.unfollowed = append(p.unfollowed, provider)
		}
	}
	return overruled, p.Follow(ctx, c)
}

// Follow starts the chains whose turn has come. One that came later may remove what an earlier one added, so it is read after it.
func (p *Plan) Follow(ctx context.Context, c wire.Client) error {
	if len(p.unfollowed) == 0 {
		return nil
	}
	if err := p.searchAgain(ctx, c); err != nil {
		return err
	}
	chains, err := chainsOf(ctx, c)
	if err != nil {
		return err
	}
	held := map[peer.ID]bool{}
	for _, provider := range p.unfollowed {
		held[provider.Publisher] = held[provider.Publisher] || p.awaited(provider.ID, provider.Publisher, chains) != ""
	}
	due := func(provider Provider) bool { return !held[provider.Publisher] && p.unread[provider.link()] == nil }
	var follows []operator.Command
	for _, provider := range p.unfollowed {
		if due(provider) {
			follows = append(follows, operator.Command{Verb: operator.Follow, Peer: provider.Publisher, Ad: provider.LastAd, Addrs: remote.Texts(provider.Addrs)})
		}
	}
	if _, err := give(ctx, c, follows); err != nil {
		return err
	}
	p.unfollowed = slices.DeleteFunc(p.unfollowed, due)
	return nil
}

func chainsOf(ctx context.Context, c wire.Client) (map[peer.ID]wire.Publisher, error) {
	publishers, err := c.Publishers(ctx)
	chains := map[peer.ID]wire.Publisher{}
	for _, publisher := range publishers {
		chains[publisher.ID] = publisher
	}
	return chains, err
}

// give is the only way in which an import gives commands. Those that change a standing or a permission are automatic,
// so the ledger refuses each that differs from an earlier decision. It returns why it has.
func give(ctx context.Context, c wire.Client, commands []operator.Command) (overruled []Note, _ error) {
	notes := make([]Note, len(commands))
	giving, ctx := errgroup.WithContext(ctx)
	giving.SetLimit(maxCommands)
	for i, command := range commands {
		command.Automatic = command.Verb == operator.SetStanding || command.Verb.AllowsPublisher()
		giving.Go(func() error {
			_, err := c.Send(time.Now(), &command)(ctx)
			if refusal, refused := errors.AsType[*wire.Refusal](err); refused && refusal.Cause == wire.Decided {
				notes[i] = Note{command.Peer, refusal.Reason}
			} else if err != nil {
				return fmt.Errorf("%s: %w", command.Peer, err)
			}
			return nil
		})
	}
	err := giving.Wait()
	return slices.DeleteFunc(notes, func(n Note) bool { return n == Note{} }), err
}
