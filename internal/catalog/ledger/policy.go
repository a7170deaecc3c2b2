package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// Standing is a peer's place on the operator's lists.
type Standing uint8

const (
	// Unlisted peers are ingested only by workers that are open.
	Unlisted Standing = iota
	// Allowed peers are always ingested.
	Allowed
	// Denied peers are not ingested, and what they have advertised is hidden.
	Denied
)

func (s Standing) String() string {
	return map[Standing]string{Unlisted: "unlisted", Allowed: "allowed", Denied: "denied"}[s]
}

// A Policy is what the operator has decided about one provider.
type Policy struct {
	Standing Standing
	// Publishers may serve the provider's advertisements, as it may itself. All but those in ServeOnly may sign them too.
	Publishers, ServeOnly []peer.ID
	Quota                 Quota
	OnMissing             OnMissing
	// Revoked were among Publishers once. They may return, so what their chains know of the provider's past is kept true.
	Revoked []peer.ID
	// Succession is the order in which its publishers spoke, if the operator has named it.
	Succession []peer.ID
	// Widenings and Narrowings count the orders that have given and taken rights, since a restore sees only their sum.
	Widenings, Narrowings uint64
	// WidenedAt is the position of the last of the former, or 0.
	WidenedAt index.Position
}

func (p *Policy) code(c *coder) {
	number(c, &p.Standing)
	list(c, &p.Publishers, text)
	p.Quota.code(c)
	if c.has(secondEncoding) {
		number(c, &p.OnMissing)
		list(c, &p.Revoked, text)
	}
	if c.has(fourthEncoding) {
		list(c, &p.Succession, text)
		number(c, &p.Widenings)
		number(c, &p.Narrowings)
	}
	if c.has(fifthEncoding) {
		number(c, &p.WidenedAt)
	}
	if c.has(seventhEncoding) {
		list(c, &p.ServeOnly, text)
	}
}

// standing returns a peer's. A rebuild ignores that its own providers are denied: the operator may want the old content hidden meanwhile.
func (s *state) standing(id peer.ID) Standing {
	if standing := s.policy(id).Standing; standing != Denied || !s.rebuild.names(id) {
		return standing
	}
	return Allowed
}

// bars returns why a peer is not ingested, or "".
func (s *state) bars(id peer.ID, open bool) string {
	switch standing := s.standing(id); {
	case standing == Denied:
		return fmt.Sprintf("%s is denied by the operator", id)
	case standing == Unlisted && !open:
		return fmt.Sprintf("%s is not on this index's allow list", id)
	}
	return ""
}

// barred returns why a publisher's chain is not followed, or "".
func (s *state) barred(publisher peer.ID, open bool) string {
	reason := s.bars(publisher, open)
	if reason != "" && s.standing(publisher) != Denied {
		if slices.ContainsFunc(s.spokenFor(publisher), func(id peer.ID) bool { return s.standing(id) == Allowed }) {
			return ""
		}
	}
	return reason
}

// A Verb is what an Order does.
type Verb uint8

const (
	// SetStanding puts Peer on a list, or takes it off.
	SetStanding Verb = 1 + iota
	// AllowPublisher lets Publisher serve the advertisements of Peer, and sign them.
	AllowPublisher
	// RevokePublisher undoes AllowPublisher and AllowServing. What was applied stays.
	RevokePublisher
	// SetQuota sets the quota of Peer or, with no Peer, the default.
	SetQuota
	// Skip makes the chain of publisher Peer go past Ad, at which it must be waiting. With no Ad, it gives up the refills that wait for Peer or, with no Peer, all.
	Skip
	// Reset fetches the entries of Peer again or, with Forget, rebuilds it.
	Reset
	// SetOnMissing sets the standing order for Peer or, with no Peer, for all.
	SetOnMissing
	// Follow announces Ad at Addrs for publisher Peer, which the policy must admit.
	Follow
	// SetSuccession says in which order the publishers of Peer spoke.
	SetSuccession
	// Accept makes the chain of publisher Peer apply Ad, at which it must be waiting in doubt.
	Accept
	// AcceptRollback shows provider Peer as it is, although a restore has left its chains short of where they had been.
	AcceptRollback
	// Await says that the chain of publisher Peer was read before a restore, although the restored files lack it.
	Await
	// CancelRebuild discards the rebuild of Peer.
	CancelRebuild
	// SetSmallLimit sets SmallLimit, and judges every context by it.
	SetSmallLimit
	// Open says that a restored index is about to be opened, and lacks nothing.
	Open
	// AmendQuota is SetQuota for only the limits that are not 0.
	AmendQuota
	// AllowServing lets Publisher serve the advertisements of Peer, and takes away any right to sign them.
	AllowServing
)

