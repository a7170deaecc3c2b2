package client

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestWhoIsAskedForSuspectReplicas(t *testing.T) {
	r := &routes{shards: []lookup.Shard{{Last: index.Slots - 1}}}
	for range 100 {
		var group []*link
		for range 3 {
			group = append(group, &link{probed: time.Now().Add(time.Hour)}) // which keeps it from being probed
		}
		r.groups, r.nodes = append(r.groups, group), append(r.nodes, group...)
	}
	replicas, neighbours, rest := r.groups[0], r.groups[1], r.nodes[6:]
	suspect := func(links []*link, since time.Duration) {
		for _, l := range links {
			l.suspected.Store(new(time.Now().Add(since)))
		}
	}
	expect := func(what string, tried []*link, within reach, among []*link) {
		t.Helper()
		if l := r.pick(0, tried, within); !slices.Contains(among, l) {
			t.Errorf("%s: asked node %d", what, slices.Index(r.nodes, l))
		}
	}
	nobody := []*link{nil}

	suspect(replicas, time.Hour)
	expect("the replicas are only slow", nil, anyNode, replicas)
	expect("a free hedge", replicas[:1], soundNode, neighbours)
	suspect(replicas, -time.Hour)
	expect("the replicas are long gone", nil, anyNode, neighbours)
	suspect(neighbours, -time.Hour)
	expect("a free hedge without neighbours", replicas[:1], soundNode, nobody)
	expect("the replicas have refused", replicas, anyReplica, nobody)
	expect("the replicas are out of reach", replicas, anyNode, rest)
}

func TestASlowReplicaLosesSlotsByDegrees(t *testing.T) {
	r := &routes{shards: []lookup.Shard{{Last: index.Slots - 1}}, groups: make([][]*link, 1)}
	for range 3 {
		l := &link{probed: time.Now().Add(time.Hour)}
		l.usual.Store(int64(2 * time.Millisecond))
		r.groups[0] = append(r.groups[0], l)
	}
	slow := r.groups[0][0]
	for _, c := range []struct {
		delay       time.Duration
		least, most int
	}{{2 * time.Millisecond, 64, 64}, {3 * time.Millisecond, 64, 64}, {5 * time.Millisecond, 24, 40}, {7 * time.Millisecond, 0, 0}} {
		slow.usual.Store(int64(c.delay))
		kept := 0
		for slot := range index.Slot(3 * 64) {
			if r.pick(slot, nil, anyNode) == slow {
				kept++
			}
		}
		if kept < c.least || kept > c.most {
			t.Errorf("at %v against 2 ms it kept %d of its 64 slots, want %d to %d", c.delay, kept, c.least, c.most)
		}
	}
}
