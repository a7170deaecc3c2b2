package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
)

func TestARemovedContextIsStillFoundByItsAlias(t *testing.T) {
	c := replicatest.New(t, index.IPNI)
	n := c.Start(replicatest.Owner)
	add := func(g index.Generation, alias, sealed string) index.Change {
		return index.Change{Contexts: []index.Context{{Generation: g, Provider: 1, Class: 1, Alias: []byte(alias), Sealed: []byte(sealed)}}}
	}
	remove := func(g index.Generation) index.Change { return index.Change{Removed: []index.Generation{g}} }
	want := func(alias, sealed string) {
		t.Helper()
		reading, err := n.Begin()
		if err != nil {
			t.Fatal(err)
		}
		defer reading.Release()
		if got, found, err := reading.Alias([]byte(alias), nil); err != nil || found != (sealed != "") || found && string(got.Sealed) != sealed {
			t.Errorf("%s leads to %q (%v, %v), want %q", alias, got.Sealed, found, err, sealed)
		}
	}
	c.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}}, add(1, "a", "first"), add(2, "b", "second"))
	c.Publish(remove(1), add(3, "c", "brief"), remove(3))
	want("a", "first")
	want("c", "brief")
	want("d", "")
	c.Publish(add(4, "a", "again"))
	want("a", "again")
	c.Publish(remove(2), index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider"), Hidden: true}}})
	want("b", "")
}

// The second removal is one of too many to read. A lookup that found the second generation must not get the first's metadata.
func TestAnAliasNeverLeadsToAnOlderRecordThanItsLast(t *testing.T) {
	c := replicatest.New(t, index.IPNI)
	n := c.Start(replicatest.Owner)
	const last = 2000
	var others, removal index.Change
	for g := index.Generation(2); g < last; g++ {
		others.Contexts, removal.Removed = append(others.Contexts, index.Context{Generation: g, Provider: 1, Class: 1, Sealed: []byte("other")}), append(removal.Removed, g)
	}
	write := func(g index.Generation, sealed string) index.Change {
		return index.Change{Contexts: []index.Context{{Generation: g, Provider: 1, Class: 1, Alias: []byte("a"), Sealed: []byte(sealed)}}}
	}
	c.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}}, write(1, "first"), others)
	c.Publish(index.Change{Removed: []index.Generation{1}}, write(last, "second"))
	c.Publish(write(last, "updated"))
	c.Publish(removal, index.Change{Removed: []index.Generation{last}})
	reading, err := n.Begin()
	if err != nil {
		t.Fatal(err)
	}
	defer reading.Release()
	if got, _, err := reading.Alias([]byte("a"), nil); err != nil || string(got.Sealed) != "updated" {
		t.Errorf("the alias leads to %q, %v", got.Sealed, err)
	}
}

// A provider that is being rebuilt has a second, hidden number, whose contexts have the same aliases.
func TestAnAliasNeverLeadsToAHiddenProvider(t *testing.T) {
	c := replicatest.New(t, index.IPNI)
	n := c.Start(replicatest.Owner)
	write := func(g index.Generation, p index.ProviderNumber, sealed string) index.Change {
		return index.Change{Contexts: []index.Context{{Generation: g, Provider: p, Class: 1, Alias: []byte("a"), Sealed: []byte(sealed)}}}
	}
	provider := func(n index.ProviderNumber, hidden bool) index.Change {
		return index.Change{Providers: []index.Provider{{Number: n, Sealed: []byte("provider"), Hidden: hidden}}}
	}
	want := func(sealed string, wantErr error) {
		t.Helper()
		reading, err := n.Begin()
		if err != nil {
			t.Fatal(err)
		}
		defer reading.Release()
		if got, found, err := reading.Alias([]byte("a"), nil); !errors.Is(err, wantErr) || found != (sealed != "") || found && string(got.Sealed) != sealed {
			t.Errorf("the alias leads to %q (%v, %v), want %q", got.Sealed, found, err, sealed)
		}
	}
	c.Publish(provider(1, false), provider(2, true), provider(3, true), write(1, 2, "hidden"), write(2, 1, "live"), write(3, 3, "rebuilt"))
	want("live", nil)
	c.Publish(index.Change{Removed: []index.Generation{2}}, write(1, 2, "hidden still"))
	want("live", nil)
	c.Publish(index.Change{Removed: []index.Generation{1}}, write(4, 2, "hidden again"))
	want("live", nil)
	c.Publish(provider(1, true), index.Change{RemovedProviders: []index.ProviderNumber{1}})
	want("", nil)
	for _, next := range []struct {
		provider index.ProviderNumber
		sealed   string
	}{{2, "hidden again"}, {3, "rebuilt"}} {
		c.Commit(provider(next.provider, false))
		want("", replica.ErrInDoubt)
		c.Publish()
		want(next.sealed, nil)
		c.Publish(provider(next.provider, true))
	}
}

