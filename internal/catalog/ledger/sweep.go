package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A sweep is a pass that drops the rows which can no longer matter. It is due once
// enough has changed since the last, so its cost for each advertisement is constant.
type sweep struct {
	// Changed counts the rows written or voided since the last pass began, and Kept those that the pass left.
	Changed, Kept uint64
	// DueAt is when Changed became large enough, or 0.
	DueAt index.Position
	// While the pass runs, it goes on at key From of the space that Stage counts from 1.
	Stage uint8
	From  string
}

func (s *sweep) Code(c *coding.Coder) {
	coding.Number(c, &s.Changed)
	coding.Number(c, &s.Kept)
	coding.Number(c, &s.DueAt)
	coding.Number(c, &s.Stage)
	coding.Text(c, &s.From)
}

// sweepDue reports whether the sweep has work. It drops nothing before a reindexed cluster opens,
// since a worker's note may then ask whether any advertisement has been applied.
func (g *globals) sweepDue(settled index.Position) bool {
	s := &g.Sweep
	return !g.AwaitsOpening && (s.Stage > 0 || s.DueAt != 0 && s.DueAt <= settled)
}

// noteRows counts rows that a sweep may come to drop.
func (x *tx) noteRows(n uint64) {
	s := &x.global.Sweep
	s.Changed += n
	if s.DueAt == 0 && s.Changed > s.Kept/x.rules().SweepShare {
		s.DueAt = x.at
	}
}

// sweptSpaces has marks before chains, since a mark is read against its chain.
var sweptSpaces = [...]byte{appliedSpace, markSpace, chainSpace, sampleSpace, listSpace, signerSpace, copySampleSpace, postponedSpace}

