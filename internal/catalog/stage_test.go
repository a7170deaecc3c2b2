package catalog

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A stage is three real members on a simulated clock, with nodes that say only what a test lets them.
type stage struct {
	*testing.T
	w       *world.World
	members []*world.Process
	nodes   []*fakeNode
	// archive is given to each member as it starts.
	archive archiving.Location
}

// A fakeNode has each target on disk at once and prepares for it, unless it is told otherwise.
type fakeNode struct {
	*world.Process
	stage   *stage
	env     loop.Env
	members []loop.Addr
	report  replication.Report
	// notice is the last one of any kind, and decision that of the last reply.
	notice   replication.Notice
	decision replication.LeaseDecision
	// greetings counts the redirects in which a member named itself.
	greetings int
	// fed is the last reply to a fetch.
	fed replication.Message
	// The node reports to every member unless leader has replied lately.
	leader    loop.Addr
	repliedAt time.Duration
	// A stuck node's disk takes nothing more, and an unprepared one ignores prepares.
	stuck, unprepared bool
}

// soon is long enough for a round among healthy nodes.
const soon = 250 * time.Millisecond

// newStage returns once a map of one group of three is published, and each node has a lease.
func newStage(t *testing.T) *stage { return newStageOf(t, "a", "b", "c") }

func newStageOf(t *testing.T, nodes ...string) *stage {
	s := &stage{T: t, w: world.New(1)}
	t.Cleanup(s.w.Close)
	addrs := []loop.Addr{"m1", "m2", "m3"}
	for _, addr := range addrs {
		s.members = append(s.members, s.w.Add(addr, auth.Catalog, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
			return Open(env, Config{Self: addr, Members: addrs, FS: fs, Dir: "catalog", Ledger: ledger.New(), Format: index.Compact, Nodes: len(nodes), Archive: s.archive, Log: log})
		}))
		s.members[len(s.members)-1].Start()
	}
	for _, name := range nodes {
		s.startNode(name)
	}
	s.w.Run(4 * time.Second)
	for _, n := range s.nodes {
		s.expectDecision(n, replication.Granted)
	}
	return s
}

// startNode starts a new incarnation of the named node, with nothing on its disk.
func (s *stage) startNode(name string) *fakeNode {
	n := &fakeNode{stage: s, report: replication.Report{
		Node: index.Node{Name: name}, Incarnation: replication.Incarnation(len(s.nodes) + 1), HoldsOwned: true,
		ReportExtension: replication.ReportExtension{Program: version.Program},
	}}
	id := uint64(n.report.Incarnation)
	n.report.Panel.Process, n.report.HostLocks = replication.ProcessID(id), replication.HostLocks{id, uint64(name[0])}
	for _, m := range s.members {
		n.members = append(n.members, m.Addr)
	}
	n.Process = s.w.Add(loop.Addr(fmt.Sprint(name, len(s.nodes))), auth.Node, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		n.env = env
		loop.Every(env, 100*time.Millisecond, func() { n.send(replication.RequestLease) })
		return n, nil
	})
	n.Start()
	s.nodes = append(s.nodes, n)
	return n
}

func (n *fakeNode) send(request replication.LeaseRequest) {
	n.report.LeaseRequest = request
	n.report.Serial++
	for _, member := range n.members {
		if member == n.leader || n.env.Now()-n.repliedAt > soon {
			n.env.Send(member, loop.Control, replication.Encode(n.report))
		}
	}
}

