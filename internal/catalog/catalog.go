// Package catalog orders every change to the index, feeds it to the nodes, and
// decides when it is published.
//
// This package connects the parts, which are in the packages below it. internal/README.md lists them.
// What must survive is in the replicated log. When each lease ends, and how far each
// node has come, is known only to the present leader, which starts by assuming the worst.
package catalog

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/distance"
	"github.com/hushdex/hushdex/internal/catalog/feed"
	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/receipts"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/catalog/spares"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/catalog/upgrade"
	"github.com/hushdex/hushdex/internal/catalog/upkeep"
	"github.com/hushdex/hushdex/internal/catalog/workers"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
)

const (
	// DefaultRetention holds seven minutes of a full burst in format compact.
	DefaultRetention = 1 << 30
	// DefaultLogBudget lets a full burst go on for 40 minutes while a group is degraded.
	DefaultLogBudget = 8 << 30
	// DefaultReplaceAfter lets a machine reboot before its data is copied elsewhere.
	DefaultReplaceAfter = 10 * time.Minute

	tickPeriod = 100 * time.Millisecond
)

// Config describes one catalog member.
type Config struct {
	Self loop.Addr
	// URL is where this member serves its metrics.
	URL string
	// Name and Zone are only for the operator.
	Name, Zone string
	// Members includes Self.
	Members []loop.Addr
	// Gone lists the members that the operator says are lost for good.
	Gone   []loop.Addr
	FS     vfs.FS
	Dir    string
	Ledger control.Ledger
	// Credentials is the set that new keys are derived from. Holders, which may be nil, fills in Status.Credentials.
	Credentials auth.SetID
	Holders     func() []auth.Holder

	// Format and Nodes count only when the cluster is made. Its first groups form once Nodes nodes have shown up.
	Format index.Format
	Nodes  int
	// AwaitWorker makes them wait for a worker too, whose folder may show that the cluster should not be new.
	AwaitWorker bool

	// Retention is how many bytes of published log are kept for a node that is behind. 0 means DefaultRetention.
	Retention int64
	// LogBudget is how many more may be kept for degraded groups. 0 means DefaultLogBudget.
	LogBudget int64
	// CacheSize is the bytes of memory for blocks of the table.
	CacheSize int64
	// ReplaceAfter is how long a node may be silent before a spare takes its place. 0 means DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// Outlast is how long lookups outlast the catalog. The log takes it once a majority of the members has it. 0 keeps the log's.
	Outlast time.Duration
	// Archive is zero for a member that was started without one.
	Archive archiving.Location

	Log *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// A Catalog is one member: a state machine on a loop.Env. Its methods run on the loop unless they say otherwise.
type Catalog struct {
	// stopping is set by AnnounceStop.
	stopping bool

	env       loop.Env
	cfg       Config
	metrics   *metrics
	member    *raftlog.Member
	startedAt time.Duration
	trust     trust

	// These are what the log says, as of the last record committed.
	state        logstate.View
	leaseState   lease.State
	panelState   panel.State
	findings     rollback.Findings
	spareState   spares.State
	frontState   fronts.State
	workerState  workers.State
	commandState lineage.State
	archiveState *archiving.Member
	// receipts is as of the last entry applied.
	receipts receipts.Book
	// settings are the log's, as of the last entry applied.
	settings settings.Values
	// resuming is set from a restore without a reindex until the first resumption.
	resuming bool
	// lostSteps is control.Ledger.LostSteps, as of the last entry applied. Only a restore sets it.
	lostSteps atomic.Bool
	// resumedHead is the row of resumedHeadKey, or 0.
	resumedHead index.Position
	// afterApply holds what waits for the table, by rising position.
	afterApply []deferred

	// rules are the newest that this program can follow.
	rules  control.Rules
	listed upgrade.Listed
	// outdatedAt has when each connection last brought a report of a program that is too old.
	outdatedAt map[loop.Addr]time.Duration
	// reportDue is set from a new checkpoint until the leader is told.
	reportDue bool
	// mismatched is whether outcomes differed at the last tick.
	mismatched bool
	// dropLogAt is when a dropped message may next be logged.
	dropLogAt time.Duration
	// shortage is that of this member's disk.
	shortage admission.Shortage

	distances *distance.Meter
	// offerLeadAt is when this member starts to offer itself as a more central leader.
	offerLeadAt time.Duration

	feeder      *feed.Feeder
	unreachable unreachableNodes
	proxy       proxy
	pauses      pauseWatch
	// lead is nil unless this member leads.
	lead *leader
	// publishedAsLeader is where it stood when it last stopped leading, which its log may lack.
	publishedAsLeader index.Position
	// queries are those being answered, each with a time by which its caller has given up.
	queries map[caller]time.Duration

	readiness readiness
}

type deferred struct {
	until index.Position
	run   func()
}

// Open loads a member's data and joins the others.
func Open(env loop.Env, cfg Config) (*Catalog, error) {
	cfg.Retention = cmp.Or(cfg.Retention, DefaultRetention)
	cfg.LogBudget = cmp.Or(cfg.LogBudget, DefaultLogBudget)
	cfg.ReplaceAfter = cmp.Or(cfg.ReplaceAfter, DefaultReplaceAfter)
	c := &Catalog{env: env, cfg: cfg, startedAt: env.Now(), metrics: newMetrics(cfg.Metrics), rules: cfg.Ledger.Rules()}
	c.archiveState = archiving.NewMember(cfg.Archive, cfg.Metrics)
	c.trust.process = env.Rand().Uint64()
	c.distances, c.offerLeadAt = distance.New(cfg.Self, env.Now, c.sendPing), env.Now()+steadyAfter
	c.pauses.tickedAt = env.Now()
	c.queries = map[caller]time.Duration{}
	c.listed, c.outdatedAt = upgrade.Listed{}, map[loop.Addr]time.Duration{}
	c.proxy.clients = map[loop.Addr]reportSpan{}
	c.feeder = feed.New(env, &c.state, memberLog{c}, cfg.Log, c.metrics.fed)
	c.readiness.set("starting")
	member, err := raftlog.Open(env, raftlog.Config{
		Self: cfg.Self, Peers: cfg.Members, Gone: cfg.Gone, FS: cfg.FS, Dir: cfg.Dir, Log: cfg.Log,
		SegmentSize: min(cfg.Retention/8, 32<<20), Slack: cfg.Retention, CacheSize: cfg.CacheSize,
		MayCopyFiles: func() bool { return c.state.Rules >= version.Seventh }, Reads: machine{c}.reads,
	}, machine{c})
	if err != nil {
		return nil, fmt.Errorf("open the catalog's data: %w", err)
	}
	c.member = member
	loop.Every(env, tickPeriod, c.tick)
	admission.WatchDisk(env, cfg.FS, cfg.Dir, &c.shortage)
	return c, nil
}

// memberLog lets the feeder exist before the member does, which loads its table as it opens.
type memberLog struct{ c *Catalog }

func (l memberLog) View(read func(table.Reader, uint64)) error { return l.c.member.View(read) }

func (l memberLog) Read(first, last uint64, maxBytes int) ([]raftlog.Entry, error) {
	return l.c.member.Read(first, last, maxBytes)
}

// Close releases the member's files, after its loop has stopped.
func (c *Catalog) Close() error { return c.member.Close() }

// Receive handles a message of loop.ConsensusProtocol, loop.FollowProtocol or loop.CatalogProtocol.
func (c *Catalog) Receive(m loop.Message) {
	switch {
	case len(m.Payload) == 0:
		c.drop(m, codec.ErrMalformed)
	case m.Payload[0] == loop.ConsensusProtocol && m.Role == auth.Catalog:
		c.member.Receive(m)
	case m.Payload[0] == loop.FollowProtocol && m.Role == auth.Node:
		c.receiveFromNode(m)
	case m.Payload[0] == loop.CatalogProtocol && (m.Role == auth.Ingest || m.Role == auth.Admin):
		c.receiveCall(m, "")
	case m.Payload[0] == loop.CatalogProtocol && m.Role == auth.Catalog:
		c.receiveFromMember(m)
	default:
		c.drop(m, fmt.Errorf("protocol %d is not for this role", m.Payload[0]))
	}
}

// drop counts a message that cannot be used, and logs at most one a second.
func (c *Catalog) drop(m loop.Message, why error) {
	c.metrics.dropped.Inc()
	if now := c.env.Now(); c.dropLogAt == 0 || now >= c.dropLogAt {
		c.dropLogAt = now + time.Second
		c.cfg.Log.Warn("dropped a message", "from", m.From, "role", m.Role, "bytes", len(m.Payload), "error", why)
	}
}

func (c *Catalog) receiveFromNode(m loop.Message) {
	decoded, err := replication.Decode(m.Payload)
	if err != nil {
		c.drop(m, err)
		return
	}
	if c.shutsOut(m, decoded) {
		return
	}
	if fetch, isFetch := decoded.(replication.Fetch); isFetch {
		c.feeder.Fetch(m.From, fetch)
		return
	}
	if !c.leading() {
		if report, isReport := decoded.(replication.Report); isReport {
			c.noteUnreachable(report.Node.Name)
			c.renewSeat(m.From, &report)
		}
		c.passOnFromNode(m, decoded)
		var redirect replication.Redirect
		if leader := c.member.Leader(); leader != c.cfg.Self { // Naming itself would ask for another report, which it cannot answer yet.
			redirect.Leader = leader
		}
		c.tell(m.From, redirect)
		return
	}
	switch request := decoded.(type) {
	case replication.Report:
		c.lead.onReport(m.From, request)
	case replication.FrontReport:
		c.lead.onFrontReport(m.From, request)
	case replication.ReadIndexRequest:
		c.lead.onReadIndexRequest(detour{node: m.From}, request)
	case replication.ArchiveMessage:
		c.lead.archive.Receive(m.From, request)
	default:
		c.drop(m, fmt.Errorf("a %T is not for the catalog", request))
	}
}

// renewSeat tells a panel node if this member has no leader, which can renew its outlast period.
func (c *Catalog) renewSeat(to loop.Addr, report *replication.Report) {
	if c.member.Led() || report.Cluster != c.state.Cluster || c.archiveState.Superseded() {
		return
	}
	if renewal, due := c.panelState.Renewal(report); due {
		c.tell(to, renewal)
	}
}

// leading reports whether this member leads a cluster that has been founded.
func (c *Catalog) leading() bool { return c.lead != nil && c.state.Cluster != 0 }

func (c *Catalog) members() []loop.Addr { return c.member.Status().Members }

func (c *Catalog) bytesSince(at index.Position) int64 { return c.member.BytesSince(uint64(at)) }

// askUpkeep implements upkeep.Ask.
func (c *Catalog) askUpkeep(settled index.Position, mayConvert bool) (answer upkeep.Answer) {
	if c.member.View(func(t table.Reader, _ uint64) {
		answer.Command, answer.Urgent = c.cfg.Ledger.Upkeep(t, settled, mayConvert)
		if command := c.unloggedLoss(t); command != nil {
			answer.Command, answer.Urgent = command, true
		}
		answer.Small, answer.Tombstones = c.cfg.Ledger.SmallContexts(t), c.cfg.Ledger.Tombstones(t)
	}) != nil {
		return upkeep.Answer{} // A table that cannot be read makes this member hand over, and the log says why.
	}
	return answer
}

func (c *Catalog) tell(node loop.Addr, m replication.Message) {
	c.env.Send(node, loop.Control, replication.Encode(m))
}

// whenApplied runs f once the table reflects all that is committed now.
func (c *Catalog) whenApplied(f func()) {
	if c.state.Applied >= c.state.Committed {
		f()
		return
	}
	c.afterApply = append(c.afterApply, deferred{c.state.Committed, f})
}

// reached notes that the table reflects a position.
func (c *Catalog) reached(at index.Position) {
	c.state.Applied = at
	for len(c.afterApply) > 0 && c.afterApply[0].until <= at {
		next := c.afterApply[0]
		c.afterApply = c.afterApply[1:]
		next.run()
	}
	c.feeder.Wake()
}

func (c *Catalog) tick() {
	c.pauses.tick(c.env.Now())
	c.feeder.Expire()
	c.claimLeadIfUnreachable()
	c.expireProxied()
	c.distances.Tick(c.members())
	c.archiveState.Tick(c.env, &c.state)
	c.tickVersions()
	if c.lead != nil {
		c.lead.tick()
	}
	c.reportToLeader()
	c.observeMismatch()
	c.observe()
}
