package wire

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// A Policy is what the operator has decided about one provider.
type Policy struct {
	Standing operator.Standing
	// Delisted means that the operator has made it Unlisted, which is otherwise no decision. Only rules 8 set it.
	Delisted bool
	// Publishers may serve the provider's advertisements, as it may itself. All but those in ServeOnly may sign them too.
	Publishers, ServeOnly []peer.ID
	Quota                 operator.Quota
	OnMissing             operator.OnMissing
	// Revoked were among Publishers once. They may return, so what their chains know of the provider's past is kept true.
	Revoked []peer.ID
	// Succession is the order in which its publishers spoke, if the operator has named it.
	Succession []peer.ID
	// Widenings and Narrowings count the commands that have given and taken permissions, since a restore sees only their sum.
	Widenings, Narrowings uint64
	// WidenedAt is the position of the last of the former, or 0.
	WidenedAt index.Position
}

// delisted is the stored form of Unlisted, if the operator has set that.
const delisted = operator.Denied + 1

// Undecided reports whether the operator has said nothing of the peer's standing.
func (p *Policy) Undecided() bool { return p.Standing == operator.Unlisted && !p.WasUnlisted() }

// WasUnlisted reports whether the operator has made the peer Unlisted. Earlier rules only counted that as a narrowing, which shows it if no publisher was ever named.
func (p *Policy) WasUnlisted() bool {
	return p.Delisted || p.Standing == operator.Unlisted && p.Narrowings > 0 && len(p.Publishers)+len(p.Revoked) == 0
}

func (p *Policy) Code(c *coding.Coder) {
	standing := p.Standing
	if p.Delisted {
		standing = delisted
	}
	if coding.Number(c, &standing); c.Reading() {
		p.Standing, p.Delisted = standing%delisted, standing == delisted
	}
	coding.List(c, &p.Publishers, coding.Text)
	p.Quota.Code(c)
	if c.Has(coding.Second) {
		coding.Number(c, &p.OnMissing)
		coding.List(c, &p.Revoked, coding.Text)
	}
	if c.Has(coding.Fourth) {
		coding.List(c, &p.Succession, coding.Text)
		coding.Number(c, &p.Widenings)
		coding.Number(c, &p.Narrowings)
	}
	if c.Has(coding.Fifth) {
		coding.Number(c, &p.WidenedAt)
	}
	if c.Has(coding.Seventh) {
		coding.List(c, &p.ServeOnly, coding.Text)
	}
}

// A Rule is a peer's Policy.
type Rule struct {
	Peer peer.ID
	Policy
}

func (r *Rule) Code(c *coding.Coder) {
	coding.Text(c, &r.Peer)
	r.Policy.Code(c)
}

// DefaultQuota goes into the rules that this program proposes. It must not stop the
// largest honest provider for many years. Take one with a quarter of a network:
// 30 billion entries in 10 million contexts, and each week 10 billion more hashes,
// mostly repeats, in 100,000 advertisements. It
// reaches none of these in 18 years. One that advertises each upload may have 100 million
// contexts, renew each nine times, and remove and add others without end. Honest second hashes never crowd, except for
// popular blocks in many contexts, which count for less: see RuleSet.SharedFrom.
var DefaultQuota = operator.Quota{Hashes: 10_000_000_000_000, Contexts: 200_000_000, Crowding: 40_000, Ads: 1_000_000_000}
