package route

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// unprobed returns a group of three targets that are never probed.
func unprobed(r *Router[int]) (group []*Target[int]) {
	for range 3 {
		t := r.NewTarget("")
		t.probeAt.Store(math.MaxInt64)
		group = append(group, t)
	}
	return group
}

func TestWhoIsAskedForSuspectReplicas(t *testing.T) {
	router, table := New(Config[int]{}), &Table[int]{Shards: []lookup.Shard{{Last: index.Slots - 1}}}
	for range 100 {
		group := unprobed(router)
		table.Groups, table.Forwarders = append(table.Groups, group), append(table.Forwarders, group...)
	}
	replicas, neighbours, rest := table.Groups[0], table.Groups[1], table.Forwarders[6:]
	suspect := func(targets []*Target[int], since time.Duration) {
		for _, target := range targets {
			target.suspected.Store(int64(router.now() + since))
		}
	}
	expect := func(what string, tried []*Target[int], within reach, among []*Target[int]) {
		t.Helper()
		if picked, _ := table.pick(0, tried, within); !slices.Contains(among, picked) {
			t.Errorf("%s: asked node %d", what, slices.Index(table.Forwarders, picked))
		}
	}
	nobody := []*Target[int]{nil}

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
	group := unprobed(New(Config[int]{}))
	table := &Table[int]{Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*Target[int]{group}}
	for _, target := range group {
		target.usual.Store(int64(2 * time.Millisecond))
	}
	slow := group[0]
	for _, c := range []struct {
		delay       time.Duration
		least, most int
	}{{2 * time.Millisecond, 64, 64}, {3 * time.Millisecond, 64, 64}, {5 * time.Millisecond, 24, 40}, {7 * time.Millisecond, 0, 0}} {
		slow.usual.Store(int64(c.delay))
		kept := 0
		for slot := range index.Slot(3 * 64) {
			if picked, _ := table.pick(slot, nil, anyNode); picked == slow {
				kept++
			}
		}
		if kept < c.least || kept > c.most {
			t.Errorf("at %v against 2 ms it kept %d of its 64 slots, want %d to %d", c.delay, kept, c.least, c.most)
		}
	}
}

func TestAPauseOfTheQuickReplicasSendsNothingToAFarOne(t *testing.T) {
	router := New(Config[int]{})
	group := unprobed(router)
	table := &Table[int]{Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*Target[int]{group}}
	far, quick := group[0], group[1:]
	far.usual.Store(int64(45 * time.Millisecond))
	expect := func(what string, tried []*Target[int], want bool) {
		t.Helper()
		for slot := range index.Slot(3 * 64) {
			if picked, _ := table.pick(slot, tried, anyNode); picked == nil || (picked == far) != want {
				t.Fatalf("%s: slot %d went to replica %d", what, slot, slices.Index(group, picked))
			}
		}
	}
	set := func(load int64, suspectedFrom time.Duration) {
		for _, target := range quick {
			target.load.Store(load)
			target.suspected.Store(int64(suspectedFrom))
		}
	}
	set(MaxBatch, 0)
	expect("lookups have piled up", nil, false)
	set(0, router.now()+time.Hour)
	expect("both have just fallen silent", nil, false)
	expect("a hedge", quick[:1], true)
	set(0, router.now()-time.Hour)
	expect("both are long gone", nil, true)
}
