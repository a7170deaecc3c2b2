package scan_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// renewed makes the contexts of a change small, with their records as overrides.
func renewed(c index.Change) index.Change {
	for _, record := range c.Contexts {
		c.Small.Add(record.Generation)
	}
	return c
}

// bornSmall makes them small from the start.
func bornSmall(c index.Change) index.Change {
	c = renewed(c)
	c.Contexts, c.Inline = nil, c.Contexts
	return c
}

func TestOnlyLargeContextsAreNamed(t *testing.T) {
	c := threeContexts(t)
	n, front := c.Start(replicatest.Owner), c.Start("front")
	c.Publish(bornSmall(context(4, 1, 1, "", hot)), bornSmall(context(5, 2, 1, "", hot)))
	for _, step := range []struct {
		change          index.Change
		before, present string
	}{
		{provider(3, ""), "cp cp cp Cp Cp", "cp cp cp Cp Cp"},
		{renewed(context(4, 1, 1, "renewed")), "cp cp cp Cp Cp", "cp cp cp Cp Cp"},
		{context(5, 2, 1, "grown"), "cp cp cp Cp Cp", "cp cp cp Cp cp"},
		{renewed(context(1, 1, 1, "")), "Cp cp cp Cp cp", "Cp cp cp Cp cp"},
		{deny(1), "cp cp", "cp cp"},
	} {
		before := heldBy(n)
		c.Publish(step.change)
		if got := [2]string{shape(answer(t, n, everything, before)), shape(answer(t, n, everything, heldBy(n)))}; got != [2]string{step.before, step.present} {
			t.Errorf("got %q, want %q and %q", got, step.before, step.present)
		}
		own := front.Records()
		bucket, err := ask(t, n, everything, own.Held(), scan.MaxBudget)
		must(t, err)
		if got, err := new(scan.Scanner).Entries(own, bucket, scan.MaxBudget); err != nil || !slices.EqualFunc(got, answer(t, n, everything, lookup.Held{}), sameContent) {
			t.Errorf("the front joined %v, %v", got, err)
		}
		own.Release()
	}
}

func TestChangesToASmallContextPutItsAnswersInDoubt(t *testing.T) {
	for name, change := range map[string]index.Change{
		"renewed":          renewed(context(4, 3, 1, "renewed")),
		"grown":            context(4, 3, 1, "grown"),
		"removed":          {Removed: []index.Generation{4}},
		"hidden":           deny(3),
		"provider removed": {RemovedProviders: []index.ProviderNumber{3}},
	} {
		c := threeContexts(t)
		n := c.Start(replicatest.Owner)
		c.Publish(provider(3, ""), bornSmall(context(4, 3, 1, "", hot)))
		held := heldBy(n)
		c.Commit(change)
		if _, err := ask(t, n, everything, held, scan.MaxBudget); !errors.Is(err, replica.ErrInDoubt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The bucket is read in pages and remembered: first with overrides, and then once merges have dropped them.
func TestALongBucketHasTheSameAnswerWithSmallContexts(t *testing.T) {
	t.Parallel()
	crowd, converted, n := start(t, func(c *crowd) {
		for _, key := range crowdOf(6) {
			p := c.provider()
			for range 1500 {
				c.context(p, 1, 150, key)
			}
		}
	})
	want := answer(t, n, crowdedBucket, lookup.Held{})
	same := func(n *replicatest.Node, when string) {
		t.Helper()
		v, err := n.Begin()
		must(t, err)
		defer v.Release()
		var s scan.Scanner // whose memory each query uses again
		for _, q := range []lookup.Query{{Key: hot, Bits: 23}, crowdedBucket, {Key: want[len(want)-1].Key, Bits: index.KeyBits}, crowdedBucket} {
			bucket, err := s.Append(nil, v, q, &lookup.Held{}, scan.MaxBudget)
			must(t, err)
			if got, err := lookup.Bucket(bucket).AppendEntries(nil); q == crowdedBucket && !slices.EqualFunc(got, want, sameContent) {
				t.Fatalf("%s, the answer differs: %v", when, err)
			}
		}
	}
	var births, conversions []index.Change
	for _, change := range crowd.changes {
		births, conversions = append(births, bornSmall(change)), append(conversions, renewed(index.Change{Contexts: change.Contexts}))
	}
	fresh := replicatest.New(t, index.Compact)
	fresh.Publish(births...)
	same(fresh.Start(replicatest.Owner), "born small")

	converted.Publish(conversions...)
	for held, deadline := true, time.Now().Add(time.Minute); held; time.Sleep(50 * time.Millisecond) {
		records := n.Records()
		held = records.Describe([]store.Match{{Generation: crowd.newest}}, nil)
		records.Release()
		if same(n, "converted"); time.Now().After(deadline) {
			t.Fatal("the overrides stay")
		}
	}
}

// With records beside its entries, even a bucket's first page takes a megabyte of reads.
func TestARememberedBucketIsNotReadAtAll(t *testing.T) {
	t.Parallel()
	_, _, n := start(t, func(c *crowd) {
		for p, left := c.provider(), 1500; left > 0; left-- {
			c.context(p, 1, 150, crowdOf(6)...)
		}
	})
	want := answer(t, n, crowdedBucket, lookup.Held{})
	v, err := n.Begin()
	must(t, err)
	defer v.Release()
	var s scan.Scanner
	if _, err := s.Append(nil, v, crowdedBucket, &lookup.Held{}, scan.MaxBudget); err != nil || s.Cost() > 2*len(want) {
		t.Errorf("%d entries cost %d: %v", len(want), s.Cost(), err)
	}
}

func TestARememberedBucketHasNothingOfTheScannersLastOne(t *testing.T) {
	t.Parallel()
	other := lookup.Query{Key: index.Key{^hot[0]}, Bits: crowdedBucket.Bits}
	_, _, n := start(t, func(c *crowd) {
		c.context(honest, 1, 150, other.Key)
		for p, left := c.provider(), 1500; left > 0; left-- {
			c.context(p, 1, 150, crowdOf(6)...)
		}
	})
	v, err := n.Begin()
	must(t, err)
	defer v.Release()
	var s scan.Scanner
	scanned := func(q lookup.Query, held lookup.Held) []byte {
		bucket, err := s.Append(nil, v, q, &held, scan.MaxBudget)
		must(t, err)
		return bucket
	}
	want := scanned(crowdedBucket, lookup.Held{})
	scanned(other, v.Records().Held())
	if got := scanned(crowdedBucket, lookup.Held{}); !slices.Equal(got, want) {
		t.Errorf("the bucket has %d bytes after another lookup, and had %d", len(got), len(want))
	}
}
