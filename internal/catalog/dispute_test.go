package catalog

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestANodeThatIsFurtherStopsAllUntilItIsEmptied(t *testing.T) {
	s := newStage(t)
	s.nodes[0].report.Durable.Position += 1000
	s.expectDecision(s.nodes[1], replication.Disputed)
	s.nodes[0].Crash(false)
	published := s.commit()
	s.notWithin(3*lease.Wait, "the step is published", published)
	s.expectDecision(s.nodes[1], replication.Disputed)
	s.startNode("a")
	s.within(2*soon, "the step is published", published)
	s.expectDecision(s.nodes[1], replication.Granted)
}

func TestANodeOfAnotherClusterOrOfNoGroupStopsNobody(t *testing.T) {
	s := newStage(t)
	s.nodes[0].report.Cluster = 2
	s.startNode("d").report.Durable.Position = 1000
	s.within(2*lease.Wait, "the step is published", s.commit())
	s.expectDecision(s.nodes[1], replication.Granted)
}

func TestALaterLeaderKnowsOfADisputerThatHasStopped(t *testing.T) {
	s := newStage(t)
	s.nodes[0].report.Durable.Position += 1000
	s.w.Run(2 * soon)
	s.nodes[0].Crash(false)
	s.w.Run(panel.RestoreWait + soon)
	s.replaceLeader()
	s.w.Run(rollback.ReportWait)
	s.expectDecision(s.nodes[1], replication.Disputed)
	s.startNode("a")
	s.w.Run(soon)
	s.expectDecision(s.nodes[1], replication.Granted)
	s.nodes[3].Crash(false)
	for _, m := range s.members {
		m.Start()
	}
	s.w.Run(lease.Wait)
	s.replaceLeader()
	s.w.Run(rollback.ReportWait)
	s.expectDecision(s.nodes[1], replication.Granted)
}
