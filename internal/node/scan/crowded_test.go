package scan_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var crowdedBucket = lookup.Query{Key: hot, Bits: 22}

const honest index.ProviderNumber = 1

// The honest provider has hot in so many contexts.
const honestContexts = 3

// crowdOf returns keys in hot's bucket.
func crowdOf(n int) []index.Key {
	crowd := randomKeys(1, n)
	for i := range crowd {
		copy(crowd[i][4:], crowd[i][:8])
		copy(crowd[i][:], hot[:4])
	}
	return crowd
}

// A crowd is what providers have put in hot's bucket.
type crowd struct {
	changes []index.Change
	newest  index.Generation
	last    index.ProviderNumber
}

// sealed returns text and then bytes that stand for a box, which differs from every other in its tag.
func sealed(text []byte, size int) []byte {
	return binary.BigEndian.AppendUint32(append(text, make([]byte, max(size-len(text)-4, 0))...), rand.Uint32())
}

func (c *crowd) provider() index.ProviderNumber {
	c.last++
	change := provider(c.last, "")
	change.Providers[0].Sealed = sealed(change.Providers[0].Sealed, 150)
	c.changes = append(c.changes, change)
	return c.last
}

func (c *crowd) context(p index.ProviderNumber, class index.Class, size int, keys ...index.Key) {
	c.newest++
	change := context(c.newest, p, class, "", slices.Clone(keys)...)
	change.Contexts[0].Sealed = sealed(change.Contexts[0].Sealed, size)
	c.changes = append(c.changes, change)
}

// start gives the honest provider its contexts, lets fill add to the bucket, and starts a node that has it all.
func start(t testing.TB, fill func(*crowd)) (*crowd, *replicatest.Catalog, *replicatest.Node) {
	var c crowd
	c.provider()
	for range honestContexts {
		c.context(honest, 1, 150, hot)
	}
	fill(&c)
	catalog := replicatest.New(t, index.Compact)
	catalog.Publish(c.changes...)
	return &c, catalog, catalog.Start(replicatest.Owner)
}

func deep(providers, keys, contexts int) func(*crowd) {
	return func(c *crowd) {
		crowded := crowdOf(keys)
		for range providers {
			p := c.provider()
			for range contexts {
				c.context(p, 1, 150, crowded...)
			}
		}
	}
}

// wide has one provider give each key a large context, and others share out the same keys in one small context each.
func wide(keys, helpers int) func(*crowd) {
	return func(c *crowd) {
		crowded, p := crowdOf(keys), c.provider()
		for _, key := range crowded {
			c.context(p, 1, 1100, key)
		}
		for i := range helpers {
			c.context(c.provider(), 1, 150, crowded[i*keys/helpers:(i+1)*keys/helpers]...)
		}
	}
}

// largest has each provider give some keys, its own and the honest one, a context of every class with the largest record admitted.
func largest(providers, keys int) func(*crowd) {
	return func(c *crowd) {
		for own := range slices.Chunk(crowdOf(providers*keys), keys) {
			p := c.provider()
			for _, key := range append(slices.Clone(own), hot) {
				for class := range index.Class(index.MaxClasses) {
					c.context(p, class+1, 4300, key)
				}
			}
		}
	}
}

type offer struct {
	key      index.Key
	provider index.ProviderNumber
	class    index.Class
}

