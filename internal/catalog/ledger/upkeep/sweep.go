package upkeep

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// The sweep goes through the spaces that grow with peers and their troubles, and not with content. A mark is read against its chain, so marks come first.
var swept = []rows.Section{
	{Space: rows.MarkSpace, Visit: rows.EachRow(SweepMark)},
	{Space: rows.MarkedSpace, Visit: rows.EachRow(history.SweepMarked)},
	{Space: rows.ChainSpace, Visit: rows.EachRow(func(x *rows.Tx, rest string, _ []byte) bool { return dropChain(x, peer.ID(rest)) })},
	{Space: rows.ListSpace, Visit: rows.EachRow(lists.SweepItem)},
	{Space: rows.SignerSpace, Visit: rows.EachRow(func(x *rows.Tx, rest string, _ []byte) bool { return lists.SweepSigner(x, rest, rebuild.Reads) })},
	{Space: rows.PostponedSpace, Visit: rows.EachRow(refetch.SweepPostponed)},
}

// SweepMark drops a mark that no longer matters.
func SweepMark(x *rows.Tx, rest string, value []byte) (dropped bool) {
	return history.SweepMark(x, rest, value, disposable)
}

// disposable reports whether nothing of a chain would matter if its publisher came back.
func disposable(s *rows.State, publisher peer.ID) bool {
	stored := func(id peer.ID) bool { return s.Provider(id).Number != 0 || s.Provider(id).Rebuild != 0 }
	return !s.Chain(publisher).Retracts && !recovery.AwaitsAnnounce(s, publisher) && !slices.ContainsFunc(policy.SpokenFor(s, publisher), stored)
}

// dropChain drops all that is left of a publisher that is no longer followed, if that is disposable.
func dropChain(x *rows.Tx, publisher peer.ID) (dropped bool) {
	if x.Followed(publisher) {
		return false
	}
	history.DropWaypoints(x, publisher)
	if !disposable(x.State, publisher) {
		return false
	}
	lists.DropAll(x, publisher)
	if history.Settled(x.State, x.Chain(publisher).Cursor, publisher) {
		x.NoteRows(1) // the mark at its cursor
	}
	x.Delete(rows.Key(rows.ChainSpace, string(publisher)))
	if x.Chain(publisher).Presence == wire.Gone {
		x.Delete(rows.Key(rows.ProviderSpace, string(publisher)))
	}
	return true
}
