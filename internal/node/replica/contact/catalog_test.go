package contact

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var members = []loop.Addr{"m1", "m2", "m3"}

func ledByM2(t *testing.T) (*scripted.Env, *Catalog) {
	env := scripted.New(t)
	c := New(env, members[:1], scripted.Log)
	c.OnNotice("m2", replication.Notice{Cluster: 7, Members: members, Authoritative: true, Published: 4, Target: 5, TargetDigest: 55})
	return env, c
}

func receivers(env *scripted.Env, c *Catalog) int {
	c.SendToLeader(replication.ReadIndexRequest{})
	return len(scripted.Take[replication.ReadIndexRequest](env))
}

func TestALeaderThatLeavesAReportUnansweredIsGivenUp(t *testing.T) {
	env, c := ledByM2(t)
	if env.Run(replication.RenewPeriod); !c.ReportDue() || receivers(env, c) != 1 {
		t.Fatal("the first report is not due, or does not go to the leader alone")
	}
	if c.AwaitNotice(); c.ReportDue() {
		t.Fatal("another is due at once")
	}
	if env.Run(replication.RenewPeriod); !c.ReportDue() || receivers(env, c) != len(members) {
		t.Fatal("the second does not go to every member")
	}
	if c.AwaitNotice(); c.UntilReport() != searchPeriod {
		t.Fatalf("the third is due in %v", c.UntilReport())
	}
}

func TestOnlyTheLeadersOwnRedirectEndsItsLead(t *testing.T) {
	env, c := ledByM2(t)
	asked := 0
	c.OnRedirect("m1", replication.Redirect{Leader: "m3"}, func() { asked++ })
	if asked != 0 || !c.HasLeader() {
		t.Fatal("a follower's word ended it")
	}
	c.OnRedirect("m2", replication.Redirect{Leader: "new"}, func() { asked++ })
	if asked != 1 || receivers(env, c) != len(members)+1 {
		t.Fatalf("the node asked again %d times, and knows %d members", asked, c.Size())
	}
}

func TestPositionsNeverFallAndAnotherLogMovesNone(t *testing.T) {
	_, c := ledByM2(t)
	c.OnNotice("m1", replication.Notice{Cluster: 7, Published: 2, Target: 3, TargetDigest: 33})
	for _, other := range []replication.Notice{{Cluster: 8}, {Cluster: 7, LeaseDecision: replication.Contradicted}} {
		other.Published, other.Target = 9, 9
		if c.OnNotice("m1", other) || !c.Contradicted() || c.OnReadIndex(replication.ReadIndexReply{Cluster: 7, Published: 9}) {
			t.Errorf("it believes %+v, or a read index after that", other)
		}
	}
	if target, digest := c.Target(); c.Published() != 4 || target != 5 || digest != 55 {
		t.Errorf("published is %d, and the target %d with digest %d", c.Published(), target, digest)
	}
}

func TestOnlyAnAuthoritativeReplyKeepsTheCatalogFromBeingAway(t *testing.T) {
	env, c := ledByM2(t)
	env.Run(Silence - 1)
	if c.OnNotice("m2", replication.Notice{Cluster: 7}); c.Away() {
		t.Fatal("it is away too soon")
	}
	if env.Run(1); !c.Away() {
		t.Fatal("it is not away")
	}
}

func TestARequestForAWorkerIsRelayedOnlyOnce(t *testing.T) {
	env, c := ledByM2(t)
	w := NewWorkers(c, func() *index.Map { return &index.Map{Groups: []index.Group{{Nodes: []index.Node{{Mesh: "node"}}}}} })
	w.Relay("front", replication.ReadIndexRequest{ID: 1})
	env.Run(2 * workerUpLasts)
	requests := scripted.Take[replication.ReadIndexRequest](env)
	for _, request := range requests {
		if request.To != "m2" {
			t.Fatalf("it went on to %s", request.To)
		}
	}
	w.OnReply(replication.ReadIndexReply{ID: requests[0].Message.ID, Cluster: 7, WorkerUp: true})
	if replies := scripted.Take[replication.ReadIndexReply](env); len(replies) != 1 || replies[0].To != "front" || replies[0].Message.ID != 1 {
		t.Fatalf("the replies are %+v", replies)
	}
	if w.Up() {
		t.Fatal("a late reply counts from its arrival")
	}
}

func TestANodeFindsTheNearMemberAndKeepsIt(t *testing.T) {
	env, c := ledByM2(t)
	for i := range 10 * slowFetches {
		c.SendToFeeder(replication.Fetch{})
		near := scripted.Take[replication.Fetch](env)[0].To == "m3"
		if !near && i >= 2*slowFetches {
			t.Fatalf("fetch %d went to a distant member", i)
		}
		if near && i%3 == 0 { // The others are large.
			c.NoteFetch(nearFetch, 0)
		} else {
			c.NoteFetch(2*nearFetch, bulkFeed-1)
		}
	}
}

func TestInABulkLoadNodesLeaveTheLeaderForTheOtherMembers(t *testing.T) {
	env, c := ledByM2(t)
	fed := map[loop.Addr]int{}
	for range 40 {
		env.Run(leavePeriod)
		c.UseFeeder("m2")
		for range 2 * slowFetches {
			c.NoteFetch(2*nearFetch, bulkFeed)
			c.SendToFeeder(replication.Fetch{})
			fed[scripted.Take[replication.Fetch](env)[0].To]++
		}
	}
	if fed["m2"] > 0 || min(fed["m1"], fed["m3"]) < 20*slowFetches {
		t.Errorf("the fetches went to %v", fed)
	}
}

// Each try of another member costs such a node a timeout.
func TestANodeThatOnlyTheLeaderCanFeedSeldomTriesTheOthers(t *testing.T) {
	env, c := ledByM2(t)
	tries := 0
	for range 60 {
		c.UseFeeder("m2")
		c.NoteFetch(2*nearFetch, bulkFeed)
		if c.SendToFeeder(replication.Fetch{}); scripted.Take[replication.Fetch](env)[0].To != "m2" {
			tries++
		}
		env.Run(time.Second)
	}
	if tries != 2 {
		t.Errorf("it left the leader %d times in a minute", tries)
	}
}

func TestANodeTriesAnotherMemberAfterASlowFeed(t *testing.T) {
	_, c := ledByM2(t)
	c.UseFeeder("m1")
	if c.NoteFetch(slowFeed, bulkFeed); c.Feeder() == "m1" {
		t.Error("it stays")
	}
}
