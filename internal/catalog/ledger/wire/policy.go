package wire

import (
	"cmp"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

// Standing is a peer's place on the operator's lists.
type Standing uint8

func (s Standing) String() string {
	return map[Standing]string{Unlisted: "unlisted", Allowed: "allowed", Denied: "denied"}[s]
}

const (
	// Unlisted peers are ingested only by workers that are open.
	Unlisted Standing = iota
	// Allowed peers are always ingested.
	Allowed
	// Denied peers are not ingested, and what they have advertised is hidden.
	Denied
)

// A Policy is what the operator has decided about one provider.
type Policy struct {
	Standing Standing
	// Publishers may serve the provider's advertisements, as it may itself. All but those in ServeOnly may sign them too.
	Publishers, ServeOnly []peer.ID
	Quota                 Quota
	OnMissing             OnMissing
	// Revoked were among Publishers once. They may return, so what their chains know of the provider's past is kept true.
	Revoked []peer.ID
	// Succession is the order in which its publishers spoke, if the operator has named it.
	Succession []peer.ID
	// Widenings and Narrowings count the orders that have given and taken rights, since a restore sees only their sum.
	Widenings, Narrowings uint64
	// WidenedAt is the position of the last of the former, or 0.
	WidenedAt index.Position
}

func (p *Policy) Code(c *coding.Coder) {
	coding.Number(c, &p.Standing)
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

// A Quota bounds one provider. A field that is 0 takes its default.
type Quota struct {
	// Hashes bounds the hashes sent for live contexts. The ledger sees no hash,
	// so one that is sent again under a new entries link counts again.
	Hashes   uint64
	Contexts uint64
	// Crowding bounds the entries that a provider may put in one 256th of the
	// key space, beyond twice the even share. Twice as many stop it if they lie in one bucket.
	Crowding uint64
	// Ads bounds the advertisements in the peer's own chain, but for those whose record the catalog has dropped again.
	Ads uint64
}

func (q *Quota) Code(c *coding.Coder) {
	coding.Number(c, &q.Hashes)
	coding.Number(c, &q.Contexts)
	coding.Number(c, &q.Crowding)
	coding.Number(c, &q.Ads)
}

// Or fills the unset fields of q from other.
func (q Quota) Or(other Quota) Quota {
	return Quota{
		cmp.Or(q.Hashes, other.Hashes), cmp.Or(q.Contexts, other.Contexts), cmp.Or(q.Crowding, other.Crowding), cmp.Or(q.Ads, other.Ads),
	}
}

// DefaultQuota goes into the rules that this program proposes. It must not stop the
// largest honest provider for many years. Take one with a quarter of a network:
// 30 billion entries in 10 million contexts, and each week 10 billion more hashes,
// mostly repeats, in 100,000 advertisements. It
// reaches none of these in 18 years. One that advertises each upload may have 100 million
// contexts, renew each nine times, and remove and add others without end. Honest second hashes never crowd, except for
// popular blocks in many contexts, which count for less: see RuleSet.SharedFrom.
var DefaultQuota = Quota{Hashes: 10_000_000_000_000, Contexts: 200_000_000, Crowding: 40_000, Ads: 1_000_000_000}

// OnMissing is the operator's standing order for entries that the publisher says it does not have.
type OnMissing uint8

func (m OnMissing) String() string {
	return map[OnMissing]string{MissingUnset: "as for all", MissingWaits: "wait", MissingIsSkipped: "skip"}[m]
}

const (
	// MissingUnset leaves it to the order for all, which leaves it at MissingWaits.
	MissingUnset OnMissing = iota
	// MissingWaits keeps chain order: the chain stops there.
	MissingWaits
	// MissingIsSkipped postpones them, and lets the chain go on. Boost and Curio expect that.
	MissingIsSkipped
)
