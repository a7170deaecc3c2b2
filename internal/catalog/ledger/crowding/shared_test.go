package crowding_test

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// sharingRules are the default ones scaled down by 2^8.
func sharingRules() wire.RuleSet {
	r := wire.NewestRules()
	r.SampleBits, r.Quota.Crowding, r.SharedFrom = r.SampleBits-8, r.Quota.Crowding>>8, r.SharedFrom>>8
	return r
}

// upload adds contexts that each have a block of their own, and so many that all share.
func upload(c *ledgertest.Chain, contexts, shared int) (err error) {
	for ; contexts > 0 && err == nil; contexts-- {
		hashes := [][]byte{ledgertest.Name(c.Steps).Hash()}
		for i := range shared {
			hashes = append(hashes, ledgertest.Name(fmt.Sprint("shared ", i)).Hash())
		}
		err = c.Apply(wire.Ad{ContextID: fmt.Append(nil, c.Steps), Metadata: []byte(ledgertest.Bitswap)}, hashes...)
	}
	return err
}

func TestAMillionUploadsMayShareBlocks(t *testing.T) {
	t.Parallel()
	for shared, contexts := range map[int]int{1: 1_000_000 >> 8, 40: 100_000 >> 8} {
		c := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}
		c.Adopt(sharingRules())
		if err := upload(c, contexts, shared); err != nil {
			t.Errorf("%d uploads that share %d blocks give %v", c.Steps, shared, err)
		}
	}
}

func TestAProviderThatWasStoppedForASharedBlockGoesOn(t *testing.T) {
	c, strict := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, sharingRules()
	strict.SharedFrom, strict.SharedWeight = 0, 0
	if c.Adopt(strict); upload(c, 200, 1) == nil {
		t.Fatal("it is not stopped")
	}
	c.Adopt(sharingRules())
	if err := upload(c, 200, 1); err != nil {
		t.Fatal(err)
	}
}

// A node reads all entries of a key at once, so their number must have some bound.
func TestKnownIssueABlockInMillionsOfContextsStopsItsProvider(t *testing.T) {
	if !stopped(upload(sharingByMillions(t), 3_000_000>>11, 1)) {
		t.Error("the bug is gone: take it out of docs/known-issues.md")
	}
}

func TestProvidersShareTheAllowanceForOneBlock(t *testing.T) {
	c := sharingByMillions(t)
	if err := ledgertest.Send(c.Catalog, auth.Admin, &operator.Command{Verb: operator.AllowPublisher, Peer: ledgertest.Stranger, Publisher: ledgertest.Provider}); err != nil {
		t.Fatal(err)
	}
	if err := upload(c, 1_500_000>>11, 1); err != nil {
		t.Fatal(err)
	}
	c.SpeaksFor = ledgertest.Stranger
	if err := upload(c, 1_500_000>>11, 1); !stopped(err) {
		t.Errorf("the second provider gets %v", err)
	}
}

// sharingByMillions returns a chain under the default rules scaled down by 2^11.
func sharingByMillions(t *testing.T) *ledgertest.Chain {
	c, rules := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, sharingRules()
	rules.SampleBits, rules.Quota.Crowding, rules.SharedFrom = rules.SampleBits-3, rules.Quota.Crowding>>3, rules.SharedFrom>>3
	c.Adopt(rules)
	return c
}

func TestLongerUploadsMayShareABlockToo(t *testing.T) {
	c, rules := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, sharingRules()
	rules.SharedFrom, rules.Quota.Crowding = 10, 60
	c.Adopt(rules)
	for range 1000 {
		hashes := [][]byte{ledgertest.Name("shared").Hash()}
		for i := range 127 {
			hashes = append(hashes, ledgertest.Name(fmt.Sprint(c.Steps, " ", i)).Hash())
		}
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, c.Steps), Metadata: []byte(ledgertest.Bitswap)}, hashes...); err != nil {
			t.Fatalf("upload %d gets %v", c.Steps, err)
		}
	}
}
