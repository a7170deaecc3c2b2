package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// accept lets a publisher's chain go on at ad, where it must be waiting in doubt, or follow ad as a head that replaces it.
func (x *tx) accept(publisher peer.ID, ad cid.Cid) *wire.Refusal {
	reading := x.editReading(publisher)
	named := reading != nil && ad.Defined()
	switch {
	case named && reading.Doubt == wire.MayPrecedeSkip && reading.Blocked == ad && x.mayBeAbandoned(publisher, ad):
		x.openList(publisher, x.listOf).Blind = 0
	case named && reading.Doubt == wire.MayBeOlder && reading.Blocked == ad:
		x.chain(publisher).CatchUp.Accepted = ad
	case named && reading.Doubt != wire.NoDoubt && reading.Blocked == ad:
		x.chain(publisher).Accepted = wire.Acceptance{Ad: ad, Doubt: reading.Doubt}
	case named && reading.Unconfirmed.Defined() && (reading.Unconfirmed == ad || x.heardOf(ad, publisher)):
		x.chain(publisher).AcceptedHead, reading.Unconfirmed = ad, cid.Undef
	default:
		return wire.Refuse(wire.Invalid, "the chain of publisher %s is not in doubt about that advertisement", publisher)
	}
	reading.Blocked, reading.Waiting, reading.Doubt = cid.Undef, "", wire.NoDoubt
	x.fence(publisher)
	return nil
}

// heardOf reports whether ad was announced or found, and is still to be applied. A busy publisher has a newer head by the time that one is accepted.
func (s *state) heardOf(ad cid.Cid, publisher peer.ID) bool {
	_, marked := s.markOf(ad, publisher)
	return marked && !s.passed(ad, publisher)
}

// checkHarmless refuses the next op of a publisher's chain if it could undo what was applied since the worker planned it,
// or what the chain has no right to undo. It must see all of the chain's ops, in order, each before its effect.
func (x *tx) checkHarmless(publisher peer.ID, op *wire.Op) *wire.Refusal {
	x.trackPlace(publisher, op)
	if !op.Action.Changes() {
		return nil
	}
	if x.mayBeAbandoned(publisher, op.Ad.CID) {
		return wire.Refuse(wire.InDoubt, "it was rejected before a missing advertisement was skipped, where the chain may have forked and abandoned it; "+
			"if the provider confirms that the chain has not, `hushdex provider accept %s` applies all that were rejected; "+
			"otherwise `hushdex provider skip %[1]s --ad %s` leaves this one out", publisher, op.Ad.CID)
	}
	if refusal := x.checkProvisional(publisher, &op.Ad); refusal != nil {
		return refusal
	}
	if refusal := x.checkAfterSkip(publisher, &op.Ad); refusal != nil {
		return refusal
	}
	return x.checkAfterRestore(publisher, &op.Ad)
}