// A rebuild's swap removes the old provider whole, and a lookup may have found its entries just before.
func TestAReplacedProvidersContextsAreStillFoundByTheirAliases(t *testing.T) {
	c := replicatest.New(t, index.IPNI)
	n := c.Start(replicatest.Owner)
	write := func(g index.Generation, p index.ProviderNumber, alias, sealed string) index.Change {
		return index.Change{Contexts: []index.Context{{Generation: g, Provider: p, Class: 1, Alias: []byte(alias), Sealed: []byte(sealed)}}}
	}
	provider := func(n index.ProviderNumber, hidden bool) []index.Provider {
		return []index.Provider{{Number: n, Sealed: []byte("provider"), Hidden: hidden}}
	}
	c.Publish(index.Change{Providers: provider(1, false)}, index.Change{Providers: provider(2, true)}, index.Change{Providers: provider(3, true)})
	c.Publish(write(1, 1, "dropped", "stale"), write(2, 1, "kept", "old"), write(3, 1, "removed", "last"), write(4, 2, "kept", "new"), write(5, 3, "unseen", "draft"))
	c.Publish(write(1, 1, "dropped", "updated"), index.Change{Removed: []index.Generation{3}},
		index.Change{Providers: provider(2, false), RemovedProviders: []index.ProviderNumber{1, 3}})
	reading, err := n.Begin()
	if err != nil {
		t.Fatal(err)
	}
	defer reading.Release()
	for alias, want := range map[string]string{"dropped": "updated", "kept": "new", "removed": "last", "unseen": ""} {
		if got, found, err := reading.Alias([]byte(alias), nil); err != nil || found != (want != "") || found && string(got.Sealed) != want {
			t.Errorf("%s leads to %q (%v, %v), want %q", alias, got.Sealed, found, err, want)
		}
	}
}

