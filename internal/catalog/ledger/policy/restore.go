package policy

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/settings"
)

// Spaces hold the operator's settings, and the past commands that denials refer to. The settings for all providers are in globals.
var Spaces = []byte{rows.PolicySpace, rows.PermissionSpace, rows.DenialSpace, rows.UndeniedSpace, rows.PastCommandSpace, rows.SettingSpace}

// Restricting returns as much of a command as gives nothing that the policy withholds, or nil.
// defaults is the sum of the later commands that have changed the default quota, or nil.
func Restricting(s *rows.State, o, defaults *operator.Command) wire.Command {
	switch {
	case o.Verb == operator.SetStanding && (o.Standing == operator.Denied || o.Standing == operator.Unlisted && s.Policy(o.Peer).Standing != operator.Denied),
		o.Verb == operator.AllowServing && o.Publisher != o.Peer && SignsFor(s, o.Publisher, o.Peer),
		o.Verb == operator.Configure && o.Name == settings.Open && mayClose(s, o.Value),
		o.Verb == operator.RevokePublisher, o.Verb == operator.SetOnMissing && o.OnMissing == operator.MissingWaits:
		kept := *o
		kept.Automatic = false // It has had its effect, whatever was decided before.
		return &kept
	case o.Verb == operator.SetQuota || o.Verb == operator.AmendQuota:
		old, next := QuotaUnder(s, o.Peer, s.Globals()), o.Quota
		if o.Verb == operator.SetQuota {
			next = next.Or(defaults.QuotaAfter(s.Globals().Quota)).Or(s.Rules().Quota)
		}
		ifLower := func(next, old uint64) uint64 {
			if next < old {
				return next
			}
			return 0
		}
		lower := operator.Quota{
			Hashes: ifLower(next.Hashes, old.Hashes), Contexts: ifLower(next.Contexts, old.Contexts),
			Crowding: ifLower(next.Crowding, old.Crowding), Ads: ifLower(next.Ads, old.Ads),
		}
		if lower != (operator.Quota{}) {
			return &operator.Command{Verb: operator.AmendQuota, Peer: o.Peer, Quota: lower}
		}
	}
	return nil
}
