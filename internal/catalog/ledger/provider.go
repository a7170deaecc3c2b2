package ledger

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

// A listing is the part of a provider that nodes keep.
type listing struct {
	// Number is 0 while the provider has nothing stored.
	Number   index.ProviderNumber
	Hidden   bool
	Addrs    []string
	Extended []seal.Extended
	// Withheld are the extended providers that nodes were not sent, because they are denied.
	Withheld []peer.ID
}

func (l *listing) Code(c *coding.Coder) {
	coding.Number(c, &l.Number)
	c.Flag(&l.Hidden)
	coding.List(c, &l.Addrs, coding.Text)
	coding.List(c, &l.Extended, (*coding.Coder).Extended)
	if c.Has(coding.Second) {
		coding.List(c, &l.Withheld, coding.Text)
	}
}

// A provider is the row of one. Each of its parts is named after the only package that writes it.
type provider struct {
	ProviderContent
	ProviderClasses
	ProviderCrowding
	ProviderHistory
	Refill refill
	Postponements
	ProviderRecovery
	ProviderRebuild
	ProviderInherited
}

// ProviderContent is what lookups show of a provider, and how much content it has.
type ProviderContent struct {
	listing
	// HiddenAt is the position at which Hidden last changed.
	HiddenAt index.Position
	// Draft means that it is a rebuild's.
	Draft bool
	// AddrsBy and ExtendedBy are the advertisements that gave Addrs and Extended.
	AddrsBy, ExtendedBy cid.Cid
	// These are the sums over its live contexts.
	Hashes, Contexts, ExtendedBytes uint64
	// History holds the last advertisement of each recent step, oldest first.
	History []milestone
	// Clock is the time of the last milestone. It outlives a rebuild, because
	// go-libipni's reader keeps its copy of a provider until it sees a later time.
	Clock time.Time
}

// ProviderClasses is how a provider's contexts are divided into classes.
type ProviderClasses struct {
	Classes classes
	// Opaque is set once a context of it has had metadata that cannot be read to its end.
	Opaque bool
	// UnclassedBytes is the sum of its contexts'.
	UnclassedBytes uint64
}

// ProviderCrowding is how evenly a provider's entries are spread over the keys.
type ProviderCrowding struct {
	// Crowding is how far the fullest region is past twice the even share.
	Crowding uint64
	// Spread counts recent entries by region, or is empty.
	Spread []uint32
	// Levelled counts the entries that removals have taken off Spread, or that Shared has kept out of it. They still count toward the even share.
	Levelled uint64
	// Shared is by region.
	Shared  []sharedKeys
	Recent  recentKeys
	Sampled sampleUsage
	Copies  copyUsage
}

// ProviderHistory is which chains have advertised for a provider, and how far each has come.
type ProviderHistory struct {
	// Publisher served the last advertisement, and Signer signed it.
	Publisher, Signer peer.ID
	// Handover was the newest generation when Publisher or Signer last changed.
	Handover index.Generation
	// Furthest lists the publishers that have advertised for it, the latest last.
	Furthest []lastAd
	// TookTurns is set once one of them has spoken again after another.
	TookTurns bool
	AfterSkip afterSkip
	Lacking   lackingContexts
}

// ProviderRecovery is what a provider needs so that its chains can be put in order after a restore.
type ProviderRecovery struct{ AfterRestore afterRestore }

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

// CodeUsage lists the fields that quotas bound.
func (p *provider) CodeUsage(c *coding.Coder) {
	coding.Number(c, &p.Hashes)
	coding.Number(c, &p.Contexts)
	coding.Number(c, &p.ExtendedBytes)
	coding.Number(c, &p.Crowding)
	coding.List(c, &p.Spread, coding.Number)
	if c.Has(coding.Fourth) {
		coding.Number(c, &p.Levelled)
	}
	if c.Has(coding.Sixth) {
		coding.List(c, &p.Shared, coding.Record)
	}
}

// incomplete reports whether the provider is out of answers because it lacks content that it should have.
func (p *provider) incomplete() bool { return p.Refill.pending() || p.Erased && !p.StillShown }

// sent returns the listing as nodes have it.
func (p *provider) sent() *listing {
	sent := p.listing
	sent.Hidden = p.Hidden || p.Draft || p.incomplete()
	return &sent
}

