package lineage

import (
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// start returns the commands of a new leader of a cluster whose table began as rows, and goes on there.
func start(t *testing.T, rows logtest.Rows, cluster replication.ClusterID) (*logtest.Log, *Commands) {
	log, state := logtest.New(1, Readers), &State{}
	if err := state.Load(rows); err != nil {
		t.Fatal(err)
	}
	log.Cluster, log.Epoch, log.OnCommit = cluster, replication.Epoch(cluster), state.Commit
	return log, NewCommands(log.Leader, state, keepPanel, noArchive)
}

func TestAWorkersNoteShowsThatARestoreLacksAnOrder(t *testing.T) {
	answering := func() bool { return true }
	log, original := start(t, logtest.Rows{Rows: table.Rows{}}, 1)
	before := original.Lineage()
	original.ProposeNote("a takedown")
	log.CommitAll()
	memo := original.ReviewMemo(control.Memo{}, answering)

	for lost, saved := range map[bool]Lineage{true: before, false: original.Lineage()} {
		rows := logtest.Rows{Rows: table.Rows{}}
		saved.Refound(rows, false)
		log, restored := start(t, rows, 3)
		restored.ReviewMemo(memo, answering)
		log.CommitAll()
		next := NewCommands(log.Leader, restored.state, keepPanel, noArchive)
		if next.OpenedWithoutOne() != lost || strings.Contains(next.DescribeLost(), "a takedown") != lost {
			t.Errorf("the order is lost: %v, and the next leader says %q", lost, next.DescribeLost())
		}
		next.ProposeAcceptance()
		if log.CommitAll(); next.OpenedWithoutOne() {
			t.Error("the operator's word does not count")
		}
	}
}

func keepPanel(p replication.LatestPanel) replication.LatestPanel { return p }

func noArchive(index.Position) bool { return false }

func TestALostOrderStopsAnIndexWithTheSameIDOnlyIfItWasConfirmed(t *testing.T) {
	answering := func() bool { return true }
	for name, archived := range map[string][]bool{"confirmed": {true}, "not archived": {false}, "confirmed, and then one that is not": {true, false}} {
		log, original := start(t, logtest.Rows{Rows: table.Rows{}}, 1)
		var memo control.Memo
		for _, stored := range archived {
			original.ProposeNote("a takedown")
			log.CommitAll()
			for _, lacks := range []bool{true, !stored} {
				original.unarchived = func(index.Position) bool { return lacks }
				memo = original.ReviewMemo(memo, answering)
			}
		}

		rows := logtest.Rows{Rows: table.Rows{}}
		Resume(rows, true) // An earlier restore's acceptance does not count.
		Resume(rows, false)
		_, restored := start(t, rows, 1)
		if kept := restored.ReviewMemo(memo, answering); restored.OpenedWithoutOne() != archived[0] || kept.Equal(memo) != archived[0] {
			t.Errorf("%s: the worker keeps its note: %v, and the catalog says %q", name, kept.Equal(memo), restored.DescribeLost())
		}
	}
}

func TestAnAcceptanceCoversOnlyTheOrdersBeforeIt(t *testing.T) {
	var memo control.Memo
	heartbeats := func(log *logtest.Log, o *Commands) {
		for range 3 {
			o.Tick()
			log.CommitAll()
			memo = o.ReviewMemo(memo, func() bool { return true })
		}
	}
	log, original := start(t, logtest.Rows{Rows: table.Rows{}}, 1)
	original.ProposeNote("an earlier takedown")
	heartbeats(log, original)
	late := memo

	rows := logtest.Rows{Rows: table.Rows{}}
	Resume(rows, true)
	log, restored := start(t, rows, 1)
	log.Epoch++
	heartbeats(log, restored)
	if restored.ReviewMemo(late, nil); restored.OpenedWithoutOne() {
		t.Fatal(restored.DescribeLost())
	}

	snapshot := *restored.state
	restored.ProposeNote("a later takedown")
	heartbeats(log, restored)
	*restored.state = snapshot
	if heartbeats(log, restored); !strings.Contains(restored.DescribeLost(), "a later takedown") {
		t.Fatal("the rollback goes unnoticed")
	}
	restored.ProposeAcceptance()
	if heartbeats(log, restored); restored.OpenedWithoutOne() {
		t.Fatal("a second acceptance does not count")
	}
}
