package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// giveCommand notes a command, and returns the backup that follows it.
func (s *stage) giveCommand(admin *stagedClient, machine string) []byte {
	s.Helper()
	s.commit()
	s.w.Run(soon)
	if err := s.order(admin, operator.Command{Verb: operator.NoteChange, Note: machine}); err != nil {
		s.Fatal(err)
	}
	return s.mustBackUp(admin)
}

func (s *stage) lineageOf(backup []byte) lineage.Lineage {
	s.Helper()
	v, err := lineage.Read(s.rowsOf(backup))
	if err != nil {
		s.Fatal(err)
	}
	return v
}

func TestForkThatPassesAnOrderDoesNotSucceedIt(t *testing.T) {
	s := newStage(t)
	admin := s.startClient("operator", auth.Admin, s.members...)
	night := s.giveCommand(admin, "before the fork")
	production := s.lineageOf(s.giveCommand(admin, "the takedown"))
	if err := s.restore(night, Resume); err != nil {
		t.Fatal(err)
	}
	s.emptyNodes()
	var fork lineage.Lineage
	for fork.Head <= production.Head {
		fork = s.lineageOf(s.giveCommand(admin, "in the fork"))
	}
	if before, after := fork.Succeeds(s.lineageOf(night)), fork.Succeeds(production); before != nil || after == nil {
		t.Errorf("against what it was restored from: %v; against the takedown: %v", before, after)
	}
}

func TestLateNoteIsToldUntilTheOperatorAcceptsIt(t *testing.T) {
	s := newStage(t)
	admin, worker := s.startClient("operator", auth.Admin, s.members...), s.startClient("worker", auth.Ingest, s.members...)
	first := s.giveCommand(admin, "on the first machine")
	s.giveCommand(admin, "on the second machine")
	memo := s.join(worker, control.Memo{})
	s.reindex(first, s.rowsOf(first))
	if err := s.order(admin, operator.Command{Verb: operator.OpenIndex}); err != nil {
		t.Fatal(err)
	}
	s.w.Run(soon)
	told := func() bool {
		_, l := s.leader()
		return strings.Contains(l.status().Undone, "second machine")
	}
	restart := func() {
		s.w.Run(soon)
		for _, m := range s.members {
			m.Crash(true)
			m.Start()
		}
		s.mustBackUp(admin)
	}
	if held := s.join(worker, memo); !held.Equal(memo) || !told() {
		t.Fatalf("the worker is to keep %q, and the operator is told: %v", held, told())
	}
	answers := func() bool {
		s.w.Run(2 * rollback.ReportWait)
		_, l := s.leader()
		return slices.ContainsFunc(l.nodes.All(), l.leases.Leased)
	}
	if answers() {
		t.Fatal("what was taken down is served")
	}
	if restart(); !told() || answers() {
		t.Fatal("the next leader does not know of the order")
	}
	if err := s.order(admin, operator.Command{Verb: operator.OpenIndex, Accept: true}); err != nil {
		t.Fatal(err)
	}
	restart()
	if s.join(worker, memo); told() || !answers() {
		t.Error("the operator's word is forgotten")
	}
}

func TestOrdersThatARestoreLeftOutAmendItsBackup(t *testing.T) {
	s := newStage(t)
	admin := s.startClient("operator", auth.Admin, s.members...)
	first, second := s.giveCommand(admin, "on the first machine"), s.giveCommand(admin, "on the second machine")
	s.reindex(first, s.rowsOf(first))
	closed := s.lineageOf(s.mustBackUp(admin))
	if !s.lineageOf(second).Amends(closed) || s.lineageOf(first).Amends(closed) {
		t.Error("only the orders that were left out amend the backup")
	}
	if s.lineageOf(second).Amends(s.lineageOf(s.giveCommand(admin, "while closed"))) {
		t.Error("an order since the restore would be undone")
	}
}

func TestLateNoteStopsLookupsAlsoAfterASecondRestore(t *testing.T) {
	s := newStage(t)
	admin, worker := s.startClient("operator", auth.Admin, s.members...), s.startClient("worker", auth.Ingest, s.members...)
	backup := s.giveCommand(admin, "on the first machine")
	s.giveCommand(admin, "on the second machine")
	memo := s.join(worker, control.Memo{})
	for range 2 {
		s.reindex(backup, s.rowsOf(backup))
		if err := s.order(admin, operator.Command{Verb: operator.OpenIndex}); err != nil {
			t.Fatal(err)
		}
		backup = s.mustBackUp(admin)
	}
	s.w.Run(rollback.ReportWait)
	s.expectDecision(s.nodes[len(s.nodes)-1], replication.Granted)
	s.join(worker, memo)
	s.expectDecision(s.nodes[len(s.nodes)-1], replication.Disputed)
}

func TestAnOrderThatNoWorkerHasNotedSaysSo(t *testing.T) {
	s := newStage(t)
	admin, worker := s.startClient("operator", auth.Admin, s.members...), s.startClient("worker", auth.Ingest, s.members...)
	s.mustBackUp(admin)
	for _, running := range []bool{false, true} {
		var untold *string
		admin.Administer(operator.Command{Verb: operator.NoteChange, Note: "here"}, func(effect string, _ error) { untold = &effect })
		for memo := (control.Memo{}); untold == nil; s.w.Run(tickPeriod) {
			if running {
				memo = s.join(worker, memo)
			}
		}
		if (*untold == "") != running {
			t.Errorf("with a worker running %v, the reply is %q", running, *untold)
		}
	}
}
