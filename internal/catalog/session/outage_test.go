package session

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A node gets a new incarnation each time that it tries to open its data again.
func TestAFailureToWriteIsCountedAcrossIncarnations(t *testing.T) {
	log := logtest.New(1)
	nodes := NewTable(log.Leader)
	for i, want := range []time.Duration{0, time.Minute, 2 * time.Minute, 0} {
		log.Clock += time.Minute
		report := log.Report("a1", 0)
		report.Incarnation, report.WritesFail = replication.Incarnation(i+1), i < 3
		nodes.Record("a1", report)
		if got := nodes.Outage("a1").Round(time.Second); got != want {
			t.Errorf("after report %d the outage is %v, want %v", i, got, want)
		}
	}
}
