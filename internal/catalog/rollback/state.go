package rollback

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/rollback/rollbackpb"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Findings are what leaders have learned of the nodes, by name and in order. They are a record, which replaces the last one, and the row that keeps it.
type Findings struct {
	// Disputers contradict the log.
	Disputers []string
	// Emptied names the stores that have held no shard at some time since the log was last verified.
	Emptied []string
	// Outsiders describes the workers, and the nodes outside the shard map, that know of a later one.
	Outsiders []string
	// UnverifiedSince is where the log stood when the first leader began that has not verified it, or 0.
	UnverifiedSince index.Position
	// Replaced were disputers until the operator replaced them, and have the same data still.
	Replaced []string
}

var findingsKey = []byte{table.CatalogSpace, 'D'}

// Readers decodes this package's record.
var Readers = logstate.Readers{logstate.KindDisputers: func(r *codec.Reader) logstate.RowRecord { return readFindings(r) }}

func (f Findings) append(dst []byte) []byte {
	return codec.AppendProto(dst, &rollbackpb.Findings{
		Disputers: convert[[]byte](f.Disputers), Emptied: convert[[]byte](f.Emptied), Outsiders: convert[[]byte](f.Outsiders), UnverifiedSince: uint64(f.UnverifiedSince),
		Replaced: convert[[]byte](f.Replaced),
	})
}

func readFindings(r *codec.Reader) Findings {
	m := codec.Proto(r, new(rollbackpb.Findings))
	return Findings{convert[string](m.Disputers), convert[string](m.Emptied), convert[string](m.Outsiders), index.Position(m.UnverifiedSince), convert[string](m.Replaced)}
}

func convert[To, From string | []byte](names []From) (converted []To) {
	for _, name := range names {
		converted = append(converted, To(name))
	}
	return converted
}

// Apply implements logstate.RowRecord.
func (f Findings) Apply(t table.Writer) error {
	t.Set(findingsKey, f.append(nil))
	return nil
}

// Load reads the row. Release f9691e9 kept the disputers with its terms.
func (f *Findings) Load(t table.Reader) error {
	if _, found := t.Get(findingsKey); found {
		return logstate.LoadRow(t, findingsKey, f, readFindings)
	}
	terms, err := former.LoadTerms(t)
	*f = Findings{Disputers: terms.Disputers}
	return err
}

// Commit takes the next record of any kind.
func (f *Findings) Commit(record any) {
	switch record := record.(type) {
	case Findings:
		*f = record
	case former.Terms:
		*f = Findings{Disputers: record.Disputers}
	}
}

func (d *Detector) findings() Findings {
	return Findings{d.Disputers(), slices.Sorted(maps.Keys(d.emptied)), slices.Sorted(maps.Keys(d.outsiders)), d.unverifiedSince, slices.Sorted(maps.Keys(d.replaced))}
}

// Logged reports whether a later leader would start with this one's findings.
func (d *Detector) Logged() bool {
	return d.loggedAt <= d.log.Committed && bytes.Equal(d.findings().append(nil), d.logged.append(nil))
}

// Tick logs the findings if they have changed, for later leaders.
func (d *Detector) Tick() {
	if d.loggedAt > d.log.Committed || d.Logged() {
		return
	}
	next := d.findings()
	if at, ok := d.log.Propose(next.append(logstate.Header(logstate.KindDisputers))); ok {
		d.logged, d.loggedAt = next, at
	}
}
