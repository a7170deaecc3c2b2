package upkeep

import (
	"slices"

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
var sweptSpaces = [...]byte{
	rows.AppliedSpace, rows.MarkSpace, rows.ChainSpace, rows.SampleSpace,
	rows.ListSpace, rows.SignerSpace, rows.CopySampleSpace, rows.PostponedSpace,
}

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
			dropped = history.SweepMark(x, rest, value, disposable)
		case rows.ChainSpace:
			dropped = dropChain(x, peer.ID(rest))
		case rows.SampleSpace, rows.CopySampleSpace:
			dropped = crowding.SweepSample(x, space, rest, value)
		case rows.SignerSpace:
			dropped = lists.SweepSigner(x, rest, rebuild.Reads)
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

// sweepApplied has package history judge an advertisement's row, and tells the provider's chains if that drops one which still counted.
func sweepApplied(x *rows.Tx, ad string, value []byte, settled index.Position) (dropped bool) {
	var row history.Row
	rows.MustDecode(value, &row)
	dropped = history.SweepRow(x, ad, &row, settled)
	if !dropped || history.Void(x.State, &row) {
		return dropped
	}
	recovery.StopExpecting(x, row.Provider, ad)
	for _, other := range policy.Speakers(x.State, row.Provider) {
		// Its worker may hold the advertisement from an earlier walk, and would now take it for new.
		if ch := x.Chain(other); other != row.Publisher && ch.Lag > 0 && ch.Token != (wire.Token{Step: uint64(x.At)}) {
			contacts.Fence(x, other)
		}
	}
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
