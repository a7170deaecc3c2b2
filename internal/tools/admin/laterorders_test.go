package admin

import (
	"testing"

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
	restored, rules := logtest.Rows{Rows: table.Rows{}}, ledger.New()
	if err := rules.Adopt(restored, rules.Rules()); err != nil {
		t.Fatal(err)
	}
	denial := ledger.Logged{Command: &ledger.Order{Verb: ledger.SetStanding, Peer: "denied before", Standing: ledger.Denied}}
	rules.Apply(restored, control.Sealing{Format: index.Compact}, 2, auth.Admin, control.Step{Command: ledger.EncodeLogged(denial)})
	markRestrictions(orders, restored)
	for i, c := range cases {
		if orders[i].Kept() != c.kept {
			t.Errorf("order %d, %v: kept is %v", i, c.command, !c.kept)
		}
	}
}
