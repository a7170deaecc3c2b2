package replica_test

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/recall"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
)

// ownedBy returns a map of the groups 1, 2 and 3, which have the single nodes a, b and c.
func ownedBy(version uint64, owner, target index.GroupID) *index.Map {
	m := &index.Map{Version: version, Format: index.IPNI, Shards: []index.Shard{{Span: index.Everything, Owner: owner, MoveTarget: target}}}
	for i, name := range []string{"a", "b", "c"} {
		m.Groups = append(m.Groups, index.Group{ID: index.GroupID(i + 1), Nodes: []index.Node{{Name: name, Mesh: name}}})
	}
	return m
}

func sealedByAlias(n *replicatest.Node, alias string) (string, error) {
	reading, err := n.Begin()
	if err != nil {
		return "", err
	}
	defer reading.Release()
	c, found, err := reading.Alias([]byte(alias), nil)
	if !found {
		return "", err
	}
	return string(c.Sealed), err
}

func awaitAllSlots(t *testing.T, n *replicatest.Node) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if reading, err := n.Begin(); err == nil {
			held := reading.Held().Covers(index.Everything)
			if reading.Release(); held {
				return
			}
		}
	}
	t.Fatal("the copy did not end")
}

func TestRemovalsWithoutTombstonesAreRememberedAcrossMovesAndRestarts(t *testing.T) {
	catalog, files := replicatest.NewWithMap(t, ownedBy(1, 1, 0)), vfs.NewMem()
	a, b, c := catalog.Start("a"), catalog.Start("b"), catalog.Start("c")
	record := func(g index.Generation, p index.ProviderNumber, alias string) index.Context {
		return index.Context{Generation: g, Provider: p, Class: 1, Alias: []byte(alias), Sealed: []byte(alias)}
	}
	provider := func(n index.ProviderNumber, hidden bool) index.Change {
		return index.Change{Providers: []index.Provider{{Number: n, Sealed: []byte("provider"), Hidden: hidden}}}
	}
	check := func(n *replicatest.Node, when string) {
		t.Helper()
		for alias, want := range map[string]string{"small": "small", "large": "large", "rebuilt": "rebuilt", "denied": "", "unknown": ""} {
			if got, err := sealedByAlias(n, alias); got != want || err != nil {
				t.Errorf("%s, %s leads to %q (%v), want %q", when, alias, got, err, want)
			}
		}
	}
	small := []index.Context{record(1, 1, "small")}
	catalog.Publish(provider(1, false), provider(2, false), provider(3, false),
		index.Change{Small: index.GenerationSet{{First: 1, Last: 1}}, Inline: small},
		index.Change{Contexts: []index.Context{record(2, 1, "large"), record(3, 2, "rebuilt"), record(4, 3, "denied")}})
	catalog.Publish(index.Change{Inline: small, Removed: []index.Generation{1, 2, 4}, RemovedProviders: []index.ProviderNumber{2}})
	catalog.Publish(provider(3, true))

	for i, n := range []*replicatest.Node{b, c} {
		from, version := index.GroupID(i+1), uint64(2*i+2)
		catalog.Publish(index.Change{Map: ownedBy(version, from, from+1)})
		awaitAllSlots(t, n)
		catalog.Publish(index.Change{Map: ownedBy(version+1, from+1, 0)})
		check(n, "after a move")
	}

	d, grown := catalog.StartOn("d", files, "node"), ownedBy(6, 3, 0)
	grown.Groups[2].Nodes = append(grown.Groups[2].Nodes, index.Node{Name: "d", Mesh: "d"})
	catalog.Publish(index.Change{Map: grown})
	awaitAllSlots(t, d)
	check(d, "after a refill")
	d.Stop()
	d = catalog.StartOn("d", files, "node")
	check(d, "after a restart")

	a.Stop()
	if got, err := sealedByAlias(d, "small"); !errors.Is(err, recall.ErrUnanswered) {
		t.Errorf("without the only node that remembers, the alias leads to %q (%v)", got, err)
	}
}

func TestTombstonesAnswerOnANodeThatHasCopiedThemAndRestartedWhileNoOtherRuns(t *testing.T) {
	catalog, files := replicatest.NewWithMap(t, ownedBy(1, 1, 0)), vfs.NewMem()
	catalog.HasTombstones = true
	a, b := catalog.Start("a"), catalog.StartOn("b", files, "node")
	var change index.Change
	for n := range index.ProviderNumber(4) { // two that will be retired, their successor, and its next draft
		change.Providers = append(change.Providers, index.Provider{Number: n + 1, Hidden: n == 3, Sealed: []byte("provider")})
	}
	var last index.Generation
	add := func(list *[]index.Context, alias string, providers ...index.ProviderNumber) {
		for _, p := range providers {
			last++
			*list = append(*list, index.Context{Generation: last, Provider: p, Class: 1, Alias: []byte(alias), Sealed: fmt.Appendf(nil, "%s%d", alias, p)})
		}
	}
	add(&change.Inline, "removed", 1, 3)
	add(&change.Inline, "small", 4, 2, 1)
	add(&change.Inline, "mixed", 2)
	change.Small = index.GenerationSet{{First: 1, Last: last}}
	add(&change.Contexts, "large", 1, 2, 4)
	add(&change.Contexts, "mixed", 1)
	add(&change.Contexts, "draft", 4)
	catalog.Publish(change, index.Change{Providers: []index.Provider{index.RetiredProvider(1), index.RetiredProvider(2)}})

	catalog.Publish(index.Change{Map: ownedBy(2, 1, 2)})
	awaitAllSlots(t, b)
	catalog.Publish(index.Change{Map: ownedBy(3, 2, 0)})
	b.Stop()
	b = catalog.StartOn("b", files, "node")
	awaitAllSlots(t, b)
	a.Stop()
	for alias, want := range map[string]string{"removed": "removed3", "small": "small2", "large": "large2", "mixed": "mixed2", "draft": "", "unknown": ""} {
		if got, err := sealedByAlias(b, alias); got != want || err != nil {
			t.Errorf("%s leads to %q (%v), want %q", alias, got, err, want)
		}
	}
}

