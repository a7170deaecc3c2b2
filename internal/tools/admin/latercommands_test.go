package admin

import (
	"reflect"
	"slices"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestOnlyRestrictionsThatStillHoldAreKept(t *testing.T) {
	content := []wire.Content{{Name: "a"}}
	cases := []struct {
		command wire.Command
		kept    bool
	}{
		{&wire.Takedown{Deny: true, Content: content}, false},
		{&wire.Takedown{Content: content}, false},
		{&wire.Takedown{Deny: true, Content: content}, true},
		{&operator.Command{Verb: operator.RevokePublisher, Peer: "p", Publisher: "stolen"}, true},
		{&operator.Command{Verb: operator.RevokePublisher, Peer: "p", Publisher: "back"}, false},
		{&operator.Command{Verb: operator.AllowPublisher, Peer: "p", Publisher: "back"}, false},
		{&operator.Command{Verb: operator.RevokePublisher, Peer: "p", Publisher: "signer"}, false},
		{&operator.Command{Verb: operator.AllowServing, Peer: "p", Publisher: "signer"}, true},
		{&operator.Command{Verb: operator.AllowServing, Peer: "p", Publisher: "new"}, false},
		{&operator.Command{Verb: operator.SetStanding, Peer: "p", Standing: operator.Denied}, false},
		{&operator.Command{Verb: operator.SetStanding, Peer: "p", Standing: operator.Allowed}, false},
		{&operator.Command{Verb: operator.SetStanding, Peer: "q", Standing: operator.Denied}, true},
		{&operator.Command{Verb: operator.Configure, Name: "open", Value: "true"}, false},
		{&operator.Command{Verb: operator.Configure, Name: "open", Value: "false"}, true},
		{&operator.Command{Verb: operator.Configure, Name: "delete-after", Value: "1s"}, false},
		{&operator.Command{Verb: operator.Reset, Peer: "q", Forget: true}, false},
		{&operator.Command{Verb: operator.SetStanding, Peer: "thief", Standing: operator.Unlisted}, true},
		{&operator.Command{Verb: operator.SetStanding, Peer: "denied before", Standing: operator.Unlisted}, false},
		{&operator.Command{Verb: operator.SetOnMissing, Peer: "p", OnMissing: operator.MissingIsSkipped}, false},
		{&operator.Command{Verb: operator.SetOnMissing, Peer: "q", OnMissing: operator.MissingWaits}, true},
		{&operator.Command{Verb: operator.SetQuota, Peer: "p", Quota: operator.Quota{Hashes: 5}}, false},
		{&operator.Command{Verb: operator.AmendQuota, Peer: "p", Quota: operator.Quota{Hashes: 1 << 60}}, false},
		{&operator.Command{Verb: operator.AmendQuota, Peer: "q", Quota: operator.Quota{Hashes: 5}}, true},
	}
	var orders []*LaterCommand
	for _, c := range cases {
		orders = append(orders, &LaterCommand{Logged: wire.Logged{Command: c.command}})
	}
	markRestrictions(orders, tableAfter(t, &operator.Command{Verb: operator.SetStanding, Peer: "denied before", Standing: operator.Denied},
		&operator.Command{Verb: operator.AllowPublisher, Peer: "p", Publisher: "signer"}))
	for i, c := range cases {
		if orders[i].Kept() != c.kept {
			t.Errorf("order %d, %v: kept is %v", i, c.command, !c.kept)
		}
	}
}

func TestAResetOfAQuotaIsKeptWhereItLowersALimit(t *testing.T) {
	high := 2 * wire.DefaultQuota.Hashes
	reset := func(id peer.ID) *operator.Command { return &operator.Command{Verb: operator.SetQuota, Peer: id} }
	amend := func(id peer.ID, q operator.Quota) *operator.Command {
		return &operator.Command{Verb: operator.AmendQuota, Peer: id, Quota: q}
	}
	for name, c := range map[string]struct {
		raised peer.ID
		later  []*operator.Command
		want   operator.Quota
	}{
		"a provider's":              {"p", []*operator.Command{reset("p")}, operator.Quota{Hashes: wire.DefaultQuota.Hashes}},
		"the default":               {"", []*operator.Command{reset("")}, operator.Quota{Hashes: wire.DefaultQuota.Hashes}},
		"and another limit":         {"p", []*operator.Command{reset("p"), amend("p", operator.Quota{Ads: 5})}, operator.Quota{Hashes: wire.DefaultQuota.Hashes, Ads: 5}},
		"and a rise of the default": {"p", []*operator.Command{reset("p"), amend("", operator.Quota{Hashes: high - 1})}, operator.Quota{Hashes: high - 1}},
	} {
		var orders []*LaterCommand
		for _, o := range c.later {
			orders = append(orders, &LaterCommand{Logged: wire.Logged{Command: o}})
		}
		markRestrictions(orders, tableAfter(t, amend(c.raised, operator.Quota{Hashes: high})))
		orders = slices.DeleteFunc(orders, func(o *LaterCommand) bool { return !o.Kept() })
		if len(orders) != 1 || !reflect.DeepEqual(orders[0].kept, amend(c.raised, c.want)) {
			t.Errorf("%s: %d orders are kept, or the wrong limits", name, len(orders))
		}
	}
}

func TestNoAnnounceIsAwaitedFromAPublisherThatWasAllowedAndRevokedLater(t *testing.T) {
	order := func(verb operator.Verb, provider peer.ID) *LaterCommand {
		return &LaterCommand{Logged: wire.Logged{Command: &operator.Command{Verb: verb, Peer: provider, Publisher: "own"}}}
	}
	orders := []*LaterCommand{
		order(operator.AllowPublisher, "revoked"), order(operator.RevokePublisher, "revoked"),
		order(operator.RevokePublisher, "back"), order(operator.AllowPublisher, "back"), order(operator.RevokePublisher, "own"),
	}
	markRestrictions(orders, tableAfter(t, &operator.Command{Verb: operator.SetQuota}))
	left := withoutRevoked(wire.LeftOut{Publisher: "own", Providers: []peer.ID{"back", "own", "revoked"}}, orders)
	if !slices.Equal(left.Providers, []peer.ID{"back", "own"}) {
		t.Errorf("it is awaited for %q", left.Providers)
	}
}

func tableAfter(t *testing.T, orders ...*operator.Command) table.Reader {
	restored, rules := logtest.Rows{Rows: table.Rows{}}, ledger.New()
	if err := rules.Adopt(restored, rules.Rules()); err != nil {
		t.Fatal(err)
	}
	for i, o := range orders {
		rules.Apply(restored, control.Sealing{Format: index.Compact}, index.Position(2+i), auth.Admin, control.Step{Command: wire.EncodeLogged(wire.Logged{Command: o})})
	}
	return restored
}

func TestARestoreKeepsAnUnsetThatMayHaveClosedTheIndex(t *testing.T) {
	for before, kept := range map[string]bool{"true": true, "false": false, "": false} {
		unset := &LaterCommand{Logged: wire.Logged{Command: &operator.Command{Verb: operator.Configure, Name: "open"}}}
		markRestrictions([]*LaterCommand{unset}, tableAfter(t, &operator.Command{Verb: operator.Configure, Name: "open", Value: before}))
		if unset.Kept() != kept {
			t.Errorf("where open was %q, kept is %v", before, !kept)
		}
	}
}
