package status

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// threeZones has a member, a worker, a front and a node of each of two groups in each zone, and a spare. Nodes are named like "a1".
func threeZones() control.Status {
	s := control.Status{Leader: "a:1", Map: &index.Map{
		Groups: []index.Group{{ID: 1}, {ID: 2}},
		Shards: []index.Shard{{Span: index.Span{Last: 9}, Owner: 1}, {Span: index.Span{First: 10, Last: index.Slots - 1}, Owner: 2}},
	}}
	for _, zone := range []string{"a", "b", "c"} {
		s.Members = append(s.Members, control.MemberStatus{Addr: loop.Addr(zone + ":1"), Name: "m" + zone, Zone: zone, Up: true})
		s.Workers = append(s.Workers, control.Worker{Name: "w" + zone, Zone: zone})
		s.Fronts = append(s.Fronts, control.FrontStatus{Node: index.Node{Name: "f" + zone, Zone: zone}, State: "serving"})
		for i := range s.Map.Groups {
			g, node := &s.Map.Groups[i], index.Node{Name: fmt.Sprint(zone, i+1), Zone: zone}
			g.Nodes = append(g.Nodes, node)
			s.Nodes = append(s.Nodes, control.NodeStatus{Node: node, Group: g.ID, Up: true, Leased: true, Complete: true})
		}
	}
	s.Nodes = append(s.Nodes, control.NodeStatus{Node: index.Node{Name: "spare", Zone: "a"}, Up: true})
	return s
}

func TestTheGateSaysYesOnlyIfEnoughIsKnownToRemain(t *testing.T) {
	type cluster = *control.Status
	const b1 = 2
	archived := func(access ...control.ArchiveAccess) func(cluster) {
		return func(s cluster) {
			s.Archive = control.ArchiveStatus{State: control.ArchiveAttached, TableCopied: time.Unix(1, 0)}
			for i, a := range access {
				s.Members[i].Access = a
			}
		}
	}
	works, pending, fails := control.ArchiveAccess{}, control.ArchiveAccess{Pending: true}, control.ArchiveAccess{Failure: "not mounted"}
	// upgrading leaves one worker, and perhaps some nodes, on the earlier release.
	upgrading := func(worker string, nodes ...string) func(cluster) {
		return func(s cluster) {
			s.Upgrade = &control.UpgradeStatus{Target: 7, Awaited: []control.ProcessVersion{{Process: control.Process{Role: control.WorkerRole, Name: worker}, Version: 6}}}
			for _, name := range nodes {
				s.Upgrade.Awaited = append(s.Upgrade.Awaited, control.ProcessVersion{Process: control.Process{Role: control.NodeRole, Name: name}, Version: 6})
			}
		}
	}
	for _, test := range []struct {
		names, zones string
		change       func(cluster)
		// want matches the obstacles. It is empty for a yes.
		want string
	}{
		{names: "a1 b2 ma wa wb fa fb spare"},
		{zones: "A"},
		{zones: "a b", want: "catalog.*group 1.*group 2"},
		{zones: "a", names: "b:1", want: "^the catalog would have 1 working and needs 2"},
		{names: "a1 b1", want: "group 1"},
		{names: "wa wb wc", want: "workers"},
		{names: "fa fb fc", want: "fronts"},
		{names: "a9", want: `name "a9"`},
		{zones: "d", want: `zone "d"`},
		{names: "spare", change: func(s cluster) { s.Leader = "" }, want: "unknown"},
		{names: "spare", change: func(s cluster) { s.Clashes = []string{"twice"} }, want: "twice"},
		{names: "a2", change: func(s cluster) { s.Nodes[b1].Up = false }},
		{names: "b1", change: func(s cluster) { s.Nodes[b1].Up = false }},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].Up = false }, want: "b1: it is down"},
		{names: "a1", change: func(s cluster) { s.Nodes[0].Up, s.Nodes[b1].Up = false, false }, want: "group 1"},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].Complete = false }, want: "catching up"},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].Leased = false }, want: "catching up"},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].Leased, s.Closed = false, true }},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].Vitals.Warming = true }, want: "cache"},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].CannotWrite = true }, want: "cannot write"},
		{names: "a1", change: func(s cluster) { s.Nodes[b1].Trouble = "it is stopping" }, want: "b1: it is stopping"},
		{names: "spare", change: func(s cluster) { s.Nodes[6].Leaving, s.Nodes[0].Complete, s.Nodes[b1].Up = 1, false, false }, want: "group 1"},
		{names: "ma", change: func(s cluster) { s.Members[1].Trouble = "this member is catching up" }, want: "b:1: this member"},
		{zones: "a", change: func(s cluster) { s.Members[1].Zone = "" }, want: "b:1 has no --zone"},
		{names: "wa wb", change: func(s cluster) { s.WorkersStopping = []string{"wc"} }, want: "wc: it is stopping"},
		{names: "fa fb", change: func(s cluster) { s.Fronts[2].State = "stopping" }, want: "fc: it is stopping"},
		{names: "ma", change: archived(works, works, fails)},
		{names: "ma", change: archived(works, fails, fails), want: "write to the archive.*b:1: not mounted"},
		{names: "ma", change: archived(pending, pending, fails), want: "b:1: it has had no answer"},
		{names: "ma", change: archived(fails, fails, fails)},
		{names: "mb", change: archived(works, fails, fails)},
		{names: "ma", change: func(s cluster) { s.Archive.State = control.ArchiveAttached }, want: "first copy"},
		{names: "mb", change: func(s cluster) { s.Archive.State = control.ArchiveAttached }},
		{names: "wa", change: upgrading("wa", "b1"), want: `earlier release.*node "b1"`},
		{names: "wb", change: upgrading("wa", "b1")},
		{names: "wa", change: upgrading("wa")},
		{zones: "a", change: upgrading("wa", "a1")},
		{names: "wa wb", change: func(s cluster) { s.Rules, s.Unfetched = version.Sixth, map[string]int{"wc": 1} }, want: "wc: it has a problem"},
		{names: "spare", change: func(s cluster) { s.Nodes[6].Backs, s.Nodes[0].Up, s.Nodes[b1].Up = []index.GroupID{1}, false, false }, want: "group 1"},
		{names: "x", change: func(s cluster) {
			s.Exporters = []control.ExporterStatus{{Node: index.Node{Name: "x"}, Up: true, BaseBytes: 1}, {Node: index.Node{Name: "y"}, Up: true}}
		}, want: "y: it is behind"},
	} {
		s := threeZones()
		if test.change != nil {
			test.change(&s)
		}
		v := Stop{strings.Fields(test.names), strings.Fields(test.zones)}.Judge(s)
		if v.Safe != (test.want == "") || !regexp.MustCompile(test.want).MatchString(strings.Join(v.Obstacles, " ")) {
			t.Errorf("names %q and zones %q: got %+v, want %q", test.names, test.zones, v, test.want)
		}
	}
}

func TestAMajorityOfMembersInOneZoneIsAProblem(t *testing.T) {
	s := threeZones()
	if got := problems(s); len(got) > 0 {
		t.Fatalf("the problems are %q", got)
	}
	s.Members[2].Zone = "B"
	if got := problems(s); len(got) != 1 || !strings.HasPrefix(got[0], "zone b has") {
		t.Errorf("the problems are %q", got)
	}
}
