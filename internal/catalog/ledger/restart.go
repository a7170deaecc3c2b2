package ledger

import (
	"bytes"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// restartChain has a new chain applied on top, from its start up to head.
func (x *tx) restartChain(publisher peer.ID, head cid.Cid) {
	ch := x.chain(publisher)
	ch.Cursor, ch.Partial, ch.Tip, ch.Restart = cid.Undef, wire.Partial{}, cid.Undef, wire.Restart{Head: head, At: x.at}
	ch.Ads, ch.Forgotten, ch.Skips = 0, 0, 0
	ch.Epoch++
}

// repeats reports whether publisher's chain is to apply a row's advertisement once more.
func (s *state) repeats(publisher peer.ID, row *applied) bool {
	ch := s.chain(publisher)
	return ch.Restarting() && row.Publisher == publisher && row.Position < ch.Restart.At
}

// undone reports whether lookups differ from what an advertisement says, which has this row.
func (s *state) undone(ad *wire.Ad, row *applied) bool {
	p := s.provider(ad.Provider)
	c := s.context(p.Number, ad.ContextID)
	addrs := wire.FitAddrs(address.Dialable(ad.Addrs), s.rules().Addrs)
	switch {
	case len(addrs) > 0 && !slices.Equal(addrs, p.Addrs):
		return true
	case ad.Remove:
		return c.life() != 0
	case ad.Entries.Defined() && !s.ingested(ad) && !s.owes(p.Number, c, ad.Entries):
		return row.Superseded == ""
	}
	return c.life() != 0 && len(ad.Metadata) > 0 && !bytes.Equal(ad.Metadata, c.Metadata)
}

// mirrored reports whether another of a provider's publishers still serves publisher's chain, as far as that had come or further.
func (s *state) mirrored(publisher, id peer.ID) bool {
	own := s.chain(publisher)
	return slices.ContainsFunc(s.speakers(id), func(other peer.ID) bool {
		ch := s.chain(other)
		further := !own.Tip.Defined() && ch.Tip.Defined()
		return other != publisher && s.followed(other) && ch.Silence == 0 && !ch.Repeat.Undone && (further || ch.Head == own.Cursor)
	})
}

// noteOpening says in the new row of an advertisement whether it is part of its chain's opening.
func (x *tx) noteOpening(ch *wire.Chain, ad *wire.Ad, row *applied) {
	switch old, found := x.row(ad.CID); {
	case ch.Erased:
	case found && !x.void(&old): // a repeat, after which the old chain may have gone on
		row.Opening = old.Opening
	case ch.Ads < x.rules().Opening():
		row.Opening = ch.Ads + 1
	}
	if row.Opening > 0 {
		ch.Opened = max(ch.Opened, row.Generation)
	}
}

// opens reports whether every advertisement that has ever followed a row's own is remembered.
func (s *state) opens(row *applied) bool {
	return row.Opening > 0 && row.Opening < s.rules().Opening() && !s.chain(row.Publisher).Erased && s.chain(row.Publisher).Unordered == 0
}
