package crowding_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func randomHashes(random *rand.Rand, n int) (hashes [][]byte) {
	for range n {
		hashes = append(hashes, ledgertest.Name(random.Uint64()).Hash())
	}
	return hashes
}

func TestHonestHashesAreNotDense(t *testing.T) {
	c, random, popular := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, rand.New(rand.NewPCG(1, 2)), ledgertest.Name("popular").Hash()
	for n := range 2000 {
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte(ledgertest.Bitswap)}, append(randomHashes(random, n%70), popular)...); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRepeatsCostNoCrowdingQuota(t *testing.T) {
	c, rules, random := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules(), rand.New(rand.NewPCG(1, 2))
	rules.Quota.Crowding = 100
	c.Adopt(rules)
	shared := randomHashes(random, 60)
	advertise := func(site int) error {
		return c.Apply(wire.Ad{ContextID: fmt.Append(nil, site), Metadata: []byte(ledgertest.Bitswap)}, append(randomHashes(random, 1), shared...)...)
	}
	for n := range 500 {
		if err := advertise(n % 10); err != nil {
			t.Fatalf("advertisement %d: %v", n, err)
		}
	}
	for site := 10; advertise(site) == nil; site++ {
		if site > 200 {
			t.Fatal("a real crowd passes the quota")
		}
	}
}

func TestCrowdingCountsWhatIsLive(t *testing.T) {
	hashes := func(label string, n int) (all [][]byte) {
		for i := range n {
			all = append(all, ledgertest.Name(fmt.Sprint(label, i)).Hash())
		}
		return all
	}
	site := hashes("site", 100)
	add := func(c *ledgertest.Chain, context string, hashes [][]byte) error {
		return c.Apply(wire.Ad{ContextID: []byte(context), Metadata: []byte("m")}, hashes...)
	}
	republish := func(c *ledgertest.Chain) (err error) {
		for n := 0; n < 200 && err == nil; n++ {
			if err = c.Apply(wire.Ad{ContextID: []byte("site"), Remove: true}); err == nil {
				err = add(c, "site", site)
			}
		}
		return err
	}
	under := func(c *ledgertest.Chain, rules wire.RuleSet) *ledgertest.Chain {
		rules.Quota.Crowding = 150
		c.Adopt(rules)
		return c
	}

	c := under(&ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules())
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
	c = &ledgertest.Chain{Catalog: ledgertest.Replayed(t, index.Compact), Steps: 1000}
	if err := add(under(c, wire.NewestRules()), "site", site); err != nil {
		t.Fatalf("a provider that the third rules have stopped gets %v", err)
	}
}