// sweep takes the pass a step further, within one space.
func (x *tx) sweep(settled index.Position) {
	s, r := &x.global.Sweep, x.rules()
	left := r.SweepRows
	if s.Stage == 0 {
		*s = sweep{Stage: 1}
	}
	space, finished := sweptSpaces[s.Stage-1], true
	x.scanFrom(key(space), s.From, func(rest string, value []byte) bool {
		s.From, finished = rest, left == r.SweepRows || left > 0 && (r.SweepBytes == 0 || x.bytesRead() < r.SweepBytes)
		if !finished {
			return false
		}
		left--
		var dropped bool
		switch space {
		case appliedSpace:
			dropped = x.sweepApplied(rest, value, settled)
		case markSpace:
			dropped = x.sweepMark(rest, value)
		case chainSpace:
			dropped = x.dropChain(peer.ID(rest))
		case sampleSpace, copySampleSpace:
			dropped = x.sweepSample(space, rest, value)
		case signerSpace:
			dropped = x.sweepSigner(rest, func(publisher peer.ID) bool { return len(x.rebuildsReading(publisher)) > 0 })
		case postponedSpace:
			dropped = x.sweepPostponed(rest, value)
		case listSpace:
			dropped = x.sweepListItem(rest, value)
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

func (x *tx) sweepApplied(ad string, value []byte, settled index.Position) (dropped bool) {
	var row applied
	mustDecode(value, &row)
	if x.needed(ad, &row, settled) || x.stillNeeded(ad, &row) {
		return false
	}
	if row.Opening > 0 && row.Opening <= x.rules().Opening() && !x.void(&row) {
		if !row.Retired {
			row.Retired = true
			x.set(key(appliedSpace, ad), &row)
		}
		return false
	}
	x.delete(key(appliedSpace, ad))
	removal, removed := x.removalOf(&row)
	if removed && (row.Generation > x.chain(row.Publisher).Opened || x.void(&row)) {
		x.delete(removalKey(row.Provider, row.Generation))
	}
	if x.void(&row) {
		x.forgetBeforeSwap(row.Provider)
		return true
	}
	x.stopExpecting(row.Provider, ad)
	x.scan(key(markSpace, ad), "", func(publisher string, _ []byte) bool {
		x.delete(key(markSpace, ad, publisher)) // a chain that had rejected it could otherwise apply it once more
		return true
	})
	x.history_NoteForgotten(&row, removal, removed)
	for _, other := range x.speakers(row.Provider) {
		// Its worker may hold the advertisement from an earlier walk, and would now take it for new.
		if ch := x.chain(other); other != row.Publisher && ch.Lag > 0 && ch.Token != (wire.Token{Step: uint64(x.at)}) {
			x.fence(other)
		}
	}
	return true
}

// needed reports whether an advertisement's row must stay. Most are of live contexts, which is told without decoding a chain and a provider.
func (s *state) needed(ad string, row *applied, settled index.Position) bool {
	if row.Generation != 0 && s.context(row.Number, row.ContextID).life() == row.Generation {
		return true
	}
	ch, p := s.chain(row.Publisher), s.provider(row.Provider)
	switch recent := row.Sequence+s.rules().RecentAds > ch.Sequence; {
	case row.Sequence == 0 || ad == ch.Cursor.KeyString():
		return true
	case s.void(row):
		stopsReplays := s.swappedOut(row) && ch.Walked && (row.First || recent && s.followed(row.Publisher))
		return stopsReplays || row.First && ch.Erased || p.Erased || p.Rebuild != 0
	case row.First || row.Position > settled || recent:
		return true
	case slices.ContainsFunc(p.History, func(m milestone) bool { return m.Ad.KeyString() == ad }):
		return true // on a chain of several providers, this shows that all of this one's earlier advertisements were applied
	}
	return s.removedLately(row)
}

// stillNeeded reports whether a row is of addresses or extended providers that are in force, or is its provider's last
// on its chain, or if another publisher of its provider is getting on with a backlog. Dropping it would cost that one its walk.
func (s *state) stillNeeded(ad string, row *applied) bool {
	p := s.provider(row.Provider)
	if s.void(row) {
		return false
	}
	inForce := ad == p.AddrsBy.KeyString() || ad == p.ExtendedBy.KeyString() ||
		row.Generation == 0 && len(row.ContextID) > 0 && s.context(p.Number, row.ContextID).ExtendedBy.KeyString() == ad
	last := slices.ContainsFunc(p.Furthest, func(l lastAd) bool { return l.Ad.KeyString() == ad })
	return inForce || last || slices.ContainsFunc(s.speakers(row.Provider), func(other peer.ID) bool {
		ch := s.chain(other)
		return other != row.Publisher && ch.Lag > 0 && ch.Waiting == ""
	})
}

func (x *tx) sweepMark(rest string, value []byte) (dropped bool) {
	var m mark
	mustDecode(value, &m)
	size, ad, err := cid.CidFromBytes([]byte(rest))
	if err != nil {
		panic("the ledger holds a mark whose key is not a CID: " + err.Error())
	}
	publisher := peer.ID(rest[size:])
	ch := x.chain(publisher)
	if m.holds(ch) && (x.followed(publisher) || ad == ch.Cursor || m.Kind >= markRejected && !x.disposable(publisher)) {
		return false
	}
	x.delete(key(markSpace, rest))
	return true
}

func (s *state) followed(publisher peer.ID) bool {
	_, found := s.contact(publisher)
	return found
}

// disposable reports whether nothing of a chain would matter if its publisher came back.
func (s *state) disposable(publisher peer.ID) bool {
	stored := func(id peer.ID) bool { return s.provider(id).Number != 0 || s.provider(id).Rebuild != 0 }
	return !s.chain(publisher).Retracts && !s.awaitsAnnounce(publisher) && !slices.ContainsFunc(s.spokenFor(publisher), stored)
}

// dropChain drops all that is left of a publisher that is no longer followed, if that is disposable.
func (x *tx) dropChain(publisher peer.ID) (dropped bool) {
	if x.followed(publisher) {
		return false
	}
	x.dropWaypoints(publisher)
	if !x.disposable(publisher) {
		return false
	}
	if x.dropLists(publisher); x.settled(x.chain(publisher).Cursor, publisher) {
		x.noteRows(1) // the mark at its cursor
	}
	x.delete(key(chainSpace, string(publisher)))
	if x.chain(publisher).Presence == wire.Gone {
		x.delete(key(providerSpace, string(publisher)))
	}
	return true
}
