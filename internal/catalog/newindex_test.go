package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const otherIndex = 99

// startStranger starts a node that has another index's data.
func (s *stage) startStranger() *fakeNode {
	n := s.startNode("stranger")
	n.report.Cluster, n.report.Durable.Position, n.stuck = otherIndex, 50, true
	return n
}

func TestANewIndexWaitsForAWorkerAndForNoOtherIndexsData(t *testing.T) {
	s := newStageOf(t)
	_, l := s.leader()
	l.cfg.AwaitWorker = true
	for _, name := range []string{"a", "b", "c"} {
		s.startNode(name)
	}
	waits := func(why string) {
		t.Helper()
		s.notWithin(5*time.Second, "groups have formed", func() bool { return l.state.Shards != nil })
		if !strings.Contains(l.stalled(), why) {
			t.Fatalf("status says %q, want %q", l.stalled(), why)
		}
	}
	waits("its first worker")

	worker := control.Joining{Worker: control.Worker{Name: "w"}, Origins: []uint64{otherIndex}}
	loop.Every(l.env, tickPeriod, func() { l.workers.Join(worker, 0) })
	waits(`worker "w" has another index's data`)

	stranger := s.startStranger()
	s.w.Run(soon)
	worker.Origins = nil
	waits(`node "stranger" has another index's data`)

	stranger.Crash(false)
	s.w.Run(10 * time.Second)
	s.expectDecision(s.nodes[0], replication.Granted)
}

func TestAnotherIndexsNodeStopsOnlyAnIndexThatHasHadNoChange(t *testing.T) {
	for want, changed := range map[replication.LeaseDecision]bool{replication.Disputed: false, replication.Granted: true} {
		s := newStage(t)
		if changed {
			s.within(time.Second, "the step is published", s.commit())
		}
		s.startStranger()
		s.w.Run(time.Second)
		s.expectDecision(s.nodes[0], want)
	}
}

func TestANewIndexTakesNoChangeWhileItIsStopped(t *testing.T) {
	s := newStage(t)
	stranger := s.startStranger()
	s.w.Run(time.Second)
	for _, role := range []auth.Role{auth.Ingest, auth.Admin} {
		client := s.startClient(loop.Addr(role), role, s.members...)
		client.Commit(control.Step{}, func(control.Receipt, error) {})
	}
	s.w.Run(time.Second)
	stranger.Crash(false)
	s.replaceLeader()
	_, l := s.leader()
	l.cfg.AwaitWorker = true
	s.startClient("early", auth.Ingest, s.members...).Commit(control.Step{}, func(control.Receipt, error) {})
	s.w.Run(2 * time.Second)
	s.startStranger()
	s.w.Run(5 * time.Second)
	s.expectDecision(s.nodes[0], replication.Disputed)
}
