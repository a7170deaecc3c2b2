package lists

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// AbandonAfter takes off a chain's lists what follows the advertisement that it now forks from.
func AbandonAfter(x *rows.Tx, publisher peer.ID, last cid.Cid) {
	ch := x.Chain(publisher)
	if !ch.Gaps {
		return
	}
	var kept wire.Count
	if row, found := history.Applied(x.State, last); found && row.Publisher == publisher {
		kept.N = row.ListPlace()
	} else if m, _ := history.MarkOf(x.State, last, publisher); history.Settled(x.State, last, publisher) {
		kept.N = m.Sequence
	}
	x.Set(rows.Key(rows.AbandonedSpace, string(publisher), rows.Ordered(ch.Sequence)), &kept)
	ReadAgain(x, publisher)
}

// abandoned reports whether what a chain listed at a Sequence is off its present branch. It follows the forks back from the last.
func abandoned(s *rows.State, publisher peer.ID, sequence uint64) bool {
	type fork struct{ at, from uint64 }
	var forks []fork
	s.ScanFrom(rows.Key(rows.AbandonedSpace, string(publisher)), rows.Ordered(sequence), func(at string, value []byte) bool {
		var from wire.Count
		rows.MustDecode(value, &from)
		forks = append(forks, fork{binary.BigEndian.Uint64([]byte(at)), from.N})
		return true
	})
	onBranch := uint64(math.MaxUint64)
	for _, f := range slices.Backward(forks) {
		if f.at < onBranch {
			onBranch = f.from
		}
	}
	return sequence > onBranch
}

// MayBeAbandoned reports whether an open list had rejected ad before its chain skipped a missing advertisement.
// Only that one's link could show that the chain has not forked from before ad.
func MayBeAbandoned(s *rows.State, publisher peer.ID, l *wire.OpenList, ad cid.Cid) bool {
	m := history.MarkFor(s, ad, publisher)
	return m.Provider != "" && m.Reason != "" && m.Sequence < l.Blind
}

// AcceptAbandoned is the operator's word that the chain has not forked away from what an open list holds.
func AcceptAbandoned(l *wire.OpenList) { l.Blind = 0 }
