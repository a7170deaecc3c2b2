// Package commands carries out operator commands, by calling the packages that each concerns.
package commands

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/reading"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/upkeep"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// Apply carries out a command. scope names the reading that a Skip or an Accept is for.
func Apply(x *rows.Tx, o *operator.Command, scope wire.Scope) *wire.Refusal {
	switch {
	case (o.Verb == operator.SetQuota || o.Verb == operator.AmendQuota) && o.Peer == "":
		policy.SetDefaultQuota(x, o)
	case o.Verb == operator.SetSmallLimit:
		return content.SetSmallLimit(x, o.SmallLimit)
	case o.Verb == operator.Configure:
		return policy.Configure(x, o.Name, o.Value)
	case o.Verb == operator.SetOnMissing:
		return setOnMissing(x, o.Peer, o.OnMissing)
	case o.Verb == operator.Skip && o.Peer == "":
		recovery.OpenByForce(x)
	case o.Verb == operator.Open:
		recovery.NoteOpened(x)
	case o.Peer == "":
		return wire.Refuse(wire.Invalid, "the order names no peer")
	case o.Verb == operator.Follow:
		if refusal := contacts.Announce(x, &wire.Announce{Publisher: o.Peer, Ad: o.Ad, Addrs: o.Addrs}); refusal != nil {
			return refusal
		}
		recovery.Announced(x, o.Peer)
	case o.Verb == operator.Skip && !o.Ad.Defined():
		return refetch.SkipDebts(x, o.Peer)
	case o.Verb == operator.Skip:
		return reading.Skip(x, reading.Of(x.State, scope, o.Peer), o.Ad, o.Accept)
	case o.Verb == operator.Accept:
		return reading.Accept(x, reading.Of(x.State, scope, o.Peer), o.Ad)
	case o.Verb == operator.AcceptRollback:
		if refusal := recovery.AcceptRollback(x, o.Peer); !recovery.AcceptLeftOut(x, o.Peer) {
			return refusal
		}
	case o.Verb == operator.Await:
		recovery.Await(x, o.Peer)
	case o.Verb == operator.Reset && o.Forget:
		return rebuild.Start(x, append([]peer.ID{o.Peer}, o.Others...), o.Accept)
	case o.Verb == operator.CancelRebuild:
		return rebuild.Cancel(x, o.Peer)
	case o.Verb == operator.Reset && x.Provider(o.Peer).Number == 0:
		return wire.Refuse(wire.Invalid, "nothing is stored for provider %s", o.Peer)
	case o.Verb == operator.Reset:
		refetch.Reset(x, o.Peer)
	default:
		return changePolicy(x, o)
	}
	return nil
}

// changePolicy edits a provider's policy, and has each package act on what has changed.
func changePolicy(x *rows.Tx, o *operator.Command) *wire.Refusal {
	change, refusal := policy.Edit(x, o)
	if refusal != nil {
		return refusal
	}
	if change.Changed { // Otherwise a fence would cost the chain its walk for nothing.
		actOnPolicy(x, change)
	}
	rebuild.PolicyChanged(x, change)
	if change.DenialChanged {
		x.RestartRefresh() // Others may list it as an extended provider.
		upkeep.Refresh(x)
	}
	return nil
}

func actOnPolicy(x *rows.Tx, change *policy.Change) {
	id := change.Command.Peer
	r := &x.Provider(id).Refetch
	if change.Added {
		recovery.HoldIfShort(x, id)
	}
	if change.Revoked && (r.Wants() || r.Gate.Behind()) {
		refetch.KeepSource(x, change.Command.Publisher, id)
	}
	if change.Widened {
		lists.Reconsider(x, id, change.Signers...)
	}
	if change.Narrowed {
		recovery.NoteNarrowedNow(x, change.Concerned)
	}
	for _, publisher := range change.Concerned {
		contacts.Fence(x, publisher)
	}
	if change.WasDenied && r.Wants() {
		for _, publisher := range x.Policy(id).Revoked {
			contacts.Wake(x, publisher)
		}
	}
	// This deletes nothing. A publisher that went long ago may be all that a change of permissions leaves.
	presence.ReviewAfter(x, id, change.WasDenied)
	recovery.NoteCaughtUp(x, id)
}

// setOnMissing needs no fence, since each op that relies on the setting is checked against it.
func setOnMissing(x *rows.Tx, id peer.ID, setting operator.OnMissing) *wire.Refusal {
	if setting > operator.MissingIsSkipped {
		return wire.Refuse(wire.Invalid, "the order is unknown or incomplete")
	}
	policy.SetOnMissing(x, id, setting)
	var concerned []peer.ID
	if id == "" {
		x.Scan(rows.Key(rows.ContactSpace), "", func(publisher string, _ []byte) bool {
			concerned = append(concerned, peer.ID(publisher))
			return true
		})
	} else {
		concerned = policy.Speakers(x.State, id)
	}
	for _, publisher := range concerned {
		if ch := x.Chain(publisher); ch.Blocked.Defined() || ch.RefetchWaiting != "" || len(lists.AllOpened(x.State, publisher)) > 0 {
			contacts.Wake(x, publisher)
		}
	}
	return nil
}