// AllowsPublisher reports whether it leaves a publisher free to serve a provider's advertisements.
func (v Verb) AllowsPublisher() bool { return v == AllowPublisher || v == AllowServing }

// An Order is the operator's. Each Verb reads only the fields that it names.
type Order struct {
	Verb      Verb
	Peer      peer.ID
	Standing  Standing
	Publisher peer.ID
	Quota     Quota
	Ad        cid.Cid
	OnMissing OnMissing
	Addrs     []string
	// Forget makes a Reset read the chains of Peer and Others anew, and then drop all that they had. Accept lets it do so even if it may have misordered publishers.
	// Accept also lets a Skip drop advertisements that were never seen.
	Forget, Accept bool
	Others         []peer.ID
	Succession     []peer.ID
	SmallLimit     SmallLimit
}

func (*Order) kind() uint8 { return orderKind }

func (o *Order) code(c *coder) {
	number(c, &o.Verb)
	text(c, &o.Peer)
	number(c, &o.Standing)
	text(c, &o.Publisher)
	o.Quota.code(c)
	c.cid(&o.Ad)
	number(c, &o.OnMissing)
	list(c, &o.Addrs, text)
	c.flag(&o.Forget)
	c.flag(&o.Accept)
	list(c, &o.Others, text)
	list(c, &o.Succession, text)
	o.SmallLimit.code(c)
	if c.encoding == sixthEncoding && o.Verb == Skip && o.Peer == "" {
		c.flag(new(true)) // which tells rules 6 that a worker may be missing
	}
}

func (o *Order) apply(x *tx) *Refusal {
	switch {
	case o.Verb == SetQuota && o.Peer == "":
		x.global.Quota = o.Quota
		return nil
	case o.Verb == AmendQuota && o.Peer == "":
		x.global.Quota = o.Quota.or(x.global.Quota)
		return nil
	case o.Verb == SetSmallLimit:
		return x.setSmallLimit(o.SmallLimit)
	case o.Verb == SetOnMissing:
		return x.setOnMissing(o.Peer, o.OnMissing)
	case o.Verb == Skip && o.Peer == "":
		x.openByForce()
		return nil
	case o.Verb == Open:
		x.noteOpened()
		return nil
	case o.Peer == "":
		return refuse(Invalid, "the order names no peer")
	case o.Verb == Follow:
		return (&Announce{Publisher: o.Peer, Ad: o.Ad, Addrs: o.Addrs}).apply(x)
	case o.Verb == Skip && !o.Ad.Defined():
		return x.skipDebts(o.Peer)
	case o.Verb == Accept:
		return x.accept(o.Peer, o.Ad)
	case o.Verb == AcceptRollback:
		if refusal := x.acceptRollback(o.Peer); !x.acceptLeftOut(o.Peer) {
			return refusal
		}
		return nil
	case o.Verb == Await:
		x.await(o.Peer)
		return nil
	case o.Verb == Skip:
		return x.skip(o.Peer, o.Ad, o.Accept)
	case o.Verb == Reset && o.Forget:
		return x.orderRebuild(append([]peer.ID{o.Peer}, o.Others...), o.Accept)
	case o.Verb == CancelRebuild:
		return x.orderCancel(o.Peer)
	case o.Verb == Reset && x.provider(o.Peer).Number == 0:
		return refuse(Invalid, "nothing is stored for provider %s", o.Peer)
	case o.Verb == Reset:
		x.reset(o.Peer)
		return nil
	}
	return o.changePolicy(x)
}

