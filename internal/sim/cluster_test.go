package sim

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A cluster is the product's processes, with providers that advertise, readers
// that check each answer, and an operator who may reshape it.
type cluster struct {
	*testing.T
	w       *world.World
	shape   shape
	history *history
	// ledgers holds those that members run in place of history.
	ledgers map[loop.Addr]control.Ledger

	providers               []*provider
	members, nodes, workers []*world.Process
	operator                *world.Process
	// zones has a letter for each of the first nodes that is not to be in its usual zone when it next starts.
	zones string
	// twins are second processes under the names of nodes.
	twins   []*world.Process
	catalog []loop.Addr
	// reboots is raised so that nodes which start from then on cannot show that their predecessors have ended.
	reboots int

	// seen is the newest position that any member has known to be published.
	seen index.Position
	// seenAcknowledged is the same for the acknowledged position.
	seenAcknowledged index.Position
	// acknowledged counts, for each provider, the advertisements up to the last that a worker was told is acknowledged.
	acknowledged map[*provider]int
	// status is what the operator last saw.
	status control.Status
	// orders are those that the operator gives next.
	orders []operator.Command
	// closed is set while no node may answer, since the index is being restored.
	closed bool
	// calm stops the providers and the operator.
	calm bool
	// forgetful holds the last process of each role to lose data, and when it was last seen without it.
	forgetful map[auth.Role]lapse
	powerCut  powerCut
	// caches, unless it is empty, has the sizes that stores pick from.
	caches []filestore.Options
	// floods holds the nodes whose merges are behind a flood of repeats, and how those merges end.
	floods map[loop.Addr]error
	tally  tally
	// answeredAt is when each node last answered a reader at once.
	answeredAt map[*world.Process]time.Duration
	buffer     store.Buffer
	holders    *holders
	copies     *copies
	// bucket holds the archive, if the shape has one.
	bucket *bucket
}

type lapse struct {
	*world.Process
	at time.Duration
}

// A shape is what a seed makes of the cluster, apart from its faults.
type shape struct {
	Format                 index.Format
	Members, Nodes, Spares int
	Retention, LogBudget   int64
	// Rivals makes every worker follow every chain, which the ledger must fence.
	Rivals bool
	// Reshaping has the operator add, drain and mend groups, and cancel moves.
	Reshaping bool
	// Twin runs a node twice for as long as the faults last.
	Twin bool
	// Policing has the operator deny, admit and reset providers, and take content down.
	Policing bool
	// Pace is the longest gap between a provider's advertisements.
	Pace time.Duration
	// Sluggish is the most that a healthy member's disk takes, which holds publications open for longer.
	Sluggish time.Duration
	// Archived gives it an archive, which keeps so much History.
	Archived bool
	History  time.Duration
	// Grown allows grow. Such a cluster has no holders, since they ask for everything.
	Grown bool
	// Outlast is what members are started with, or 0.
	Outlast time.Duration
}

func randomShape(w *world.World) shape {
	s := shape{
		Format:  world.Pick(w, []index.Format{index.IPNI, index.Compact}),
		Members: world.Pick(w, []int{3, 3, 3, 5}), Nodes: world.Pick(w, []int{3, 3, 6}),
		Retention: world.Pick(w, []int64{16 << 10, 64 << 10, 1 << 20}),
		Rivals:    w.Chance(0.2), Reshaping: w.Chance(0.3), Policing: w.Chance(0.2),
		Pace: w.Millis(300, 1000), Sluggish: w.Millis(3, 3, 30, 100),
	}
	if s.Reshaping {
		s.Spares = world.Pick(w, []int{1, 3, 4})
	}
	s.Twin = !s.Reshaping && w.Chance(0.3)
	return s
}

