package rollback

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/rollback/rollbackpb"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Disputers are the names of the nodes that contradict the log, in order. It is a record, which replaces the last one, and the row that keeps it.
type Disputers []string

var disputersKey = []byte{table.CatalogSpace, 'D'}

// Readers decodes this package's record.
var Readers = logstate.Readers{logstate.KindDisputers: func(r *codec.Reader) logstate.RowRecord { return readDisputers(r) }}

func (d Disputers) append(dst []byte) []byte {
	var m rollbackpb.Disputers
	for _, name := range d {
		m.Names = append(m.Names, []byte(name))
	}
	return codec.AppendProto(dst, &m)
}

func readDisputers(r *codec.Reader) (d Disputers) {
	for _, name := range codec.Proto(r, new(rollbackpb.Disputers)).Names {
		d = append(d, string(name))
	}
	return d
}

// Apply implements logstate.RowRecord.
func (d Disputers) Apply(t table.Writer) error {
	t.Set(disputersKey, d.append(nil))
	return nil
}

// Load reads the row. Release f9691e9 kept the names with its terms.
func (d *Disputers) Load(t table.Reader) error {
	if _, found := t.Get(disputersKey); found {
		return logstate.LoadRow(t, disputersKey, d, readDisputers)
	}
	terms, err := former.LoadTerms(t)
	*d = terms.Disputers
	return err
}

// Commit takes the next record of any kind.
func (d *Disputers) Commit(record any) {
	switch record := record.(type) {
	case Disputers:
		*d = record
	case former.Terms:
		*d = record.Disputers
	}
}

// Tick logs the disputers if they have changed, for later leaders.
func (d *Detector) Tick() {
	next := d.Disputers()
	if d.loggedAt > d.log.Committed || slices.Equal(next, d.logged) {
		return
	}
	if at, ok := d.log.Propose(next.append(logstate.Header(logstate.KindDisputers))); ok {
		d.logged, d.loggedAt = next, at
	}
}
