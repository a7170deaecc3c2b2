package fronts

import (
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// expected are the fronts that ought to be running. They are in the log so that one is missed
// even if the leader died with it. This is a record, which replaces the list, and the row that keeps it.
type expected []index.Node

var expectedKey = []byte{table.CatalogSpace, 'f'}

func (e expected) append(dst []byte) []byte { return codec.AppendList(dst, e, index.Node.Append) }

func readExpected(r *codec.Reader) expected { return codec.List(r, index.ReadNode) }

func (e expected) Apply(t table.Writer) error {
	t.Set(expectedKey, e.append(nil))
	return nil
}

// expectedExporters is the same for exporters, which report only from cluster version 7 on.
type expectedExporters expected

var exportersKey = []byte{table.CatalogSpace, 'X'}

func (e expectedExporters) Apply(t table.Writer) error {
	t.Set(exportersKey, expected(e).append(nil))
	return nil
}

func (e expected) index(name string) int {
	return slices.IndexFunc(e, func(n index.Node) bool { return n.Name == name })
}

// Readers decodes this package's records.
var Readers = logstate.Readers{
	logstate.KindExpectedFronts:    func(r *codec.Reader) logstate.RowRecord { return readExpected(r) },
	logstate.KindExpectedExporters: func(r *codec.Reader) logstate.RowRecord { return expectedExporters(readExpected(r)) },
	logstate.KindKnownURLs:         func(r *codec.Reader) logstate.RowRecord { return readKnownURLs(r) },
}

// State is what the log says of the fronts. Every member keeps it.
type State struct {
	fronts, exporters expected
	known             knownURLs
}

// Load starts again from a table.
func (s *State) Load(t table.Reader) error {
	return cmp.Or(
		logstate.LoadRow(t, KnownURLsKey, &s.known, readKnownURLs),
		logstate.LoadRow(t, expectedKey, &s.fronts, readExpected),
		logstate.LoadRow(t, exportersKey, &s.exporters, readExpected),
	)
}

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	switch record := record.(type) {
	case expected:
		s.fronts = record
	case expectedExporters:
		s.exporters = expected(record)
	case knownURLs:
		s.known = record
	}
}
