package rules6

import (
	"bytes"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/index"
)

// A publisher that loses its state may start a chain that repeats its old one byte for byte. That cannot be told from a replay, so it has no
// effect, and a repeated head that has since been undone does not read as acknowledged. But if the publisher has served the chain's first
// advertisement as its head, and goes on to one that is new, it has started again. Its whole chain is then applied on top, like any new one.

// A Repeat is an old head that the address in use serves.
type Repeat struct {
	Head cid.Cid
	// Undone means that it was announced last, and that a later advertisement has changed what it did.
	Undone bool
	// FromStart means that the address has served the chain's first advertisement since it last served the newest.
	FromStart bool
}

func (r *Repeat) code(c *coder) {
	c.cid(&r.Head)
	c.flag(&r.Undone)
	c.flag(&r.FromStart)
}

// A restart is a new chain that begins with the same advertisements as the old one.
type restart struct {
	// Head is the one that showed it, until the chain has come to that or to another. At is when.
	Head cid.Cid
	At   index.Position
}

func (r *restart) code(c *coder) {
	c.cid(&r.Head)
	number(c, &r.At)
}

// restartChain has a new chain applied on top, from its start up to head.
func (x *tx) restartChain(publisher peer.ID, head cid.Cid) {
	x.dropLists(publisher)
	ch := x.chain(publisher)
	ch.Cursor, ch.Partial, ch.Tip, ch.Restart = cid.Undef, Partial{}, cid.Undef, restart{head, x.at}
	ch.Ads, ch.Forgotten, ch.Skips, ch.Rejections, ch.CatchUp.Rejected = 0, 0, 0, Rejections{}, ""
	ch.Epoch++
}

func (ch *Chain) restarting() bool { return ch.Restart.Head.Defined() }

// repeats reports whether publisher's chain is to apply a row's advertisement once more.
func (s *state) repeats(publisher peer.ID, row *applied) bool {
	ch := s.chain(publisher)
	return ch.restarting() && row.Publisher == publisher && row.Position < ch.Restart.At
}

// undone reports whether lookups differ from what an advertisement says, which has this row.
func (s *state) undone(ad *Ad, row *applied) bool {
	p := s.provider(ad.Provider)
	c := s.context(p.Number, ad.ContextID)
	addrs := fitAddrs(address.Dialable(ad.Addrs), s.rules().Addrs)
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

// A restarted chain parts from the old one early, and a walk can tell a new advertisement from a forgotten one only if
// the ledger remembers what came next there. So it keeps the rows of a chain's opening.

// opening is their number. Later rules may lower it, but not raise it.
func (r *RuleSet) opening() uint64 { return r.RecentAds / 10 }

// noteOpening says in the new row of an advertisement whether it is part of its chain's opening.
func (x *tx) noteOpening(ch *Chain, ad *Ad, row *applied) {
	switch old, found := x.row(ad.CID); {
	case ch.Erased:
	case found && !x.void(&old): // a repeat, after which the old chain may have gone on
		row.Opening = old.Opening
	case ch.Ads < x.rules().opening():
		row.Opening = ch.Ads + 1
	}
	if row.Opening > 0 {
		ch.Opened = max(ch.Opened, row.Generation)
	}
}

// opens reports whether every advertisement that has ever followed a row's own is remembered.
func (s *state) opens(row *applied) bool {
	return row.Opening > 0 && row.Opening < s.rules().opening() && !s.chain(row.Publisher).Erased && s.chain(row.Publisher).Unordered == 0
}
