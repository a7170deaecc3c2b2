package admin

import (
	"reflect"
	"slices"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestOnlyRestrictionsThatStillHoldAreKept(t *testing.T) {
	content := []ledger.Content{{Name: "a"}}
	cases := []struct {
		command ledger.Command
		kept    bool
	}{
		{&ledger.Takedown{Deny: true, Content: content}, false},
		{&ledger.Takedown{Content: content}, false},
		{&ledger.Takedown{Deny: true, Content: content}, true},
		{&ledger.Order{Verb: ledger.RevokePublisher, Peer: "p", Publisher: "stolen"}, true},
		{&ledger.Order{Verb: ledger.RevokePublisher, Peer: "p", Publisher: "back"}, false},
		{&ledger.Order{Verb: ledger.AllowPublisher, Peer: "p", Publisher: "back"}, false},
		{&ledger.Order{Verb: ledger.RevokePublisher, Peer: "p", Publisher: "signer"}, false},
		{&ledger.Order{Verb: ledger.AllowServing, Peer: "p", Publisher: "signer"}, true},
		{&ledger.Order{Verb: ledger.AllowServing, Peer: "p", Publisher: "new"}, false},
		{&ledger.Order{Verb: ledger.SetStanding, Peer: "p", Standing: ledger.Denied}, false},
		{&ledger.Order{Verb: ledger.SetStanding, Peer: "p", Standing: ledger.Allowed}, false},
		{&ledger.Order{Verb: ledger.SetStanding, Peer: "q", Standing: ledger.Denied}, true},
		{&ledger.Order{Verb: ledger.Reset, Peer: "q", Forget: true}, false},
		{&ledger.Order{Verb: ledger.SetStanding, Peer: "thief", Standing: ledger.Unlisted}, true},
		{&ledger.Order{Verb: ledger.SetStanding, Peer: "denied before", Standing: ledger.Unlisted}, false},
		{&ledger.Order{Verb: ledger.SetOnMissing, Peer: "p", OnMissing: ledger.MissingIsSkipped}, false},
		{&ledger.Order{Verb: ledger.SetOnMissing, Peer: "q", OnMissing: ledger.MissingWaits}, true},
		{&ledger.Order{Verb: ledger.SetQuota, Peer: "p", Quota: ledger.Quota{Hashes: 5}}, false},
		{&ledger.Order{Verb: ledger.AmendQuota, Peer: "p", Quota: ledger.Quota{Hashes: 1 << 60}}, false},
		{&ledger.Order{Verb: ledger.AmendQuota, Peer: "q", Quota: ledger.Quota{Hashes: 5}}, true},
	}
	var orders []*LaterOrder
	for _, c := range cases {
		orders = append(orders, &LaterOrder{Logged: ledger.Logged{Command: c.command}})
	}
	markRestrictions(orders, tableAfter(t, &ledger.Order{Verb: ledger.SetStanding, Peer: "denied before", Standing: ledger.Denied},
		&ledger.Order{Verb: ledger.AllowPublisher, Peer: "p", Publisher: "signer"}))
	for i, c := range cases {
		if orders[i].Kept() != c.kept {
			t.Errorf("order %d, %v: kept is %v", i, c.command, !c.kept)
		}
	}
}

func TestAResetOfAQuotaIsKeptWhereItLowersALimit(t *testing.T) {
	high := 2 * ledger.DefaultQuota.Hashes
	reset := func(id peer.ID) *ledger.Order { return &ledger.Order{Verb: ledger.SetQuota, Peer: id} }
	amend := func(id peer.ID, q ledger.Quota) *ledger.Order {
		return &ledger.Order{Verb: ledger.AmendQuota, Peer: id, Quota: q}
	}
	for name, c := range map[string]struct {
		raised peer.ID
		later  []*ledger.Order
		want   ledger.Quota
	}{
		"a provider's":              {"p", []*ledger.Order{reset("p")}, ledger.Quota{Hashes: ledger.DefaultQuota.Hashes}},
		"the default":               {"", []*ledger.Order{reset("")}, ledger.Quota{Hashes: ledger.DefaultQuota.Hashes}},
		"and another limit":         {"p", []*ledger.Order{reset("p"), amend("p", ledger.Quota{Ads: 5})}, ledger.Quota{Hashes: ledger.DefaultQuota.Hashes, Ads: 5}},
		"and a rise of the default": {"p", []*ledger.Order{reset("p"), amend("", ledger.Quota{Hashes: high - 1})}, ledger.Quota{Hashes: high - 1}},
	} {
		var orders []*LaterOrder
		for _, o := range c.later {
			orders = append(orders, &LaterOrder{Logged: ledger.Logged{Command: o}})
		}
		markRestrictions(orders, tableAfter(t, amend(c.raised, ledger.Quota{Hashes: high})))
		orders = slices.DeleteFunc(orders, func(o *LaterOrder) bool { return !o.Kept() })
		if len(orders) != 1 || !reflect.DeepEqual(orders[0].kept, amend(c.raised, c.want)) {
			t.Errorf("%s: %d orders are kept, or the wrong limits", name, len(orders))
		}
	}
}

func TestNoAnnounceIsAwaitedFromAPublisherThatWasAllowedAndRevokedLater(t *testing.T) {
	order := func(verb ledger.Verb, provider peer.ID) *LaterOrder {
		return &LaterOrder{Logged: ledger.Logged{Command: &ledger.Order{Verb: verb, Peer: provider, Publisher: "own"}}}
	}
	orders := []*LaterOrder{
		order(ledger.AllowPublisher, "revoked"), order(ledger.RevokePublisher, "revoked"),
		order(ledger.RevokePublisher, "back"), order(ledger.AllowPublisher, "back"), order(ledger.RevokePublisher, "own"),
	}
	markRestrictions(orders, tableAfter(t, &ledger.Order{Verb: ledger.SetQuota}))
	left := withoutRevoked(ledger.LeftOut{Publisher: "own", Providers: []peer.ID{"back", "own", "revoked"}}, orders)
	if !slices.Equal(left.Providers, []peer.ID{"back", "own"}) {
		t.Errorf("it is awaited for %q", left.Providers)
	}
}

func tableAfter(t *testing.T, orders ...*ledger.Order) table.Reader {
	restored, rules := logtest.Rows{Rows: table.Rows{}}, ledger.New()
	if err := rules.Adopt(restored, rules.Rules()); err != nil {
		t.Fatal(err)
	}
	for i, o := range orders {
		rules.Apply(restored, control.Sealing{Format: index.Compact}, index.Position(2+i), auth.Admin, control.Step{Command: ledger.EncodeLogged(ledger.Logged{Command: o})})
	}
	return restored
}
