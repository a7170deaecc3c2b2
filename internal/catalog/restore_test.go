package catalog

import (
	"errors"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// writableRows is a table from which nothing is deleted.
type writableRows struct{ table.Rows }

func (w writableRows) Set(key, value []byte) { w.Rows[string(key)] = value }
func (writableRows) Delete([]byte)           {}
func (writableRows) DeleteRange(_, _ []byte) {}

func TestARestoreAcknowledgesWhatWaitedForAGroupOnlyIfThatHadComeBack(t *testing.T) {
	for want, group := range map[uint64]logstate.DegradedGroup{5: {ID: 1, Unserved: true, Acknowledged: 5}, 9: {ID: 1, Returned: true, Acknowledged: 5}} {
		rows, state := writableRows{table.Rows{}}, logstate.State{}
		state.Head, state.Published = 9, 9
		rows.Set(logstate.StateKey, state.Encode())
		err := errors.Join(logstate.Degraded{group}.Apply(rows), Resume(rows))
		degraded, readErr := logstate.ReadDegraded(rows)
		if got := degraded.Acknowledged(state.Published); uint64(got) != want || err != nil || readErr != nil {
			t.Errorf("with %+v, position %d is acknowledged: %v, %v", group, got, err, readErr)
		}
	}
}

func TestAReindexKeepsTheKnownURLsAndThePause(t *testing.T) {
	urls, pause := string(fronts.KnownURLsKey), string(archiving.PausedKey)
	for want, newest := range map[string]table.Reader{"the backup's": nil, "newer": table.Rows{urls: []byte("newer"), pause: nil}, "resumed": table.Rows{urls: []byte("resumed")}} {
		rows := logtest.Rows{Rows: table.Rows{urls: []byte("the backup's"), pause: nil}}
		err := Refound(rows, newest)
		if _, paused := rows.Rows[pause]; err != nil || paused == (want == "resumed") || string(rows.Rows[urls]) != want {
			t.Errorf("it is paused: %v, and its URLs are %q, want %q; error %v", paused, rows.Rows[urls], want, err)
		}
	}
}

func TestAReindexKeepsAnUnfinishedImport(t *testing.T) {
	rows := logtest.Rows{Rows: table.Rows{string(logstate.StateKey): (&logstate.State{Imports: "source"}).Encode()}}
	err := Refound(rows, nil)
	if state, readErr := logstate.Read(rows); errors.Join(err, readErr) != nil || state.Imports != "source" {
		t.Errorf("its imports are %q: %v, %v", state.Imports, err, readErr)
	}
}
