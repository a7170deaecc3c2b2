package recovery

import (
	"bytes"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A restored index may open before some chains have caught up: by force, or because their providers are hidden. Those chains
// may have removed content since the backup. So their providers are held out of answers until they have caught up, or
// until the operator accepts one's old state by name.

// AwaitsAnnounce reports whether a publisher's chain was read before the restore, and nothing says where it is served.
func AwaitsAnnounce(s *rows.State, publisher peer.ID) bool {
	ch := s.Chain(publisher)
	return ch.CatchUp.IsBehind() && !ch.Known() && len(ch.Addrs) == 0 && !s.Followed(publisher)
}

// Await has the index wait for a publisher that only a worker remembers.
func Await(x *rows.Tx, publisher peer.ID) {
	if !x.Chain(publisher).Known() {
		fallBehind(&x.EditChain(publisher).CatchUp)
	}
}

// ShortOf returns why a provider's chains may lack something that they had before the restore, or a zero Problem.
// Its State is InProgress if they only need time.
func ShortOf(s *rows.State, id peer.ID) (short wire.Problem) {
	for _, publisher := range refetch.Sources(s, id) {
		ch, problem := s.Chain(publisher), wire.Problem{State: wire.Waiting}
		polled := s.Followed(publisher) && ch.Presence != wire.Gone // the table does not show that this very step forgets it
		switch u := &ch.CatchUp; {
		case AwaitsAnnounce(s, publisher) && policy.SpeaksFor(s, publisher, id):
			problem.Reason = "must announce again"
		case polled && lists.Opened(s, publisher, id) != nil:
			problem.Reason = "has yet to apply what an earlier policy had rejected"
			if stuck := lists.Opened(s, publisher, id).Waiting; stuck == "" {
				problem.State = wire.InProgress
			} else {
				problem.Reason += ": " + stuck
			}
		case (polled && Behind(s, publisher) || u.Phase == wire.Awaited) && (mustCatchUp(s, publisher, id) || Unreached(s, publisher).Defined()):
			stuck := ch.Problem()
			problem.Reason, problem.Since = "has not been read to its head", stuck.Since
			if stuck.State == "" {
				problem.State = wire.InProgress
			} else {
				problem.Reason += ": " + stuck.Reason
			}
		case Unreached(s, publisher).Defined():
			problem.Reason = "had reached " + Unreached(s, publisher).String() + ", and has not again"
		case u.MayLackRemovals() != "":
			problem.Reason = "is in doubt: " + u.MayLackRemovals()
		default:
			continue
		}
		problem.Reason = "publisher " + publisher.String() + " " + problem.Reason
		if short.State != wire.Waiting {
			short = problem
		}
	}
	return short
}

// mustCatchUp reports whether a publisher may have advertisements of a provider that no other has brought since the backup.
// That is so of the last one that spoke, and of any with a chain of its own. A mirror is excused once the chain that it copies
// has caught up, and never the other way round: equal heads may only show that the mirror has not moved.
func mustCatchUp(s *rows.State, publisher, id peer.ID) bool {
	ch := s.Chain(publisher)
	hadRight := policy.SpeaksFor(s, publisher, id) || ch.CatchUp.Narrowed
	mirror := ch.Known() && !ch.Tip.Defined() && (ch.Lag == 0 || InOrder(s, publisher, id))
	if publisher != s.Provider(id).Publisher && (!hadRight || mirror) {
		return false
	}
	return !slices.ContainsFunc(refetch.Served(s, id), func(other peer.ID) bool {
		copied := other == id || publisher != id && other == s.Provider(id).Publisher
		// A revoked publisher does not count, since it catches up by rejecting.
		return copied && policy.SpeaksFor(s, other, id) && s.Chain(other).Head == ch.Head &&
			!Behind(s, other) && s.Chain(other).CatchUp.Phase != wire.Awaited
	})
}

// hold keeps a provider out of answers, also if its entries were given up, unless the operator has accepted its rollback.
func hold(x *rows.Tx, id peer.ID) {
	if !x.Provider(id).Refetch.Gate.Behind() {
		refetch.Hold(x, id)
	}
}

// holdLate is for a chain that turns out to be short. If the index has been opened, it holds the providers that the opening would have.
func holdLate(x *rows.Tx, publisher peer.ID) {
	providers := policy.SpokenFor(x.State, publisher)
	for _, id := range providers {
		unaccept(x, publisher, id) // The operator had not seen these advertisements.
	}
	if x.Global.AwaitsOpening {
		return
	}
	x.Scan(rows.Key(rows.PolicySpace), "", func(id string, policy []byte) bool {
		if bytes.Contains(policy, []byte(publisher)) && slices.Contains(x.Policy(peer.ID(id)).Revoked, publisher) {
			providers = append(providers, peer.ID(id))
			refetch.KeepSource(x, publisher, peer.ID(id))
		}
		return true
	})
	for _, id := range providers {
		if x.Provider(id).Number != 0 {
			refetch.Hold(x, id) // also if the operator has accepted another loss
		}
	}
}

// HoldIfShort holds a provider of an open index if one of its chains has yet to pass an advertisement that it had passed before the restore.
func HoldIfShort(x *rows.Tx, id peer.ID) {
	short := func(publisher peer.ID) bool { return Unreached(x.State, publisher).Defined() }
	if !x.Global.AwaitsOpening && x.Provider(id).Number != 0 && slices.ContainsFunc(refetch.Sources(x.State, id), short) {
		hold(x, id)
	}
}

// HoldBack holds a hidden or new provider whose chains are behind. The opening of the index need not have waited for them.
func HoldBack(x *rows.Tx, id peer.ID) {
	if !x.Provider(id).Refetch.Judged && slices.ContainsFunc(refetch.Sources(x.State, id), func(publisher peer.ID) bool {
		u := &x.Chain(publisher).CatchUp
		return u.IsBehind() || Unreached(x.State, publisher).Defined() || u.MayLackRemovals() != ""
	}) {
		hold(x, id)
	}
}

// NoteCaughtUp lets a provider that was held into answers, unless its chains are still short.
func NoteCaughtUp(x *rows.Tx, id peer.ID) {
	if p := x.Provider(id); p.Refetch.Gate.Behind() && !p.Hidden && ShortOf(x.State, id).State == "" {
		refetch.CaughtUp(x, id)
	}
}

// NoteOpened records that a restored index opens, which judges every provider that is not hidden.
func NoteOpened(x *rows.Tx) {
	x.Global.AwaitsOpening = false
	x.Scan(rows.Key(rows.ProviderSpace), "", func(id string, _ []byte) bool {
		if p := x.Provider(peer.ID(id)); p.Number != 0 && !p.Hidden {
			refetch.NoteJudged(x, peer.ID(id))
			HoldIfShort(x, peer.ID(id)) // as for a silent publisher, which the opening does not wait for
		}
		return true
	})
}

// OpenByForce shows what is back of each provider whose chains have caught up, and holds the others.
func OpenByForce(x *rows.Tx) {
	NoteOpened(x)
	x.Scan(rows.Key(rows.ChainSpace), "", func(id string, _ []byte) bool {
		stopWaitingFor(x, peer.ID(id))
		return true
	})
	x.Scan(rows.Key(rows.ProviderSpace), "", func(name string, _ []byte) bool {
		switch id := peer.ID(name); {
		case x.Provider(id).Number == 0 || x.Provider(id).Hidden:
		case ShortOf(x.State, id).State != "":
			hold(x, id)
		default:
			NoteCaughtUp(x, id)
			if x.Provider(id).Refetch.Pending() {
				refetch.GiveUp(x, id)
			}
		}
		return true
	})
}

// stopWaitingFor settles, at an opening by force, whether a chain is still waited for.
func stopWaitingFor(x *rows.Tx, publisher peer.ID) {
	ch := x.Chain(publisher)
	u := &ch.CatchUp
	if (u.Phase == wire.MayBeBehind || u.WasUnheard || u.Lost != wire.Finding{}) && ShowsAny(x.State, publisher) {
		x.EditChain(publisher)
		if u.Phase == wire.MayBeBehind && ch.Known() {
			u.Phase = wire.Behind
		} else if u.Phase == wire.MayBeBehind {
			u.Phase = wire.CaughtUp
		}
		u.WasUnheard, u.Lost = false, wire.Finding{} // The next restore starts without them.
	}
	if u.IsBehind() && x.Followed(publisher) && Behind(x.State, publisher) {
		x.EditChain(publisher).CatchUp.Phase = wire.Awaited
	}
}

// AcceptRollback is the operator's command to show what is back of a provider, whatever its chains lack.
func AcceptRollback(x *rows.Tx, id peer.ID) *wire.Refusal {
	if p := x.Provider(id); p.Number == 0 || !p.Refetch.Gate.Behind() && ShortOf(x.State, id).State == "" {
		return wire.Refuse(wire.Invalid, "no restore has left the chains of provider %s short of where they had been", id)
	}
	hold(x, id)
	refetch.GiveUp(x, id)
	// A chain's doubts are kept for its other providers. Once none is left, the next restore starts without them.
	for _, publisher := range refetch.Sources(x.State, id) {
		if slices.ContainsFunc(policy.SpokenFor(x.State, publisher), func(other peer.ID) bool {
			return x.Provider(other).Number != 0 && x.Provider(other).Refetch.Gate != rows.RollbackAccepted
		}) {
			continue
		}
		if u := x.Chain(publisher).CatchUp; u.Doubted() != "" || u.Expected.Defined() || len(u.Recalled) > 0 || u.Phase == wire.Awaited {
			contacts.WithdrawAnnounces(x, publisher, u.Recalled)
			u.Doubt, u.Rejected, u.Lost = wire.Finding{}, wire.Finding{}, wire.Finding{}
			u.Expected, u.Recalled, u.Phase = cid.Undef, nil, min(u.Phase, wire.Behind)
			x.EditChain(publisher).CatchUp = u
		}
	}
	return nil
}

// HeldProblem returns why a held provider stays out of answers, unless it only needs time.
func HeldProblem(s *rows.State, id peer.ID) wire.Problem {
	problem := ShortOf(s, id)
	if problem.State != wire.Waiting {
		return wire.Problem{}
	}
	problem.Reason = "the provider is out of answers since the restore, because it may have removed content: " + problem.Reason +
		"; `hushdex provider accept-rollback " + id.String() + "` shows it all the same"
	return problem
}
