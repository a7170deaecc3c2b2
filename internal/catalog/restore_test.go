package catalog

import (
	"errors"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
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

func TestAReindexKeepsThePause(t *testing.T) {
	pause := string(archiving.PausedKey)
	for name, newest := range map[string]table.Reader{"the backup's": nil, "newer": table.Rows{pause: nil}, "resumed": table.Rows{}} {
		rows := logtest.Rows{Rows: table.Rows{pause: nil}}
		err := Refound(rows, newest)
		if _, paused := rows.Rows[pause]; err != nil || paused == (name == "resumed") {
			t.Errorf("%s: it is paused: %v; error %v", name, paused, err)
		}
	}
}

func TestOnlyAnInheritanceKeepsTheNameAndTheURLs(t *testing.T) {
	shards := &index.Map{Version: 1, Format: index.Compact, Groups: []index.Group{{ID: 1, Nodes: make([]index.Node, 1)}}}
	shards.Shards = []index.Shard{{Span: index.Span{Last: index.Slots - 1}, Owner: 1}}
	rows := logtest.Rows{Rows: table.Rows{string(logstate.MapKey): shards.Append(nil), string(fronts.KnownURLsKey): []byte("urls")}}
	for i, step := range []struct {
		same bool
		// The cluster is founded with the ID i+1, and then has these.
		name index.Name
		urls string
	}{{true, 1, "urls"}, {true, 1, "urls"}, {false, 1, "urls"}, {true, 4, ""}, {true, 4, ""}} {
		rows.Set(logstate.StateKey, (&logstate.State{Founding: logstate.Founding{Cluster: replication.ClusterID(i + 1)}}).Encode())
		inherited, err := ReadInheritance(rows)
		if err = errors.Join(err, Refound(rows, nil)); step.same {
			err = errors.Join(err, inherited.Apply(rows))
		}
		if err != nil || inherited.Name != step.name || string(inherited.urls) != step.urls {
			t.Errorf("cluster %d has %+v: %v", i+1, inherited, err)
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
