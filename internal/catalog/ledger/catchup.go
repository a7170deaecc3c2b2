package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// passed reports whether nothing is left to do for ad on publisher's chain.
func (s *state) passed(ad cid.Cid, publisher peer.ID) bool {
	_, applied := s.applied(ad)
	return !ad.Defined() || applied || ad == s.chain(publisher).Cursor || s.settled(ad, publisher)
}

// unreached returns an advertisement that a chain had gone past before the restore, and has not again, or cid.Undef.
func (s *state) unreached(publisher peer.ID) cid.Cid {
	u := &s.chain(publisher).CatchUp
	for _, ad := range append([]cid.Cid{u.Expected}, u.Recalled...) {
		if !s.passed(ad, publisher) {
			return ad
		}
	}
	return cid.Undef
}

// expect adds to the advertisements that a chain must pass again.
func (x *tx) expect(publisher peer.ID, ads ...cid.Cid) {
	if ads = slices.DeleteFunc(slices.Clone(ads), func(ad cid.Cid) bool { return x.passed(ad, publisher) }); len(ads) > 0 {
		u := &x.editChain(publisher).CatchUp
		fallBehind(u)
		u.Recalled, _ = newestFirst(ads, u.Recalled, x.rules().Announced)
	}
}

// stopExpecting is for the key of an advertisement that is applied, and whose row is dropped. A mirror may never have come to it.
func (x *tx) stopExpecting(provider peer.ID, ad string) {
	is := func(other cid.Cid) bool { return other.KeyString() == ad }
	for _, publisher := range x.everSpeakers(provider) {
		u := &x.chain(publisher).CatchUp
		if !is(u.Expected) && !slices.ContainsFunc(u.Recalled, is) {
			continue
		}
		x.editChain(publisher)
		if u.Recalled = slices.DeleteFunc(u.Recalled, is); is(u.Expected) {
			u.Expected = cid.Undef
		}
	}
}

// recall takes a worker's note. The chain must come that far again, even if it may not be followed now.
func (x *tx) recall(a *wire.Announce) *wire.Refusal {
	if refusal := x.contacts_Check(a); refusal != nil {
		return refusal
	}
	sum := sha256.Sum256(coding.EncodeAs(coding.Sixth, a)) // in one encoding, so that an upgrade makes no note new
	u, told := &x.editChain(a.Publisher).CatchUp, binary.BigEndian.Uint64(sum[:])
	if slices.Contains(u.Told, told) { // The operator may have accepted its loss since.
		return nil
	}
	u.Told, _ = newestFirst([]uint64{told}, u.Told, x.rules().Announced)
	forked := !a.Forked.IsZero() && !a.Forked.Equal(x.chain(a.Publisher).Forked)
	if forked {
		u.Doubt = forkedSinceBackup
	}
	if x.followed(a.Publisher) && x.passed(a.Ad, a.Publisher) { // An announce would say that the head has gone back.
		x.contacts_AddAddrs(a.Publisher, a.Addrs)
	} else {
		if takeAnnounce(x, a) == nil {
			x.recovery_Announced(a.Publisher)
		}
		x.expect(a.Publisher, a.Ad)
	}
	if forked || !x.passed(a.Ad, a.Publisher) {
		x.holdLate(a.Publisher)
	}
	return nil
}

// noteNarrowed marks the chains of a provider whose policy has lost something since the backup.
func (x *tx) noteNarrowed(id peer.ID, old, now *wire.Policy) {
	revoked := slices.ContainsFunc(now.Revoked, func(publisher peer.ID) bool { return !slices.Contains(old.Revoked, publisher) })
	// The orders of earlier releases have no counts.
	if old.Narrowings != now.Narrowings || revoked || old.Standing == wire.Allowed && now.Standing == wire.Unlisted {
		for _, publisher := range x.everSpeakers(id) {
			x.editChain(publisher).CatchUp.Narrowed = true
		}
	}
}

// noteNarrowedNow does so for an order that comes before some publishers' chains have caught up.
func (x *tx) noteNarrowedNow(publishers []peer.ID) {
	for _, publisher := range publishers {
		if x.chain(publisher).CatchUp.IsBehind() {
			x.editChain(publisher).CatchUp.Narrowed = true
		}
	}
}

// noteCatchingUp notes an op whose outcome may differ from the one that it had after the backup.
func (x *tx) noteCatchingUp(publisher peer.ID, op *wire.Op, reason string) {
	u, ad := &x.chain(publisher).CatchUp, &op.Ad
	if ad.CID == u.Expected {
		u.Expected = cid.Undef
	}
	u.Recalled = slices.DeleteFunc(u.Recalled, ad.CID.Equals)
	if op.Action == wire.Reject && u.UnderWay() && u.Narrowed && ad.Invalid == "" && x.policy(ad.Provider).Standing != wire.Denied {
		u.Rejected = wire.Finding{Text: "advertisement " + ad.CID.String() + " may have been applied before the policy changed, and is now rejected: " + reason}
	}
}

// fallBehind is for a chain that is known to have been read before the restore.
func fallBehind(u *wire.CatchUp) {
	u.WasUnheard = u.WasUnheard || u.Phase == wire.MayBeBehind
	u.Phase = max(u.Phase, wire.Behind)
}

// recovery_ReachedHead ends a chain's catching up, unless its publisher serves a head that it does not follow.
func (x *tx) recovery_ReachedHead(ch *wire.Chain) {
	if u := &ch.CatchUp; u.UnderWay() && ch.Unfollowed == "" {
		u.Phase, u.WasUnheard, u.Narrowed, u.At = wire.CaughtUp, false, false, x.at
	}
}

// recovery_Skipped is for an advertisement that a chain gives up. onlyEntries is whether nothing but its entries is lost by that.
func recovery_Skipped(ch *wire.Chain, ad cid.Cid, onlyEntries bool) {
	switch u := &ch.CatchUp; {
	case !u.UnderWay():
	case onlyEntries:
		u.Lost = wire.Finding{Text: "advertisement " + ad.String() + " is now skipped, and may have been applied after the backup"}
	default:
		u.Doubt = wire.Finding{Text: "advertisement " + ad.String() + " is now skipped, and it or others before it may have been applied after the backup"}
	}
}

// recovery_NoRejections is for a chain that has none left, so that none can have been applied before the restore.
func recovery_NoRejections(ch *wire.Chain) { ch.CatchUp.Rejected = wire.Finding{} }

// recovery_Replaced is for a chain that a rebuild has moved to another branch, where it will not pass what it had before.
func recovery_Replaced(ch *wire.Chain) { ch.CatchUp.Expected, ch.CatchUp.Recalled = cid.Undef, nil }

// recovery_LostRebuild is for a chain whose rebuild a reindex interrupts.
func recovery_LostRebuild(ch *wire.Chain) { ch.CatchUp.Lost = wire.UndoneRebuild }

// recovery_Reindexed has every chain catch up, and keeps the index closed until the operator opens it.
func (x *tx) recovery_Reindexed() {
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.editChain(peer.ID(publisher))
		if ch.CatchUp.Told = nil; ch.Known() || len(ch.Addrs) > 0 {
			fallBehind(&ch.CatchUp)
		}
		return true
	})
	x.awaitUnheard()
	x.loseOrder()
	x.global.AwaitsOpening = true
}
