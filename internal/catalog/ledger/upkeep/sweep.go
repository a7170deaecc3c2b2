package upkeep

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// sweptSpaces has marks before chains, since a mark is read against its chain.
var sweptSpaces = [...]byte{rows.AppliedSpace, rows.MarkSpace, rows.ChainSpace, rows.SampleSpace, rows.ListSpace, rows.SignerSpace, rows.CopySampleSpace, rows.PostponedSpace}

// sweep takes the pass a step further, within one space.
func sweep(x *rows.Tx, settled index.Position) {
	s, r := &x.Global.Sweep, x.Rules()
	left := r.SweepRows
	if s.Stage == 0 {
		*s = rows.Sweep{Stage: 1}
	}
	space, finished := sweptSpaces[s.Stage-1], true
	x.ScanFrom(rows.Key(space), s.From, func(rest string, value []byte) bool {
		s.From, finished = rest, left == r.SweepRows || left > 0 && (r.SweepBytes == 0 || x.BytesRead() < r.SweepBytes)
		if !finished {
			return false
		}
		left--
		var dropped bool
		switch space {
		case rows.AppliedSpace:
			dropped = sweepApplied(x, rest, value, settled)
		case rows.MarkSpace:
			dropped = sweepMark(x, rest, value)
		case rows.ChainSpace:
			dropped = dropChain(x, peer.ID(rest))
		case rows.SampleSpace, rows.CopySampleSpace:
			dropped = crowding.SweepSample(x, space, rest, value)
		case rows.SignerSpace:
			dropped = lists.SweepSigner(x, rest, func(publisher peer.ID) bool { return len(rebuild.RebuildsReading(x.State, publisher)) > 0 })
		case rows.PostponedSpace:
			dropped = refetch.SweepPostponed(x, rest, value)
		case rows.ListSpace:
			dropped = lists.SweepItem(x, rest, value)
		}
		if !dropped {
			s.Kept++
		}
		return true
	})
	if finished {
		s.Stage, s.From = (s.Stage+1)%uint8(len(sweptSpaces)+1), ""
	}
}

func sweepApplied(x *rows.Tx, ad string, value []byte, settled index.Position) (dropped bool) {
	var row history.Row
	rows.MustDecode(value, &row)
	if needed(x.State, ad, &row, settled) || stillNeeded(x.State, ad, &row) {
		return false
	}
	if row.Opening > 0 && row.Opening <= x.Rules().Opening() && !history.Void(x.State, &row) {
		if !row.Retired {
			row.Retired = true
			x.Set(rows.Key(rows.AppliedSpace, ad), &row)
		}
		return false
	}
	x.Delete(rows.Key(rows.AppliedSpace, ad))
	removal, removed := history.RemovalOf(x.State, &row)
	if removed && (row.Generation > x.Chain(row.Publisher).Opened || history.Void(x.State, &row)) {
		x.Delete(history.RemovalKey(row.Provider, row.Generation))
	}
	if history.Void(x.State, &row) {
		history.ForgetBeforeSwap(x, row.Provider)
		return true
	}
	recovery.StopExpecting(x, row.Provider, ad)
	x.Scan(rows.Key(rows.MarkSpace, ad), "", func(publisher string, _ []byte) bool {
		x.Delete(rows.Key(rows.MarkSpace, ad, publisher)) // a chain that had rejected it could otherwise apply it once more
		return true
	})
	history.NoteForgotten(x, &row, removal, removed)
	for _, other := range policy.Speakers(x.State, row.Provider) {
		// Its worker may hold the advertisement from an earlier walk, and would now take it for new.
		if ch := x.Chain(other); other != row.Publisher && ch.Lag > 0 && ch.Token != (wire.Token{Step: uint64(x.At)}) {
			contacts.Fence(x, other)
		}
	}
	return true
}

// needed reports whether an advertisement's row must stay. Most are of live contexts, which is told without decoding a chain and a provider.
func needed(s *rows.State, ad string, row *history.Row, settled index.Position) bool {
	if row.Generation != 0 && s.Context(row.Number, row.ContextID).Life() == row.Generation {
		return true
	}
	ch, p := s.Chain(row.Publisher), s.Provider(row.Provider)
	switch recent := row.Sequence+s.Rules().RecentAds > ch.Sequence; {
	case row.Sequence == 0 || ad == ch.Cursor.KeyString():
		return true
	case history.Void(s, row):
		stopsReplays := history.SwappedOut(s, row) && ch.Walked && (row.First || recent && s.Followed(row.Publisher))
		return stopsReplays || row.First && ch.Erased || p.Erased || p.Rebuild != 0
	case row.First || row.Position > settled || recent:
		return true
	case slices.ContainsFunc(p.Milestones, func(m rows.Milestone) bool { return m.Ad.KeyString() == ad }):
		return true // on a chain of several providers, this shows that all of this one's earlier advertisements were applied
	}
	return history.RemovedLately(s, row)
}

// stillNeeded reports whether a row is of addresses or extended providers that are in force, or is its provider's last
// on its chain, or if another publisher of its provider is getting on with a backlog. Dropping it would cost that one its walk.
func stillNeeded(s *rows.State, ad string, row *history.Row) bool {
	p := s.Provider(row.Provider)
	if history.Void(s, row) {
		return false
	}
	inForce := ad == p.AddrsBy.KeyString() || ad == p.ExtendedBy.KeyString() ||
		row.Generation == 0 && len(row.ContextID) > 0 && s.Context(p.Number, row.ContextID).ExtendedBy.KeyString() == ad
	last := slices.ContainsFunc(p.Furthest, func(l rows.LastAd) bool { return l.Ad.KeyString() == ad })
	return inForce || last || slices.ContainsFunc(policy.Speakers(s, row.Provider), func(other peer.ID) bool {
		ch := s.Chain(other)
		return other != row.Publisher && ch.Lag > 0 && ch.Waiting == ""
	})
}

func sweepMark(x *rows.Tx, rest string, value []byte) (dropped bool) {
	var m history.Mark
	rows.MustDecode(value, &m)
	size, ad, err := cid.CidFromBytes([]byte(rest))
	if err != nil {
		panic("the ledger holds a mark whose key is not a CID: " + err.Error())
	}
	publisher := peer.ID(rest[size:])
	ch := x.Chain(publisher)
	if m.Holds(ch) && (x.Followed(publisher) || ad == ch.Cursor || m.Kind >= history.Rejected && !disposable(x.State, publisher)) {
		return false
	}
	x.Delete(rows.Key(rows.MarkSpace, rest))
	return true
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
	if lists.DropAll(x, publisher); history.Settled(x.State, x.Chain(publisher).Cursor, publisher) {
		x.NoteRows(1) // the mark at its cursor
	}
	x.Delete(rows.Key(rows.ChainSpace, string(publisher)))
	if x.Chain(publisher).Presence == wire.Gone {
		x.Delete(rows.Key(rows.ProviderSpace, string(publisher)))
	}
	return true
}
