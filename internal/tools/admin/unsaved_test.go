package admin

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

const killedAt = "at noon on a laptop"

// inState returns a copy of a table with another state.
func inState(t *testing.T, rows table.Rows, s logstate.State) table.Rows {
	changed := logtest.Rows{Rows: table.Rows{}}
	maps.Copy(changed.Rows, rows)
	changed.Set(logstate.StateKey, s.Encode())
	if err := ledger.New().Adopt(changed, ledger.New().Rules()); err != nil {
		t.Fatal(err)
	}
	return changed.Rows
}

func saveTable(t *testing.T, path string, rows table.Rows) (saved string) {
	var pairs []byte
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		pairs = codec.AppendBytes(codec.AppendBytes(pairs, key), rows[key])
	}
	saved, err := saveOrdersTo(path, func([]byte) ([]byte, []byte, error) { return pairs, nil, nil })
	if saved == "" {
		t.Fatal(err)
	}
	return saved
}

// reindexed accepts a rollback if there is nothing to keep.
func reindexed(t *testing.T, backup table.Rows, keep ...string) table.Rows {
	var orders *Orders
	var err error
	if len(keep) > 0 {
		orders, err = ReadNewestOrders(keep)
	}
	restored := logtest.Rows{Rows: maps.Clone(backup)}
	if err := errors.Join(err, editRestored(restored, Mode{Reindex: true}, orders)); err != nil {
		t.Fatal(err)
	}
	return restored.Rows
}

func notesTheKill(rows table.Rows) bool {
	return bytes.Contains(slices.Concat(slices.Collect(maps.Values(rows))...), []byte(killedAt))
}

func TestAReindexKnowsOfAnOrderThatAKilledCommandDidNotSave(t *testing.T) {
	dir, first := t.TempDir(), logstate.Founding{Cluster: 1}
	backup := inState(t, nil, logstate.State{Founding: first, Head: 5})
	laptop := saveTable(t, filepath.Join(t.TempDir(), "orders"), backup)
	server := saveTable(t, filepath.Join(dir, "server"), inState(t, backup, logstate.State{Founding: first, Head: 9}))
	if err := MarkUnsaved(laptop, killedAt); err != nil {
		t.Fatal(err)
	}
	closed := inState(t, reindexed(t, backup, laptop), logstate.State{Founding: logstate.Founding{Cluster: 2}})
	accepted := inState(t, reindexed(t, closed), logstate.State{Founding: logstate.Founding{Cluster: 3}})
	resumed := logtest.Rows{Rows: maps.Clone(backup)}
	if keep, err := ReadOrders(laptop); err != nil || editRestored(resumed, Mode{}, keep) != nil {
		t.Fatal("no restore without a reindex", err)
	}
	for name, restored := range map[string]table.Rows{
		"a plain restore's backup":              reindexed(t, resumed.Rows, saveTable(t, filepath.Join(dir, "resumed"), resumed.Rows)),
		"its machine's file":                    closed,
		"a copy beside that":                    reindexed(t, backup, saveTable(t, laptop+".monday", backup)),
		"a newer file too":                      reindexed(t, backup, laptop, server),
		"the closed index's file":               reindexed(t, backup, saveTable(t, filepath.Join(dir, "closed"), closed)),
		"the closed index's backup, and a file": reindexed(t, closed, server),
	} {
		if !notesTheKill(restored) {
			t.Errorf("a reindex with %s has no note of it", name)
		}
	}
	if notesTheKill(reindexed(t, closed, saveTable(t, filepath.Join(dir, "accepted"), accepted))) {
		t.Error("the note outlasts the operator's acceptance")
	}
}

func TestAnotherClustersCommandRemovesOnlyItsOwnMark(t *testing.T) {
	production := inState(t, nil, logstate.State{Founding: logstate.Founding{Cluster: 1}})
	path := saveTable(t, filepath.Join(t.TempDir(), "orders"), production)
	if err := errors.Join(os.WriteFile(marksFile(path), []byte("ID "+killedAt+"\n"), 0o600), MarkUnsaved(path, "later")); err != nil {
		t.Fatal(err)
	}
	other := inState(t, nil, logstate.State{Founding: logstate.Founding{Cluster: 2}})
	beside := saveTable(t, path, other)
	if HasMarked(path) || !notesTheKill(reindexed(t, production, path)) || !notesTheKill(reindexed(t, other, beside)) {
		t.Errorf("the marks are %q", readMarks(path))
	}
	if notesTheKill(reindexed(t, production, saveTable(t, path, production))) {
		t.Error("the mark outlasts the saving of its file")
	}
}

func TestAReindexTakesTheImportsFromTheKeptFile(t *testing.T) {
	for _, c := range []struct{ backup, kept logstate.Imports }{{"", "begun"}, {"done", ""}} {
		backup := inState(t, nil, logstate.State{Founding: logstate.Founding{Cluster: 1}, Imports: c.backup})
		later := inState(t, backup, logstate.State{Founding: logstate.Founding{Cluster: 1}, Imports: c.kept})
		if s, err := logstate.Read(reindexed(t, backup, saveTable(t, filepath.Join(t.TempDir(), "orders"), later))); err != nil || s.Imports != c.kept {
			t.Errorf("%+v gives %q, %v", c, s.Imports, err)
		}
	}
}

func TestAMarkOutlastsTheDroppingOfAnother(t *testing.T) {
	for range 100 {
		path, marked := filepath.Join(t.TempDir(), "orders"), make(chan error)
		err := os.WriteFile(marksFile(path), []byte("A settled\nB kept\n"), 0o600)
		go func() { marked <- MarkUnsaved(path, killedAt) }()
		if err = errors.Join(err, dropMarks(path, []string{"A settled"}), <-marked); err != nil || !HasMarked(path) {
			t.Fatalf("the marks are %q: %v", readMarks(path), err)
		}
	}
}
