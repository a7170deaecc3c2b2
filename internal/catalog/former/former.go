// Package former reads what releases up to f9691e9 logged about answering without the catalog. In those releases the
// nodes of a group gave each other leases. The log listed the groups that had only two nodes left, and the processes that could give leases.
package former

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// PeerLease is how long one of those leases lasted.
	PeerLease = time.Second
	// Term is how long a process of f9691e9 can answer after its catalog has stopped.
	Term = 35*time.Second + PeerLease
	// UnknownNode is the name that stood, after a restore, for any process which the backup lacked.
	UnknownNode = ""
)

// Terms is a record of f9691e9, and the row that keeps the last one.
type Terms struct {
	// Processes are those that may have a term. They are numbered from 1.
	Processes []replication.Seat
	// Disputers are the nodes that contradict the log.
	Disputers []string
	row       []byte
}

// Logged reports whether there was such a record.
func (t Terms) Logged() bool { return t.row != nil }

var termsKey = []byte{table.CatalogSpace, 'c'}

func readTerms(outer *codec.Reader) Terms {
	t := Terms{row: append([]byte{}, outer.Rest()...)}
	r, count := codec.NewReader(t.row), replication.ProcessID(0)
	readProcess := func(r *codec.Reader) replication.Seat {
		count++
		return replication.Seat{Name: r.Text(), Mesh: r.Text(), HostLocks: replication.ReadHostLocks(r), Process: count}
	}
	t.Processes, t.Disputers = codec.List(r, readProcess), codec.List(r, (*codec.Reader).Text)
	codec.List(r, readProcess) // those of them that were silent
	if r.Close() != nil {
		outer.Fail()
	}
	return t
}

// Apply implements logstate.RowRecord.
func (t Terms) Apply(w table.Writer) error {
	w.Set(termsKey, t.row)
	return nil
}

// LoadTerms reads the row, if there is one.
func LoadTerms(t table.Reader) (terms Terms, err error) {
	err = logstate.LoadRow(t, termsKey, &terms, readTerms)
	return terms, err
}

// pairs is a record that no longer means anything.
type pairs struct{}

func (pairs) Apply(table.Writer) error { return nil }

// Readers decodes this package's records.
var Readers = logstate.Readers{
	logstate.KindTerms: func(r *codec.Reader) logstate.RowRecord { return readTerms(r) },
	logstate.KindPairs: func(r *codec.Reader) logstate.RowRecord {
		r.Rest()
		return pairs{}
	},
}
