package ledger

import (
	"bytes"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A restored index may open before some chains have caught up: by force, or because their providers are hidden. Those chains
// may have removed content since the backup. So their providers are held out of answers until they have caught up, or
// until the operator accepts one's old state by name.

// awaitsAnnounce reports whether a publisher's chain was read before the restore, and nothing says where it is served.
func (s *state) awaitsAnnounce(publisher peer.ID) bool {
	ch := s.chain(publisher)
	return ch.CatchUp.IsBehind() && !ch.Known() && len(ch.Addrs) == 0 && !s.followed(publisher)
}

// await is for a publisher that only a worker remembers.
func (x *tx) await(publisher peer.ID) {
	if !x.chain(publisher).Known() {
		fallBehind(&x.editChain(publisher).CatchUp)
	}
}

// shortOf returns why a provider's chains may lack something that they had before the restore, or a zero Problem.
// Its State is InProgress if they only need time.
func (s *state) shortOf(id peer.ID) (short wire.Problem) {
	for _, publisher := range s.sources(id) {
		ch, problem := s.chain(publisher), wire.Problem{State: wire.Waiting}
		polled := s.followed(publisher) && ch.Presence != wire.Gone // the table does not show that this very step forgets it
		switch u := &ch.CatchUp; {
		case s.awaitsAnnounce(publisher) && s.speaksFor(publisher, id):
			problem.Reason = "must announce again"
		case polled && s.openList(publisher, id) != nil:
			problem.Reason = "has yet to apply what an earlier policy had rejected"
			if stuck := s.openList(publisher, id).Waiting; stuck == "" {
				problem.State = wire.InProgress
			} else {
				problem.Reason += ": " + stuck
			}
		case (polled && s.behind(publisher) || u.Phase == wire.Awaited) && (s.mustCatchUp(publisher, id) || s.unreached(publisher).Defined()):
			stuck := ch.Problem()
			problem.Reason, problem.Since = "has not been read to its head", stuck.Since
			if stuck.State == "" {
				problem.State = wire.InProgress
			} else {
				problem.Reason += ": " + stuck.Reason
			}
		case s.unreached(publisher).Defined():
			problem.Reason = "had reached " + s.unreached(publisher).String() + ", and has not again"
		case u.MayLackRemovals() != "":
			problem.Reason = "is in doubt: " + u.MayLackRemovals()
		default:
			continue
		}
		if problem.Reason = "publisher " + publisher.String() + " " + problem.Reason; short.State != wire.Waiting {
			short = problem
		}
	}
	return short
}

// mustCatchUp reports whether a publisher may have advertisements of a provider that no other has brought since the backup.
// That is so of the last one that spoke, and of any with a chain of its own. A mirror is excused once the chain that it copies
// has caught up, and never the other way round: equal heads may only show that the mirror has not moved.
func (s *state) mustCatchUp(publisher, id peer.ID) bool {
	ch := s.chain(publisher)
	hadRight := s.speaksFor(publisher, id) || ch.CatchUp.Narrowed
	mirror := ch.Known() && !ch.Tip.Defined() && (ch.Lag == 0 || s.inOrder(publisher, id))
	if publisher != s.provider(id).Publisher && (!hadRight || mirror) {
		return false
	}
	return !slices.ContainsFunc(s.served(id), func(other peer.ID) bool {
		copied := other == id || publisher != id && other == s.provider(id).Publisher
		return copied && s.speaksFor(other, id) && s.chain(other).Head == ch.Head && !s.behind(other) && s.chain(other).CatchUp.Phase != wire.Awaited // a revoked one catches up by rejecting
	})
}

// hold keeps a provider out of answers, also if its entries were given up, unless the operator has accepted its rollback.
func (x *tx) hold(id peer.ID) {
	if !x.provider(id).Refill.Gate.Behind() {
		x.refetch_Hold(id)
	}
}

// holdLate is for a chain that turns out to be short. If the index has been opened, it holds the providers that the opening would have.
func (x *tx) holdLate(publisher peer.ID) {
	providers := x.spokenFor(publisher)
	for _, id := range providers {
		x.unaccept(publisher, id) // The operator had not seen these advertisements.
	}
	if x.global.AwaitsOpening {
		return
	}
	x.scan(key(policySpace), "", func(id string, policy []byte) bool {
		if bytes.Contains(policy, []byte(publisher)) && slices.Contains(x.policy(peer.ID(id)).Revoked, publisher) {
			providers = append(providers, peer.ID(id))
			x.refetch_KeepSource(publisher, peer.ID(id))
		}
		return true
	})
	for _, id := range providers {
		if x.provider(id).Number != 0 {
			x.refetch_Hold(id) // also if the operator has accepted another loss
		}
	}
}

// holdIfShort holds a provider of an open index if one of its chains has yet to pass an advertisement that it had passed before the restore.
func (x *tx) holdIfShort(id peer.ID) {
	if !x.global.AwaitsOpening && x.provider(id).Number != 0 && slices.ContainsFunc(x.sources(id), func(p peer.ID) bool { return x.unreached(p).Defined() }) {
		x.hold(id)
	}
}

// holdBack is for a provider that is hidden, or new: opening the index need not have waited for its chains.
func (x *tx) holdBack(id peer.ID) {
	if !x.provider(id).Refill.Judged && slices.ContainsFunc(x.sources(id), func(publisher peer.ID) bool {
		u := &x.chain(publisher).CatchUp
		return u.IsBehind() || x.unreached(publisher).Defined() || u.MayLackRemovals() != ""
	}) {
		x.hold(id)
	}
}

// noteCaughtUp lets a provider that was held into answers, unless its chains are still short.
func (x *tx) noteCaughtUp(id peer.ID) {
	if p := x.provider(id); p.Refill.Gate.Behind() && !p.Hidden && x.shortOf(id).State == "" {
		x.refetch_CaughtUp(id)
	}
}

// noteOpened is for the opening of a restored index, which judges every provider that is not hidden.
func (x *tx) noteOpened() {
	x.global.AwaitsOpening = false
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if p := x.provider(peer.ID(id)); p.Number != 0 && !p.Hidden {
			x.refetch_NoteJudged(peer.ID(id))
			x.holdIfShort(peer.ID(id)) // as for a silent publisher, which the opening does not wait for
		}
		return true
	})
}