func TestASmallContextIsFoundByItsAliasThroughEveryChange(t *testing.T) {
	c := replicatest.New(t, index.IPNI)
	n := c.Start(replicatest.Owner)
	record := func(g index.Generation, p index.ProviderNumber, sealed string) []index.Context {
		return []index.Context{{Generation: g, Provider: p, Class: 1, Alias: []byte("a"), Sealed: []byte(sealed)}}
	}
	only := func(g index.Generation) index.GenerationSet { return index.GenerationSet{{First: g, Last: g}} }
	provider := func(n index.ProviderNumber, hidden bool) []index.Provider {
		return []index.Provider{{Number: n, Sealed: []byte("provider"), Hidden: hidden}}
	}
	find := func() (string, error) {
		reading, err := n.Begin()
		if err != nil {
			t.Fatal(err)
		}
		defer reading.Release()
		got, _, err := reading.Alias([]byte("a"), nil)
		return string(got.Sealed), err
	}
	c.Publish(index.Change{Providers: provider(1, false)}, index.Change{Providers: provider(2, true)})
	for _, step := range []struct {
		change index.Change
		want   string
	}{
		{index.Change{Small: only(1), Inline: record(1, 1, "born")}, "born"},
		{index.Change{Contexts: record(1, 1, "renewed"), Small: only(1)}, "renewed"},
		{index.Change{Contexts: record(1, 1, "grown")}, "grown"},
		{index.Change{Contexts: record(1, 1, "shrunk"), Small: only(1), Inline: record(1, 1, "shrunk")}, "shrunk"},
		{index.Change{Small: only(2), Inline: record(2, 2, "rebuilt")}, "shrunk"},
		{index.Change{Inline: record(1, 1, "shrunk"), Removed: []index.Generation{1}}, "shrunk"},
		{index.Change{Providers: provider(2, false), RemovedProviders: []index.ProviderNumber{1}}, "rebuilt"},
		{index.Change{Providers: provider(3, false), RemovedProviders: []index.ProviderNumber{2}}, "rebuilt"},
	} {
		c.Commit(step.change)
		if _, err := find(); !errors.Is(err, replica.ErrInDoubt) {
			t.Errorf("before %+v is published: %v", step.change, err)
		}
		c.Publish()
		if got, err := find(); got != step.want || err != nil {
			t.Errorf("the alias leads to %q (%v), want %q", got, err, step.want)
		}
	}
}

// Past the map, the node is not sent the aliases of the slots that it has lost.
func TestAnAliasIsInDoubtOnceItsSlotMayHaveMoved(t *testing.T) {
	owning := func(version uint64, last index.Slot) *index.Map {
		return &index.Map{
			Version: version, Format: index.IPNI,
			Shards: []index.Shard{{Span: index.Span{Last: last}, Owner: 1}, {Span: index.Span{First: last + 1, Last: index.Slots - 1}, Owner: 2}},
			Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: replicatest.Owner}}}, {ID: 2, Nodes: []index.Node{{Name: "other"}}}},
		}
	}
	c := replicatest.NewWithMap(t, owning(1, 0x7fff))
	n := c.Start(replicatest.Owner)
	c.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}})
	n.Lag()
	born := index.Context{Generation: 1, Provider: 1, Class: 1, Alias: []byte("a"), Sealed: []byte("born")}
	c.Publish(index.Change{Map: owning(2, 0xfff)}, index.Change{Small: index.GenerationSet{{First: 1, Last: 1}}, Inline: []index.Context{born}})
	reading, err := n.Begin()
	if err != nil {
		t.Fatal(err)
	}
	defer reading.Release()
	if _, found, err := reading.Alias(born.Alias, nil); !errors.Is(err, replica.ErrInDoubt) {
		t.Errorf("found is %v, error %v", found, err)
	}
}

// A node cannot tell how old a removal is, so it keeps the record again. That must be what it would have given at the time.
func TestAReplayedRemovalKeepsOnlyTheLastRecordOfAShownProvider(t *testing.T) {
	c, files := replicatest.New(t, index.IPNI), vfs.NewMem()
	n := c.StartOn(replicatest.Owner, files, "node")
	write := func(g index.Generation, p index.ProviderNumber, alias, sealed string) index.Change {
		return index.Change{Contexts: []index.Context{{Generation: g, Provider: p, Class: 1, Alias: []byte(alias), Sealed: []byte(sealed)}}}
	}
	c.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}, {Number: 2, Sealed: []byte("provider")}}})
	c.Publish(write(1, 1, "back", "old"), write(2, 1, "gone", "old"), write(3, 2, "denied", "old"))
	c.Publish(index.Change{Removed: []index.Generation{1, 2, 3}}, write(4, 1, "back", "live"), write(5, 1, "gone", "last"))
	c.Publish(index.Change{Removed: []index.Generation{5}, Providers: []index.Provider{{Number: 2, Sealed: []byte("provider"), Hidden: true}}})
	for _, files := range []vfs.FS{files, vfs.NewMem()} { // after a restart, and from an empty disk
		n.Stop()
		n = c.StartOn(replicatest.Owner, files, "node")
		reading, err := n.Begin()
		if err != nil {
			t.Fatal(err)
		}
		for alias, allowed := range map[string][]string{"back": {"live"}, "gone": {"last", ""}, "denied": {""}} {
			got, found, err := reading.Alias([]byte(alias), nil)
			if !found {
				got.Sealed = nil
			}
			if err != nil || !slices.Contains(allowed, string(got.Sealed)) {
				t.Errorf("%s leads to %q, %v", alias, got.Sealed, err)
			}
		}
		reading.Release()
	}
}

