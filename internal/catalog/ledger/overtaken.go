package ledger

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A lastAd is the furthest that one publisher's chain has come in applying a provider's advertisements.
type lastAd struct {
	Publisher peer.ID
	Ad        cid.Cid
	// Sequence is the chain's.
	Sequence uint64
	// At is when the chain came to it, or 0 if a release before f9691e9 applied it.
	At index.Position
}

func (l *lastAd) Code(c *coding.Coder) {
	coding.Text(c, &l.Publisher)
	c.CID(&l.Ad)
	coding.Number(c, &l.Sequence)
	coding.Number(c, &l.At)
}

// furthestOn returns the zero lastAd if publisher's chain has applied nothing for the provider.
func (p *provider) furthestOn(publisher peer.ID) lastAd {
	if i := slices.IndexFunc(p.Furthest, func(l lastAd) bool { return l.Publisher == publisher }); i >= 0 {
		return p.Furthest[i]
	}
	return lastAd{}
}

// noteTurn is for an advertisement that publisher is about to apply. It notes whether its chain has spoken before another, and now does again.
func (x *tx) noteTurn(publisher peer.ID, p *provider, ad *wire.Ad) {
	p.Furthest = slices.DeleteFunc(p.Furthest, func(l lastAd) bool { // a mirror that has only begun this same advertisement
		return l.Publisher != publisher && !l.Ad.Defined() && x.chain(l.Publisher).Partial.Ad == ad.CID && x.chain(l.Publisher).Skips == 0
	})
	if len(p.Furthest) == 0 || p.Furthest[len(p.Furthest)-1].Publisher == publisher {
		return
	}
	// A mirror goes on with the chain of the one that applied the advertisement before.
	previous, _ := x.applied(ad.Previous)
	chain := cmp.Or(previous.Publisher, publisher)
	p.TookTurns = p.TookTurns || chain != p.Furthest[len(p.Furthest)-1].Publisher && p.furthestOn(chain).Publisher != ""
}

// noteUnfinishedTurn is for the first pieces of an advertisement. They stay if the rest is skipped, so their publisher needs a place in the order.
func (x *tx) noteUnfinishedTurn(publisher peer.ID, p *provider, ad *wire.Ad) {
	if x.noteTurn(publisher, p, ad); p.furthestOn(publisher).Publisher == "" {
		p.noteFurthest(lastAd{Publisher: publisher})
	}
}

// noteFurthest moves last's publisher to the end of the provider's list.
func (p *provider) noteFurthest(last lastAd) {
	before := p.furthestOn(last.Publisher)
	last.Sequence, last.At = max(last.Sequence, before.Sequence), max(last.At, before.At)
	p.Furthest = append(slices.DeleteFunc(p.Furthest, func(l lastAd) bool { return l.Publisher == last.Publisher }), last)
}

// overtaken reports whether some chain has gone past ad, and has then applied a later advertisement of its provider.
func (s *state) overtaken(ad *wire.Ad) bool {
	return slices.ContainsFunc(s.provider(ad.Provider).Furthest, func(l lastAd) bool {
		return s.settled(ad.CID, l.Publisher) && s.markFor(ad.CID, l.Publisher).Sequence < l.Sequence
	})
}

// skippedAndLeft reports whether some chain has skipped ad, and its provider has since gone on through another than publisher.
func (s *state) skippedAndLeft(publisher peer.ID, ad *wire.Ad) bool {
	var last index.Position
	for _, l := range s.provider(ad.Provider).Furthest {
		if l.Publisher != publisher {
			last = max(last, l.At)
		}
	}
	return last != 0 && slices.ContainsFunc(s.everSpeakers(ad.Provider), func(speaker peer.ID) bool {
		m, _ := s.markOf(ad.CID, speaker)
		return m.Kind == markSkipped && m.Position < last
	})
}

// mayHaveForgotten returns the other publishers of ad's provider whose chains have dropped rows, and have no mark of ad, which has no row.
func (s *state) mayHaveForgotten(publisher peer.ID, ad *wire.Ad) []peer.ID {
	return slices.DeleteFunc(s.everSpeakers(ad.Provider), func(other peer.ID) bool {
		return other == publisher || s.chain(other).Horizon == 0 || s.settled(ad.CID, other)
	})
}