// check fails unless each key of c is withheld or has the newest context of every provider and class, and unless
// more is set exactly where contexts are left out. It returns the size on the wire and how many keys are withheld.
func (c *crowd) check(t *testing.T, entries []lookup.Entry) (size, withheld int) {
	t.Helper()
	newest, left, contexts := map[offer]index.Generation{}, map[offer]int{}, map[string]index.Context{}
	for _, change := range c.changes {
		for _, run := range change.Runs {
			record := change.Contexts[0]
			contexts[string(record.Sealed)] = record
			for i := range run.Len() {
				newest[offer{run.Key(i), record.Provider, record.Class}] = record.Generation
				left[offer{key: run.Key(i), provider: record.Provider}]++
			}
		}
	}
	marked := map[index.Key]bool{}
	for _, e := range entries {
		record := contexts[string(e.Context)]
		if o := (offer{e.Key, record.Provider, record.Class}); newest[o] == record.Generation {
			delete(newest, o)
		}
		left[offer{key: e.Key, provider: record.Provider}]--
		if e.IsWithheld() {
			marked[e.Key] = true
		}
	}
	for o := range newest {
		if !marked[o.key] {
			t.Fatalf("provider %d lacks its newest context of class %d", o.provider, o.class)
		}
	}
	for _, e := range entries {
		if n := left[offer{key: e.Key, provider: contexts[string(e.Context)].Provider}]; marked[e.Key] != e.IsWithheld() || e.More != (n > 0) {
			t.Fatalf("more is %v with %d contexts left out, and withheld is %v", e.More, n, marked[e.Key])
		}
	}
	var frame lookup.Builder
	if marked[hot] || !frame.Add(lookup.Answer{Entries: entries}) || !slices.IsSortedFunc(entries, func(a, b lookup.Entry) int { return a.Key.Compare(b.Key) }) {
		t.Fatal("the honest key is withheld, or the answer does not fit in a frame, or it is out of order")
	}
	return frame.Len(), len(marked)
}

func TestACrowdedBucketHasABoundedAnswer(t *testing.T) {
	const mebibyte = 1<<20 - 4<<10
	both := func(fills ...func(*crowd)) func(*crowd) {
		return func(c *crowd) {
			for _, fill := range fills {
				fill(c)
			}
		}
	}
	for name, test := range map[string]struct {
		fill           func(*crowd)
		size, withheld int
		// honest is how many contexts the honest provider keeps, and named how many providers the operator hears of.
		honest, named int
	}{
		"a few keys in very many contexts":       {deep(1, 15, 5000), 64 << 10, 0, honestContexts, 1},
		"a block that every provider has":        {deep(420, 1, 70), 256 << 10, 0, honestContexts, 0},
		"many such blocks":                       {deep(100, 12, 70), mebibyte, 0, honestContexts, 0},
		"many keys, which fit":                   {wide(800, 0), mebibyte, 0, honestContexts, 0},
		"many keys with large contexts":          {wide(3000, 0), mebibyte, 3000, honestContexts, 1},
		"and two providers that list them too":   {wide(3000, 2), mebibyte, 3000, honestContexts, 3},
		"and a popular block among them":         {both(deep(420, 1, 70), wide(3000, 0)), mebibyte, 2999, honestContexts, 1},
		"more keys than the aim has markers for": {deep(1, 60_000, 2), 1400 << 10, 60_000, honestContexts, 1},
		"few keys with the largest records":      {largest(1, 20), 1500 << 10, 0, honestContexts, 0},
		"more of those than a frame holds":       {largest(20, 25), lookup.MaxBucketSize, 68, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, catalog, n := start(t, test.fill)
			entries := answer(t, n, crowdedBucket, lookup.Held{})
			if size, withheld := c.check(t, entries); size > test.size || withheld != test.withheld {
				t.Errorf("%d bytes, and %d keys withheld", size, withheld)
			}
			kept := slices.DeleteFunc(slices.Clone(entries), func(e lookup.Entry) bool { return !bytes.HasPrefix(e.Provider, []byte("provider 1 ")) })
			if len(kept) < test.honest {
				t.Errorf("the honest provider keeps %d contexts", len(kept))
			}
			catalog.Publish(c.changes[0]) // so that the bucket is read again, and the node reports
			if !slices.EqualFunc(entries, answer(t, n, crowdedBucket, heldBy(n)), sameEntry) {
				t.Error("a holder of the records gets other entries")
			}
			if got := n.Crowding(); len(got) != test.named || slices.Contains(got, honest) {
				t.Errorf("the node reports providers %v", got)
			}
		})
	}
}