func (n *fakeNode) Receive(m loop.Message) {
	decoded, _ := replication.Decode(m.Payload)
	switch decoded.(type) {
	case replication.Feed, replication.Trimmed:
		n.fed = decoded
	}
	if redirect, ok := decoded.(replication.Redirect); ok && redirect.Leader == m.From {
		n.greetings++
	}
	notice, isNotice := decoded.(replication.Notice)
	if !isNotice {
		return
	}
	before := n.report
	n.notice = notice
	if len(notice.Members) > 0 {
		n.decision, n.leader, n.repliedAt = notice.LeaseDecision, m.From, n.env.Now()
	}
	if notice.Panel.Latest.ID != 0 {
		n.report.Panel.Latest, n.report.Panel.LatestStored = notice.Panel.Latest, true
	}
	if notice.Panel.Listed {
		n.report.Panel.Roster, n.report.Panel.Panels = notice.Panel.Roster, nil
		for _, p := range notice.Panel.Panels {
			n.report.Panel.Panels = append(n.report.Panel.Panels, replication.KnownPanel{ID: p.ID, Number: p.Number, Outlast: p.Outlast, Seated: true})
		}
	}
	if !n.stuck && notice.Target > n.report.Durable.Position {
		n.report.Durable, n.report.MapVersion = n.stage.mark(notice.Target), n.stage.mapVersion(notice.Target)
	}
	if !n.unprepared && notice.Prepare != 0 {
		n.report.Prepare, n.report.Prepared = notice.Prepare, notice.Prepared
		n.report.Panel.Cleared = max(n.report.Panel.Cleared, notice.Prepared)
	}
	if n.report.Durable != before.Durable || n.report.Prepare != before.Prepare {
		n.send(replication.RequestNothing)
	}
}

func (n *fakeNode) Close() error { return nil }

// inDoubt reports whether the leader's last word has the node doubt something.
func (n *fakeNode) inDoubt() bool { return n.notice.Prepared > n.notice.Published }

// leader waits until some member leads.
func (s *stage) leader() (*world.Process, *leader) {
	var i int
	s.within(5*time.Second, "a member leads", func() bool {
		i = slices.IndexFunc(s.members, func(p *world.Process) bool {
			c, running := p.Program().(*Catalog)
			return running && c.leading()
		})
		return i >= 0
	})
	return s.members[i], s.members[i].Program().(*Catalog).lead
}

// replaceLeader kills the leader, and returns once another leads.
func (s *stage) replaceLeader() {
	old, _ := s.leader()
	old.Crash(false)
	s.leader()
}

// commit adds a step to the log, and returns a function that reports whether it is published.
func (s *stage) commit() (published func() bool) {
	_, l := s.leader()
	at, ok := l.propose(logstate.EncodeStep(l.log.Epoch, auth.Ingest, control.Step{}.Append(nil)))
	if !ok {
		s.Fatal("the leader refused a step")
	}
	return func() bool {
		return slices.ContainsFunc(s.members, func(p *world.Process) bool {
			c, running := p.Program().(*Catalog)
			return running && c.Published() >= at
		})
	}
}

func (s *stage) within(d time.Duration, what string, condition func() bool) {
	s.Helper()
	if !s.w.RunUntil(d, condition) {
		s.Fatalf("at %v it is still not so that %s", s.w.Now(), what)
	}
}

func (s *stage) notWithin(d time.Duration, what string, condition func() bool) {
	s.Helper()
	if s.w.RunUntil(d, condition) {
		s.Fatalf("at %v it is already so that %s", s.w.Now(), what)
	}
}

// publishedOnlyAfter expects a publication after about so long.
func (s *stage) publishedOnlyAfter(d time.Duration, published func() bool) {
	s.Helper()
	s.notWithin(d-soon, "the step is published", published)
	s.within(2*soon, "the step is published", published)
}

func (s *stage) expectDecision(n *fakeNode, want replication.LeaseDecision) {
	s.Helper()
	s.w.Run(soon)
	if n.decision != want {
		s.Fatalf("at %v the decision on %s is %d, want %d", s.w.Now(), n.Addr, n.decision, want)
	}
}

func (s *stage) fillDisks(full bool) {
	for _, m := range s.members {
		m.Disk.Full = full
	}
}

// mark returns what a feed through a position would end with.
func (s *stage) mark(at index.Position) replication.Mark {
	for _, p := range s.members {
		if c, running := p.Program().(*Catalog); running && c.state.Head >= at {
			return c.state.Mark(at)
		}
	}
	return replication.Mark{}
}

// mapVersion returns that of the map in force at a round's target.
func (s *stage) mapVersion(at index.Position) uint64 {
	for _, p := range s.members {
		if c, running := p.Program().(*Catalog); running && c.state.Head >= at && c.state.MapFor(at) != nil {
			return c.state.MapFor(at).Version
		}
	}
	return 0
}
