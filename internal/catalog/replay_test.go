package catalog

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestAReplayRefusesOtherOutcomesAndNewerRules(t *testing.T) {
	r, rows := Replay{Ledger: ledger.New()}, logtest.Rows{Rows: table.Rows{}}
	var index uint64
	apply := func(record []byte) error {
		index++
		return r.apply(raftlog.Entry{Index: index, Data: record}, rows)
	}
	step := logstate.EncodeStep(logtest.Epoch, auth.Ingest, control.Step{}.Append(nil))
	for _, record := range [][]byte{logstate.Founding{Cluster: logtest.Cluster}.Encode(), logstate.EncodeRules(r.Ledger.Rules()), step, step} {
		if err := apply(record); err != nil {
			t.Fatal(err)
		}
	}
	if err := apply(logstate.Publication{Published: 3, Digest: logstate.ReadDigest(rows, 3)}.Encode()); err != nil {
		t.Fatal(err)
	}
	if err := apply(logstate.Publication{Published: 4, Digest: logstate.ReadDigest(rows, 4) + 2}.Encode()); err == nil {
		t.Error("other outcomes were taken")
	}
	newer := logstate.EncodeRules(control.Rules{Version: r.Ledger.Rules().Version + 1})
	if err := r.Take(raftlog.Draft{}, []raftlog.Entry{{Index: 7, Data: newer}}); err == nil || !strings.Contains(err.Error(), "use the release") {
		t.Errorf("newer rules: %v", err)
	}
}

// A keepingLedger gives every run generation 1.
type keepingLedger struct{ control.Ledger }

func (keepingLedger) Apply(table.Writer, control.Sealing, index.Position, auth.Role, control.Step) control.Outcome {
	return control.Outcome{Generations: []index.Generation{1}}
}

func TestAReplayKeepsLittleOfAnUnreplicatedLogInMemory(t *testing.T) {
	var empty bytes.Buffer
	r, run := Replay{Ledger: keepingLedger{}}, index.Run{Data: make([]byte, index.KeySize<<18)}
	step, steps := logstate.EncodeStep(logtest.Epoch, auth.Ingest, control.Step{Runs: []index.Run{run}}.Append(nil)), uint64(2+maxReplayedRuns/len(run.Data))
	err := raftlog.WriteBackup(&empty, func([]byte) (_, _ []byte, _ error) { return })
	err = errors.Join(err, raftlog.RestoreAndReplay(vfs.NewMem(), "catalog", &empty, func(draft raftlog.Draft) error {
		for i := range steps {
			if err := r.Take(draft, []raftlog.Entry{{Index: i + 1, Term: 1, Data: step}}); err != nil || len(r.unpublished)*len(run.Data) > maxReplayedRuns {
				t.Fatalf("it holds %d steps: %v", len(r.unpublished), err)
			}
		}
		return nil
	}, func(rows table.Writer) error {
		err := r.KeepUnpublished(rows)
		for i := range steps {
			row, _ := rows.Get(logstate.OutcomeKey(index.Position(i + 1)))
			if o, _ := logstate.DecodeOutcome(row); len(o.Change.Runs) != 1 || len(o.Change.Runs[0].Data) != len(run.Data) {
				t.Errorf("step %d has lost its entries", i+1)
			}
		}
		return err
	}))
	if err != nil {
		t.Fatal(err)
	}
}
