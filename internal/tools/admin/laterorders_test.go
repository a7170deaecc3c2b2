package admin

import (
	"reflect"
	"slices"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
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
		{&wire.OperatorCommand{Verb: wire.RevokePublisher, Peer: "p", Publisher: "stolen"}, true},
		{&wire.OperatorCommand{Verb: wire.RevokePublisher, Peer: "p", Publisher: "back"}, false},
		{&wire.OperatorCommand{Verb: wire.AllowPublisher, Peer: "p", Publisher: "back"}, false},
		{&wire.OperatorCommand{Verb: wire.RevokePublisher, Peer: "p", Publisher: "signer"}, false},
		{&wire.OperatorCommand{Verb: wire.AllowServing, Peer: "p", Publisher: "signer"}, true},
		{&wire.OperatorCommand{Verb: wire.AllowServing, Peer: "p", Publisher: "new"}, false},
		{&wire.OperatorCommand{Verb: wire.SetStanding, Peer: "p", Standing: wire.Denied}, false},
		{&wire.OperatorCommand{Verb: wire.SetStanding, Peer: "p", Standing: wire.Allowed}, false},
		{&wire.OperatorCommand{Verb: wire.SetStanding, Peer: "q", Standing: wire.Denied}, true},
		{&wire.OperatorCommand{Verb: wire.Reset, Peer: "q", Forget: true}, false},
		{&wire.OperatorCommand{Verb: wire.SetStanding, Peer: "thief", Standing: wire.Unlisted}, true},
		{&wire.OperatorCommand{Verb: wire.SetStanding, Peer: "denied before", Standing: wire.Unlisted}, false},
		{&wire.OperatorCommand{Verb: wire.SetOnMissing, Peer: "p", OnMissing: wire.MissingIsSkipped}, false},
		{&wire.OperatorCommand{Verb: wire.SetOnMissing, Peer: "q", OnMissing: wire.MissingWaits}, true},
		{&wire.OperatorCommand{Verb: wire.SetQuota, Peer: "p", Quota: wire.Quota{Hashes: 5}}, false},
		{&wire.OperatorCommand{Verb: wire.AmendQuota, Peer: "p", Quota: wire.Quota{Hashes: 1 << 60}}, false},
		{&wire.OperatorCommand{Verb: wire.AmendQuota, Peer: "q", Quota: wire.Quota{Hashes: 5}}, true},
	}
	var orders []*LaterOrder
	for _, c := range cases {
		orders = append(orders, &LaterOrder{Logged: wire.Logged{Command: c.command}})
	}
	markRestrictions(orders, tableAfter(t, &wire.OperatorCommand{Verb: wire.SetStanding, Peer: "denied before", Standing: wire.Denied},
		&wire.OperatorCommand{Verb: wire.AllowPublisher, Peer: "p", Publisher: "signer"}))
	for i, c := range cases {
		if orders[i].Kept() != c.kept {
			t.Errorf("order %d, %v: kept is %v", i, c.command, !c.kept)
		}
	}
}

func TestAResetOfAQuotaIsKeptWhereItLowersALimit(t *testing.T) {
	high := 2 * wire.DefaultQuota.Hashes
	reset := func(id peer.ID) *wire.OperatorCommand { return &wire.OperatorCommand{Verb: wire.SetQuota, Peer: id} }
	amend := func(id peer.ID, q wire.Quota) *wire.OperatorCommand {
		return &wire.OperatorCommand{Verb: wire.AmendQuota, Peer: id, Quota: q}
	}
	for name, c := range map[string]struct {
		raised peer.ID
		later  []*wire.OperatorCommand
		want   wire.Quota
	}{
		"a provider's":              {"p", []*wire.OperatorCommand{reset("p")}, wire.Quota{Hashes: wire.DefaultQuota.Hashes}},
		"the default":               {"", []*wire.OperatorCommand{reset("")}, wire.Quota{Hashes: wire.DefaultQuota.Hashes}},
		"and another limit":         {"p", []*wire.OperatorCommand{reset("p"), amend("p", wire.Quota{Ads: 5})}, wire.Quota{Hashes: wire.DefaultQuota.Hashes, Ads: 5}},
		"and a rise of the default": {"p", []*wire.OperatorCommand{reset("p"), amend("", wire.Quota{Hashes: high - 1})}, wire.Quota{Hashes: high - 1}},
	} {
		var orders []*LaterOrder
		for _, o := range c.later {
			orders = append(orders, &LaterOrder{Logged: wire.Logged{Command: o}})
		}
		markRestrictions(orders, tableAfter(t, amend(c.raised, wire.Quota{Hashes: high})))
		orders = slices.DeleteFunc(orders, func(o *LaterOrder) bool { return !o.Kept() })
		if len(orders) != 1 || !reflect.DeepEqual(orders[0].kept, amend(c.raised, c.want)) {
			t.Errorf("%s: %d orders are kept, or the wrong limits", name, len(orders))
		}
	}
}

func TestNoAnnounceIsAwaitedFromAPublisherThatWasAllowedAndRevokedLater(t *testing.T) {
	order := func(verb wire.Verb, provider peer.ID) *LaterOrder {
		return &LaterOrder{Logged: wire.Logged{Command: &wire.OperatorCommand{Verb: verb, Peer: provider, Publisher: "own"}}}
	}
	orders := []*LaterOrder{
		order(wire.AllowPublisher, "revoked"), order(wire.RevokePublisher, "revoked"),
		order(wire.RevokePublisher, "back"), order(wire.AllowPublisher, "back"), order(wire.RevokePublisher, "own"),
	}
	markRestrictions(orders, tableAfter(t, &wire.OperatorCommand{Verb: wire.SetQuota}))
	left := withoutRevoked(wire.LeftOut{Publisher: "own", Providers: []peer.ID{"back", "own", "revoked"}}, orders)
	if !slices.Equal(left.Providers, []peer.ID{"back", "own"}) {
		t.Errorf("it is awaited for %q", left.Providers)
	}
}

func tableAfter(t *testing.T, orders ...*wire.OperatorCommand) table.Reader {
	restored, rules := logtest.Rows{Rows: table.Rows{}}, ledger.New()
	if err := rules.Adopt(restored, rules.Rules()); err != nil {
		t.Fatal(err)
	}
	for i, o := range orders {
		rules.Apply(restored, control.Sealing{Format: index.Compact}, index.Position(2+i), auth.Admin, control.Step{Command: wire.EncodeLogged(wire.Logged{Command: o})})
	}
	return restored
}
