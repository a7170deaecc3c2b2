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

// A fate is what has become of a row that was in the queue.
type fate uint8

// The fates of a row.
const (
	// held means that it must stay for now.
	held fate = iota
	// kept means that it stays for as long as it counts.
	kept
	forgotten
)

// forget deletes a row whose context is gone, if it can no longer matter. Its chain then knows how far it has forgotten.
// settled is a position that has been visible for long enough that those who waited for it have seen it.
func forget(x *rows.Tx, key rows.AdKey, row *Row, removal *Removal, settled index.Position) fate {
	void := Void(x.State, row)
	switch {
	case row.Sequence == 0, row.First && !void:
		return kept
	case needed(x.State, key, row, removal, settled) || stillNeeded(x.State, key, row):
		return held
	case row.Opening > 0 && row.Opening <= x.Rules().Opening() && !void:
		row.Retired = true
		writeRow(x, key, row)
		return kept
	}
	x.Delete(key.In(rows.AppliedSpace))
	if removal != nil && (row.Generation > x.Chain(row.Publisher).Opened || void) {
		x.Delete(RemovalKey(row.Provider, row.Generation))
	}
	if void {
		ForgetBeforeSwap(x, row.Provider)
		return forgotten
	}
	if ad, found := markedAd(x.State, key); found { // A chain that had rejected it could otherwise apply it once more.
		x.DeleteAll(MarkKey(ad, ""))
		x.Delete(key.In(rows.MarkedSpace))
	}
	ch := x.EditChain(row.Publisher)
	ch.Forgotten = min(ch.Forgotten+1, ch.Ads)
	raiseHorizon(ch, row.Sequence)
	if removal != nil && removal.Own {
		raiseHorizon(ch, max(removal.Sequence, 1)-1)
	}
	return forgotten
}

// IsAd reports whether a key is an advertisement's, which may be undefined.
func IsAd(s *rows.State, key rows.AdKey, ad cid.Cid) bool { return ad.Defined() && s.AdKey(ad) == key }

// recent reports whether a Sequence is among a chain's last.
func recent(s *rows.State, publisher peer.ID, sequence uint64) bool {
	return sequence+s.Rules().RecentAds > s.Chain(publisher).Sequence
}

// needed reports whether a row must stay, although its context is gone.
func needed(s *rows.State, key rows.AdKey, row *Row, removal *Removal, settled index.Position) bool {
	ch, p := s.Chain(row.Publisher), s.Provider(row.Provider)
	switch recentRow := recent(s, row.Publisher, row.Sequence); {
	case IsAd(s, key, ch.Cursor):
		return true
	case Void(s, row):
		stopsReplays := SwappedOut(s, row) && ch.Walked && (row.First || recentRow && s.Followed(row.Publisher))
		return stopsReplays || row.First && ch.Erased || p.Erased || p.Rebuild != 0
	case row.Position > settled || recentRow:
		return true
	case slices.ContainsFunc(p.Milestones, func(m rows.Milestone) bool { return IsAd(s, key, m.Ad) }):
		return true // on a chain of several providers, this shows that all of this one's earlier advertisements were applied
	}
	return removal != nil && recent(s, row.Publisher, removal.Sequence)
}

// stillNeeded reports whether a row is of addresses or extended providers that are in force, or is its provider's last
// on its chain, or if another publisher of its provider is getting on with a backlog. Dropping it would cost that one its walk.
func stillNeeded(s *rows.State, key rows.AdKey, row *Row) bool {
	p := s.Provider(row.Provider)
	if Void(s, row) {
		return false
	}
	inForce := IsAd(s, key, p.AddrsBy) || IsAd(s, key, p.ExtendedBy) ||
		row.Generation == 0 && len(row.ContextID) > 0 && IsAd(s, key, s.Context(p.Number, row.ContextID).ExtendedBy)
	last := slices.ContainsFunc(p.Furthest, func(l rows.LastAd) bool { return IsAd(s, key, l.Ad) })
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
	ad, name := CutAd(rest)
	publisher := peer.ID(name)
	ch := x.Chain(publisher)
	if m.Holds(ch) && (x.Followed(publisher) || ad == ch.Cursor || m.Kind >= Rejected && !disposable(x.State, publisher)) {
		return false
	}
	x.Delete(rows.Key(rows.MarkSpace, rest))
	return true
}

// SweepMarked drops a row of MarkedSpace whose advertisement has no marks left.
func SweepMarked(x *rows.Tx, key string, value []byte) (dropped bool) {
	var marked wire.Waypoint
	rows.MustDecode(value, &marked)
	if x.HasAny(MarkKey(marked.Ad, "")) {
		return false
	}
	x.Delete(rows.Key(rows.MarkedSpace, key))
	return true
}
