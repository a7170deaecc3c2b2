package scan_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A small budget lets a scan pass its rows on without matches, and the largest does not. Both must give the same bytes.
func TestTheBudgetDoesNotChangeAnAnswer(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(3, 4)), randomKeys(5, 1000)
	c, fs := replicatest.New(t, index.Compact), vfs.NewMem()
	n := c.StartOn(replicatest.Owner, fs, "node")
	c.Publish(provider(1, ""), provider(2, ""), provider(3, ""), provider(257, "has the tag of 3"))
	var changes []index.Change
	for i := range index.Generation(200) {
		g, p := 1+i*i*i, []index.ProviderNumber{1, 1, 1, 1, 1, 1, 2, 3, 257}[random.IntN(9)]
		some := []index.Key{keys[i%2], keys[2+i%20]}
		for range 8 {
			some = append(some, keys[random.IntN(len(keys))])
		}
		change := context(g, p, 1, string(make([]byte, i/195*600)), some...)
		if i%25 == 0 {
			change.Runs[0] = storetest.MakeRun(g, 70, some)
		}
		changes = append(changes, change)
	}
	c.Publish(changes...)

	compare := func(when string, held lookup.Held) {
		for i, key := range keys[:120] {
			q := lookup.Query{Key: key, Bits: []uint8{4, 7, 9, 16, 64, 70, 96}[i%7], All: i%3 == 0}
			got, err := ask(t, n, q, held, 2048)
			must(t, err)
			want, err := ask(t, n, q, held, scan.MaxBudget)
			must(t, err)
			if !bytes.Equal(got, want) {
				t.Fatalf("%s, query %d: got %x, want %x", when, i, got, want)
			}
			if !slices.EqualFunc(answer(t, n, q, held), answer(t, n, q, lookup.Held{}), func(a, b lookup.Entry) bool { return bytes.Equal(a.Value, b.Value) }) {
				t.Fatalf("%s, query %d: a holder of the records gets other entries", when, i)
			}
		}
	}
	for _, step := range []struct {
		name   string
		change index.Change
	}{
		{"after a removal", index.Change{Removed: []index.Generation{2, 9, 28, 1001}}},
		{"after new metadata", context(65, changes[4].Contexts[0].Provider, 1, "changed")},
		{"with a small context among the large", bornSmall(context(5000, 1, 1, "", keys[:60]...))},
		{"with an override", renewed(context(5000, 1, 1, "changed"))},
		{"with a small context's long record", bornSmall(context(6000, 1, 1, string(make([]byte, 3000)), keys[:10]...))},
		{"with a small context that has grown", context(6000, 1, 1, "grown")},
		{"after a move", provider(2, "moved")},
		{"after a deny", deny(3)},
		{"after a hidden provider's new context", context(1<<23, 3, 1, "", keys[:120]...)},
		{"after an allow", provider(3, "")},
		{"after another deny", deny(2)},
		{"with four bytes of generation", context(1<<27-1, 1, 1, "", keys[:120]...)},
		{"with five", context(1<<27, 1, 1, "", keys[:120]...)},
		{"past the tags", context(1<<40, 1, 1, "", keys[:120]...)},
	} {
		before := heldBy(n)
		c.Publish(step.change)
		compare(step.name+", for a holder from before it", before)
		compare(step.name, heldBy(n))
	}
	n.Stop()
	n = c.StartOn(replicatest.Owner, fs, "node")
	compare("after a restart", heldBy(n))
}
