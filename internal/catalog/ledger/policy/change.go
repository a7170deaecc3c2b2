package policy

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// A Change is what an operator command has done to a provider's policy.
type Change struct {
	Command *operator.Command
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

// Edit applies a command to the policy of its Peer.
func Edit(x *rows.Tx, o *operator.Command) (*Change, *wire.Refusal) {
	p, change := x.Policy(o.Peer), &Change{Command: o, Concerned: Speakers(x.State, o.Peer)}
	before, was := coding.Encode(p), p.Standing
	switch {
	case o.Automatic && overrides(p, o) != "":
		return nil, wire.Refuse(wire.Decided, "%s", overrides(p, o))
	case o.Verb == operator.SetQuota || o.Verb == operator.AmendQuota:
		p.Quota = o.QuotaAfter(p.Quota)
	case o.Verb == operator.SetSuccession:
		p.Succession = o.Succession
	case o.Verb == operator.SetStanding && o.Standing <= operator.Denied:
		p.Standing, change.Widened = o.Standing, o.Standing != was && o.Standing != operator.Denied
		p.Delisted = o.Standing == operator.Unlisted && x.Under(version.Eighth)
	case o.Verb == operator.AllowServing && o.Publisher == o.Peer:
		return nil, wire.Refuse(wire.Invalid, "a provider's own key always signs for it")
	case o.Verb.AllowsPublisher() && o.Publisher != "":
		allowPublisher(x, p, change)
	case o.Verb == operator.RevokePublisher:
		revokePublisher(x, p, change)
	default:
		return nil, wire.Refuse(wire.Invalid, "the order is unknown or incomplete")
	}
	change.Changed = !bytes.Equal(before, coding.Encode(p))
	if !change.Changed {
		return &Change{Command: o}, nil
	}
	if change.Widened {
		p.Widenings, p.WidenedAt = p.Widenings+1, x.At
	}
	change.Narrowed = change.Revoked || change.StopsSigning || was == operator.Allowed && p.Standing == operator.Unlisted
	if change.Narrowed {
		p.Narrowings++
	}
	change.WasDenied, change.DenialChanged = was == operator.Denied, (was == operator.Denied) != (p.Standing == operator.Denied)
	x.Set(rows.Key(rows.PolicySpace, string(o.Peer)), p)
	return change, nil
}

// overrides returns the earlier decision that a command would change, or "".
func overrides(p *wire.Policy, o *operator.Command) string {
	switch serves := o.Verb == operator.AllowServing; {
	case o.Verb == operator.SetStanding && !p.Undecided() && p.Standing != o.Standing:
		return fmt.Sprintf("it stays %s here", p.Standing)
	case !o.Verb.AllowsPublisher():
	case slices.Contains(p.Revoked, o.Publisher):
		return fmt.Sprintf("its publisher %s stays revoked here", o.Publisher)
	case slices.Contains(p.Publishers, o.Publisher) && slices.Contains(p.ServeOnly, o.Publisher) != serves:
		return fmt.Sprintf("its publisher %s keeps the permission that it has here", o.Publisher)
	}
	return ""
}

func allowPublisher(x *rows.Tx, p *wire.Policy, change *Change) {
	o := change.Command
	signed := slices.Contains(p.Publishers, o.Publisher) && SignsFor(x.State, o.Publisher, o.Peer)
	if !SpeaksFor(x.State, o.Publisher, o.Peer) {
		change.Added, change.Widened = true, true
		p.Publishers, p.Revoked = append(p.Publishers, o.Publisher), withoutPeer(p.Revoked, o.Publisher)
		x.Set(rows.Key(rows.PermissionSpace, string(o.Publisher), string(o.Peer)))
	}
	if o.Verb == operator.AllowServing && (signed || change.Added) {
		p.ServeOnly, change.StopsSigning = append(p.ServeOnly, o.Publisher), signed
	} else if o.Verb == operator.AllowPublisher && !signed && o.Publisher != o.Peer {
		p.ServeOnly, change.Signers, change.Widened = withoutPeer(p.ServeOnly, o.Publisher), []peer.ID{o.Publisher}, true
		// It may have signed for Peer as an extended provider, in any of their chains.
		change.Concerned = append(change.Concerned, SharingWith(x.State, o.Publisher)...)
	}
}

// revokePublisher leaves the provider's own key its permission, but nothing waits for its chain any more.
func revokePublisher(x *rows.Tx, p *wire.Policy, change *Change) {
	o := change.Command
	p.Succession, p.ServeOnly = withoutPeer(p.Succession, o.Publisher), withoutPeer(p.ServeOnly, o.Publisher)
	if i := slices.Index(p.Publishers, o.Publisher); i >= 0 {
		p.Publishers, p.Revoked, change.Revoked = slices.Delete(p.Publishers, i, i+1), append(p.Revoked, o.Publisher), true
		x.Delete(rows.Key(rows.PermissionSpace, string(o.Publisher), string(o.Peer)))
	}
}

func withoutPeer(ids []peer.ID, id peer.ID) []peer.ID {
	return slices.DeleteFunc(ids, func(other peer.ID) bool { return other == id })
}

// SetDefaultQuota applies a SetQuota or an AmendQuota that names no provider.
func SetDefaultQuota(x *rows.Tx, o *operator.Command) {
	x.Global.Quota = o.QuotaAfter(x.Global.Quota)
}

// SetOnMissing sets what a peer's chains do about missing entries or, with no peer, what all do.
func SetOnMissing(x *rows.Tx, id peer.ID, setting operator.OnMissing) {
	if id == "" {
		x.Global.OnMissing = setting
		return
	}
	x.Policy(id).OnMissing = setting
	x.Set(rows.Key(rows.PolicySpace, string(id)), x.Policy(id))
}

// KeepDefaults gives a restored table the settings for all providers of a newer one, and its count of past commands.
func KeepDefaults(x *rows.Tx, newer *rows.State) {
	g := newer.Globals()
	x.Global.Quota, x.Global.OnMissing, x.Global.LastCommand = g.Quota, g.OnMissing, g.LastCommand
}
