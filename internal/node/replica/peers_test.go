package replica

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// bound answers the newest request that a peer has heard.
func (sp *speaker) bound(prepared index.Position) {
	name := "b"
	if sp == sp.s.c {
		name = "c"
	}
	request, _ := last[replication.BoundRequest](sp)
	sp.send(replication.BoundReply{ID: request.ID, Name: name, Prepared: prepared})
	sp.s.w.Run(5 * time.Millisecond)
}

// outageStage returns once the lease has ended, and both peers have just replied.
func outageStage(t *testing.T) *stage {
	s := newStage(t)
	s.w.Run(replication.Lease)
	s.b.bound(2)
	s.c.bound(2)
	s.expectReady(true)
	s.expect(s.atOnce(stableKey), inDoubt)
	return s
}

func TestALookupWithoutALeaseWaitsForBothPeers(t *testing.T) {
	s := outageStage(t)
	lookup := s.asking(changingKey)
	s.b.bound(2)
	s.b.bound(2)
	s.expect(lookup, waiting)
	s.c.bound(2)
	s.expect(lookup, absent)
}

func TestABoundServesOnlyTheLookupsThatWaitedForIt(t *testing.T) {
	s := outageStage(t)
	early, late := s.asking(stableKey), s.asking(stableKey)
	s.b.bound(2)
	s.c.bound(2)
	s.expect(early, found)
	s.expect(late, waiting)
}

func TestWhatOnePeerHasPreparedIsRefusedAndTheRestAnswered(t *testing.T) {
	for key, want := range map[index.Key]outcome{stableKey: found, changingKey: refused} {
		s := outageStage(t)
		lookup := s.asking(key)
		s.b.bound(3)
		s.c.bound(2)
		s.expect(lookup, want)
		s.expectReady(true)
	}
}

func TestANodeBehindAPeerRefusesAtOnce(t *testing.T) {
	s := outageStage(t)
	lookup := s.asking(stableKey)
	s.b.bound(2)
	s.c.bound(4)
	s.expect(lookup, refused)
	s.expect(s.atOnce(stableKey), refused)
	s.expectReady(false)
}

func TestANodeWithASilentPeerSoonRefusesAtOnce(t *testing.T) {
	s := outageStage(t)
	lookup := s.asking(stableKey)
	s.b.bound(2)
	s.w.Run(peerSilence + tickPeriod)
	s.expect(lookup, refused)
	s.expect(s.atOnce(stableKey), refused)
	s.expectReady(false)
}

func TestALookupInDoubtStopsWaitingForACatalogThatIsAway(t *testing.T) {
	s := newStage(t)
	s.broadcast(replication.Notice{Prepared: 3, Prepare: 11})
	s.w.Run(catalogSilence / 2)
	early := s.asking(changingKey)
	s.expect(early, waiting)
	s.w.Run(catalogSilence/2 + tickPeriod)
	s.expect(early, refused)
	s.expect(s.asking(changingKey), refused)
	s.expect(s.atOnce(stableKey), found)
}

func TestANodeSpeaksForItsNameOnlyWhileItTakesPart(t *testing.T) {
	agreeing := replication.BoundRequest{Cluster: cluster, Members: []string{"a", "b", "c"}}
	restart := func(s *stage) {
		s.broadcast(replication.Notice{Published: 3, Prepared: 3})
		s.w.Run(2 * quietAfter) // the store is flushed
		s.node.Crash(false)
		s.node.Start()
		s.w.Run(moment)
	}
	for name, test := range map[string]struct {
		before  func(*stage)
		request replication.BoundRequest
		// want is what the reply says is prepared, or 0 for no reply.
		want index.Position
	}{
		"as it was":       {func(*stage) {}, agreeing, 2},
		"prepared":        {func(s *stage) { s.broadcast(replication.Notice{Prepared: 3, Prepare: 11}) }, agreeing, 3},
		"other members":   {func(*stage) {}, replication.BoundRequest{Cluster: cluster, Members: []string{"a", "b", "d"}}, 0},
		"another cluster": {func(*stage) {}, replication.BoundRequest{Cluster: cluster + 1, Members: agreeing.Members}, 0},
		"contradicted":    {func(s *stage) { s.reply(s.report(), replication.Notice{LeaseDecision: replication.Contradicted}) }, agreeing, 0},
		"restarted":       {restart, agreeing, 0},
		"restarted, and sent a broadcast": {func(s *stage) {
			restart(s)
			s.broadcast(replication.Notice{Prepared: 3, Prepare: 11})
		}, agreeing, 0},
		"restarted, and told of more than it holds": {func(s *stage) {
			restart(s)
			s.reply(s.report(), replication.Notice{Prepared: 9})
		}, agreeing, 9},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			test.before(s)
			s.b.say(test.request)
			if reply, replied := last[replication.BoundReply](s.b); reply.Prepared != test.want || replied != (test.want > 0) {
				t.Fatalf("the node replied %v, with %+v", replied, reply)
			}
		})
	}
}
