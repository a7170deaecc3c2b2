package policy_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestARestoreKeepsALaterLossOfTheRightToSign(t *testing.T) {
	backup, present := ledgertest.New(t, index.Compact), ledgertest.New(t, index.Compact)
	order := func(c *ledgertest.Catalog, verb operator.Verb, publisher peer.ID) {
		if err := ledgertest.Give(c.Client(auth.Admin), time.Time{}, &operator.Command{Verb: verb, Peer: "p", Publisher: publisher}); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []*ledgertest.Catalog{backup, present} {
		order(c, operator.AllowPublisher, "signer")
		order(c, operator.AllowPublisher, "host")
	}
	order(present, operator.AllowServing, "host")
	backup.ReindexKeeping(present)

	rules, err := backup.Client(auth.Admin).Rules(t.Context())
	i := slices.IndexFunc(rules, func(r wire.Rule) bool { return r.Peer == "p" })
	if err != nil || i < 0 || len(rules[i].Publishers) != 2 || !slices.Equal(rules[i].ServeOnly, []peer.ID{"host"}) {
		t.Errorf("the policy is %+v: %v", rules, err)
	}
	if past, err := backup.Client(auth.Admin).PastCommands(t.Context()); err != nil || len(past) != 3 || !strings.HasSuffix(past[2].Text, "--serve-only") {
		t.Errorf("the past orders are %v: %v", past, err)
	}
}
