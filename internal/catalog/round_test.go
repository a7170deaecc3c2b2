package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func anyInDoubt(nodes []*fakeNode) func() bool {
	return func() bool { return slices.ContainsFunc(nodes, (*fakeNode).inDoubt) }
}

func TestARoundIsPreparedBeforeItIsPublished(t *testing.T) {
	s := newStage(t)
	published := s.commit()
	for _, n := range s.nodes {
		s.within(soon, "a node is in doubt", n.inDoubt)
	}
	if published() {
		t.Fatal("the step was published first")
	}
	s.within(soon, "the step is published", published)
}

func TestNobodyIsInDoubtWhileARoundWaitsForADisk(t *testing.T) {
	s := newStage(t)
	s.nodes[0].stuck = true
	published := s.commit()
	s.notWithin(time.Second, "a node is in doubt", anyInDoubt(s.nodes))
	s.nodes[0].stuck = false
	s.within(soon, "the step is published", published)
}

func TestAPrepareThatANodeDoesNotAnswerIsWithdrawn(t *testing.T) {
	s := newStage(t)
	others := anyInDoubt(s.nodes[1:])
	s.nodes[0].unprepared = true
	published := s.commit()
	s.within(soon, "the others are in doubt", others)
	s.within(soon, "their doubt has ended", func() bool { return !others() })
	s.notWithin(time.Second, "they are in doubt again, or the step is published", func() bool { return others() || published() })
	s.nodes[0].unprepared = false
	s.within(soon, "the step is published", published)
}

// withSpares adds nodes that have leases and that no group needs.
func (s *stage) withSpares(count int) (spares []*fakeNode) {
	for i := range count {
		spares = append(spares, s.startNode(fmt.Sprint("spare", i, "-")))
	}
	s.w.Run(2 * soon)
	return spares
}

func TestANodeThatDiesWhileARoundWaitsCostsItsGraceAndNoDoubt(t *testing.T) {
	s := newStage(t)
	spares := s.withSpares(2)
	spares[0].Crash(false)
	published := s.commit()
	s.w.Run(lease.Wait + soon/2 - replication.ShortGrace/2)
	_, l := s.leader()
	second := l.nodes.Latest(spares[1].report.Node.Name)
	spares[1].Crash(false)
	_, graceUntil := l.leases.Expiry(second)
	s.notWithin(graceUntil-l.env.Now()-time.Millisecond, "a node is in doubt", anyInDoubt(s.nodes[:3]))
	s.within(lease.ShortGraceWait+soon, "the step is published", published)
	if !l.leases.Leased(second) {
		t.Fatal("the round waited for the second lease")
	}
}

// Such a node doubts the changes that it has, which are not those of the round.
func TestANodeWithAnotherLogIsWaitedForUntilItsLeaseEnds(t *testing.T) {
	s := newStage(t)
	spares := s.withSpares(2)
	spares[0].Crash(false)
	published := s.commit()
	s.w.Run(lease.Wait - 2*soon)
	_, l := s.leader()
	second := l.nodes.Latest(spares[1].report.Node.Name)
	spares[1].report.Cluster++
	spares[1].send(replication.RequestNothing)
	spares[1].Crash(false)
	leasedUntil, _ := l.leases.Expiry(second)
	s.notWithin(leasedUntil-l.env.Now()-time.Millisecond, "the step is published", published)
	s.within(2*soon, "the step is published", published)
}

func TestARoundEndsHoweverOftenNodesDie(t *testing.T) {
	s := newStage(t)
	const period = 50 * time.Millisecond
	for i, n := range s.withSpares(int(4 * lease.Wait / period)) {
		s.w.After(time.Duration(i)*period, func() { n.Crash(false) })
	}
	s.within(3*lease.Wait, "the step is published", s.commit())
}

func TestASlowNodeIsAskedToPrepareFirst(t *testing.T) {
	s := newStage(t)
	const delay = 45 * time.Millisecond
	s.w.Delay([]*world.Process{s.nodes[0].Process}, s.members, delay)
	s.within(2*soon, "the step that shows it to be slow is published", s.commit())
	s.w.Run(soon)
	published := s.commit()
	s.within(soon, "the others are in doubt", anyInDoubt(s.nodes[1:]))
	s.within(delay/2, "the step is published", published)
}

