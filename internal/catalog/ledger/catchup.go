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
		u.Behind = true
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
func recall(a *wire.Announce, x *tx) *wire.Refusal {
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
	if contact, followed := x.contact(a.Publisher); followed && x.passed(a.Ad, a.Publisher) { // An announce would say that the head has gone back.
		contact.Candidates, _ = newestFirst(a.Addrs, contact.Candidates, x.rules().Candidates)
		x.notice(a.Publisher, x.unspent(a.Publisher, contact))
	} else {
		_ = takeAnnounce(a, x) // A refusal has changed nothing.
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
		if x.chain(publisher).CatchUp.Behind {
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
		u.Rejected = "advertisement " + ad.CID.String() + " may have been applied before the policy changed, and is now rejected: " + reason
	}
}
