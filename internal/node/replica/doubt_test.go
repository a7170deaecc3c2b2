package replica_test

import (
	"errors"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

// The key is absent before and after the pending changes, but the position between them may be the published one.
func TestAKeyThatIsAddedAndRemovedAgainIsInDoubt(t *testing.T) {
	c := replicatest.New(t, index.Compact)
	n, key := c.Start(replicatest.Owner), index.Key{1}
	c.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}})
	c.Commit(index.Change{
		Contexts: []index.Context{{Generation: 1, Provider: 1, Class: 1, Sealed: []byte("context")}},
		Runs:     []index.Run{storetest.MakeRun(1, 16, []index.Key{key})},
	}, index.Change{Removed: []index.Generation{1}})
	reading, err := n.Begin()
	if err != nil {
		t.Fatal(err)
	}
	defer reading.Release()
	if _, err := reading.Scan(index.Exact(key), store.Limit{Matches: 10, Skipped: 10}, new(store.Buffer)); !errors.Is(err, replica.ErrInDoubt) {
		t.Errorf("the key is not in doubt: %v", err)
	}
}

func TestAContextThatOnlyTurnsSmallOrLargeIsInNoDoubt(t *testing.T) {
	for _, small := range []bool{false, true} {
		for sealed, want := range map[string]error{"context": nil, "another": replica.ErrInDoubt, "longer one": replica.ErrInDoubt} {
			c := replicatest.New(t, index.Compact)
			n, key := c.Start(replicatest.Owner), index.Key{1}
			record := func(sealed string) []index.Context {
				return []index.Context{{Generation: 1, Provider: 1, Class: 1, Sealed: []byte(sealed)}}
			}
			first := index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}, Runs: []index.Run{storetest.MakeRun(1, 16, []index.Key{key})}}
			second := index.Change{Contexts: record(sealed)}
			if small {
				first.Inline, first.Small = record("context"), index.GenerationSet{{First: 1, Last: 1}}
			} else {
				first.Contexts, second.Small = record("context"), index.GenerationSet{{First: 1, Last: 1}}
			}
			c.Publish(first)
			c.Commit(second)
			reading, err := n.Begin()
			if err != nil {
				t.Fatal(err)
			}
			if _, err := reading.Scan(index.Exact(key), store.Limit{Matches: 10, Skipped: 10}, new(store.Buffer)); !errors.Is(err, want) {
				t.Errorf("from small %v to the record %q: %v", small, sealed, err)
			}
			reading.Release()
		}
	}
}