func TestAKeyWithRoomKeepsItsNewestContextsAndAnOldClass(t *testing.T) {
	for name, test := range map[string]struct{ keys, size, kept int }{
		"popular keys":                 {16, 400, lookup.MaxContexts + 1},
		"too many for their full form": {600, 400, 2},
	} {
		t.Run(name, func(t *testing.T) {
			crowded := crowdOf(test.keys)
			c, _, n := start(t, func(c *crowd) {
				p := c.provider()
				c.context(p, 2, test.size, crowded...)
				for _, key := range crowded {
					for range lookup.MaxContexts + 6 {
						c.context(p, 1, test.size, key)
					}
				}
			})
			entries, counts := answer(t, n, crowdedBucket, lookup.Held{}), map[index.Key]int{}
			c.check(t, entries)
			for _, e := range entries {
				counts[e.Key]++
			}
			if delete(counts, hot); slices.Min(slices.Collect(maps.Values(counts))) != test.kept {
				t.Errorf("the keys keep %v contexts", slices.Sorted(maps.Values(counts)))
			}
		})
	}
}

func sameEntry(a, b lookup.Entry) bool {
	return a.Key == b.Key && bytes.Equal(a.Value, b.Value) && a.More == b.More && a.IsWithheld() == b.IsWithheld() && a.IsDenied() == b.IsDenied()
}

func TestAWithheldKeyIsFoundExactlyAndItsProviderReportedUntilDenied(t *testing.T) {
	_, c, n := start(t, wide(2000, 0))
	bucket, err := ask(t, n, crowdedBucket, heldBy(n), scan.MaxBudget)
	must(t, err)
	own := n.Records()
	defer own.Release()
	joined, err := new(scan.Scanner).Entries(own, bucket, scan.MaxBudget)
	must(t, err)
	i := slices.IndexFunc(joined, func(e lookup.Entry) bool { return e.IsWithheld() })
	if got := answer(t, n, lookup.Query{Key: joined[i].Key, Bits: index.KeyBits}, lookup.Held{}); len(got) != 1 || got[0].IsWithheld() {
		t.Errorf("an exact lookup finds %v", got)
	}
	c.Publish(provider(3, ""))
	if got := n.Crowding(); !slices.Equal(got, []index.ProviderNumber{2}) {
		t.Errorf("the node reports providers %v", got)
	}
	c.Publish(deny(2))
	c.Publish(provider(4, ""))
	if got := n.Crowding(); len(got) > 0 {
		t.Errorf("after the deny, the node reports providers %v", got)
	}
}

// Release 1f2b03a admitted about half as many keys in one bucket.
func TestAMillionKeysOfOneProviderLeaveRoomForOthers(t *testing.T) {
	_, _, n := start(t, deep(1, 1_000_000, 1))
	entries := answer(t, n, crowdedBucket, lookup.Held{})
	i := slices.IndexFunc(entries, func(e lookup.Entry) bool { return e.Key == hot })
	if i < 0 || entries[i].IsWithheld() || !new(lookup.Builder).Add(lookup.Answer{Entries: entries}) {
		t.Errorf("the honest entry is at %d of %d, or they do not fit in a frame", i, len(entries))
	}
}

func TestALongBucketIsReadAgainOnlyOnceAChangeTouchesIt(t *testing.T) {
	const small = 2048
	crowded := crowdOf(3)
	c, catalog, n := start(t, func(c *crowd) {
		deep(2, len(crowded), 1000)(c)
		c.context(c.provider(), 1, 150, index.Key{1})
		c.context(c.provider(), 1, 150, crowded[0])
	})
	elsewhere, hidden := c.newest-1, c.last
	catalog.Publish(deny(hidden))
	before := answer(t, n, crowdedBucket, lookup.Held{})
	for _, step := range []struct {
		name    string
		change  index.Change
		touches bool
	}{
		{"a new context elsewhere", context(c.newest+1, 2, 1, "", index.Key{2}), false},
		{"a change to a context elsewhere", context(elsewhere, hidden-1, 2, "changed"), false},
		{"a provider of other keys", deny(hidden - 1), false},
		{"a new entry", context(c.newest+2, 2, 1, "", crowded[1]), true},
		{"a new class for a context that was left out", context(10, 2, 2, "changed"), true},
		{"a removal", index.Change{Removed: []index.Generation{c.newest + 2}}, true},
		{"a provider that was hidden", provider(hidden, ""), true},
		{"a provider that is hidden", deny(2), true},
		{"a provider that is removed", index.Change{RemovedProviders: []index.ProviderNumber{hidden}}, true},
	} {
		catalog.Commit(step.change)
		if _, err := ask(t, n, crowdedBucket, lookup.Held{}, scan.MaxBudget); errors.Is(err, replica.ErrInDoubt) != step.touches {
			t.Errorf("%s, pending: %v", step.name, err)
		}
		catalog.Publish()
		if _, err := ask(t, n, crowdedBucket, lookup.Held{}, small); errors.Is(err, scan.ErrOverBudget) != step.touches {
			t.Errorf("%s, within a small budget: %v", step.name, err)
		}
		after := answer(t, n, crowdedBucket, lookup.Held{})
		if slices.EqualFunc(before, after, sameContent) == step.touches {
			t.Errorf("%s: the answer went from %d entries to %d", step.name, len(before), len(after))
		}
		before = after
	}
	// The change that touches it is no longer among those that the node keeps.
	catalog.Publish(deny(3))
	for range 100 {
		catalog.Publish(provider(99, ""))
	}
	if got := len(answer(t, n, crowdedBucket, lookup.Held{})); got != honestContexts {
		t.Errorf("%d entries long after a deny", got)
	}
}

