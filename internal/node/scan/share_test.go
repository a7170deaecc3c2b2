package scan_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var crowdedBucket = lookup.Query{Key: hot, Bits: 22}

// crowdOf returns keys in hot's bucket.
func crowdOf(n int) []index.Key {
	crowd := randomKeys(1, n)
	for i := range crowd {
		copy(crowd[i][4:], crowd[i][:8])
		copy(crowd[i][:], hot[:4])
	}
	return crowd
}

// crowded starts a node on which provider 2 has hot, and provider 1 has so many contexts.
func crowded(t *testing.T, contexts int, each func(i int) (class index.Class, size int, keys []index.Key)) (*replicatest.Catalog, *replicatest.Node) {
	c := replicatest.New(t, index.Compact)
	changes := []index.Change{provider(1, ""), provider(2, ""), context(1, 2, 1, "honest", hot)}
	for i := range contexts {
		class, size, keys := each(i)
		changes = append(changes, context(index.Generation(2+i), 1, class, string(make([]byte, size)), slices.Clone(keys)...))
	}
	c.Publish(changes...)
	return c, c.Start(replicatest.Owner)
}

// byKey returns the answer for the crowded bucket, which must be the same whatever the reader holds, and have the honest entry.
func byKey(t *testing.T, n *replicatest.Node) map[index.Key][]lookup.Entry {
	t.Helper()
	entries := answer(t, n, crowdedBucket, lookup.Held{})
	if !slices.EqualFunc(entries, answer(t, n, crowdedBucket, heldBy(n)), func(a, b lookup.Entry) bool {
		return a.Key == b.Key && bytes.Equal(a.Value, b.Value) && a.More == b.More && a.IsWithheld() == b.IsWithheld()
	}) {
		t.Error("a holder of the records gets other entries")
	}
	if !new(lookup.Builder).Add(lookup.Answer{Entries: entries}) {
		t.Error("the answer does not fit in a frame of protocol 1")
	}
	found := map[index.Key][]lookup.Entry{}
	for _, e := range entries {
		found[e.Key] = append(found[e.Key], e)
	}
	if len(found[hot]) == 0 || !bytes.HasSuffix(found[hot][0].Context, []byte("honest")) || found[hot][0].More {
		t.Fatalf("the honest entry is missing or marked, among %d of its key", len(found[hot]))
	}
	return found
}

func TestAProviderPastItsShareKeepsTheNewestOfEachClassAndIsReported(t *testing.T) {
	crowd := crowdOf(1100)
	c, n := crowded(t, 30*len(crowd), func(i int) (index.Class, int, []index.Key) {
		return index.Class(1 + min(i/len(crowd), 1)), 1000, crowd[i%len(crowd):][:1]
	})
	found := byKey(t, n)
	for i, key := range crowd {
		oldest, newest := context(index.Generation(2+i), 1, 1, ""), context(index.Generation(2+i+29*len(crowd)), 1, 1, "")
		if e := found[key]; len(e) != 2 || !e[0].More || !e[1].More ||
			!bytes.HasPrefix(e[0].Context, oldest.Contexts[0].Sealed) || !bytes.HasPrefix(e[1].Context, newest.Contexts[0].Sealed) {
			t.Fatalf("key %d has %d entries, which are not the newest of its two classes", i, len(e))
		}
	}
	c.Publish(provider(3, ""))
	if got := n.Crowding(); !slices.Equal(got, []index.ProviderNumber{1}) {
		t.Errorf("the node reports providers %v", got)
	}
	c.Publish(deny(1))
	c.Publish(provider(4, ""))
	if got := n.Crowding(); len(got) > 0 {
		t.Errorf("after the deny, the node reports providers %v", got)
	}
}

func TestKeysThatCannotFitAreWithheldUnlessAnotherProviderHasThem(t *testing.T) {
	crowd := append(crowdOf(600), hot)
	_, n := crowded(t, index.MaxClasses*len(crowd), func(i int) (index.Class, int, []index.Key) {
		return index.Class(1 + i/len(crowd)), 4000, crowd[i%len(crowd):][:1]
	})
	found := byKey(t, n)
	if len(found[hot]) != 1+index.MaxClasses {
		t.Errorf("the key that both providers have has %d entries", len(found[hot]))
	}
	for i, key := range crowd[:len(crowd)-1] {
		if e := found[key]; len(e) != 1 || !e[0].IsWithheld() {
			t.Fatalf("key %d has %d entries", i, len(e))
		}
	}
	if got := answer(t, n, lookup.Query{Key: crowd[0], Bits: index.KeyBits}, lookup.Held{}); len(got) != index.MaxClasses {
		t.Errorf("an exact lookup finds %d entries", len(got))
	}
	for _, held := range []lookup.Held{{}, heldBy(n)} {
		bucket, err := ask(t, n, crowdedBucket, held, scan.MaxBudget)
		must(t, err)
		own := n.Records()
		joined, err := new(scan.Scanner).Join(nil, own, crowdedBucket, bucket, &lookup.Held{}, scan.MaxBudget)
		own.Release()
		if err != nil || !bucket.Withholds() || !lookup.Bucket(joined).Withholds() {
			t.Errorf("the bucket does not say that it withholds keys: %v", err)
		}
	}
}

func TestABucketOfMoreEntriesThanAFrameHoldsIsCutAPageAtATime(t *testing.T) {
	crowd := crowdOf(1100)
	_, n := crowded(t, 1000, func(int) (index.Class, int, []index.Key) { return 1, 0, crowd })
	found := byKey(t, n)
	for i, key := range crowd {
		if e := found[key]; len(e) == 0 || !e[0].More || !bytes.HasPrefix(e[len(e)-1].Context, []byte("context 1001 ")) {
			t.Fatalf("key %d has %d entries, without its newest", i, len(e))
		}
	}
}

func TestPopularKeysAreWithinAProvidersShare(t *testing.T) {
	popular := crowdOf(16)
	c, n := crowded(t, 100*len(popular), func(i int) (index.Class, int, []index.Key) { return 1, 400, popular[i%len(popular):][:1] })
	if got := len(byKey(t, n)[popular[0]]); got != lookup.MaxContexts {
		t.Errorf("%d contexts of a popular key", got)
	}
	c.Publish(provider(3, ""))
	if got := n.Crowding(); len(got) > 0 {
		t.Errorf("the node reports providers %v", got)
	}
}

// Ingestion stops a provider at about half as many keys in one bucket.
func TestAMillionKeysOfOneProviderLeaveRoomForOthers(t *testing.T) {
	_, n := crowded(t, 1, func(int) (index.Class, int, []index.Key) { return 1, 0, crowdOf(1_000_000) })
	entries := answer(t, n, crowdedBucket, lookup.Held{})
	i := slices.IndexFunc(entries, func(e lookup.Entry) bool { return e.Key == hot })
	if i < 0 || !bytes.HasSuffix(entries[i].Context, []byte("honest")) || !new(lookup.Builder).Add(lookup.Answer{Entries: entries}) {
		t.Errorf("the honest entry is at %d of %d, or they do not fit in a frame", i, len(entries))
	}
}
