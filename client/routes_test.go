package client

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/wire"
)

func TestWhoIsAskedForSuspectReplicas(t *testing.T) {
	r := &routes{shards: []wire.Shard{{Last: index.Slots - 1}}}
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
