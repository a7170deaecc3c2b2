package replica

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestALeaseCountsFromWhenItWasAskedFor(t *testing.T) {
	s := newStage(t)
	s.w.Run(time.Second)
	asked := s.report()
	s.w.Run(replication.Lease - time.Second)
	s.grant(asked, 2)
	s.expect(s.atOnce(stableKey), found)
	s.w.Run(time.Second)
	s.expect(s.atOnce(stableKey), refused)
	s.expectReady(false)
}

func TestAGrantToAnEarlierIncarnationIsVoid(t *testing.T) {
	for name, end := range map[string]func(*stage){
		"handed back": func(s *stage) { s.reply(s.report(), replication.Notice{LeaseDecision: replication.Lagging}) },
		"resigned":    func(s *stage) { s.replica().Resign() },
		"restarted":   func(s *stage) { s.node.Crash(false); s.node.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			asked := s.report()
			end(s)
			s.grant(asked, 2)
			s.expect(s.atOnce(stableKey), refused)
		})
	}
}

// Only a clock that has stood still lets that happen.
func TestALeaseEndsAtTheFirstWordOfAPublicationThatPassedItOver(t *testing.T) {
	s := newStage(t)
	asked := s.report()
	s.expect(s.atOnce(stableKey), found)
	s.broadcast(replication.Notice{Published: 9, Prepared: 9, Target: 9})
	s.expect(s.atOnce(stableKey), refused)
	s.grant(asked, 2) // It was on its way during the pause.
	s.expect(s.atOnce(stableKey), refused)
}

func TestAChangeIsInDoubtFromItsPrepareUntilItIsStored(t *testing.T) {
	s := newStage(t)
	s.expect(s.atOnce(changingKey), absent)
	s.broadcast(replication.Notice{Prepared: 3, Prepare: 11})
	if report := s.report(); report.Prepare != 11 || report.Durable.Position != 3 {
		t.Fatalf("the node reports %+v", report)
	}
	s.expect(s.atOnce(changingKey), inDoubt)
	s.expect(s.atOnce(stableKey), found)
	s.broadcast(replication.Notice{Published: 3, Prepared: 3})
	s.expect(s.atOnce(changingKey), found)
}

func TestAllThatIsOnDiskIsInDoubtOnceTheGraceIsOver(t *testing.T) {
	s := newStage(t)
	s.w.Run(replication.Lease)
	asked := s.report()
	s.reply(asked, replication.Notice{LeaseDecision: replication.Granted, ShortGrace: true, Published: 2, Prepared: 2})
	s.expect(s.atOnce(changingKey), absent)
	s.w.Run(replication.ShortGrace)
	s.expect(s.atOnce(changingKey), inDoubt)
	s.expect(s.asking(changingKey), waiting)
	s.expect(s.atOnce(stableKey), found)
	s.grant(s.report(), 2)
	s.expect(s.atOnce(changingKey), absent)
}

func TestOnlyAReplyToALaterReportWithdrawsAPrepare(t *testing.T) {
	s := newStage(t)
	before := s.report()
	s.broadcast(replication.Notice{Prepared: 3, Prepare: 11})
	s.grant(before, 2)
	s.expect(s.atOnce(changingKey), inDoubt)
	s.broadcast(replication.Notice{Prepared: 2}) // makes the node ask
	s.expect(s.atOnce(changingKey), inDoubt)
	s.grant(s.report(), 2)
	s.expect(s.atOnce(changingKey), absent)
}

func TestAGrantBringsTheDoubtOfWhatIsAlreadyProposed(t *testing.T) {
	s := newStage(t)
	s.grant(s.report(), 3)
	s.expect(s.atOnce(changingKey), inDoubt)
}

func TestANewMapPutsInDoubtOnlyTheGroupsThatItChanges(t *testing.T) {
	elsewhere := mapOf(2, "a", "b", "c")
	elsewhere.Groups = append(elsewhere.Groups, index.Group{ID: 2, Nodes: []index.Node{{Name: "d"}}})
	for next, want := range map[*index.Map]outcome{elsewhere: found, mapOf(2, "a", "b", "d"): inDoubt} {
		s := newStage(t)
		s.log = append(s.log, index.Change{Position: 4, Map: next})
		s.broadcast(replication.Notice{Target: 4, Prepared: 4, Prepare: 11})
		s.expect(s.atOnce(stableKey), want)
	}
}

func TestAReadIndexServesOnlyTheLookupsThatWaitedForIt(t *testing.T) {
	s := newStage(t)
	s.broadcast(replication.Notice{Prepared: 3, Prepare: 11})
	answer := func(published index.Position) {
		request, _ := last[replication.ReadIndexRequest](s.leader)
		s.leader.say(replication.ReadIndexReply{ID: request.ID, Cluster: cluster, Published: published})
	}
	early, late := s.asking(changingKey), s.asking(changingKey)
	answer(2)
	s.expect(early, absent)
	s.expect(late, waiting)
	answer(3)
	s.expect(late, found)
}

func TestALookupThatWaitsOnlyForTheStoreAsksNobody(t *testing.T) {
	s := newStage(t)
	s.node.Slowness = time.Second
	s.broadcast(replication.Notice{Published: 3, Prepared: 3, Prepare: 11})
	s.expect(s.atOnce(changingKey), inDoubt)
	lookup := s.asking(changingKey)
	s.w.Run(time.Second)
	s.expect(lookup, found)
}

func TestANodeThatIsBeingEnrolledAnswersByAsking(t *testing.T) {
	s := newStage(t)
	s.w.Run(replication.Lease)
	s.reply(s.report(), replication.Notice{LeaseDecision: replication.Enrolling, Prepared: 2})
	s.expect(s.atOnce(stableKey), inDoubt)
	s.expectReady(true)
	lookup := s.asking(stableKey)
	request, _ := last[replication.ReadIndexRequest](s.leader)
	s.leader.say(replication.ReadIndexReply{ID: request.ID, Cluster: cluster, Published: 2})
	s.expect(lookup, found)
}
