package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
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

func applyOperatorCommand(o *wire.OperatorCommand, x *tx) *wire.Refusal {
	switch {
	case o.Verb == wire.SetQuota && o.Peer == "":
		x.global.Quota = o.Quota
		return nil
	case o.Verb == wire.AmendQuota && o.Peer == "":
		x.global.Quota = o.Quota.Or(x.global.Quota)
		return nil
	case o.Verb == wire.SetSmallLimit:
		return x.setSmallLimit(o.SmallLimit)
	case o.Verb == wire.SetOnMissing:
		return x.setOnMissing(o.Peer, o.OnMissing)
	case o.Verb == wire.Skip && o.Peer == "":
		x.openByForce()
		return nil
	case o.Verb == wire.Open:
		x.noteOpened()
		return nil
	case o.Peer == "":
		return wire.Refuse(wire.Invalid, "the order names no peer")
	case o.Verb == wire.Follow:
		return applyAnnounce((&wire.Announce{Publisher: o.Peer, Ad: o.Ad, Addrs: o.Addrs}), x)
	case o.Verb == wire.Skip && !o.Ad.Defined():
		return x.skipDebts(o.Peer)
	case o.Verb == wire.Accept:
		return x.accept(o.Peer, o.Ad)
	case o.Verb == wire.AcceptRollback:
		if refusal := x.acceptRollback(o.Peer); !x.acceptLeftOut(o.Peer) {
			return refusal
		}
		return nil
	case o.Verb == wire.Await:
		x.await(o.Peer)
		return nil
	case o.Verb == wire.Skip:
		return x.skip(o.Peer, o.Ad, o.Accept)
	case o.Verb == wire.Reset && o.Forget:
		return x.orderRebuild(append([]peer.ID{o.Peer}, o.Others...), o.Accept)
	case o.Verb == wire.CancelRebuild:
		return x.orderCancel(o.Peer)
	case o.Verb == wire.Reset && x.provider(o.Peer).Number == 0:
		return wire.Refuse(wire.Invalid, "nothing is stored for provider %s", o.Peer)
	case o.Verb == wire.Reset:
		x.reset(o.Peer)
		return nil
	}
	return changePolicy(o, x)
}

