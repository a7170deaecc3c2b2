package front

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestTheEstimateIsAskedOfOneGroupHoweverThatFares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groups, width = 256, index.Slots / 256
		c := newEmptyCluster(t, index.Compact)
		for g := range groups {
			id, name := index.GroupID(g+1), fmt.Sprint("gone-", g)
			c.shards.Groups = append(c.shards.Groups, index.Group{ID: id, Nodes: []index.Node{{Name: name, Mesh: name}}})
			span := index.Span{First: index.Slot(g * width), Last: index.Slot((g+1)*width - 1)}
			c.shards.Shards = append(c.shards.Shards, index.Shard{Span: span, Owner: id})
		}
		c.built.Store(true)
		spare := new(testNode)
		spare.noLease.Store(true)
		spare.noEstimate.Store(true)
		c.start(spare, false)
		time.Sleep(time.Minute)
		var asked []any
		for to := range spare.dialed.Range {
			asked = append(asked, to)
		}
		if len(asked) != 1 {
			t.Errorf("asked %v", asked)
		}
	})
}

func (n *testNode) layout() (layout lookup.Layout) {
	if err := json.NewDecoder(n.cluster.do(http.MethodGet, n.url+lookup.LayoutPath, "", nil).Body).Decode(&layout); err != nil || layout.Check() != nil {
		n.cluster.Fatal(layout, err)
	}
	return layout
}

func TestEstimatesAndOversizedBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(100_000)
		if answers, header, _ := c.frame(c.nodes[0].post(everything).Body); answers[0].Status != lookup.TooLarge || header.Keys != 100_001 {
			t.Errorf("got %v, from an index of %d keys", answers[0].Status, header.Keys)
		}
		c.nodes[1].noLease.Store(true)
		c.nodes[1].noEstimate.Store(true)
		c.eventually("a node without an estimate has another's", func() bool { return c.nodes[1].layout().Keys == 100_001 })
		if layout := c.nodes[1].layout(); layout.Groups[1][0] != c.nodes[3].url {
			t.Errorf("layout %+v", layout)
		}
	})
}

func TestEachNodeHearsFromOneFront(t *testing.T) {
	for _, n := range []int{1, 2, 3, 7, 16} {
		var fronts []index.Node
		for i := range n {
			fronts = append(fronts, index.Node{URL: fmt.Sprint("front ", i)})
		}
		var layout lookup.Layout
		layout.Groups, layout.Shards = frontLayout(fronts, false)
		if err := layout.Check(); err != nil {
			t.Fatal(n, err)
		}
		const groups = 64
		type node struct{ group, replica int }
		pairs, slots, shard := map[[2]any]bool{}, map[string]int{}, 0
		for slot := range index.Slots {
			if slot > int(layout.Shards[shard].Last) {
				shard++
			}
			urls := layout.Groups[layout.Shards[shard].Group]
			front := urls[lookup.Preferred(index.Slot(slot), len(urls), 1)]
			pairs[[2]any{front, node{slot * groups / index.Slots, lookup.Preferred(index.Slot(slot), 3, 1)}}] = true
			slots[front]++
		}
		// A group that lies across the end of a span hears from more.
		if n != 2 && len(pairs) > 3*(groups+n) {
			t.Errorf("%d fronts and %d nodes make %d pairs", n, 3*groups, len(pairs))
		}
		for _, f := range fronts {
			if share := float64(slots[f.URL]*n) / index.Slots; share < .95 || share > 1.05 {
				t.Errorf("of %d fronts, one has %.2f of an even share", n, share)
			}
		}
	}
}

func TestAReplicaThatIsBehindGivesItsPeersEstimateOrNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(1000)
		for _, n := range c.nodes[:3] {
			n.noLease.Store(true)
		}
		if _, header, _ := c.frame(c.nodes[0].post(low).Body); header.Keys != 0 {
			t.Errorf("with its whole group behind, it said %d keys", header.Keys)
		}
		if _, header, _ := c.frame(c.nodes[0].post(high).Body); header.Keys != 1001 {
			t.Errorf("after a peer's answer, it said %d keys", header.Keys)
		}
	})
}

// A reader that starts with the cluster has no estimate, and asks for 0 bits.
func TestAPrefixIsCalledTooShortOnlyWithAnEstimateForALongerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(100_000)
		c.nodes[0].noLease.Store(true)
		if answers, header, _ := c.frame(c.nodes[0].post(everything).Body); answers[0].Status != lookup.Unavailable || header.Keys != 0 {
			t.Errorf("before any peer's answer, it said %v and %d keys", answers[0].Status, header.Keys)
		}
		c.frame(c.nodes[0].post(high).Body)
		if answers, header, _ := c.frame(c.nodes[0].post(everything).Body); answers[0].Status != lookup.TooLarge || header.Keys != 100_001 {
			t.Errorf("after one, it said %v and %d keys", answers[0].Status, header.Keys)
		}
	})
}

func TestAReplicaThatIsBehindGivesNoEstimateThatItHasOutgrown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(100)
		c.frame(c.nodes[0].post(high).Body)
		c.fill(100_000)
		c.nodes[0].noLease.Store(true)
		if answers, header, _ := c.frame(c.nodes[0].post(everything).Body); header.Keys < 100_000 {
			t.Errorf("it said %v and %d keys", answers[0].Status, header.Keys)
		}
	})
}

func TestAFrontListsTheNodesForOlderReadersWithoutNamingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		front := c.start(&testNode{fronts: []index.Node{{URL: "http://front"}}}, false)
		layout := front.layout()
		if node := c.nodes[4].url; !slices.Contains(layout.Away, lookup.URLDigest(node)) || slices.Contains(slices.Concat(layout.Groups...), node) {
			t.Errorf("got %+v", layout)
		}
	})
}

func TestEverySpanHasFrontsInEveryZone(t *testing.T) {
	var fronts []index.Node
	for i, zone := range strings.Fields("a a A a b b c c c") {
		fronts = append(fronts, index.Node{URL: fmt.Sprint(strings.ToLower(zone), i), Zone: zone})
	}
	for keepToZones, want := range map[bool]string{false: "abc", true: "aabbcc"} {
		groups, _ := frontLayout(fronts, keepToZones)
		for _, urls := range groups {
			zones := ""
			for _, url := range slices.Compact(slices.Sorted(slices.Values(urls))) {
				zones += url[:1]
			}
			if zones != want {
				t.Errorf("a span has the fronts %v", urls)
			}
		}
		if used := slices.Compact(slices.Sorted(slices.Values(slices.Concat(groups...)))); len(used) != len(fronts) {
			t.Errorf("only %v have a span", used)
		}
	}
	zone := lookup.Layout{Zones: urlsByZone(fronts)}.ZonesOf([]string{"b4", "another"})
	if len(zone) != 2 || !zone["b5"] {
		t.Errorf("a reader of b4 keeps to %v", zone)
	}
}

func TestAServerThatGaveALayoutWithoutAnEstimateAsksOtherGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(1000)
		for _, n := range c.nodes[:3] {
			n.stop()
		}
		spares := make([]*testNode, 12) // each begins with a group that it draws
		for i := range spares {
			spares[i] = new(testNode)
			spares[i].noLease.Store(true)
			spares[i].noEstimate.Store(true)
			c.start(spares[i], false).layout()
		}
		time.Sleep(time.Minute)
		for _, spare := range spares {
			if keys := spare.layout().Keys; keys != 1001 {
				t.Fatalf("a layout has %d keys", keys)
			}
		}
	})
}
