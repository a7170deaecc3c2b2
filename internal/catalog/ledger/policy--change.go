package ledger

import (
	"bytes"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A policy_Change is what an operator command has done to a provider's policy.
type policy_Change struct {
	Command *wire.OperatorCommand
	// Changed is false if the policy is as it was. All that follows is then false too.
	Changed bool
	// Added and Revoked mean that the command's publisher has gained or lost permission to serve the provider.
	Added, Revoked bool
	// StopsSigning means that it may now only serve.
	StopsSigning bool
	// Widened and Narrowed mean that the policy admits more advertisements than it did, or fewer. A denial only hides.
	Widened, Narrowed bool
	// WasDenied is whether the provider was denied before, and DenialChanged whether that is different now.
	WasDenied, DenialChanged bool
	// Concerned are the publishers whose chains may now be judged otherwise.
	Concerned []peer.ID
	// Signers are the keys that have gained permission to sign.
	Signers []peer.ID
}

// policy_Edit applies a command to the policy of its Peer.
func (x *tx) policy_Edit(o *wire.OperatorCommand) (*policy_Change, *wire.Refusal) {
	p, change := x.policy(o.Peer), &policy_Change{Command: o, Concerned: x.speakers(o.Peer)}
	before, was := coding.Encode(p), p.Standing
	switch {
	case o.Verb == wire.SetQuota || o.Verb == wire.AmendQuota:
		p.Quota = o.QuotaAfter(p.Quota)
	case o.Verb == wire.SetSuccession:
		p.Succession = o.Succession
	case o.Verb == wire.SetStanding && o.Standing <= wire.Denied:
		p.Standing, change.Widened = o.Standing, o.Standing != was && o.Standing != wire.Denied
	case o.Verb == wire.AllowServing && o.Publisher == o.Peer:
		return nil, wire.Refuse(wire.Invalid, "a provider's own key always signs for it")
	case o.Verb.AllowsPublisher() && o.Publisher != "":
		x.allowPublisher(p, change)
	case o.Verb == wire.RevokePublisher:
		x.revokePublisher(p, change)
	default:
		return nil, wire.Refuse(wire.Invalid, "the order is unknown or incomplete")
	}
	if change.Changed = !bytes.Equal(before, coding.Encode(p)); !change.Changed {
		return &policy_Change{Command: o}, nil
	}
	if change.Widened {
		p.Widenings, p.WidenedAt = p.Widenings+1, x.at
	}
	if change.Narrowed = change.Revoked || change.StopsSigning || was == wire.Allowed && p.Standing == wire.Unlisted; change.Narrowed {
		p.Narrowings++
	}
	change.WasDenied, change.DenialChanged = was == wire.Denied, (was == wire.Denied) != (p.Standing == wire.Denied)
	x.set(key(policySpace, string(o.Peer)), p)
	return change, nil
}

func (x *tx) allowPublisher(p *wire.Policy, change *policy_Change) {
	o := change.Command
	signed := slices.Contains(p.Publishers, o.Publisher) && x.signsFor(o.Publisher, o.Peer)
	if !x.speaksFor(o.Publisher, o.Peer) {
		change.Added, change.Widened = true, true
		p.Publishers, p.Revoked = append(p.Publishers, o.Publisher), withoutPeer(p.Revoked, o.Publisher)
		x.set(key(rightSpace, string(o.Publisher), string(o.Peer)))
	}
	if o.Verb == wire.AllowServing && (signed || change.Added) {
		p.ServeOnly, change.StopsSigning = append(p.ServeOnly, o.Publisher), signed
	} else if o.Verb == wire.AllowPublisher && !signed && o.Publisher != o.Peer {
		p.ServeOnly, change.Signers, change.Widened = withoutPeer(p.ServeOnly, o.Publisher), []peer.ID{o.Publisher}, true
		// It may have signed for Peer as an extended provider, in any of their chains.
		change.Concerned = append(change.Concerned, x.sharingWith(o.Publisher)...)
	}
}

// revokePublisher leaves the provider's own key its permission, but nothing waits for its chain any more.
func (x *tx) revokePublisher(p *wire.Policy, change *policy_Change) {
	o := change.Command
	p.Succession, p.ServeOnly = withoutPeer(p.Succession, o.Publisher), withoutPeer(p.ServeOnly, o.Publisher)
	if i := slices.Index(p.Publishers, o.Publisher); i >= 0 {
		p.Publishers, p.Revoked, change.Revoked = slices.Delete(p.Publishers, i, i+1), append(p.Revoked, o.Publisher), true
		x.delete(key(rightSpace, string(o.Publisher), string(o.Peer)))
	}
}

func withoutPeer(ids []peer.ID, id peer.ID) []peer.ID {
	return slices.DeleteFunc(ids, func(other peer.ID) bool { return other == id })
}

// policy_SetDefaultQuota applies a SetQuota or an AmendQuota that names no provider.
func (x *tx) policy_SetDefaultQuota(o *wire.OperatorCommand) {
	x.global.Quota = o.QuotaAfter(x.global.Quota)
}

// policy_SetOnMissing sets what a peer's chains do about missing entries or, with no peer, what all do.
func (x *tx) policy_SetOnMissing(id peer.ID, setting wire.OnMissing) {
	if id == "" {
		x.global.OnMissing = setting
		return
	}
	x.policy(id).OnMissing = setting
	x.set(key(policySpace, string(id)), x.policy(id))
}

// policy_KeepDefaults gives a restored table the settings for all providers of a newer one, and its count of past commands.
func (x *tx) policy_KeepDefaults(newer *state) {
	g := newer.globals()
	x.global.Quota, x.global.OnMissing, x.global.LastOrder = g.Quota, g.OnMissing, g.LastOrder
}