func changePolicy(o *wire.OperatorCommand, x *tx) *wire.Refusal {
	policy, concerned := x.policy(o.Peer), x.speakers(o.Peer)
	right := key(rightSpace, string(o.Publisher), string(o.Peer))
	listed := slices.Index(policy.Publishers, o.Publisher)
	before, was, widened := coding.Encode(policy), policy.Standing, false
	signed := listed >= 0 && x.signsFor(o.Publisher, o.Peer)
	isPublisher := func(id peer.ID) bool { return id == o.Publisher }
	var signers []peer.ID
	switch {
	case o.Verb == wire.SetQuota:
		policy.Quota = o.Quota
	case o.Verb == wire.AmendQuota:
		policy.Quota = o.Quota.Or(policy.Quota)
	case o.Verb == wire.SetSuccession:
		policy.Succession = o.Succession
	case o.Verb == wire.SetStanding && o.Standing <= wire.Denied:
		widened = o.Standing != was && o.Standing != wire.Denied
		policy.Standing = o.Standing
	case o.Verb == wire.AllowServing && o.Publisher == o.Peer:
		return wire.Refuse(wire.Invalid, "a provider's own key always signs for it")
	case o.Verb.AllowsPublisher() && o.Publisher != "":
		if widened = !x.speaksFor(o.Publisher, o.Peer); widened {
			policy.Publishers, policy.Revoked = append(policy.Publishers, o.Publisher), slices.DeleteFunc(policy.Revoked, isPublisher)
			x.set(right)
			x.holdIfShort(o.Peer)
		}
		if o.Verb == wire.AllowServing && (signed || widened) {
			policy.ServeOnly = append(policy.ServeOnly, o.Publisher)
		} else if o.Verb == wire.AllowPublisher && !signed && o.Publisher != o.Peer {
			policy.ServeOnly, signers, widened = slices.DeleteFunc(policy.ServeOnly, isPublisher), []peer.ID{o.Publisher}, true
			// It may have signed for Peer as an extended provider, in any of their chains.
			concerned = append(concerned, x.sharingWith(o.Publisher)...)
		}
	case o.Verb == wire.RevokePublisher:
		// The provider's own key keeps its right, but nothing waits for its chain any more.
		policy.Succession, policy.ServeOnly = slices.DeleteFunc(policy.Succession, isPublisher), slices.DeleteFunc(policy.ServeOnly, isPublisher)
		if listed >= 0 {
			policy.Publishers, policy.Revoked = slices.Delete(policy.Publishers, listed, listed+1), append(policy.Revoked, o.Publisher)
			x.delete(right)
			if r := x.provider(o.Peer).Refill; r.wants() || r.Behind {
				x.set(key(formerSpace, string(o.Publisher), string(o.Peer)))
			}
		}
	default:
		return wire.Refuse(wire.Invalid, "the order is unknown or incomplete")
	}
	if bytes.Equal(before, coding.Encode(policy)) { // a fence would cost the chain its walk
		if r := x.rebuildOf(o.Peer); r != nil && o.Publisher == o.Peer && (o.Verb == wire.AllowPublisher) == (r.part(o.Peer) == nil) {
			x.notePolicy(o, false, false, false)
		}
		return nil
	}
	if widened {
		policy.Widenings, policy.WidenedAt = policy.Widenings+1, x.at
		x.reconsider(o.Peer, signers...)
	}
	stopsSigning := o.Verb == wire.AllowServing && signed
	if o.Verb == wire.RevokePublisher && listed >= 0 || stopsSigning || was == wire.Allowed && policy.Standing == wire.Unlisted {
		policy.Narrowings++
		x.noteNarrowedNow(concerned)
	}
	x.set(key(policySpace, string(o.Peer)), policy)
	for _, publisher := range concerned {
		x.fence(publisher)
	}
	if was == wire.Denied && x.provider(o.Peer).Refill.wants() {
		for _, publisher := range policy.Revoked {
			x.wake(publisher)
		}
	}
	// A publisher that went long ago may be all that a change of rights leaves, and that is no order to delete.
	x.review(o.Peer, false)
	x.noteCaughtUp(o.Peer)
	denialChanged := (was == wire.Denied) != (policy.Standing == wire.Denied)
	if x.notePolicy(o, widened, stopsSigning, denialChanged); denialChanged {
		x.global.Refresh.restart(x.at) // others may list it as an extended provider
		x.refresh()
	}
	return nil
}

func (x *tx) skip(publisher peer.ID, ad cid.Cid, dropEarlier bool) *wire.Refusal {
	reading := x.editReading(publisher)
	if reading == nil || !ad.Defined() || reading.Blocked != ad {
		return wire.Refuse(wire.Invalid, "the chain of publisher %s is not waiting at that advertisement", publisher)
	}
	if reading.Walking && x.listOf == "" && !dropEarlier {
		return wire.Refuse(wire.Forbidden, "advertisement %s cannot be read, and only it leads to those before it; "+
			"skipping it would lose all of those that are not applied yet, including removals: add --drop-earlier to do so", ad)
	}
	if jump := reading.Jump; jump.Ad == ad && jump.Previous != reading.Cursor && x.listOf == "" {
		x.placeAfter(publisher, jump.Previous)
		x.goOnFrom(publisher, jump.Previous)
	}
	x.giveUpAd(publisher, ad, reading.Walking, "skipped by the operator while waiting: "+reading.Waiting)
	x.chain(publisher).CatchUp.NoteSkip(ad, !reading.Walking && reading.Doubt == wire.NoDoubt && x.listOf == "")
	x.moveCursor(publisher, ad)
	reading.Blocked, reading.Waiting, reading.Doubt = cid.Undef, "", wire.NoDoubt
	x.fence(publisher)
	if x.rebuild != nil {
		x.wakeOtherParts(x.rebuild, publisher)
	} else {
		x.noteMoved(publisher, false)
	}
	return nil
}