func (p *provider) Code(c *coding.Coder) {
	p.listing.Code(c)
	coding.Text(c, &p.Publisher)
	coding.Text(c, &p.Signer)
	p.CodeUsage(c)
	coding.List(c, &p.History, coding.Record)
	c.Time(&p.Clock)
	coding.Number(c, &p.HiddenAt)
	coding.Number(c, &p.Handover)
	coding.List(c, (*[]class)(&p.Classes), coding.Record)
	coding.List(c, (*[]uint64)(&p.Recent), coding.Number)
	p.Sampled.Code(c)
	p.Copies.Code(c)
	p.Refill.Code(c)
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

// A milestone becomes a provider's last advertisement once its position is acknowledged.
type milestone struct {
	Position index.Position
	Ad       cid.Cid
	Time     time.Time
	// Count is how many advertisements were applied, up to and including this one.
	Count uint64
}

func (m *milestone) Code(c *coding.Coder) {
	coding.Number(c, &m.Position)
	c.CID(&m.Ad)
	c.Time(&m.Time)
	coding.Number(c, &m.Count)
}

// trimHistory keeps the last milestone that is acknowledged, the last that is published, and all later ones. Those between will
// be acknowledged together. So however long acknowledgements wait for a group, the history does not fill and stop a removal.
func (p *provider) trimHistory(published, acknowledged index.Position) {
	reported, shown := p.milestoneAt(acknowledged).Position, p.milestoneAt(published).Position
	p.History = slices.DeleteFunc(slices.Clone(p.History), func(m milestone) bool { return m.Position < shown && m.Position != reported })
}

// noteLast makes ad the provider's last advertisement, once this step is acknowledged.
func (x *tx) noteLast(p *provider, ad cid.Cid) *wire.Refusal {
	p.trimHistory(x.published, x.acknowledged)
	p.tick(x.now)
	last := p.milestoneAt(x.at)
	if last.Position == x.at {
		p.History = p.History[:len(p.History)-1]
	} else if limit := x.rules().History; uint64(len(p.History)) >= limit {
		return wire.Refuse(wire.Outdated, "the provider is at its limit of %d unpublished steps", limit)
	}
	p.History = append(p.History, milestone{x.at, ad, p.Clock, last.Count + 1})
	return nil
}

// noteRelisted is touch for an op that changes what /providers says, without becoming the last advertisement.
func (x *tx) noteRelisted(p *provider) {
	p.trimHistory(x.published, x.acknowledged)
	x.touch(p)
}

func (p *provider) tick(now time.Time) {
	p.Clock = p.Clock.Add(time.Microsecond)
	if now.After(p.Clock) {
		p.Clock = now
	}
}

// touch gives a provider's last advertisement a later time from this step on, so that go-libipni's reader replaces its copy of the provider.
func (x *tx) touch(p *provider) {
	if last := p.milestoneAt(x.at); last.Position != x.at && last.Ad.Defined() {
		p.tick(x.now)
		p.History = append(p.History, milestone{x.at, last.Ad, p.Clock, last.Count})
	}
}

// milestoneAt returns the newest milestone at or before a position, or the zero one.
func (p *provider) milestoneAt(at index.Position) milestone {
	for _, m := range slices.Backward(p.History) {
		if m.Position <= at {
			return m
		}
	}
	return milestone{}
}

// review hides or shows a provider, by its policy and the most present of its publishers.
func (x *tx) review(id peer.ID) {
	if x.provider(id).Number == 0 {
		if x.policy(id).Standing == wire.Denied { // A rebuild may just have left it empty.
			x.dropRetired(id)
		}
		return
	}
	p, best := x.editProvider(id), x.presenceOf(id)
	if best == wire.Present && p.Refill.deleted() {
		x.welcomeBack(id)
	}
	if content_SetHidden(p, best == wire.Silent || p.Refill.deleted() || x.policy(id).Standing == wire.Denied); p.Hidden {
		x.holdBack(id)
	}
}

// presence_DeleteIfGone drops a provider's entries if all its publishers are Gone, and reports whether it did.
func (x *tx) presence_DeleteIfGone(id peer.ID) bool {
	p := x.provider(id)
	gone := p.Number != 0 && !p.Refill.deleted() && x.presenceOf(id) == wire.Gone
	if gone {
		x.deleteForSilence(id)
	}
	return gone
}

// presenceOf returns that of the most present of a provider's publishers.
func (s *state) presenceOf(id peer.ID) wire.Presence {
	best := wire.Unheard
	for _, publisher := range s.speakers(id) {
		if presence := s.chain(publisher).Presence; presence != wire.Unheard && (best == wire.Unheard || presence < best) {
			best = presence
		}
	}
	return best
}

// silent reports whether a provider that is stored and not denied has lost all the publishers that it had.
func (s *state) silent(id peer.ID) bool {
	if p := s.provider(id); p.Number == 0 || p.Refill.deleted() || s.policy(id).Standing == wire.Denied {
		return false
	}
	heard := slices.DeleteFunc(s.speakers(id), func(publisher peer.ID) bool { return s.chain(publisher).Presence == wire.Unheard })
	return len(heard) > 0 && !slices.ContainsFunc(heard, func(publisher peer.ID) bool { return s.chain(publisher).Silence == 0 })
}