// awaitFlush returns once the store in a node's files has saved some records.
func awaitFlush(t *testing.T, files *vfs.MemFS) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		s, err := filestore.Options{CacheBytes: 1}.Open(files.CrashClone(vfs.CrashCloneCfg{}), "node/data/store", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		view := s.View()
		_, saved := view.Provider(1)
		if view.Release(); s.Close() == nil && saved {
			return
		}
	}
	t.Fatal("the store was not flushed")
}

// survivesRestarts reports whether a node remembers a removal that left no tombstone, once that is flushed. It calls stopped before each start.
func survivesRestarts(t *testing.T, stopped func(vfs.FS)) bool {
	t.Helper()
	catalog, files := replicatest.New(t, index.IPNI), vfs.NewCrashableMem()
	n := catalog.StartOn(replicatest.Owner, files, "node")
	context := func(g index.Generation, alias, sealed string) index.Context {
		return index.Context{Generation: g, Provider: 1, Class: 1, Alias: []byte(alias), Sealed: []byte(sealed)}
	}
	catalog.Publish(
		index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}, Contexts: []index.Context{context(1, "removed", "first"), context(2, "kept", "kept")}},
		index.Change{Removed: []index.Generation{1}},
		index.Change{Contexts: []index.Context{context(3, "removed", "last")}},
		index.Change{Removed: []index.Generation{3}})
	if got, err := sealedByAlias(n, "removed"); got != "last" {
		t.Fatalf("before the restart, the alias leads to %q (%v)", got, err)
	}
	// Until the store has been flushed, a restart applies the removal again.
	awaitFlush(t, files)
	for range 2 {
		n.Stop()
		stopped(files)
		n = catalog.StartOn(replicatest.Owner, files, "node")
		if got, err := sealedByAlias(n, "removed"); got == "" && err == nil {
			return false
		} else if got != "last" {
			t.Fatalf("after a restart, the alias leads to %q (%v)", got, err)
		}
	}
	return true
}

func TestARemovalWithoutATombstoneOutlastsOrderlyRestarts(t *testing.T) {
	t.Parallel()
	if !survivesRestarts(t, func(vfs.FS) {}) {
		t.Error("the removed context is forgotten before its 70 s are over")
	}
}

// A crash leaves what an orderly stop does, but for one file.
func TestKnownIssueARemovalWithoutATombstoneIsForgottenIfAllItsNodesCrash(t *testing.T) {
	t.Parallel()
	if survivesRestarts(t, func(files vfs.FS) { _ = files.Remove("node/data/removed") }) {
		t.Error("the bug is gone: make this an ordinary test, and take it out of docs/known-issues.md")
	}
}

func TestARemovalWithoutATombstoneIsRememberedOnEitherSideOfARebuild(t *testing.T) {
	catalog := replicatest.New(t, index.IPNI)
	n := catalog.Start(replicatest.Owner)
	var last index.Generation
	provider := func(p index.ProviderNumber, aliases ...string) index.Change {
		change := index.Change{Providers: []index.Provider{{Number: p, Sealed: []byte("provider")}}}
		for _, alias := range aliases {
			last++
			change.Contexts = append(change.Contexts, index.Context{Generation: last, Provider: p, Class: 1, Alias: []byte(alias), Sealed: fmt.Appendf(nil, "%s%d", alias, p)})
		}
		return change
	}
	want := func(when string, records map[string]string) {
		t.Helper()
		for alias, want := range records {
			if got, err := sealedByAlias(n, alias); got != want || err != nil {
				t.Errorf("%s, %s leads to %q (%v), want %q", when, alias, got, err, want)
			}
		}
	}
	catalog.Publish(provider(1, "before", "between", "after"), index.Change{Removed: []index.Generation{1, 2}})
	catalog.Publish(provider(2, "between", "after"), index.Change{Providers: []index.Provider{index.RetiredProvider(1)}})
	catalog.Publish(index.Change{Removed: []index.Generation{5}})
	want("after one rebuild", map[string]string{"before": "before1", "between": "between2", "after": "after2"})
	catalog.Publish(provider(3), index.Change{Providers: []index.Provider{index.RetiredProvider(2)}})
	want("after two", map[string]string{"before": "before1", "between": "between2", "after": "after2"})
	catalog.Publish(index.Change{Providers: []index.Provider{{Number: 3, Hidden: true, Sealed: []byte("provider")}}, RemovedProviders: []index.ProviderNumber{1, 2}})
	want("after a denial", map[string]string{"before": "", "between": "", "after": ""})
}
