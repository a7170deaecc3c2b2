package upkeep

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

func TestTombstonesStopWhileANodeIsShortOfRoom(t *testing.T) {
	log, left := logtest.New(1), true
	log.Shards.Format = index.IPNI
	nodes := session.NewTable(log.Leader)
	s := NewScheduler(log.Leader, nodes, atOnce, func(index.Position, bool) Answer {
		return Answer{Tombstones: control.Tombstones{Left: left, Switch: []byte{1}}}
	})
	s.NoteWorker()
	want := func(when string, wait time.Duration, cramped, wantLeft, wantAll bool) {
		t.Helper()
		for end := log.Clock + wait; log.Clock < end; log.Publish() {
			log.Clock += time.Second
			report := log.Report("a1", log.Head)
			report.Cramped = cramped
			nodes.Record("a1", report)
			if s.Tick(); log.CommitAll() == 1 {
				left = !left
			}
		}
		if left != wantLeft || s.HasTombstones() != wantAll {
			t.Errorf("%s, removals leave tombstones: %t, and nodes are told that all have: %t", when, left, s.HasTombstones())
		}
	}
	want("with room", time.Second, false, true, true)
	want("without room", time.Second, true, false, false)
	want("soon after there is room", forward.RemovalMemory/2, false, false, false)
	want("later", forward.RemovalMemory, false, true, false)
	want("once the last removal without one is old", forward.RemovalMemory, false, true, true)
}

func TestTombstonesGoOnWhileAMajorityOfEachGroupHasRoom(t *testing.T) {
	for cramped, wantSwitch := range []bool{false, false, true, true} {
		log := logtest.New(1)
		log.Shards.Format = index.IPNI
		nodes := session.NewTable(log.Leader)
		for i, name := range []string{"a1", "b1", "c1"} {
			report := log.Report(name, log.Head)
			report.Cramped = i < cramped
			nodes.Record(loop.Addr(name), report)
		}
		s := NewScheduler(log.Leader, nodes, atOnce, nil)
		if command := s.reviewTombstones(control.Tombstones{Left: true, Switch: []byte{1}}); (command != nil) != wantSwitch {
			t.Errorf("with %d nodes of three short of room, tombstones stop: %t", cramped, command != nil)
		}
	}
}
