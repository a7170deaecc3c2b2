package status

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestASampleCountsOnlyGrowthWithinOneIncarnation(t *testing.T) {
	then, now, inf := time.Unix(0, 0), time.Unix(2, 0), math.Inf(1)
	s := between(map[string]reading{
		"a":         {at: then, lookups: 1000, latency: histogram{0.01: 0, 0.02: 0, inf: 1000}},
		"b":         {at: then, latency: histogram{}},
		"restarted": {at: then, started: 1, lookups: 5000},
		"gone":      {at: then, lookups: 5000},
	}, map[string]reading{
		"a":         {at: now, lookups: 1100, latency: histogram{0.01: 100, 0.02: 100, inf: 1100}},
		"b":         {at: now, lookups: 100, latency: histogram{0.01: 96, 0.02: 100, inf: 100}},
		"restarted": {at: now, started: 2, lookups: 3},
		"new":       {at: now, lookups: 5000},
	})
	if s.lookups != 100 || math.Abs(s.latency-0.015) > 1e-9 || !math.IsNaN(s.acknowledge) {
		t.Errorf("the sample is %+v", s)
	}
	if q := (histogram{1: 0, 3: 0, inf: 10}).quantile(0.99); q != 3 {
		t.Errorf("past the last bucket, the p99 is %v", q)
	}
}

func TestAChartLeavesGapsAndSurvivesZero(t *testing.T) {
	c := charts([]sample{{lookups: 10}, {lookups: math.NaN()}, {lookups: 0}, {lookups: 5}})
	if want := (chart{"Lookups a second", "5", "10", "M147 0.0L147 0.0M149 100.0L149 100.0L150 50.0"}); c[0] != want {
		t.Errorf("the chart is %+v", c[0])
	}
	if idle := c[2]; strings.Contains(idle.Path, "NaN") || idle.Peak != "0" {
		t.Errorf("the idle chart is %+v", idle)
	}
}

func TestProblems(t *testing.T) {
	a, b := index.Node{Name: "a"}, index.Node{Name: "b"}
	got := problems(control.Status{
		Leader: "m:1", Members: []control.MemberStatus{{Addr: "m:1", Up: true}, {Addr: "m:2"}, {Addr: "m:3", Up: true, Slow: true}},
		Map: &index.Map{
			Groups: []index.Group{{ID: 1, Nodes: []index.Node{a}}, {ID: 2, Nodes: []index.Node{b}}},
			Shards: []index.Shard{{Span: index.Span{Last: 9}, Owner: 1}, {Span: index.Span{First: 10, Last: index.Slots - 1}, Owner: 2}},
		},
		Nodes: []control.NodeStatus{
			{Node: a, Group: 1, Up: true, Leased: true, Complete: true, Trouble: "disk full"},
			{Node: b, Group: 2, Leased: true},
			{Node: index.Node{Name: "a spare that has left"}},
		},
	})
	want := []string{
		"no node of group 2 is serving.*--reindex", "no worker is running.*start one",
		"catalog member m:2 is down.*catalog replace m:2", "m:3 is far behind", "node a: disk full", "node b is down.*group replace b",
	}
	if !slices.EqualFunc(got, want, func(problem, pattern string) bool { return regexp.MustCompile(pattern).MatchString(problem) }) {
		t.Errorf("the problems are %q", got)
	}
}

