package operator

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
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

// OnMissing is the operator's setting for entries that the publisher says it does not have.
type OnMissing uint8

func (m OnMissing) String() string {
	return map[OnMissing]string{MissingUnset: "as for all", MissingWaits: "wait", MissingIsSkipped: "skip"}[m]
}

const (
	// MissingUnset leaves it to the setting for all, which leaves it at MissingWaits.
	MissingUnset OnMissing = iota
	// MissingWaits keeps chain order: the chain stops there.
	MissingWaits
	// MissingIsSkipped postpones them, and lets the chain go on. Boost and Curio expect that.
	MissingIsSkipped
)

// A SmallLimit is the operator's. Unless it is Fixed, the rules' tiers hold.
type SmallLimit struct {
	Fixed   bool
	Entries uint64
}

func (l *SmallLimit) Code(c *coding.Coder) {
	c.Flag(&l.Fixed)
	coding.Number(c, &l.Entries)
}

// AllowsPublisher reports whether it leaves a publisher free to serve a provider's advertisements.
func (v Verb) AllowsPublisher() bool { return v == AllowPublisher || v == AllowServing }

// After returns one command with the effect of an earlier one of the same setting, followed by c.
func (c *Command) After(earlier *Command) *Command {
	both := *c
	if c.Verb == AmendQuota {
		both.Verb, both.Quota = earlier.Verb, c.QuotaAfter(earlier.Quota)
	}
	return &both
}

// QuotaAfter returns what a command, which may be nil, makes of a quota.
func (c *Command) QuotaAfter(old Quota) Quota {
	switch {
	case c == nil:
		return old
	case c.Verb == AmendQuota:
		return c.Quota.Or(old)
	}
	return c.Quota
}
