package history

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// SweepRow drops the row of an advertisement, given by its key, if it can no longer matter. Its chain then knows how far it has forgotten.
// settled is a position that has been visible for long enough that those who waited for it have seen it.
func SweepRow(x *rows.Tx, ad string, row *Row, settled index.Position) (dropped bool) {
	if needed(x.State, ad, row, settled) || stillNeeded(x.State, ad, row) {
		return false
	}
	void := Void(x.State, row)
	if row.Opening > 0 && row.Opening <= x.Rules().Opening() && !void {
		if !row.Retired {
			row.Retired = true
			x.Set(rows.Key(rows.AppliedSpace, ad), row)
		}
		return false
	}
	x.Delete(rows.Key(rows.AppliedSpace, ad))
	removal, removed := RemovalOf(x.State, row)
	if removed && (row.Generation > x.Chain(row.Publisher).Opened || void) {
		x.Delete(RemovalKey(row.Provider, row.Generation))
	}
	if void {
		ForgetBeforeSwap(x, row.Provider)
		return true
	}
	x.Scan(rows.Key(rows.MarkSpace, ad), "", func(publisher string, _ []byte) bool {
		x.Delete(rows.Key(rows.MarkSpace, ad, publisher)) // A chain that had rejected it could otherwise apply it once more.
		return true
	})
	ch := x.EditChain(row.Publisher)
	ch.Forgotten = min(ch.Forgotten+1, ch.Ads)
	raiseHorizon(ch, row.Sequence)
	if removed && removal.Own {
		raiseHorizon(ch, max(removal.Sequence, 1)-1)
	}
	return true
}

// needed reports whether an advertisement's row must stay. Most are of live contexts, which is told without decoding a chain and a provider.
func needed(s *rows.State, ad string, row *Row, settled index.Position) bool {
	if row.Generation != 0 && s.Context(row.Number, row.ContextID).Life() == row.Generation {
		return true
	}
	ch, p := s.Chain(row.Publisher), s.Provider(row.Provider)
	switch recent := row.Sequence+s.Rules().RecentAds > ch.Sequence; {
	case row.Sequence == 0 || ad == ch.Cursor.KeyString():
		return true
	case Void(s, row):
		stopsReplays := SwappedOut(s, row) && ch.Walked && (row.First || recent && s.Followed(row.Publisher))
		return stopsReplays || row.First && ch.Erased || p.Erased || p.Rebuild != 0
	case row.First || row.Position > settled || recent:
		return true
	case slices.ContainsFunc(p.Milestones, func(m rows.Milestone) bool { return m.Ad.KeyString() == ad }):
		return true // on a chain of several providers, this shows that all of this one's earlier advertisements were applied
	}
	return removedLately(s, row)
}

// stillNeeded reports whether a row is of addresses or extended providers that are in force, or is its provider's last
// on its chain, or if another publisher of its provider is getting on with a backlog. Dropping it would cost that one its walk.
func stillNeeded(s *rows.State, ad string, row *Row) bool {
	p := s.Provider(row.Provider)
	if Void(s, row) {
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

// raiseHorizon notes that a chain has forgotten what it had at a Sequence, unless that is 0.
func raiseHorizon(ch *wire.Chain, sequence uint64) {
	if sequence > 0 {
		ch.Horizon = max(ch.Horizon, sequence, ch.Unordered)
	}
}

// ForgetBeforeSwap raises the horizons of a provider's chains, once a row from before its last rebuild has been dropped. Any rebuilt row may
// be the one that it followed.
func ForgetBeforeSwap(x *rows.Tx, id peer.ID) {
	for _, publisher := range policy.EverSpeakers(x.State, id) {
		if ch := x.Chain(publisher); ch.Horizon < ch.Unordered {
			x.EditChain(publisher).Horizon = ch.Unordered
		}
	}
}

// SweepMark drops a mark, given by the rest of its key, that no longer holds or whose publisher is no longer followed.
// The marks of what such a chain has gone past stay, unless disposable says that nothing of the chain matters.
func SweepMark(x *rows.Tx, rest string, value []byte, disposable func(*rows.State, peer.ID) bool) (dropped bool) {
	var m Mark
	rows.MustDecode(value, &m)
	size, ad, err := cid.CidFromBytes([]byte(rest))
	if err != nil {
		panic("the ledger holds a mark whose key is not a CID: " + err.Error())
	}
	publisher := peer.ID(rest[size:])
	ch := x.Chain(publisher)
	if m.Holds(ch) && (x.Followed(publisher) || ad == ch.Cursor || m.Kind >= Rejected && !disposable(x.State, publisher)) {
		return false
	}
	x.Delete(rows.Key(rows.MarkSpace, rest))
	return true
}
