package ledger

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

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

func (l *listing) code(c *coder) {
	number(c, &l.Number)
	c.flag(&l.Hidden)
	list(c, &l.Addrs, text)
	list(c, &l.Extended, (*coder).extended)
	if c.has(secondEncoding) {
		list(c, &l.Withheld, text)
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
	Rebuild   RebuildID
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

func (p *provider) code(c *coder) {
	if !c.has(fifthEncoding) {
		p.readOld(c)
		return
	}
	p.listing.code(c)
	text(c, &p.Publisher)
	text(c, &p.Signer)
	p.usage.code(c)
	list(c, &p.History, record)
	c.time(&p.Clock)
	number(c, &p.HiddenAt)
	number(c, &p.Handover)
	list(c, (*[]class)(&p.Classes), record)
	list(c, (*[]uint64)(&p.Recent), number)
	p.Sampled.code(c)
	p.Copies.code(c)
	p.Refill.code(c)
	list(c, &p.Furthest, record)
	c.flag(&p.TookTurns)
	c.cid(&p.AddrsBy)
	c.cid(&p.ExtendedBy)
	if c.has(seventhEncoding) {
		p.AfterRestore.code(c)
	} else {
		text(c, new(peer.ID))
	}
	c.flag(&p.Opaque)
	c.flag(&p.Merged)
	number(c, &p.UnclassedBytes)
	p.AfterSkip.code(c)
	number(c, &p.Rebuild)
	number(c, &p.SwappedAt)
	c.flag(&p.Draft)
	c.flag(&p.Erased)
	c.flag(&p.StillShown)
	list(c, &p.Guessed, text)
	if c.has(sixthEncoding) {
		p.Lacking.code(c)
		if !c.has(seventhEncoding) {
			c.cid(new(cid.Cid))
		}
	}
	if c.has(seventhEncoding) {
		number(c, &p.Postponed)
		c.time(&p.PostponedAt)
		number(c, &p.SettledAt)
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

func (m *milestone) code(c *coder) {
	number(c, &m.Position)
	c.cid(&m.Ad)
	c.time(&m.Time)
	number(c, &m.Count)
}

// trimHistory keeps the last milestone that is acknowledged, the last that is published, and all later ones. Those between will
// be acknowledged together. So however long acknowledgements wait for a group, the history does not fill and stop a removal.
func (p *provider) trimHistory(published, acknowledged index.Position) {
	reported, shown := p.milestoneAt(acknowledged).Position, p.milestoneAt(published).Position
	p.History = slices.DeleteFunc(slices.Clone(p.History), func(m milestone) bool { return m.Position < shown && m.Position != reported })
}

// note records that ad was applied at a position.
func (p *provider) note(ad cid.Cid, at index.Position, now time.Time, limit uint64) *Refusal {
	p.tick(now)
	last := p.milestoneAt(at)
	if last.Position == at {
		p.History = p.History[:len(p.History)-1]
	} else if uint64(len(p.History)) >= limit {
		return refuse(Outdated, "the provider is at its limit of %d unpublished steps", limit)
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
		if x.policy(id).Standing == Denied { // A rebuild may just have left it empty.
			x.dropRetired(id, &x.change)
		}
		return
	}
	best := Unheard
	for _, publisher := range x.speakers(id) {
		if presence := x.chain(publisher).Presence; presence != Unheard && (best == Unheard || presence < best) {
			best = presence
		}
	}
	p := x.editProvider(id)
	if best == Gone && mayDelete && !p.Refill.Deleted {
		x.deleteForSilence(id)
	} else if best == Present && p.Refill.Deleted {
		x.welcomeBack(id)
	}
	if p.Hidden = best == Silent || p.Refill.Deleted || x.policy(id).Standing == Denied; p.Hidden {
		x.holdBack(id)
	}
}

// silent reports whether a provider that is stored and not denied has lost all the publishers that it had.
func (s *state) silent(id peer.ID) bool {
	if p := s.provider(id); p.Number == 0 || p.Refill.Deleted || s.policy(id).Standing == Denied {
		return false
	}
	heard := slices.DeleteFunc(s.speakers(id), func(publisher peer.ID) bool { return s.chain(publisher).Presence == Unheard })
	return len(heard) > 0 && !slices.ContainsFunc(heard, func(publisher peer.ID) bool { return s.chain(publisher).Silence == 0 })
}