func (o *Order) changePolicy(x *tx) *Refusal {
	policy, concerned := x.policy(o.Peer), x.speakers(o.Peer)
	right := key(rightSpace, string(o.Publisher), string(o.Peer))
	listed := slices.Index(policy.Publishers, o.Publisher)
	before, was, widened := encode(policy), policy.Standing, false
	signed := listed >= 0 && x.signsFor(o.Publisher, o.Peer)
	isPublisher := func(id peer.ID) bool { return id == o.Publisher }
	var signers []peer.ID
	switch {
	case o.Verb == SetQuota:
		policy.Quota = o.Quota
	case o.Verb == AmendQuota:
		policy.Quota = o.Quota.or(policy.Quota)
	case o.Verb == SetSuccession:
		policy.Succession = o.Succession
	case o.Verb == SetStanding && o.Standing <= Denied:
		widened = o.Standing != was && o.Standing != Denied
		policy.Standing = o.Standing
	case o.Verb == AllowServing && o.Publisher == o.Peer:
		return refuse(Invalid, "a provider's own key always signs for it")
	case o.Verb.AllowsPublisher() && o.Publisher != "":
		if widened = !x.speaksFor(o.Publisher, o.Peer); widened {
			policy.Publishers, policy.Revoked = append(policy.Publishers, o.Publisher), slices.DeleteFunc(policy.Revoked, isPublisher)
			x.set(right)
			x.holdIfShort(o.Peer)
		}
		if o.Verb == AllowServing && (signed || widened) {
			policy.ServeOnly = append(policy.ServeOnly, o.Publisher)
		} else if o.Verb == AllowPublisher && !signed && o.Publisher != o.Peer {
			policy.ServeOnly, signers, widened = slices.DeleteFunc(policy.ServeOnly, isPublisher), []peer.ID{o.Publisher}, true
			// It may have signed for Peer as an extended provider, in any of their chains.
			concerned = append(concerned, x.sharingWith(o.Publisher)...)
		}
	case o.Verb == RevokePublisher:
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
		return refuse(Invalid, "the order is unknown or incomplete")
	}
	if bytes.Equal(before, encode(policy)) { // a fence would cost the chain its walk
		if r := x.rebuildOf(o.Peer); r != nil && o.Publisher == o.Peer && (o.Verb == AllowPublisher) == (r.part(o.Peer) == nil) {
			x.notePolicy(o, false, false, false)
		}
		return nil
	}
	if widened {
		policy.Widenings, policy.WidenedAt = policy.Widenings+1, x.at
		x.reconsider(o.Peer, signers...)
	}
	stopsSigning := o.Verb == AllowServing && signed
	if o.Verb == RevokePublisher && listed >= 0 || stopsSigning || was == Allowed && policy.Standing == Unlisted {
		policy.Narrowings++
		x.noteNarrowedNow(concerned)
	}
	x.set(key(policySpace, string(o.Peer)), policy)
	for _, publisher := range concerned {
		x.fence(publisher)
	}
	if was == Denied && x.provider(o.Peer).Refill.wants() {
		for _, publisher := range policy.Revoked {
			x.wake(publisher)
		}
	}
	// A publisher that went long ago may be all that a change of rights leaves, and that is no order to delete.
	x.review(o.Peer, false)
	x.noteCaughtUp(o.Peer)
	denialChanged := (was == Denied) != (policy.Standing == Denied)
	if x.notePolicy(o, widened, stopsSigning, denialChanged); denialChanged {
		x.global.Refresh.restart(x.at) // others may list it as an extended provider
		x.refresh()
	}
	return nil
}

func (x *tx) skip(publisher peer.ID, ad cid.Cid, dropEarlier bool) *Refusal {
	reading := x.editReading(publisher)
	if reading == nil || !ad.Defined() || reading.Blocked != ad {
		return refuse(Invalid, "the chain of publisher %s is not waiting at that advertisement", publisher)
	}
	if reading.Walking && x.listOf == "" && !dropEarlier {
		return refuse(Forbidden, "advertisement %s cannot be read, and only it leads to those before it; "+
			"skipping it would lose all of those that are not applied yet, including removals: add --drop-earlier to do so", ad)
	}
	if jump := reading.Jump; jump.Ad == ad && jump.Previous != reading.Cursor && x.listOf == "" {
		x.placeAfter(publisher, jump.Previous)
		x.goOnFrom(publisher, jump.Previous)
	}
	x.giveUpAd(publisher, ad, reading.Walking, "skipped by the operator while waiting: "+reading.Waiting)
	x.chain(publisher).CatchUp.noteSkip(ad, !reading.Walking && reading.Doubt == NoDoubt && x.listOf == "")
	x.moveCursor(publisher, ad)
	reading.Blocked, reading.Waiting, reading.Doubt = cid.Undef, "", NoDoubt
	x.fence(publisher)
	if x.rebuild != nil {
		x.wakeOtherParts(x.rebuild, publisher)
	} else {
		x.noteMoved(publisher, false)
	}
	return nil
}
