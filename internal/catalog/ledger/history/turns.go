package history

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Several publishers may serve one chain. What one of them has left out must not be applied by another after later advertisements.

// noteTurn is for an advertisement that publisher is about to apply. It notes whether its chain has spoken before another, and now does again.
func noteTurn(x *rows.Tx, publisher peer.ID, p *rows.Provider, ad *wire.Ad) {
	p.Furthest = slices.DeleteFunc(p.Furthest, func(l rows.LastAd) bool { // a mirror that has only begun this same advertisement
		return l.Publisher != publisher && !l.Ad.Defined() && x.Chain(l.Publisher).Partial.Ad == ad.CID && x.Chain(l.Publisher).Skips == 0
	})
	if len(p.Furthest) == 0 || p.Furthest[len(p.Furthest)-1].Publisher == publisher {
		return
	}
	// A mirror goes on with the chain of the one that applied the advertisement before.
	previous, _ := Applied(x.State, ad.Previous)
	chain := cmp.Or(previous.Publisher, publisher)
	p.TookTurns = p.TookTurns || chain != p.Furthest[len(p.Furthest)-1].Publisher && p.FurthestOn(chain).Publisher != ""
}

// NoteUnfinishedTurn gives a publisher its place among a provider's, with the first pieces of an advertisement. Those stay even if the rest is
// skipped.
func NoteUnfinishedTurn(x *rows.Tx, publisher peer.ID, p *rows.Provider, ad *wire.Ad) {
	noteTurn(x, publisher, p, ad)
	if p.FurthestOn(publisher).Publisher == "" {
		noteFurthest(p, rows.LastAd{Publisher: publisher})
	}
}

// noteFurthest moves last's publisher to the end of the provider's list.
func noteFurthest(p *rows.Provider, last rows.LastAd) {
	before := p.FurthestOn(last.Publisher)
	last.Sequence, last.At = max(last.Sequence, before.Sequence), max(last.At, before.At)
	p.Furthest = append(slices.DeleteFunc(p.Furthest, func(l rows.LastAd) bool { return l.Publisher == last.Publisher }), last)
}

// Overtaken reports whether some chain has gone past ad, and has then applied a later advertisement of its provider.
func Overtaken(s *rows.State, ad *wire.Ad) bool {
	return slices.ContainsFunc(s.Provider(ad.Provider).Furthest, func(l rows.LastAd) bool {
		return Settled(s, ad.CID, l.Publisher) && MarkFor(s, ad.CID, l.Publisher).Sequence < l.Sequence
	})
}

// SkippedAndLeft reports whether some chain has skipped ad, and its provider has since gone on through another than publisher.
func SkippedAndLeft(s *rows.State, publisher peer.ID, ad *wire.Ad) bool {
	var last index.Position
	for _, l := range s.Provider(ad.Provider).Furthest {
		if l.Publisher != publisher {
			last = max(last, l.At)
		}
	}
	return last != 0 && slices.ContainsFunc(policy.EverSpeakers(s, ad.Provider), func(speaker peer.ID) bool {
		m, _ := MarkOf(s, ad.CID, speaker)
		return m.Kind == Skipped && m.Position < last
	})
}

// MayHaveForgotten returns the other publishers of ad's provider whose chains have dropped rows, and have no mark of ad, which has no row.
func MayHaveForgotten(s *rows.State, publisher peer.ID, ad *wire.Ad) []peer.ID {
	return slices.DeleteFunc(policy.EverSpeakers(s, ad.Provider), func(other peer.ID) bool {
		return other == publisher || s.Chain(other).Horizon == 0 || Settled(s, ad.CID, other)
	})
}
