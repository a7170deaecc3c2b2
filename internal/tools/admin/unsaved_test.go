package admin

import (
	"bytes"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

func TestAReindexKnowsOfAnOrderThatAKilledCommandDidNotSave(t *testing.T) {
	const note = "at noon on a laptop"
	backup := logtest.Rows{Rows: table.Rows{string(logstate.StateKey): (&logstate.State{Founding: logstate.Founding{Cluster: 1}}).Encode()}}
	adoptErr := ledger.New().Adopt(backup, ledger.New().Rules())
	v, err := lineage.Read(backup)
	keep := &Orders{Path: filepath.Join(t.TempDir(), "orders"), rows: maps.Clone(backup.Rows), lineage: v}
	if err := errors.Join(adoptErr, err, MarkUnsaved(keep.Path, note), editRestored(backup, true, keep)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Contains(slices.Concat(slices.Collect(maps.Values(backup.Rows))...), []byte(note)) {
		t.Error("the restored table has no note of it")
	}
}
