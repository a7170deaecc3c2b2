package scan_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestADeniedKeyHasOneMarkerAndItsNeighboursAreUnharmed(t *testing.T) {
	crowded := crowdOf(4)
	denied := []index.Key{crowded[0], crowded[3], {0x42, 1, 2}} // nobody has the last two
	slices.SortFunc(denied, index.Key.Compare)
	for name, fill := range map[string]func(*crowd){
		"a usual bucket": deep(2, 3, 2), "one that is cut": deep(2, 3, 100), "a long one": deep(2, 3, 1000), "one with withheld keys": wide(3000, 0),
	} {
		t.Run(name, func(t *testing.T) {
			c, catalog, n := start(t, fill)
			g := c.newest + 1
			denial := index.Change{
				Providers: []index.Provider{{Number: 9, Sealed: []byte{0}}},
				Contexts:  []index.Context{{Generation: g, Provider: 9, Sealed: []byte{0}}},
				Runs:      []index.Run{storetest.MakeRun(g, 0, denied)},
			}
			queries := []lookup.Query{crowdedBucket, {Key: hot, Bits: 22, All: true}, {Key: hot, Bits: 22, All: true, Nonces: true}}
			var before [][]lookup.Entry
			for _, q := range queries {
				before = append(before, answer(t, n, q, lookup.Held{}))
			}
			expectDoubt := func(change index.Change) {
				t.Helper()
				catalog.Commit(change)
				for _, held := range []lookup.Held{{}, heldBy(n)} {
					if _, err := ask(t, n, crowdedBucket, held, scan.MaxBudget); !errors.Is(err, replica.ErrInDoubt) {
						t.Errorf("while the order is pending: %v", err)
					}
				}
				catalog.Publish()
			}

			expectDoubt(denial)
			catalog.Publish(context(g+1, 2, 1, "a later advertisement", denied...))
			for i, q := range queries {
				want := slices.DeleteFunc(slices.Clone(before[i]), func(e lookup.Entry) bool { return slices.Contains(denied, e.Key) })
				for _, key := range denied {
					want = append(want, lookup.Denied(key))
				}
				slices.SortStableFunc(want, func(a, b lookup.Entry) int { return a.Key.Compare(b.Key) })
				for _, held := range []lookup.Held{{}, heldBy(n)} {
					if got := answer(t, n, q, held); !slices.EqualFunc(got, want, sameEntry) {
						t.Errorf("query %d gives %d entries, want %d", i, len(got), len(want))
					}
				}
			}

			catalog.Publish(index.Change{Removed: []index.Generation{g + 1}})
			expectDoubt(index.Change{Removed: []index.Generation{g}})
			if got := answer(t, n, crowdedBucket, heldBy(n)); !slices.EqualFunc(got, before[0], sameEntry) {
				t.Errorf("%d entries after the allow, and %d before the denial", len(got), len(before[0]))
			}
		})
	}
}
