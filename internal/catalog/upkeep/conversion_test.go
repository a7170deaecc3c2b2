package upkeep

import (
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestAConversionWaitsUnlessEveryNodeHasRoom(t *testing.T) {
	log, converts := logtest.New(1), false
	nodes := session.NewTable(log.Leader)
	s := NewScheduler(log.Leader, nodes, atOnce, func(_ index.Position, mayConvert bool) Answer {
		converts = mayConvert
		return Answer{Command: []byte("a sweep, if nothing else"), Small: control.SmallContexts{Converting: true, Added: 5000, AddedEach: 100}}
	})
	s.NoteWorker()
	tick := func(edit func(*replication.Report)) {
		log.Clock += session.SilentAfter + Gap
		for _, name := range []string{"a1", "b1", "c1"} {
			report := log.Report(name, log.Head)
			if report.Spare = 1000; name == "c1" {
				edit(&report)
			}
			nodes.Record(loop.Addr(name), report)
		}
		if s.Tick(); log.CommitAll() != 1 {
			t.Fatal("other upkeep waits too")
		}
		log.Publish()
	}
	for range 3 {
		tick(func(*replication.Report) {})
	}
	for _, test := range []struct {
		edit    func(*replication.Report)
		waiting string
	}{
		{func(r *replication.Report) { r.Spare = 0 }, "c1 is short of room"},
		{func(r *replication.Report) { r.Overrides = 9 }, ""},
		{func(r *replication.Report) { r.Overrides = 10 }, "c1 is short of room"},
		{func(r *replication.Report) { r.Overrides, r.Spare = 1000, 5001 }, ""},
		{func(r *replication.Report) { r.Durable = replication.Mark{} }, "c1 is behind"},
		{func(r *replication.Report) { r.LeaseRequest = replication.RequestRelease }, "c1 is down"},
	} {
		tick(test.edit)
		if got := s.Conversion().Waiting; converts != (test.waiting == "") || !strings.Contains(got, test.waiting) {
			t.Errorf("want %q, but it converts: %v, and status says %q", test.waiting, converts, got)
		}
	}
}
