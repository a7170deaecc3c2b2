package catalog

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func (s *stage) startMember(addr loop.Addr, members []loop.Addr, retention int64) *world.Process {
	p := s.w.Add(addr, auth.Catalog, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		return Open(env, Config{Self: addr, Members: members, FS: fs, Dir: "catalog", Ledger: ledger.New(), Format: "compact", Nodes: 3, Log: log, Retention: retention})
	})
	p.Start()
	return p
}

func TestClientFollowsTheMembers(t *testing.T) {
	s := newStage(t)
	leader, _ := s.leader()
	admin, worker := s.startClient("operator", auth.Admin, s.members...), s.startClient("worker", auth.Ingest, s.members...)
	list := []loop.Addr{"m1", "m2", "m3"}
	for i, old := range s.members {
		if old == leader {
			continue
		}
		list = slices.Clone(list)
		list[i] = "new " + old.Addr
		s.members[i] = s.startMember(list[i], list, 0)
		if err := s.order(admin, operator.Command{Verb: operator.ReplaceMember, Old: old.Addr, New: list[i]}); err != nil {
			t.Fatal(err)
		}
		old.Crash(true)
		for range 4 {
			s.join(worker, control.Memo{})
			s.w.Run(soon)
		}
	}
	leader.Crash(true)
	s.join(worker, control.Memo{})
}

func TestTwoRestoresOfOneBackupDoNotMix(t *testing.T) {
	s := newStage(t)
	backup := s.mustBackUp(s.startClient("operator", auth.Admin, s.members...))
	var drill world.Image
	for range 2 {
		drill = s.members[1].Disk.Image()
		if err := s.restore(backup, Resume); err != nil {
			t.Fatal(err)
		}
		s.w.Run(4 * time.Second)
	}
	s.members[1].Crash(true)
	s.members[1].Disk.Restore(drill)
	s.members[1].Start()
	s.w.Run(4 * time.Second)
	if err := s.members[1].Program().(*Catalog).Ready(); err == nil || !strings.Contains(err.Error(), "different catalogs") {
		t.Fatalf("the member of the first restore says %v", err)
	}
}

// The cluster's ID is in every table and log of every release, so it is what tells their folders apart.
func TestTableIsKnownByItsCluster(t *testing.T) {
	s := newStage(t)
	rows := s.rowsOf(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)))
	if _, l := s.leader(); (machine{}).Founding(rows) != uint64(l.state.Cluster) {
		t.Fatal("a table is not known by its cluster's ID")
	}
}

func TestLogKeepsToItsRetentionWhileAMemberIsDown(t *testing.T) {
	const retention = 64 << 10
	s := newStage(t)
	for i, m := range s.members {
		m.Crash(true)
		s.members[i] = s.startMember(m.Addr, []loop.Addr{"m1", "m2", "m3"}, retention)
	}
	s.emptyNodes()
	s.replaceLeader()
	_, l := s.leader()
	for range 400 {
		l.propose(logstate.EncodeStep(l.log.Epoch, auth.Ingest, control.Step{Command: make([]byte, 1000)}.Append(nil)))
		s.w.Run(soon)
	}
	if size := l.member.Status().LogBytes; size > retention*3/2 {
		t.Fatalf("the log takes %d bytes", size)
	}
}

func TestStallOfTheMembersShowsInTheRoundsAge(t *testing.T) {
	s := newStage(t)
	s.fillDisks(true)
	s.commit()
	s.w.Run(70 * time.Second)
	_, l := s.leader()
	if age := testutil.ToFloat64(l.metrics.roundAge); age < 60 {
		t.Fatalf("the gauge shows %v s", age)
	}
}

func TestWorkerWhoseStepsReachNoMemberLeavesItsChainsToOthers(t *testing.T) {
	s := newStage(t)
	workers := map[string]*stagedClient{}
	for _, name := range []string{"harmed", "sound"} {
		workers[name] = s.startClient(loop.Addr(name), auth.Ingest, s.members...)
	}
	join := func(names ...string) (last control.Roster) {
		for _, name := range names {
			last, _ = outcomeOf(s, func(done func(control.Roster, error)) {
				workers[name].Join(control.Joining{Worker: control.Worker{Name: name}}, done)
			})
		}
		return last
	}
	s.w.LoseBulk([]*world.Process{workers["harmed"].process}, s.members)
	if _, err := outcomeOf(s, func(done func(control.Receipt, error)) { workers["harmed"].Commit(control.Step{}, done) }); err == nil {
		t.Fatal("the step was taken")
	}
	if r := join("harmed"); len(r.Workers) != 1 || !r.StepsLost {
		t.Fatalf("alone, it is told %+v", r)
	}
	_, l := s.leader()
	if r := join("sound", "harmed"); len(r.Workers) != 1 || r.Workers[0].Name != "sound" || len(l.status().WorkersStuck) != 1 {
		t.Fatalf("it is told %+v, and status names %v", r, l.status().WorkersStuck)
	}
	s.w.MendBulk()
	s.w.Run(2 * time.Second)
	if r := join("sound", "harmed"); len(r.Workers) != 2 || r.StepsLost {
		t.Fatalf("once its link is mended, it is told %+v", r)
	}
}

func TestALeaderThatHasYetToCommitAsksForNoReport(t *testing.T) {
	s := newStage(t)
	old, _ := s.leader()
	s.w.LoseBulk(s.members, s.members)
	old.Crash(false)
	greeted := s.nodes[0].greetings
	if s.w.Run(3 * time.Second); s.nodes[0].greetings != greeted {
		t.Fatal("it has greeted a node, which would report again at once")
	}
}