// openByForce shows what is back of each provider whose chains have caught up, and holds the others.
func (x *tx) openByForce() {
	x.noteOpened()
	x.scan(key(chainSpace), "", func(id string, _ []byte) bool {
		x.stopWaitingFor(peer.ID(id))
		return true
	})
	x.scan(key(providerSpace), "", func(name string, _ []byte) bool {
		switch id := peer.ID(name); {
		case x.provider(id).Number == 0 || x.provider(id).Hidden:
		case x.shortOf(id).State != "":
			x.hold(id)
		default:
			if x.noteCaughtUp(id); x.provider(id).Refill.pending() {
				x.giveUp(id)
			}
		}
		return true
	})
}

// stopWaitingFor settles, at an opening by force, whether a chain is still waited for.
func (x *tx) stopWaitingFor(publisher peer.ID) {
	ch := x.chain(publisher)
	u := &ch.CatchUp
	if (u.Phase == wire.MayBeBehind || u.WasUnheard || u.Lost != wire.Finding{}) && x.showsAny(publisher) {
		x.editChain(publisher)
		if u.Phase == wire.MayBeBehind && ch.Known() {
			u.Phase = wire.Behind
		} else if u.Phase == wire.MayBeBehind {
			u.Phase = wire.CaughtUp
		}
		u.WasUnheard, u.Lost = false, wire.Finding{} // The next restore starts without them.
	}
	if u.IsBehind() && x.followed(publisher) && x.behind(publisher) {
		x.editChain(publisher).CatchUp.Phase = wire.Awaited
	}
}

// acceptRollback is the operator's order to show what is back of a provider, whatever its chains lack.
func (x *tx) acceptRollback(id peer.ID) *wire.Refusal {
	if p := x.provider(id); p.Number == 0 || !p.Refill.Gate.Behind() && x.shortOf(id).State == "" {
		return wire.Refuse(wire.Invalid, "no restore has left the chains of provider %s short of where they had been", id)
	}
	x.hold(id)
	x.giveUp(id)
	// A chain's doubts are kept for its other providers. Once none is left, the next restore starts without them.
	for _, publisher := range x.sources(id) {
		if slices.ContainsFunc(x.spokenFor(publisher), func(other peer.ID) bool {
			return x.provider(other).Number != 0 && x.provider(other).Refill.Gate != rollbackAccepted
		}) {
			continue
		}
		if u := x.chain(publisher).CatchUp; u.Doubted() != "" || u.Expected.Defined() || len(u.Recalled) > 0 || u.Phase == wire.Awaited {
			x.withdrawAnnounces(publisher, u.Recalled)
			u.Doubt, u.Rejected, u.Lost = wire.Finding{}, wire.Finding{}, wire.Finding{}
			u.Expected, u.Recalled, u.Phase = cid.Undef, nil, min(u.Phase, wire.Behind)
			x.editChain(publisher).CatchUp = u
		}
	}
	return nil
}

// heldProblem returns why a held provider stays out of answers, unless it only needs time.
func (s *state) heldProblem(id peer.ID) wire.Problem {
	problem := s.shortOf(id)
	if problem.State != wire.Waiting {
		return wire.Problem{}
	}
	problem.Reason = "the provider is out of answers since the restore, because it may have removed content: " + problem.Reason +
		"; `hushdex provider accept-rollback " + id.String() + "` shows it all the same"
	return problem
}
