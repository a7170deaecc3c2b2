package recovery_test

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/inherited"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestAnUnreadChainIsBehindUnlessItsWorkerHasMetItsPresentBar(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	wait := func(open bool) {
		step := ledgertest.Advance(0)
		p, _ := c.Client(auth.Ingest).Publisher(t.Context(), ledgertest.Provider, open)
		step.From, step.Open, step.Progress = p.Token, open, wire.Progress{Addrs: []string{"/dns/p.example/https"}, Waiting: "in any words"}
		if err := ledgertest.Send(c, auth.Ingest, step); err != nil {
			t.Fatal(err)
		}
	}
	list := func(standing operator.Standing) {
		if err := ledgertest.Send(c, auth.Admin, &operator.Command{Verb: operator.SetStanding, Peer: ledgertest.Provider, Standing: standing}); err != nil {
			t.Fatal(err)
		}
	}
	for _, next := range []struct {
		name   string
		do     func()
		behind bool
	}{
		{"an open worker waits", func() { wait(true) }, true},
		{"a closed one does", func() { wait(false) }, false},
		{"it is denied", func() { list(operator.Denied) }, true},
		{"an open worker has met that", func() { wait(true) }, false},
		{"it is no longer denied", func() { list(operator.Unlisted) }, true},
	} {
		next.do()
		c.Edit(func(all table.Writer) {
			if got := recovery.Behind(rows.Open(all, inherited.Data{}), ledgertest.Provider); got != next.behind {
				t.Errorf("once %s, Behind is %v", next.name, got)
			}
		})
	}
}