func newCluster(t *testing.T, w *world.World, s shape) *cluster {
	c := &cluster{T: t, w: w, shape: s, acknowledged: map[*provider]int{}, forgetful: map[auth.Role]lapse{}}
	w.Drift, c.copies = 0.04, newCopies()
	c.powerCut = powerCut{emptyAt: map[string]time.Duration{}, bootedAt: map[loop.Addr]time.Duration{}}
	c.bucket = &bucket{w: w, objects: map[string][]byte{}}
	for n := range 3 {
		c.providers = append(c.providers, newProvider(n))
		c.repeat(s.Pace, func() { c.providers[n].advertise(w) })
	}
	c.history, c.ledgers = newHistory(t, tape.NewRecorder(), c.providers), map[loop.Addr]control.Ledger{}
	c.members = c.add(auth.Catalog, s.Members, c.bootMember)
	for _, p := range c.members {
		c.catalog, p.Healthy = append(c.catalog, p.Addr), s.Sluggish
	}
	c.nodes = c.add(auth.Node, s.Nodes+s.Spares, c.bootNode)
	c.workers = c.add(auth.Ingest, 2, c.bootWorker)
	c.operator = c.add(auth.Admin, 1, c.bootOperator)[0]
	for _, p := range append(c.servers(), c.operator) {
		p.Start()
	}
	c.answeredAt = map[*world.Process]time.Duration{}
	c.keepReading()
	t.Cleanup(func() {
		if c.tally.atOnce == 0 && !t.Failed() {
			t.Errorf("the readers had no answer to check: %+v", c.tally)
		}
	})
	c.keepReadingSlowly()
	if !s.Grown {
		c.holders = c.startHolders()
	}
	return c
}

func (c *cluster) servers() []*world.Process { return slices.Concat(c.members, c.nodes, c.workers) }

// repeat calls f at random times, until the cluster is calm.
func (c *cluster) repeat(gap time.Duration, f func()) {
	c.w.After(c.w.Upto(gap), func() {
		if !c.calm {
			f()
			c.repeat(gap, f)
		}
	})
}

func (c *cluster) add(role auth.Role, count int, boot func(n int, self loop.Addr) world.Boot) (added []*world.Process) {
	for n := range count {
		addr := loop.Addr(fmt.Sprint(role, n+1))
		added = append(added, c.w.Add(addr, role, boot(n, addr)))
	}
	return added
}

// addNode adds node number n, from 0, without starting it.
func (c *cluster) addNode(n int) *world.Process {
	addr := loop.Addr(fmt.Sprint(auth.Node, n+1))
	return c.w.Add(addr, auth.Node, c.bootNode(n, addr))
}

// startTwin starts a second process under the name of node number n, at an address of its own.
func (c *cluster) startTwin(n int, disk world.Image) *world.Process {
	addr := loop.Addr(fmt.Sprint(auth.Node, n+1, "-twin"))
	twin := c.w.Add(addr, auth.Node, c.bootNode(n, addr))
	twin.Disk.Restore(disk)
	twin.Start()
	c.twins = append(c.twins, twin)
	return twin
}

// A member notes what it knows to be published before that can be lost in a crash.
type member struct {
	*catalog.Catalog
	c *cluster
}

func (m member) Drain(done func()) { m.HandOver(done) }

func (m member) note() {
	m.c.seen, m.c.seenAcknowledged = max(m.c.seen, m.Published()), max(m.c.seenAcknowledged, m.State().Acknowledged())
}

func (m member) Close() error {
	m.note()
	return m.Catalog.Close()
}

func (c *cluster) bootMember(_ int, self loop.Addr) world.Boot {
	return func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		c.powerCut.bootedAt[self] = c.w.Now()
		opened, err := catalog.Open(env, catalog.Config{
			Self: self, Members: c.catalog, FS: fs, Dir: "catalog", Archive: c.memberArchive(env, self), Ledger: cmp.Or[control.Ledger](c.ledgers[self], c.history), Log: log,
			Format: c.shape.Format, Nodes: c.shape.Nodes, Retention: c.shape.Retention, LogBudget: c.shape.LogBudget, ReplaceAfter: 6 * time.Second, Outlast: c.shape.Outlast,
		})
		return member{opened, c}, err
	}
}

type node struct{ *replica.Replica }

// Drain leaves the node running, since it must not answer wrongly however long it takes to stop.
func (n node) Drain(func()) { n.Resign() }

func (c *cluster) zone(n int) string {
	if n < len(c.zones) {
		return c.zones[n : n+1]
	}
	return fmt.Sprint("zone", n%3)
}