func TestAnAnswerOfNoncesIsLimitedOnlyByItsOwnSize(t *testing.T) {
	const contexts = 15_000
	record := func(i int) []byte {
		return envelope.Context{EntryNonce: fmt.Appendf(nil, "%12d", i), Metadata: make([]byte, 1100), Box: make([]byte, 1100)}.Append(nil)
	}
	c := replicatest.New(t, index.IPNI)
	changes := []index.Change{provider(1, "")}
	for i := range contexts {
		changes = append(changes, context(index.Generation(1+i), 1, 1, "", hot))
		changes[1+i].Contexts[0].Sealed = record(i)
	}
	c.Publish(changes...)
	n := c.Start(replicatest.Owner)
	entries := answer(t, n, lookup.Query{Key: hot, Bits: index.KeyBits, All: true, Nonces: true}, heldBy(n))
	for i := range contexts {
		if got, err := envelope.Parse(entries[i].Context); err != nil || !bytes.Equal(got.EntryNonce, fmt.Appendf(nil, "%12d", i)) {
			t.Fatalf("entry %d has the nonce %q: %v", i, got.EntryNonce, err)
		}
	}
}

func BenchmarkCrowdedBuckets(b *testing.B) {
	for _, test := range []struct {
		name string
		fill func(*crowd)
	}{
		{"15 keys in 17,000 contexts", deep(1, 15, 17_000)},
		{"the same from 4 providers", deep(4, 15, 17_000)},
		{"24,000 keys with 1 KiB each", wide(24_000, 0)},
		{"32,000 keys that 2 more providers list", wide(32_000, 2)},
		{"a block in 70 contexts of 420 providers", deep(420, 1, 70)},
	} {
		_, catalog, n := start(b, test.fill)
		for _, state := range []string{"changing", "at rest"} {
			b.Run(test.name+"/"+state, func(b *testing.B) {
				var s scan.Scanner
				var bucket []byte
				for b.Loop() {
					if state == "changing" {
						b.StopTimer()
						catalog.Publish(provider(honest, ""))
						b.StartTimer()
					}
					v, err := n.Begin()
					must(b, err)
					bucket, err = s.Append(bucket[:0], v, crowdedBucket, &lookup.Held{}, scan.MaxBudget)
					must(b, err)
					v.Release()
				}
				b.ReportMetric(float64(len(bucket)), "B/answer")
			})
		}
		n.Stop()
	}
}

// This shows an open bug. See journal/colluding-providers.md.
func TestThirteenProvidersAreExpectedToFailABucket(t *testing.T) {
	const providers, each = 13, 81_000
	_, _, n := start(t, func(c *crowd) {
		for own := range slices.Chunk(crowdOf(providers*each), each) {
			c.context(c.provider(), 1, 150, own...)
		}
	})
	if _, err := ask(t, n, crowdedBucket, lookup.Held{}, scan.MaxBudget); !errors.Is(err, scan.ErrTooLarge) {
		t.Errorf("got %v: if the bug is gone, check the answer here, and take it out of docs/known-issues.md", err)
	}
}