func TestVitals(t *testing.T) {
	node := func(name string, v replication.Vitals) control.NodeStatus {
		return control.NodeStatus{Node: index.Node{Name: name}, Group: 1, Up: true, Leased: true, Complete: true, Vitals: v}
	}
	in := func(d time.Duration) uint64 { return uint64(time.Now().Add(d).Unix()) }
	s := control.Status{
		Leader: "m:1", Workers: []control.Worker{{}},
		Map: &index.Map{Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}}, Shards: []index.Shard{{Span: index.Everything, Owner: 1}}},
		Nodes: []control.NodeStatus{
			node("a", replication.Vitals{Slowness: replication.SlowCPU, SlowPercent: 10, CertificateExpiry: in(time.Hour)}),
			node("b", replication.Vitals{Slowness: replication.SlowDisk, SlowPercent: 60, CertificateExpiry: in(1000 * time.Hour)}),
			node("c", replication.Vitals{}),
		},
		Fronts: []control.FrontStatus{{Node: index.Node{Name: "f"}, State: "serving", Vitals: replication.Vitals{SlowNodes: []string{"b", "c"}}}},
	}
	expect := func(got []string, want ...string) {
		t.Helper()
		if !slices.EqualFunc(got, want, func(line, pattern string) bool { return regexp.MustCompile(pattern).MatchString(line) }) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	r := newReport(s, nil)
	expect(r.Problems)
	expect(r.Notices, "node b is slow: its disk.*60%", "node a is slow.*CPU", "node c is slow.*1 of the fronts.*network", "certificate of a expires")

	s.Nodes[2].Vitals.Slowness = replication.SlowPauses
	s.Fronts[0].Vitals = replication.Vitals{Slowness: replication.SlowCPU, CertificateExpiry: in(-time.Hour)}
	expect(newReport(s, nil).Problems, "certificate of f expired", "every front is slow", "every node of group 1 is slow")
}

func TestFewMembersAndDeadWorkersAreProblems(t *testing.T) {
	for want, s := range map[string]control.Status{
		"worker w is down": {WorkersDown: []string{"w"}, Members: []control.MemberStatus{{Up: true}, {Up: true}, {Up: true}}},
		"fewer than three": {Members: []control.MemberStatus{{Up: true}, {Up: true}}},
	} {
		s.Leader, s.Workers = "m:1", []control.Worker{{}}
		if got := problems(s); len(got) != 1 || !regexp.MustCompile(want).MatchString(got[0]) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAProcessThatFillsItsCacheIsAProblem(t *testing.T) {
	a, cold := index.Node{Name: "a"}, replication.Vitals{Warming: true}
	got := problems(control.Status{
		Leader: "m:1", Workers: []control.Worker{{}},
		Map:    &index.Map{Groups: []index.Group{{ID: 1, Nodes: []index.Node{a}}}, Shards: []index.Shard{{Span: index.Everything, Owner: 1}}},
		Nodes:  []control.NodeStatus{{Node: a, Group: 1, Up: true, Leased: true, Complete: true, Vitals: cold}},
		Fronts: []control.FrontStatus{{Node: index.Node{Name: "f"}, State: "serving", Vitals: cold}},
	})
	if !slices.Contains(got, "node a "+warming) || !slices.Contains(got, "front f "+warming) {
		t.Errorf("the problems are %q", got)
	}
}

func TestStatusSaysWhenReadersCapsAreOutgrown(t *testing.T) {
	key := strings.Repeat("A", 44)
	if notices := slices.Concat(outgrownCap(""), outgrownCap("hdx1.32."+key)); len(notices) > 0 {
		t.Errorf("within the cap: %q", notices)
	}
	if notices := outgrownCap("hdx1.34." + key); len(notices) != 1 || !regexp.MustCompile("4 times.*--max-prefix-bits 34").MatchString(notices[0]) {
		t.Errorf("past the cap: %q", notices)
	}
}

func TestWithoutALeaderTheSummarySaysOnlyWhatIsKnown(t *testing.T) {
	attached := control.Status{Format: index.Compact, Committed: 9, Acknowledged: 8, Archive: control.ArchiveStatus{State: control.ArchiveAttached}}
	for want, cluster := range map[string]control.Status{
		"No member that answers has a log yet. A new cluster starts once all its members are up.": {},
		"Format compact. Committed to position 9, acknowledged to 8. The archive is attached.":    attached,
	} {
		if got := newReport(cluster, nil).summary(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