func TestAGroupWithoutAMajorityIsLoggedBeforeARoundGoesOn(t *testing.T) {
	for name, harm := range map[string]func(*fakeNode){
		"down":       func(n *fakeNode) { n.Crash(false) },
		"incomplete": func(n *fakeNode) { n.report.HoldsOwned = false },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageOf(t, "a", "b", "c", "d", "e", "f")
			_, l := s.leader()
			group := slices.DeleteFunc(slices.Clone(s.nodes), func(n *fakeNode) bool { return l.state.Shards.GroupOf(n.report.Node.Name) != 1 })
			harm(group[0])
			harm(group[1])
			before := l.state.Published
			s.within(2*lease.Wait, "the step is published", s.commit())
			if l.state.Replicated() != before || l.state.Acknowledged() != l.state.Published {
				t.Fatalf("%d is published after %d, and the log has %+v", l.state.Published, before, l.state.Degraded)
			}
			before = l.state.Published
			harm(group[2])
			s.commit()
			s.notWithin(3*lease.Wait, "a step is acknowledged without any node", func() bool { return l.state.Acknowledged() > before })
			if !strings.Contains(l.stalled(), "group 1") {
				t.Fatalf("the leader says %q", l.stalled())
			}
		})
	}
}

// remap commits a map, and returns its position.
func (s *stage) remap(next func(*index.Map) *index.Map) index.Position {
	_, l := s.leader()
	l.planner.Propose(next(l.state.Shards), "the test says so")
	s.w.Run(soon)
	return l.state.MapAt
}

func TestEmptyNodesCountOnlyInTheRoundThatGivesThemAPlace(t *testing.T) {
	s := newStage(t)
	s.nodes[0].Crash(false)
	s.w.Run(2 * lease.Wait) // Two that fall silent at once are a quorum of the panel.
	s.nodes[1].Crash(false)
	s.startNode("d").report.HoldsOwned = false
	s.w.Run(lease.Wait)
	at := s.remap(func(m *index.Map) *index.Map { return placement.Replace(m, map[string]index.Node{"a": {Name: "d"}}) })
	if _, l := s.leader(); l.state.Published < at {
		t.Fatalf("the map is not published: %s", l.stalled())
	}
	s.within(lease.Wait, "a later step is published", s.commit())
	_, l := s.leader()
	s.notWithin(lease.Wait, "the group has a majority", func() bool { return l.state.Replicated() > at })
}

func TestAGroupMustLearnThatItHasLostItsSlots(t *testing.T) {
	s := newStage(t)
	old, successor := s.nodes, index.Group{ID: 2}
	for _, name := range []string{"d", "e", "f"} {
		successor.Nodes = append(successor.Nodes, s.startNode(name).report.Node)
	}
	thaw := old[0].Freeze()
	s.w.Run(2 * lease.Wait) // Two that fall silent at once are a quorum of the panel.
	old[1].Freeze()
	s.remap(func(m *index.Map) *index.Map {
		return &index.Map{Version: m.Version + 1, Format: m.Format, Groups: []index.Group{successor}, Shards: []index.Shard{{Span: index.Everything, Owner: 2}}}
	})
	s.replaceLeader() // which finds the published map in its table
	published := s.commit()
	s.notWithin(3*lease.Wait, "the step is published", published)
	thaw()
	s.within(2*soon, "the step is published", published)
}

func TestDoubtDoesNotPileUpWhileAPublicationCannotCommit(t *testing.T) {
	s := newStage(t)
	_, l := s.leader()
	s.nodes[0].stuck = true
	s.commit()
	s.w.Run(soon)
	first, published := s.nodes[1].notice.Target, s.commit()
	s.w.Run(soon)
	s.fillDisks(true)
	s.nodes[0].stuck = false
	s.within(soon, "the first publication is proposed", func() bool { return l.rounds.Proposed() == first })
	s.notWithin(2*soon, "a node doubts the second step", func() bool { return s.nodes[1].notice.Prepared > first })
	s.fillDisks(false)
	s.within(5*time.Second, "the second step is published", published)
}

func TestALeaderWithSpaceSaysThatTheOthersDoNotWrite(t *testing.T) {
	s := newStage(t)
	member, l := s.leader()
	stalled := func() bool { return l.stalled() != "" }
	s.fillDisks(true)
	member.Disk.Full = false
	s.notWithin(2*publish.StallAfter, "an idle log counts as stalled", stalled)
	s.commit()
	s.within(publish.StallAfter+soon, "the leader says why nothing is acknowledged", stalled)
	s.fillDisks(false)
	s.within(time.Second, "the stall is over", func() bool { return !stalled() })
}

func TestAFullGroupIsNamed(t *testing.T) {
	s := newStage(t)
	_, l := s.leader()
	s.nodes[0].report.Full, s.nodes[1].report.Full = true, true
	s.within(soon, "status names the group", func() bool { return strings.Contains(l.stalled(), "group 1 are full") })
}
