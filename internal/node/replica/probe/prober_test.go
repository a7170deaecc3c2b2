package probe

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// shards has four groups, whose nodes are named as "2b" is the second's second.
var shards = func() *index.Map {
	m := &index.Map{Version: 3}
	for i := range index.Slot(4) {
		g := index.Group{ID: index.GroupID(i + 1)}
		for _, letter := range "abc" {
			g.Nodes = append(g.Nodes, index.Node{Mesh: fmt.Sprintf("%d%c", g.ID, letter)})
		}
		m.Groups, m.Shards = append(m.Groups, g), append(m.Shards, index.Shard{Span: index.Span{First: i << 14, Last: i<<14 | 0x3fff}, Owner: g.ID})
	}
	return m
}()

// probed lets a period pass, and returns who is probed then.
func probed(env *scripted.Env, p *Prober) (to []loop.Addr) {
	env.Run(replication.RenewPeriod)
	p.Probe(7, shards)
	for _, sent := range scripted.Take[replication.ReadyProbe](env) {
		to = append(to, sent.To)
	}
	return to
}

func reply(env *scripted.Env, from loop.Addr) replication.ReadyProbe {
	return Reply(replication.ReadyProbe{Sent: env.Now()}, shards, index.GroupID(from[0]-'0'))
}

func TestOneNodeIsProbedWhileItAnswers(t *testing.T) {
	env := scripted.New(t)
	p := New(env)
	if to := probed(env, p); len(to) != width || p.ReachesNode() || p.InTouch(0) {
		t.Fatalf("it began with %v", to)
	}
	if !p.OnReply("1a", reply(env, "1a"), shards) || p.OnReply("2b", reply(env, "2b"), shards) || !p.InTouch(0) {
		t.Fatal("the first reply is not the only one that is news")
	}
	if once, again := probed(env, p), probed(env, p); !slices.Equal(once, []loop.Addr{"2b"}) || len(again) != 1+width {
		t.Fatalf("it probed %v, and after no reply %v", once, again)
	}
	if env.Run(replication.Lease); p.ReachesNode() || !p.EverReachedNode() {
		t.Fatal("a reply counts for longer than a lease, or is forgotten")
	}
}

func TestASuspectIsProbedUntilItAnswers(t *testing.T) {
	env := scripted.New(t)
	p := New(env)
	p.Groups.Suspect(3)
	p.Groups.Watch([]index.GroupID{3, 4})
	p.OnReply("4a", reply(env, "4a"), shards)
	if to := probed(env, p); !slices.Equal(to, []loop.Addr{"3a", "3b", "3c", "4a", "4b", "4c", "4a"}) || len(p.Groups.Unreached()) > 0 {
		t.Fatalf("it probed %v, and has given up %v", to, p.Groups.Unreached())
	}
	if env.Run(replication.Lease); !slices.Equal(p.Groups.Unreached(), []index.GroupID{3}) {
		t.Fatalf("after a lease, %v are unreached", p.Groups.Unreached())
	}
	if p.OnReply("3c", reply(env, "3c"), shards); len(p.Groups.Unreached()) > 0 || !slices.Equal(p.Groups.Reached(), []index.GroupID{3}) {
		t.Fatalf("after a reply, %v are unreached and %v reached", p.Groups.Unreached(), p.Groups.Reached())
	}
}

func TestKeysAreStaleUnlessTheyWereLatelyConfirmed(t *testing.T) {
	env := scripted.New(t)
	k := &New(env).Keys
	expect := func(when string, own *index.Map, stale bool) {
		t.Helper()
		if k.Stale(own) != stale {
			t.Errorf("%s, stale is %v", when, !stale)
		}
	}
	expect("at the start", shards, true)
	k.Compare(shards, 4, shards.OHTTP.IDs(), env.Now())
	expect("with a newer map of the same keys", shards, false)
	k.Compare(shards, 5, "other", env.Now())
	expect("just after a change", shards, false)
	env.Run(replication.Lease - replication.RenewPeriod)
	expect("once that is due", shards, true)
	expect("with that map", &index.Map{Version: 5}, false)
	env.Run(replication.RenewPeriod)
	expect("a lease after the last word", &index.Map{Version: 5}, true)
}

func TestCoverageNeedsAFreshReplyFromEveryGroupThatOwnsShards(t *testing.T) {
	env, grown := scripted.New(t), *shards
	grown.Groups = append(slices.Clone(shards.Groups), index.Group{ID: 5, Nodes: []index.Node{{Mesh: "5a"}}})
	c := &Coverage{Env: env, Cluster: func() replication.ClusterID { return 7 }, Shards: func() *index.Map { return &grown }}
	first := reply(env, "4b")
	for _, answering := range [][]loop.Addr{{"1a", "2b", "3c", "4a"}, {"1a", "2b", "3c"}, {"1b", "2a", "3a", "4c"}} {
		var outcomes []bool
		c.Await(func(complete bool) { outcomes = append(outcomes, complete) })
		env.Run(coverageRetry)
		c.OnReply("4b", first)
		for _, from := range answering {
			c.OnReply(from, reply(env, from))
		}
		want, atOnce := len(answering) == 4, c.Complete()
		if env.Run(replication.Lease); atOnce != want || !slices.Equal(outcomes, []bool{want}) || c.Complete() {
			t.Fatalf("with %v, it is complete at once: %v, in the end: %v, and a lease later: %v", answering, atOnce, outcomes, c.Complete())
		}
	}
}

func TestANodeAtAReusedAddressDoesNotAnswerForThatGroup(t *testing.T) {
	env := scripted.New(t)
	p := New(env)
	c := &Coverage{Env: env, Cluster: func() replication.ClusterID { return 7 }, Shards: func() *index.Map { return shards }}
	p.Groups.Suspect(4)
	c.Await(func(bool) {})
	env.Run(coverageRetry)
	for from, node := range map[loop.Addr]loop.Addr{"1a": "1a", "2a": "2a", "3a": "3a", "4a": "3b"} {
		c.OnReply(from, reply(env, node))
		p.OnReply(from, reply(env, node), shards)
	}
	if c.Complete() {
		t.Error("every group counts as reached")
	}
	if env.Run(replication.Lease); !slices.Equal(p.Groups.Unreached(), []index.GroupID{4}) {
		t.Errorf("%v are unreached", p.Groups.Unreached())
	}
}
