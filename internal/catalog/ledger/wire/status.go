package wire

import (
	"cmp"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// A State is where an advertisement stands.
type State string

const (
	// Unknown advertisements were not announced, or were not found under a signed head.
	Unknown State = "unknown"
	// Rejected advertisements have no effect.
	Rejected State = "rejected"
	// Skipped advertisements were given up by the operator, or lack entries that are still asked for.
	Skipped State = "skipped"
	// Waiting advertisements are at, or behind, something that cannot be done now.
	Waiting State = "waiting"
	// Queued advertisements await their turn.
	Queued State = "queued"
	// InProgress advertisements are committed in part or whole, but not yet acknowledged.
	InProgress State = "in-progress"
	// Superseded advertisements were withdrawn by their provider before their entries were read.
	Superseded State = "superseded"
	// Hidden advertisements are applied, and their provider is out of every answer.
	Hidden State = "hidden"
	// Acknowledged advertisements are durable, and show in every lookup.
	Acknowledged State = "acknowledged"
)

const (
	// Idle is the state of a chain of which lookups show all that it knows of.
	Idle State = "idle"
	// Unfollowed is that of a chain whose publisher has served or announced a head that has had no effect.
	Unfollowed State = "unfollowed"
)

// The states of a rebuild, beside Waiting.
const (
	// Rebuilding means that it is reading chains, or that lookups do not show its swap yet.
	Rebuilding State = "reading"
	// NeedsAcceptance means that it has read them, and that its swap waits for the operator's word.
	NeedsAcceptance State = "needs-acceptance"
)

// An AdStatus is the status of one advertisement.
type AdStatus struct {
	State     State
	Reason    string
	Publisher peer.ID
	// Provider is known once the advertisement is committed.
	Provider peer.ID
	// Since is when it was queued, began to wait, or was decided.
	Since time.Time
	// Distance counts the advertisements between it and the head, as of when it was queued.
	Distance uint64
	// Lag counts the advertisements that its chain has yet to commit.
	Lag uint64
	// Owed means that Skipped or Superseded is not final, since entries of its context are still asked for.
	Owed bool
}

func (a *AdStatus) Code(c *coding.Coder) {
	coding.Text(c, &a.State)
	coding.Text(c, &a.Reason)
	coding.Text(c, &a.Publisher)
	coding.Text(c, &a.Provider)
	c.Time(&a.Since)
	coding.Number(c, &a.Distance)
	coding.Number(c, &a.Lag)
	if c.Has(coding.Seventh) {
		c.Flag(&a.Owed)
	}
}

// A ContextExtension is the extended providers of one context.
type ContextExtension struct {
	ContextID []byte
	Extension
}

func (e *ContextExtension) Code(c *coding.Coder) {
	c.Bytes(&e.ContextID)
	e.Extension.Code(c)
}

// A ProviderStatus describes a provider from its first committed step on, which is before any entry of it shows.
type ProviderStatus struct {
	ID         peer.ID
	Number     index.ProviderNumber
	Addrs      []string
	Extended   []seal.Extended
	Contextual []ContextExtension
	// Hidden providers are out of every answer, because they are denied or their publishers have fallen silent.
	Hidden bool
	// Changing is set from when the provider is to be hidden or shown again until lookups show that.
	Changing bool
	// LastAd is the newest that is acknowledged, if any is. LastAdTime strictly increases with it.
	LastAd     cid.Cid
	LastAdTime time.Time
	// Lag counts the advertisements that are known and not yet acknowledged.
	Lag              uint64
	Hashes, Contexts uint64
	Quota            operator.Quota
	// Publisher served its last advertisement, and Progress is that of its chain.
	Publisher peer.ID
	Progress  Progress
	// Problem is that of its chain, unless it is the rejection of another provider's advertisement.
	Problem Problem
	// Refetching is set until lookups show the entries that a reindex or a deletion has dropped. Restored means that it was a reindex.
	Refetching, Restored bool
	// Behind is set until lookups show what its chain has advertised since the backup.
	Behind bool
	// Owed counts the advertisements whose entries are not back, and Resends those whose entries a reset has yet to send again.
	Owed, Resends uint64
	// Recounting is set until a reset has listed those.
	Recounting bool
	// Held is set while it is out of answers because a restore has left its chains short of where they had been.
	Held bool
	// PassedOver counts the advertisements that its publishers' chains have rejected or skipped, whoever they were for.
	PassedOver uint64
	// Postponed counts its advertisements whose entries are.
	Postponed uint64
}

func (p *ProviderStatus) Code(c *coding.Coder) {
	coding.Text(c, &p.ID)
	coding.Number(c, &p.Number)
	coding.List(c, &p.Addrs, coding.Text)
	coding.List(c, &p.Extended, (*coding.Coder).Extended)
	coding.List(c, &p.Contextual, coding.Record)
	c.Flag(&p.Hidden)
	c.Flag(&p.Changing)
	c.CID(&p.LastAd)
	c.Time(&p.LastAdTime)
	coding.Number(c, &p.Lag)
	coding.Number(c, &p.Hashes)
	coding.Number(c, &p.Contexts)
	p.Quota.Code(c)
	coding.Text(c, &p.Publisher)
	p.Progress.Code(c)
	p.Problem.Code(c)
	c.Flag(&p.Refetching)
	c.Flag(&p.Restored)
	c.Flag(&p.Behind)
	coding.Number(c, &p.Owed)
	coding.Number(c, &p.Resends)
	c.Flag(&p.Recounting)
	c.Flag(&p.Held)
	coding.Number(c, &p.PassedOver)
	if c.Has(coding.Seventh) {
		coding.Number(c, &p.Postponed)
	}
}

// State returns that of the provider's newest advertisements.
func (p *ProviderStatus) State() State {
	switch {
	case p.Changing:
		return InProgress
	case p.Hidden:
		return Hidden
	case p.Problem.State == Waiting:
		return Waiting
	case p.Lag > 0 || p.Refetching:
		return InProgress
	}
	return cmp.Or(p.Problem.State, Acknowledged)
}

// A Problem is why the newest of a chain does not show in lookups. It is zero if there is none.
type Problem struct {
	// State is Waiting, Unfollowed or Rejected.
	State  State
	Reason string
	Since  time.Time
}

func (p *Problem) Code(c *coding.Coder) {
	coding.Text(c, &p.State)
	coding.Text(c, &p.Reason)
	c.Time(&p.Since)
}

// ContextsPerPage is the most contexts that one query lists.
const ContextsPerPage = 1000

// A ContextStatus describes a context that has entries, as of the last committed step.
type ContextStatus struct {
	ID       []byte
	Metadata []byte
	// Hashes counts those that were sent for it, repeats included.
	Hashes uint64
	// Recounting means that Hashes lacks some that a reset has yet to send again.
	Recounting bool
}

func (s *ContextStatus) Code(c *coding.Coder) {
	c.Bytes(&s.ID)
	c.Bytes(&s.Metadata)
	coding.Number(c, &s.Hashes)
	c.Flag(&s.Recounting)
}

// MaxDifferences bounds those that a RebuildStatus lists.
const MaxDifferences = 100

// A RebuildStatus tells of one provider's rebuild.
type RebuildStatus struct {
	Provider peer.ID
	// State is empty if there is none.
	State State
	// Reason may quote a publisher.
	Reason string
	// Differences are what a swap that needs acceptance would change.
	Differences []string
	// SwappedAt is the position of the provider's last swap, or 0.
	SwappedAt index.Position
}

func (r *RebuildStatus) Code(c *coding.Coder) {
	coding.Text(c, &r.Provider)
	coding.Text(c, &r.State)
	coding.Text(c, &r.Reason)
	coding.List(c, &r.Differences, coding.Text)
	coding.Number(c, &r.SwappedAt)
}

// SmallStatus tells which contexts are small.
type SmallStatus struct {
	// Limit has the entries in force, also if it is not fixed.
	Limit operator.SmallLimit
	// Contexts counts the live ones, small or not.
	Contexts uint64
	// Converting is set while earlier contexts are judged by the limit. Judged is how many have been.
	Converting bool
	Judged     uint64
}

func (s *SmallStatus) Code(c *coding.Coder) {
	s.Limit.Code(c)
	coding.Number(c, &s.Contexts)
	c.Flag(&s.Converting)
	coding.Number(c, &s.Judged)
}

// A Refused stands for the sound advertisements that one chain has passed for one reason: the policy, or having been overtaken.
type Refused struct {
	Publisher peer.ID
	Reason    string
}

func (r *Refused) Code(c *coding.Coder) {
	coding.Text(c, &r.Publisher)
	coding.Text(c, &r.Reason)
}

// Provider returns whose they are, or "" if the reason does not say. Rows and replies have it only in the words of policy.Forbids, which are
// therefore part of the format.
func (r Refused) Provider() peer.ID {
	name, _, _ := strings.Cut(r.Reason, " ")
	if _, last, found := strings.Cut(r.Reason, " for provider "); found {
		name = last
	}
	id, _ := peer.Decode(name)
	return id
}

// A Shortfall is a reason why a reindexed cluster may answer otherwise than it did before.
type Shortfall struct {
	Peer peer.ID
	// Reason may quote a publisher. If it is empty, nothing of the peer is missing from position At on.
	Reason string
	At     index.Position
}

func (f *Shortfall) Code(c *coding.Coder) {
	coding.Text(c, &f.Peer)
	coding.Text(c, &f.Reason)
	coding.Number(c, &f.At)
}

// A LeftOut is a chain that an index has gone back in time from, and does not follow where its original later did.
// It is kept until the publisher has announced and its chain has caught up, or the operator accepts each provider as it is.
// Earlier rules have no such rows.
type LeftOut struct {
	Publisher peer.ID
	// Addrs are where the original read it. They are text from outside.
	Addrs []string
	// Providers are those that may lack changes.
	Providers []peer.ID
	// Head is the last that the original followed, until this index has passed it.
	Head cid.Cid
	// Forked is the original's Progress.Forked, if that is later. No head leads to what it applied on the abandoned branch.
	Forked    time.Time
	Announced bool
}

func (l *LeftOut) Code(c *coding.Coder) {
	coding.Text(c, &l.Publisher)
	coding.List(c, &l.Addrs, coding.Text)
	coding.List(c, &l.Providers, coding.Text)
	c.CID(&l.Head)
	c.Time(&l.Forked)
	c.Flag(&l.Announced)
}
