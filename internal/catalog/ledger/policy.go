package ledger

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// standing returns a peer's. A rebuild ignores that its own providers are denied: the operator may want the old content hidden meanwhile.
func (s *state) standing(id peer.ID) wire.Standing {
	if standing := s.policy(id).Standing; standing != wire.Denied || !s.rebuild.names(id) {
		return standing
	}
	return wire.Allowed
}

// bars returns why a peer is not ingested, or "".
func (s *state) bars(id peer.ID, open bool) string {
	switch standing := s.standing(id); {
	case standing == wire.Denied:
		return fmt.Sprintf("%s is denied by the operator", id)
	case standing == wire.Unlisted && !open:
		return fmt.Sprintf("%s is not on this index's allow list", id)
	}
	return ""
}

// barred returns why a publisher's chain is not followed, or "".
func (s *state) barred(publisher peer.ID, open bool) string {
	reason := s.bars(publisher, open)
	if reason != "" && s.standing(publisher) != wire.Denied {
		if slices.ContainsFunc(s.spokenFor(publisher), func(id peer.ID) bool { return s.standing(id) == wire.Allowed }) {
			return ""
		}
	}
	return reason
}

// applyOperatorCommand carries out a command. scope names the reading that a Skip or an Accept is for.
func applyOperatorCommand(x *tx, o *wire.OperatorCommand, scope wire.Scope) *wire.Refusal {
	switch {
	case (o.Verb == wire.SetQuota || o.Verb == wire.AmendQuota) && o.Peer == "":
		x.policy_SetDefaultQuota(o)
	case o.Verb == wire.SetSmallLimit:
		return x.setSmallLimit(o.SmallLimit)
	case o.Verb == wire.SetOnMissing:
		return x.setOnMissing(o.Peer, o.OnMissing)
	case o.Verb == wire.Skip && o.Peer == "":
		x.openByForce()
	case o.Verb == wire.Open:
		x.noteOpened()
	case o.Peer == "":
		return wire.Refuse(wire.Invalid, "the order names no peer")
	case o.Verb == wire.Follow:
		if refusal := takeAnnounce(x, &wire.Announce{Publisher: o.Peer, Ad: o.Ad, Addrs: o.Addrs}); refusal != nil {
			return refusal
		}
		x.recovery_Announced(o.Peer)
	case o.Verb == wire.Skip && !o.Ad.Defined():
		return x.skipDebts(o.Peer)
	case o.Verb == wire.Skip:
		return reading_Skip(x, reading_Of(x.state, scope, o.Peer), o.Ad, o.Accept)
	case o.Verb == wire.Accept:
		return reading_Accept(x, reading_Of(x.state, scope, o.Peer), o.Ad)
	case o.Verb == wire.AcceptRollback:
		if refusal := x.acceptRollback(o.Peer); !x.acceptLeftOut(o.Peer) {
			return refusal
		}
	case o.Verb == wire.Await:
		x.await(o.Peer)
	case o.Verb == wire.Reset && o.Forget:
		return x.orderRebuild(append([]peer.ID{o.Peer}, o.Others...), o.Accept)
	case o.Verb == wire.CancelRebuild:
		return x.orderCancel(o.Peer)
	case o.Verb == wire.Reset && x.provider(o.Peer).Number == 0:
		return wire.Refuse(wire.Invalid, "nothing is stored for provider %s", o.Peer)
	case o.Verb == wire.Reset:
		x.reset(o.Peer)
	default:
		return changePolicy(x, o)
	}
	return nil
}

// changePolicy edits a provider's policy, and has each package act on what has changed.
func changePolicy(x *tx, o *wire.OperatorCommand) *wire.Refusal {
	change, refusal := x.policy_Edit(o)
	if refusal != nil {
		return refusal
	}
	if change.Changed { // Otherwise a fence would cost the chain its walk for nothing.
		actOnPolicy(x, change)
	}
	if x.notePolicy(change); change.DenialChanged {
		x.restartRefresh() // Others may list it as an extended provider.
		x.refresh()
	}
	return nil
}

func actOnPolicy(x *tx, change *policy_Change) {
	id := change.Command.Peer
	r := &x.provider(id).Refill
	if change.Added {
		x.holdIfShort(id)
	}
	if change.Revoked && (r.wants() || r.Gate.Behind()) {
		x.refetch_KeepSource(change.Command.Publisher, id)
	}
	if change.Widened {
		x.reconsider(id, change.Signers...)
	}
	if change.Narrowed {
		x.noteNarrowedNow(change.Concerned)
	}
	for _, publisher := range change.Concerned {
		x.fence(publisher)
	}
	if change.WasDenied && r.wants() {
		for _, publisher := range x.policy(id).Revoked {
			x.wake(publisher)
		}
	}
	// This deletes nothing. A publisher that went long ago may be all that a change of permissions leaves.
	x.review(id)
	x.noteCaughtUp(id)
}
