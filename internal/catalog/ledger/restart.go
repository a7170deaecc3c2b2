package ledger

import (
	"bytes"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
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

// restartChain has a chain read from its start up to head, as if it had applied nothing.
func (x *tx) restartChain(publisher peer.ID, head cid.Cid) {
	x.rewind(publisher)
	ch := x.chain(publisher)
	ch.Former, ch.Tip, ch.RestartedAt = head, cid.Undef, x.at
}

// restarting reports whether the chain has yet to reach the head with which it started again.
func (ch *Chain) restarting() bool { return ch.RestartedAt != 0 && ch.Former.Defined() }

// repeats reports whether publisher's chain is to apply a row's advertisement once more.
func (s *state) repeats(publisher peer.ID, row *applied) bool {
	ch := s.chain(publisher)
	return ch.restarting() && row.Publisher == publisher && row.Position < ch.RestartedAt
}

// undone reports whether lookups differ from what an advertisement says, which has this row.
func (s *state) undone(ad *Ad, row *applied) bool {
	p := s.provider(ad.Provider)
	c := s.context(p.Number, ad.ContextID)
	addrs := fitAddrs(s.rules().dialable(ad.Addrs), s.rules().Addrs)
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

// removedOffChain reports whether a row's context was removed before its chain forked. The present branch may have it and lack the removal.
func (s *state) removedOffChain(row *applied) bool {
	ch := s.chain(row.Publisher)
	if ch.Forked.IsZero() {
		return false
	}
	w, found := s.withdrawal(row)
	return found && w.Own && w.Sequence <= ch.Branched
}

// A restarted chain parts from the old one early, and a walk can tell a new advertisement from a forgotten one only if
// the ledger remembers what came next there. So it keeps the rows of a chain's opening.

// opening is their number. Later rules may lower it, but not raise it.
func (r *RuleSet) opening() uint64 { return r.RecentAds / 10 }

// noteOpening says in the new row of an advertisement whether it is part of its chain's opening.
func (x *tx) noteOpening(ch *Chain, ad *Ad, row *applied) {
	switch old, found := x.row(ad.CID); {
	case x.rules().Version <= thirdVersion || ch.Restarted > 0 || ch.Rejudging.Left.Defined():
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
	return row.Opening > 0 && row.Opening < s.rules().opening() && !s.void(row) && s.chain(row.Publisher).Restarted == 0
}
