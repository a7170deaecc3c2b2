package history

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A publisher that loses its state may start a chain that repeats its old one byte for byte. That cannot be told from a replay, so it has no
// effect, and a repeated head that has since been undone does not read as acknowledged. But if the publisher has served the chain's first
// advertisement as its head, and goes on to one that is new, it has started again. Its whole chain is then applied on top, like any new one.

// Restart has a new chain applied on top, from its start up to head.
func Restart(x *rows.Tx, publisher peer.ID, head cid.Cid) {
	ch := x.Chain(publisher)
	ch.Cursor, ch.Partial, ch.Tip, ch.Restart = cid.Undef, wire.Partial{}, cid.Undef, wire.Restart{Head: head, At: x.At}
	ch.Ads, ch.Forgotten, ch.Skips = 0, 0, 0
	ch.Epoch++
}

// Repeats reports whether publisher's chain is to apply a row's advertisement once more.
func Repeats(s *rows.State, publisher peer.ID, row *Row) bool {
	ch := s.Chain(publisher)
	return ch.Restarting() && row.Publisher == publisher && row.Position < ch.Restart.At
}

// Mirrored reports whether another of a provider's publishers still serves publisher's chain, as far as that had come or further.
func Mirrored(s *rows.State, publisher, id peer.ID) bool {
	own := s.Chain(publisher)
	return slices.ContainsFunc(policy.Speakers(s, id), func(other peer.ID) bool {
		ch := s.Chain(other)
		further := !own.Tip.Defined() && ch.Tip.Defined()
		return other != publisher && s.Followed(other) && ch.Silence == 0 && !ch.Repeat.Undone && (further || ch.Head == own.Cursor)
	})
}

// A restarted chain parts from the old one early, and a walk can tell a new advertisement from a forgotten one only if
// the ledger remembers what came next there. So it keeps the rows of a chain's opening.

// noteOpening says in the new row of an advertisement whether it is part of its chain's opening.
func noteOpening(x *rows.Tx, ch *wire.Chain, ad *wire.Ad, row *Row) {
	switch old, found := AnyRow(x.State, ad.CID); {
	case ch.Erased:
	case found && !Void(x.State, &old): // a repeat, after which the old chain may have gone on
		row.Opening = old.Opening
	case ch.Ads < x.Rules().Opening():
		row.Opening = ch.Ads + 1
	}
	if row.Opening > 0 {
		ch.Opened = max(ch.Opened, row.Generation)
	}
}

// opens reports whether every advertisement that has ever followed a row's own is remembered.
func opens(s *rows.State, row *Row) bool {
	return row.Opening > 0 && row.Opening < s.Rules().Opening() && !s.Chain(row.Publisher).Erased && s.Chain(row.Publisher).Unordered == 0
}
