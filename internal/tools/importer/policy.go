package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// A PolicyPlan is what a Config adds to this index's policy. It permits nothing that the other indexer forbids,
// and nothing to a peer that the file does not name. It changes no decision that has been made here.
type PolicyPlan struct {
	Allow, Deny []peer.ID
	// Grants each let one named peer serve, or also sign, for one named provider.
	Grants []operator.Command
	// Blankets describe the permissions that are left out because they are for anyone, or over anyone.
	Blankets []string
	// Doubts are about the rest of what is left out.
	Doubts []Note

	config   *Config
	policies map[peer.ID]wire.Policy
}

// PlanPolicy takes the rules that this index has now.
func PlanPolicy(c *Config, rules []wire.Rule) *PolicyPlan {
	p := &PolicyPlan{config: c, policies: map[peer.ID]wire.Policy{}}
	for _, rule := range rules {
		p.policies[rule.Peer] = rule.Policy
	}
	p.planStandings()
	if c.publishers.all {
		p.blanket("Publish lets any peer serve the advertisements of any provider that has no entry of its own")
	} else {
		for _, id := range c.publishers.except {
			p.blanket("PublishExcept lets %s serve the advertisements of any provider that has no entry of its own", id)
		}
	}
	for _, provider := range p.withRuled(slices.AppendSeq(slices.Collect(maps.Keys(c.publishersFor)), maps.Keys(c.signersFor))) {
		p.planPublishers(provider)
	}
	return p
}

// withRuled returns some peers and all that have a rule here, in order. The file may have lost an entry since it was last imported.
func (p *PolicyPlan) withRuled(ids []peer.ID) []peer.ID {
	all := slices.AppendSeq(slices.Clone(ids), maps.Keys(p.policies))
	slices.Sort(all)
	return slices.Compact(all)
}

func (p *PolicyPlan) blanket(format string, args ...any) {
	p.Blankets = append(p.Blankets, fmt.Sprintf(format, args...))
}

func (p *PolicyPlan) doubt(id peer.ID, format string, args ...any) {
	p.Doubts = append(p.Doubts, Note{id, fmt.Sprintf(format, args...)})
}

func (p *PolicyPlan) planStandings() {
	allowed := p.config.allowed
	if allowed.all {
		p.blanket("Allow admits any peer that is not blocked; `hushdex settings set open true` does that here")
	}
	for _, id := range p.withRuled(allowed.except) {
		switch standing, there := p.policies[id].Standing, allowed.has(id); {
		case new(p.policies[id]).WasUnlisted() && there != allowed.all:
			p.doubt(id, "the file names it, and it stays unlisted here; `hushdex provider allow` or `deny` ends that")
		case standing == operator.Unlisted && allowed.all && !there:
			p.Deny = append(p.Deny, id)
		case standing == operator.Unlisted && !allowed.all && there:
			p.Allow = append(p.Allow, id)
		case standing == operator.Allowed && !there:
			p.doubt(id, "the file does not allow it, and it stays allowed here; `hushdex provider deny` ends that")
		case standing == operator.Denied && there:
			p.doubt(id, "the file allows it, and it stays denied here; `hushdex provider allow` ends that")
		}
	}
}

func (p *PolicyPlan) planPublishers(provider peer.ID) {
	c, here := p.config, p.policies[provider]
	if !c.allowed.has(provider) {
		if _, own := c.publishersFor[provider]; own || len(c.signersFor[provider]) > 0 {
			p.doubt(provider, "the file names publishers or signers for it, but does not allow it")
		}
		return
	}
	named := slices.Concat(c.signersFor[provider], here.Publishers)
	if publishers := c.publishersFor[provider]; publishers.all {
		p.blanket("PublishersForProvider lets any peer serve the advertisements of %s", provider)
	} else {
		named = append(named, publishers.except...)
	}
	slices.Sort(named)
	for _, id := range slices.Compact(named) {
		signs := slices.Contains(c.signersFor[provider], id)
		allow := fmt.Sprintf("`hushdex provider allow-publisher %s %s`", provider, id)
		switch permitted, signsHere := slices.Contains(here.Publishers, id), !slices.Contains(here.ServeOnly, id); {
		case id == provider:
		case permitted && !c.mayServe(id, provider):
			p.doubt(provider, "the file does not let %s publish for it, and here it still may; `hushdex provider revoke-publisher %s %[1]s` ends that", id, provider)
		case permitted && (signs == signsHere || c.signersFor == nil):
		case permitted && signs:
			p.doubt(provider, "the file lets %s sign for it, and here it may still only serve; %s changes that", id, allow)
		case permitted:
			p.doubt(provider, "the file does not name %s as its signer, and here it may still sign; %s with --serve-only changes that", id, allow)
		case slices.Contains(here.Revoked, id):
			p.doubt(provider, "its publisher %s stays revoked here; %s undoes that", id, allow)
		case !c.mayServe(id, provider) && signs:
			p.doubt(provider, "the file lets %s sign for it but not serve, and here a signer may also serve; %s permits both", id, allow)
		case !c.mayServe(id, provider):
			p.doubt(provider, "the file names %s as its publisher, but does not allow that peer", id)
		default:
			p.Grants = append(p.Grants, Provider{ID: provider, Publisher: id}.grant(signs))
			if c.signersFor == nil {
				p.doubt(provider, "the file has no SignersForProvider, so it does not say whether %s signs too; if it does, run %s", id, allow)
			}
		}
	}
}

// Grant gives the Grants. It returns what the operator has decided otherwise since the plan was made, which stays so.
func (p *PolicyPlan) Grant(ctx context.Context, c wire.Client) (overruled []Note, _ error) {
	return give(ctx, c, p.Grants)
}