func (c *cluster) bootNode(n int, self loop.Addr) world.Boot {
	return func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		machine := uint64(c.reboots)<<32 | uint64(crc32.ChecksumIEEE([]byte(self)))
		noteReport := func(r replication.Report) {
			c.noteCopy(self, r)
			c.powerCut.noteReport(r, c.w.Now())
		}
		opened, err := replica.Open(reportingEnv{hangingEnv{env, mount{c.bucket, self}}, noteReport}, replica.Config{
			Node:      index.Node{Name: fmt.Sprint(auth.Node, n+1), Mesh: string(self), URL: "http://" + string(self), Zone: c.zone(n)},
			HostLocks: replication.HostLocks{machine, machine},
			Catalog:   c.catalog, FS: fs, Dir: "node", Archive: c.nodeArchive(env), OpenStore: c.openStore(self), Log: log,
		})
		return node{opened}, err
	}
}

// published returns the true published position: the newest that any member has learnt of.
func (c *cluster) published() index.Position {
	for _, p := range c.members {
		if m, ok := p.Program().(member); ok {
			m.note()
		}
	}
	return c.seen
}

func (c *cluster) positions() (published, acknowledged index.Position) {
	published = c.published()
	return published, c.seenAcknowledged
}

func ready(p *world.Process) error {
	if program, ok := p.Program().(interface{ Ready() error }); ok {
		return program.Ready()
	}
	if p.Program() == nil {
		return fmt.Errorf("down: %w", p.Err)
	}
	return nil
}

func (c *cluster) allReady() bool {
	return !c.status.Moving && !slices.ContainsFunc(c.servers(), func(p *world.Process) bool { return ready(p) != nil })
}

// mayForget keeps the loss of data to one member and one node at a time. A
// process has its data back once it is ready, and has had time to scrub its disk.
func (c *cluster) mayForget(p *world.Process) bool {
	last := c.forgetful[p.Role]
	return last.Process == nil || last.Process == p || ready(last.Process) == nil && c.w.Now()-last.at > 10*time.Second
}

func (c *cluster) chaos() *world.Chaos {
	return &world.Chaos{
		World: c.w, Processes: slices.Concat(c.servers(), c.twins), Core: c.members, MayForget: c.mayForget,
		Forgot: func(p *world.Process) {
			c.forgetful[p.Role] = lapse{p, c.w.Now()}
			c.copies.lose(p)
		},
		Rotted: c.copies.lose,
		Favourite: func() *world.Process {
			return c.members[max(slices.Index(c.catalog, c.status.Leader), 0)]
		},
	}
}

const (
	// recoveryTimeout is the minute of the promises.
	recoveryTimeout = time.Minute
	pollPeriod      = 100 * time.Millisecond
)

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for range recoveryTimeout / pollPeriod {
		if done() {
			return
		}
		c.w.Run(pollPeriod)
	}
	for _, p := range c.servers() {
		if err := ready(p); err != nil {
			c.Logf("%s: %v", p.Addr, err)
		}
	}
	for _, p := range c.providers {
		c.Logf("%s: %d of %d advertisements acknowledged", p.id, c.acknowledged[p], len(p.chain))
	}
	c.Fatalf("at %v: waited too long for %s\nshape: %+v\nstalled: %s", c.w.Now(), what, c.shape, c.status.Stalled)
}

// awaitAcknowledged checks that a cluster left alone acknowledges everything.
func (c *cluster) awaitAcknowledged() {
	c.Helper()
	c.calm = true
	c.await("every advertisement to be acknowledged", func() bool {
		c.trustAfterPowerCut()
		return !slices.ContainsFunc(c.providers, func(p *provider) bool {
			return c.acknowledged[p] < len(p.chain) || p.hidden || !c.history.includes(c.published(), p, p.chain[len(p.chain)-1])
		})
	})
}

// awaitRecovery is awaitAcknowledged, after which every node must answer with everything.
func (c *cluster) awaitRecovery() {
	c.Helper()
	c.awaitAcknowledged()
	c.await("every node to answer for its shards", func() bool {
		c.trustAfterPowerCut()
		return c.allReady() && !slices.ContainsFunc(c.nodes, func(p *world.Process) bool { return !c.answersAll(p) })
	})
}
