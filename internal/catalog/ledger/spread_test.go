package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func TestCrowdingCountsWhatIsLive(t *testing.T) {
	hashes := func(label string, n int) (all [][]byte) {
		for i := range n {
			all = append(all, name(fmt.Sprint(label, i)).Hash())
		}
		return all
	}
	site := hashes("site", 100)
	add := func(c *chain, context string, hashes [][]byte) error {
		return c.apply(wire.Ad{ContextID: []byte(context), Metadata: []byte("m")}, hashes...)
	}
	republish := func(c *chain) (err error) {
		for n := 0; n < 200 && err == nil; n++ {
			if err = c.apply(wire.Ad{ContextID: []byte("site"), Remove: true}); err == nil {
				err = add(c, "site", site)
			}
		}
		return err
	}
	under := func(c *chain, rules wire.RuleSet) *chain {
		rules.Quota.Crowding = 150
		c.Adopt(rules)
		return c
	}

	c := under(&chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules())
	if err := add(c, "kept", hashes("kept", 2000)); err != nil {
		t.Fatal(err)
	}
	if err := republish(c); err != nil {
		t.Fatal(err)
	}
	var err error
	for n := 0; n < 200 && err == nil; n++ {
		err = add(c, fmt.Sprint(n), site)
	}
	if !strings.Contains(fmt.Sprint(err), "crowded") {
		t.Fatalf("live copies give %v", err)
	}

	// In the recording, the third rules have stopped the provider for republishing.
	c = &chain{Catalog: ledgertest.Replayed(t, index.Compact), steps: 1000}
	if err := add(under(c, wire.NewestRules()), "site", site); err != nil {
		t.Fatalf("a provider that the third rules have stopped gets %v", err)
	}
}
