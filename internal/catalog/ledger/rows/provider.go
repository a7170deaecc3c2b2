package rows

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// A Provider is the row of one. Each of its parts is named after the only package that writes it.
type Provider struct {
	ProviderContent
	ProviderClasses
	ProviderCrowding
	ProviderHistory
	Refetch Refetch
	Postponements
	ProviderRecovery
	ProviderRebuild
	ProviderInherited
}

// ProviderContent is what lookups show of a provider, and how much content it has.
type ProviderContent struct {
	Listing
	// HiddenAt is the position at which Hidden last changed.
	HiddenAt index.Position
	// Draft means that it is a rebuild's.
	Draft bool
	// AddrsBy and ExtendedBy are the advertisements that gave Addrs and Extended.
	AddrsBy, ExtendedBy cid.Cid
	// These are the sums over its live contexts.
	Hashes, Contexts, ExtendedBytes uint64
	// Milestones holds the last advertisement of each recent step, oldest first.
	Milestones []Milestone
	// Clock is the time of the last milestone. It outlives a rebuild, because
	// go-libipni's reader keeps its copy of a provider until it sees a later time.
	Clock time.Time
}

// A Listing is the part of a provider that nodes keep.
type Listing struct {
	// Number is 0 while the provider has nothing stored.
	Number   index.ProviderNumber
	Hidden   bool
	Addrs    []string
	Extended []seal.Extended
	// Withheld are the extended providers that nodes were not sent, because they are denied.
	Withheld []peer.ID
}

func (l *Listing) Code(c *coding.Coder) {
	coding.Number(c, &l.Number)
	c.Flag(&l.Hidden)
	coding.List(c, &l.Addrs, coding.Text)
	coding.List(c, &l.Extended, (*coding.Coder).Extended)
	if c.Has(coding.Second) {
		coding.List(c, &l.Withheld, coding.Text)
	}
}

// A Milestone becomes a provider's last advertisement once its position is acknowledged.
type Milestone struct {
	Position index.Position
	Ad       cid.Cid
	Time     time.Time
	// Count is how many advertisements were applied, up to and including this one.
	Count uint64
}

func (m *Milestone) Code(c *coding.Coder) {
	coding.Number(c, &m.Position)
	c.CID(&m.Ad)
	c.Time(&m.Time)
	coding.Number(c, &m.Count)
}

// MilestoneAt returns the newest milestone at or before a position, or the zero one.
func (p *Provider) MilestoneAt(at index.Position) Milestone {
	for _, m := range slices.Backward(p.Milestones) {
		if m.Position <= at {
			return m
		}
	}
	return Milestone{}
}

// incomplete reports whether the provider is out of answers because it lacks content that it should have.
func (p *Provider) incomplete() bool { return p.Refetch.Pending() || p.Erased && !p.StillShown }

// Sent returns the listing as nodes have it.
func (p *Provider) Sent() *Listing {
	sent := p.Listing
	sent.Hidden = p.Hidden || p.Draft || p.incomplete()
	return &sent
}

// ProviderClasses is how a provider's contexts are divided into classes.
type ProviderClasses struct {
	Classes Classes
	// Opaque is set once a context of it has had metadata that cannot be read to its end.
	Opaque bool
	// UnclassedBytes is the sum of its contexts'.
	UnclassedBytes uint64
}

// An Offer is a hash of what a context adds to an answer, apart from its ID and the details
// of its metadata: its protocols, and its extended providers with theirs and their addresses.
type Offer uint64

// A Class counts the live contexts that have one offer.
type Class struct {
	Offer    Offer
	Contexts uint64
}

func (cl *Class) Code(c *coding.Coder) {
	coding.Number(c, &cl.Offer)
	coding.Number(c, &cl.Contexts)
}

// Classes holds class n of a provider at index n-1. One without contexts is free.
type Classes []Class

// ProviderHistory is which chains have advertised for a provider, and how far each has come.
type ProviderHistory struct {
	// Publisher served the last advertisement, and Signer signed it.
	Publisher, Signer peer.ID
	// Handover was the newest generation when Publisher or Signer last changed.
	Handover index.Generation
	// Furthest lists the publishers that have advertised for it, the latest last.
	Furthest []LastAd
	// TookTurns is set once one of them has spoken again after another.
	TookTurns bool
	AfterSkip AfterSkip
	Lacking   LackingContexts
}

// A LastAd is the furthest that one publisher's chain has come in applying a provider's advertisements.
type LastAd struct {
	Publisher peer.ID
	Ad        cid.Cid
	// Sequence is the chain's.
	Sequence uint64
	// At is when the chain came to it, or 0 if a release before f9691e9 applied it.
	At index.Position
}

func (l *LastAd) Code(c *coding.Coder) {
	coding.Text(c, &l.Publisher)
	c.CID(&l.Ad)
	coding.Number(c, &l.Sequence)
	coding.Number(c, &l.At)
}

