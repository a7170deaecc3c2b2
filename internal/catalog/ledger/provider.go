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

type provider struct {
	listing
	// Publisher served the last advertisement, and Signer signed it.
	Publisher, Signer peer.ID
	usage
	// History holds the last advertisement of each recent step, oldest first.
	History []milestone
	// Clock is the time of the last milestone. It outlives a rebuild, because
	// go-libipni's reader keeps its copy of a provider until it sees a later time.
	Clock time.Time
	// HiddenAt is the position at which Hidden last changed.
	HiddenAt index.Position
	// Handover was the newest generation when Publisher or Signer last changed.
	Handover index.Generation
	Classes  classes
	Recent   recentKeys
	Sampled  sampleUsage
	Copies   copyUsage
	Refill   refill
	// Furthest lists the publishers that have advertised for it, the latest last.
	Furthest []lastAd
	// TookTurns is set once one of them has spoken again after another.
	TookTurns bool
	// AddrsBy and ExtendedBy are the advertisements that gave Addrs and Extended.
	AddrsBy, ExtendedBy cid.Cid
	// Opaque is set once a context of it has had metadata that cannot be read to its end.
	Opaque bool
	// Merged is set until a refresh has classed again the contexts that may share a class under earlier rules only.
	Merged bool
	// UnclassedBytes is the sum of its contexts'.
	UnclassedBytes uint64
	AfterSkip      afterSkip
	AfterRestore   afterRestore
	// Rebuild is the one under way for it, or 0. SwappedAt is when one last ended, or 0.
	Rebuild   wire.RebuildID
	SwappedAt index.Position
	// Draft means that it is a rebuild's.
	Draft bool
	// Erased means that an earlier release has dropped its content, and that it is out of answers until it is rebuilt.
	// StillShown is set until a refresh has told nodes so.
	Erased, StillShown bool
	// Guessed are its publishers whose cursors an upgrade had to guess, until it is rebuilt.
	Guessed []peer.ID
	Lacking lackingContexts
	// Postponed is the sum of its contexts'. PostponedAt is when that last grew, and SettledAt when it last may have fallen.
	Postponed   uint64
	PostponedAt time.Time
	SettledAt   index.Position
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
	if !c.Has(coding.Fifth) {
		p.readOld(c)
		return
	}
	p.listing.Code(c)
	coding.Text(c, &p.Publisher)
	coding.Text(c, &p.Signer)
	p.usage.Code(c)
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

// note records that ad was applied at a position.
func (p *provider) note(ad cid.Cid, at index.Position, now time.Time, limit uint64) *wire.Refusal {
	p.tick(now)
	last := p.milestoneAt(at)
	if last.Position == at {
		p.History = p.History[:len(p.History)-1]
	} else if uint64(len(p.History)) >= limit {
		return wire.Refuse(wire.Outdated, "the provider is at its limit of %d unpublished steps", limit)
	}
	p.History = append(p.History, milestone{at, ad, p.Clock, last.Count + 1})
	return nil
}

func (p *provider) tick(now time.Time) {
	p.Clock = p.Clock.Add(time.Microsecond)
	if now.After(p.Clock) {
		p.Clock = now
	}
}

// touch gives the last advertisement a later time from a position on, so that go-libipni's reader replaces its copy of the provider.
func (p *provider) touch(at index.Position, now time.Time) {
	if last := p.milestoneAt(at); last.Position != at && last.Ad.Defined() {
		p.tick(now)
		p.History = append(p.History, milestone{at, last.Ad, p.Clock, last.Count})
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

// review hides or shows a provider, by its policy and the most present of its publishers. If all are Gone, it drops its entries, if it may.
func (x *tx) review(id peer.ID, mayDelete bool) {
	if x.provider(id).Number == 0 {
		if x.policy(id).Standing == wire.Denied { // A rebuild may just have left it empty.
			x.dropRetired(id, &x.change)
		}
		return
	}
	best := wire.Unheard
	for _, publisher := range x.speakers(id) {
		if presence := x.chain(publisher).Presence; presence != wire.Unheard && (best == wire.Unheard || presence < best) {
			best = presence
		}
	}
	p := x.editProvider(id)
	if best == wire.Gone && mayDelete && !p.Refill.Deleted {
		x.deleteForSilence(id)
	} else if best == wire.Present && p.Refill.Deleted {
		x.welcomeBack(id)
	}
	if p.Hidden = best == wire.Silent || p.Refill.Deleted || x.policy(id).Standing == wire.Denied; p.Hidden {
		x.holdBack(id)
	}
}

// silent reports whether a provider that is stored and not denied has lost all the publishers that it had.
func (s *state) silent(id peer.ID) bool {
	if p := s.provider(id); p.Number == 0 || p.Refill.Deleted || s.policy(id).Standing == wire.Denied {
		return false
	}
	heard := slices.DeleteFunc(s.speakers(id), func(publisher peer.ID) bool { return s.chain(publisher).Presence == wire.Unheard })
	return len(heard) > 0 && !slices.ContainsFunc(heard, func(publisher peer.ID) bool { return s.chain(publisher).Silence == 0 })
}
