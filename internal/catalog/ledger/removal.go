package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A removal records when a generation was removed, for as long as the rows of its advertisements stay.
// A fork undoes no removal, so status needs it to tell whether the present branch may still think that it has the context.
type removal struct {
	// Own is whether the publisher and the signer that removed it had also filled it. Only then is Sequence stored.
	Own bool
	// Sequence is that of the removal.
	Sequence uint64
}

func (r *removal) Code(c *coding.Coder) {
	if c.Reading() {
		r.Own = c.HasMore()
	}
	if r.Own {
		coding.Number(c, &r.Sequence)
	}
}

func removalKey(provider peer.ID, generation index.Generation) []byte {
	return key(removalSpace, string(provider), ordered(generation))
}

// noteRetraction notes who speaks for a provider now, and what ad, which gets a Sequence, is about to take back.
func (x *tx) noteRetraction(publisher peer.ID, p *provider, ad *wire.Ad, sequence uint64) {
	if p.Publisher != "" && (p.Publisher != publisher || p.Signer != ad.Signer) {
		p.Handover = x.global.LastGeneration
	}
	p.Publisher, p.Signer = publisher, ad.Signer
	if !ad.Remove && !ad.Extends {
		return
	}
	ch, c := x.chain(publisher), x.context(p.Number, ad.ContextID)
	if ad.Remove || len(c.Extension.Providers) > 0 || len(ad.ContextID) == 0 && len(p.Extended) > 0 {
		ch.Retracts = true
	}
	if ad.Remove && c.life() != 0 {
		x.set(removalKey(ad.Provider, c.life()), &removal{Own: c.life() > max(p.Handover, x.global.Inherited), Sequence: sequence})
	}
}

// removalOf returns the record of the removal of a row's context, if there is one.
func (s *state) removalOf(row *applied) (r removal, found bool) {
	found = row.Generation != 0 && s.load(removalKey(row.Provider, row.Generation), &r)
	return r, found
}

// removedLately reports whether the removal of a row's context is among its chain's recent advertisements.
func (s *state) removedLately(row *applied) bool {
	r, found := s.removalOf(row)
	return found && r.Sequence+s.rules().RecentAds > s.chain(row.Publisher).Sequence
}

// removedOffChain reports whether a row's context was removed before its chain forked. The present branch may have it and lack the removal.
func (s *state) removedOffChain(row *applied) bool {
	ch := s.chain(row.Publisher)
	if ch.Forked.IsZero() {
		return false
	}
	r, found := s.removalOf(row)
	return found && r.Own && r.Sequence <= ch.Branched
}
