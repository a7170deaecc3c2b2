package ledger_test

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
func (c *chain) upload(contexts, shared int) (err error) {
	for ; contexts > 0 && err == nil; contexts-- {
		hashes := [][]byte{name(c.steps).Hash()}
		for i := range shared {
			hashes = append(hashes, name(fmt.Sprint("shared ", i)).Hash())
		}
		err = c.apply(wire.Ad{ContextID: fmt.Append(nil, c.steps), Metadata: []byte(bitswap)}, hashes...)
	}
	return err
}

func TestAMillionUploadsMayShareBlocks(t *testing.T) {
	t.Parallel()
	for shared, contexts := range map[int]int{1: 1_000_000 >> 8, 40: 100_000 >> 8} {
		c := &chain{Catalog: ledgertest.New(t, index.Compact)}
		c.Adopt(sharingRules())
		if err := c.upload(contexts, shared); err != nil {
			t.Errorf("%d uploads that share %d blocks give %v", c.steps, shared, err)
		}
	}
}

func TestAProviderThatWasStoppedForASharedBlockGoesOn(t *testing.T) {
	c, strict := &chain{Catalog: ledgertest.New(t, index.Compact)}, sharingRules()
	strict.SharedFrom, strict.SharedWeight = 0, 0
	if c.Adopt(strict); c.upload(200, 1) == nil {
		t.Fatal("it is not stopped")
	}
	c.Adopt(sharingRules())
	if err := c.upload(200, 1); err != nil {
		t.Fatal(err)
	}
}

// A node reads all entries of a key at once, so their number must have some bound.
func TestKnownIssueABlockInMillionsOfContextsStopsItsProvider(t *testing.T) {
	if !stopped(sharingByMillions(t).upload(3_000_000>>11, 1)) {
		t.Error("the bug is gone: take it out of the README's known issues")
	}
}

func TestProvidersShareTheAllowanceForOneBlock(t *testing.T) {
	c := sharingByMillions(t)
	if err := send(c.Catalog, auth.Admin, &operator.Command{Verb: operator.AllowPublisher, Peer: stranger, Publisher: provider}); err != nil {
		t.Fatal(err)
	}
	if err := c.upload(1_500_000>>11, 1); err != nil {
		t.Fatal(err)
	}
	c.speaksFor = stranger
	if err := c.upload(1_500_000>>11, 1); !stopped(err) {
		t.Errorf("the second provider gets %v", err)
	}
}

// sharingByMillions returns a chain under the default rules scaled down by 2^11.
func sharingByMillions(t *testing.T) *chain {
	c, rules := &chain{Catalog: ledgertest.New(t, index.Compact)}, sharingRules()
	rules.SampleBits, rules.Quota.Crowding, rules.SharedFrom = rules.SampleBits-3, rules.Quota.Crowding>>3, rules.SharedFrom>>3
	c.Adopt(rules)
	return c
}

func TestLongerUploadsMayShareABlockToo(t *testing.T) {
	c, rules := &chain{Catalog: ledgertest.New(t, index.Compact)}, sharingRules()
	rules.SharedFrom, rules.Quota.Crowding = 10, 60
	c.Adopt(rules)
	for range 1000 {
		hashes := [][]byte{name("shared").Hash()}
		for i := range 127 {
			hashes = append(hashes, name(fmt.Sprint(c.steps, " ", i)).Hash())
		}
		if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, c.steps), Metadata: []byte(bitswap)}, hashes...); err != nil {
			t.Fatalf("upload %d gets %v", c.steps, err)
		}
	}
}