// FurthestOn returns the zero LastAd if publisher's chain has applied nothing for the provider.
func (p *Provider) FurthestOn(publisher peer.ID) LastAd {
	if i := slices.IndexFunc(p.Furthest, func(l LastAd) bool { return l.Publisher == publisher }); i >= 0 {
		return p.Furthest[i]
	}
	return LastAd{}
}

// AfterSkip says which publishers are past the last missing advertisement that a provider's chains have skipped.
type AfterSkip struct {
	// Position and Sequence are those of the provider's first row after the skip. They are 0 if there was none.
	Position index.Position
	Sequence uint64
	Past     []peer.ID
	// Separate are the publishers that the operator has accepted. Their chains are taken to be their own, so the skips of others do not stop them.
	Separate []peer.ID
}

func (a *AfterSkip) Code(c *coding.Coder) {
	coding.Number(c, &a.Position)
	coding.Number(c, &a.Sequence)
	coding.List(c, &a.Past, coding.Text)
	coding.List(c, &a.Separate, coding.Text)
}

// LackingContexts are a provider's contexts that lack a superseded advertisement's entries, and have yet to be removed.
type LackingContexts struct {
	// Known means that IDs has them all.
	Known bool
	IDs   []string
}

func (l *LackingContexts) Code(c *coding.Coder) {
	c.Flag(&l.Known)
	coding.List(c, &l.IDs, coding.Text)
}

// ProviderRecovery is what a provider needs so that its chains can be put in order after a restore.
type ProviderRecovery struct{ AfterRestore afterRestore }

// afterRestore says which chains may change a provider.
type afterRestore struct {
	// Current has the provider's latest advertisement on the chain that applied it, and then on each that has come through it.
	// A chain's rows from that Sequence on follow it. It is kept once the provider has several publishers, ready for a restore.
	Current []LastAd
	// Accepted are the publishers whose chains the operator has taken for newer, since the last restore.
	Accepted []peer.ID
}

func (a *afterRestore) Code(c *coding.Coder) {
	coding.List(c, &a.Current, coding.Record)
	coding.List(c, &a.Accepted, coding.Text)
}

// ProviderRebuild tells of a provider's rebuilds.
type ProviderRebuild struct {
	// Rebuild is the one under way for it, or 0. SwappedAt is when one last ended, or 0.
	Rebuild   wire.RebuildID
	SwappedAt index.Position
}

// ProviderInherited is the work that an earlier release has left on a provider.
type ProviderInherited struct {
	// Merged is set until a refresh has classed again the contexts that may share a class under earlier rules only.
	Merged bool
	// Erased means that an earlier release has dropped its content, and that it is out of answers until it is rebuilt.
	// StillShown is set until a refresh has told nodes so.
	Erased, StillShown bool
	// Guessed are its publishers whose cursors an upgrade had to guess, until it is rebuilt.
	Guessed []peer.ID
}

func (p *Provider) Code(c *coding.Coder) {
	p.Listing.Code(c)
	coding.Text(c, &p.Publisher)
	coding.Text(c, &p.Signer)
	p.CodeUsage(c)
	coding.List(c, &p.Milestones, coding.Record)
	c.Time(&p.Clock)
	coding.Number(c, &p.HiddenAt)
	coding.Number(c, &p.Handover)
	coding.List(c, (*[]Class)(&p.Classes), coding.Record)
	coding.Numbers(c, (*[]uint64)(&p.Recent))
	p.Sampled.Code(c)
	p.Copies.Code(c)
	p.Refetch.Code(c)
	coding.List(c, &p.Furthest, coding.Record)
	c.Flag(&p.TookTurns)
	c.CID(&p.AddrsBy)
	c.CID(&p.ExtendedBy)
	if c.Has(coding.Seventh) {
		p.AfterRestore.Code(c)
	} else {
		coding.Text(c, new(peer.ID))
	}
	c.Flag(&p.Opaque)
	c.Flag(&p.Merged)
	coding.Number(c, &p.UnclassedBytes)
	p.AfterSkip.Code(c)
	coding.Number(c, &p.Rebuild)
	coding.Number(c, &p.SwappedAt)
	c.Flag(&p.Draft)
	c.Flag(&p.Erased)
	c.Flag(&p.StillShown)
	coding.List(c, &p.Guessed, coding.Text)
	if c.Has(coding.Sixth) {
		p.Lacking.Code(c)
		if !c.Has(coding.Seventh) {
			c.CID(new(cid.Cid))
		}
	}
	if c.Has(coding.Seventh) {
		coding.Number(c, &p.Postponed)
		c.Time(&p.PostponedAt)
		coding.Number(c, &p.SettledAt)
	}
}

// CodeUsage lists the fields that quotas bound.
func (p *Provider) CodeUsage(c *coding.Coder) {
	coding.Number(c, &p.Hashes)
	coding.Number(c, &p.Contexts)
	coding.Number(c, &p.ExtendedBytes)
	coding.Number(c, &p.Crowding)
	coding.Numbers(c, &p.Spread)
	if c.Has(coding.Fourth) {
		coding.Number(c, &p.Levelled)
	}
	if c.Has(coding.Sixth) {
		coding.List(c, &p.Shared, coding.Record)
	}
}
