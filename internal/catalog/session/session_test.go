package session

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

func TestAReportThatWasOvertakenIsIgnored(t *testing.T) {
	log := logtest.New(1)
	nodes := NewTable(log.Leader)
	older, newer := log.Report("a1", 0), log.Report("a1", log.Head)
	s := nodes.Record("a1", newer)
	if late := nodes.Record("a1", older); late != nil || s.Durable.Position != log.Head {
		t.Fatalf("the session is at %d", s.Durable.Position)
	}
}

func TestOnlyNodesOfTheMapAreRememberedWhenSilent(t *testing.T) {
	log := logtest.New(1)
	nodes := NewTable(log.Leader)
	member := nodes.Record("a1", log.Report("a1", log.Head))
	nodes.Record("spare", log.Report("spare", log.Head))
	if spares := nodes.Spares(); len(spares) != 1 || spares[0].Name != "spare" || !nodes.Up(member) {
		t.Fatalf("the spares are %v", spares)
	}
	log.Clock += SilentAfter
	if len(nodes.Expire(SilentAfter)) != 2 || nodes.Up(member) || nodes.Latest("a1") != member || nodes.Latest("spare") != nil {
		t.Fatalf("the table has %v", nodes.latest)
	}
}

func TestASpareThatGetsAPlaceHoldsNothingOfIt(t *testing.T) {
	log := logtest.New(1)
	nodes := NewTable(log.Leader)
	old := nodes.Record("b1", log.Report("b1", log.Head))
	spare := nodes.Record("spare", log.Report("spare", log.Head))
	log.Append(logstate.Remap{Epoch: logtest.Epoch, Map: placement.Replace(log.Shards, map[string]index.Node{"a1": spare.Node})}.Encode())
	if nodes.Complete(spare, log.Shards) || !nodes.Complete(old, log.Shards) {
		t.Fatalf("the copies are %v", nodes.Copies(log.Shards.Groups[0], log.SlotsOf(1)))
	}
}

func TestADiskIsSlowOnlyBesideFasterOnes(t *testing.T) {
	for usual, want := range map[time.Duration]bool{time.Millisecond: true, time.Second: false} {
		log := logtest.New(1)
		nodes := NewTable(log.Leader)
		for name, took := range map[string]time.Duration{"a1": time.Second, "b1": time.Second, "c1": usual} {
			report := log.Report(name, log.Head)
			report.WriteTime, report.Entries = took, 1
			nodes.Record(loop.Addr(name), report)
		}
		if nodes.FindSlowDisks(); nodes.Latest("a1").SlowDisk() != want || nodes.Latest("c1").SlowDisk() {
			t.Errorf("beside %v, the statuses are %+v", usual, nodes.Statuses(nodes.Up))
		}
	}
}

func TestStatusNamesTheDegradedGroupThatASpareHasSlotsOf(t *testing.T) {
	log := logtest.New(2)
	nodes, report := NewTable(log.Leader), log.Report("a9", log.Head)
	report.Whole = log.SlotsOf(2)
	nodes.Record("a9", report)
	log.Append(logstate.Degraded{{ID: 1}, {ID: 2}}.Encode())
	if spare := nodes.Statuses(nodes.Up)[6]; len(spare.Backs) != 1 || spare.Backs[0] != 2 {
		t.Errorf("got %+v", spare)
	}
}
