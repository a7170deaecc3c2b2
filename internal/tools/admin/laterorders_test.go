package admin

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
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
	}
	var orders []*LaterOrder
	for _, c := range cases {
		orders = append(orders, &LaterOrder{Logged: ledger.Logged{Command: c.command}})
	}
	markRestrictions(orders)
	for i, c := range cases {
		if orders[i].Kept() != c.kept {
			t.Errorf("order %d, %v: kept is %v", i, c.command, !c.kept)
		}
	}
}