func TestAnyNumberOfRemovedContextsAreStillFoundByTheirAliases(t *testing.T) {
	c := replicatest.New(t, index.IPNI)
	n := c.Start(replicatest.Owner)
	added, removal := index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}}, index.Change{}
	for g := index.Generation(1); g <= 3000; g++ {
		alias := []byte{byte(g), byte(g >> 8)}
		added.Contexts, removal.Removed = append(added.Contexts, index.Context{Generation: g, Provider: 1, Class: 1, Alias: alias, Sealed: alias}), append(removal.Removed, g)
	}
	c.Publish(added)
	c.Publish(removal)
	reading, err := n.Begin()
	if err != nil {
		t.Fatal(err)
	}
	defer reading.Release()
	for _, want := range added.Contexts {
		if got, _, err := reading.Alias(want.Alias, nil); err != nil || got.Generation != want.Generation {
			t.Fatalf("the alias of context %d leads to %d: %v", want.Generation, got.Generation, err)
		}
	}
}

// The view from before a swap has a record that the provider's new number has replaced since.
func TestADenialBringsBackNoReplacedRecord(t *testing.T) {
	write := func(p index.ProviderNumber, sealed string) index.Change {
		return index.Change{Contexts: []index.Context{{Generation: index.Generation(p), Provider: p, Class: 1, Alias: []byte("a"), Sealed: []byte(sealed)}}}
	}
	provider := func(n index.ProviderNumber, hidden bool, replaces ...index.ProviderNumber) index.Change {
		return index.Change{Providers: []index.Provider{{Number: n, Sealed: []byte("provider"), Hidden: hidden}}, RemovedProviders: replaces}
	}
	deny, allow, remove := provider(2, true), provider(2, false), index.Change{Removed: []index.Generation{2}}
	for name, test := range map[string]struct {
		then []index.Change
		want string
	}{
		"denied":                    {[]index.Change{deny}, ""},
		"removed and denied":        {[]index.Change{remove, deny}, ""},
		"denied and removed":        {[]index.Change{deny, remove}, ""},
		"denied and rebuilt":        {[]index.Change{deny, provider(3, true, 2)}, ""},
		"removed while denied":      {[]index.Change{deny, remove, allow}, "updated"},
		"dropped, and in a rebuild": {[]index.Change{provider(3, false, 2), provider(4, true), write(4, "draft")}, "updated"},
		"dropped, another denied":   {[]index.Change{provider(3, false, 2), provider(4, false), provider(4, true)}, "updated"},
	} {
		t.Run(name, func(t *testing.T) {
			changes := append([]index.Change{provider(2, false, 1), write(2, "updated")}, test.then...)
			for _, together := range []int{1, len(changes)} {
				c := replicatest.New(t, index.IPNI)
				n := c.Start(replicatest.Owner)
				c.Publish(provider(1, false), provider(2, true), write(1, "replaced"), write(2, "replaced"))
				for round := range slices.Chunk(changes, together) {
					c.Publish(round...)
				}
				reading, err := n.Begin()
				if err != nil {
					t.Fatal(err)
				}
				if got, found, err := reading.Alias([]byte("a"), nil); err != nil || found != (test.want != "") || found && string(got.Sealed) != test.want {
					t.Errorf("in rounds of %d, the alias leads to %q (%v, %v), want %q", together, got.Sealed, found, err, test.want)
				}
				reading.Release()
			}
		})
	}
}
