// Package replica is a node's copy of its group's shards. It gives lookups a linearizable view of them, called a reading.
//
// A Replica joins state machines that have packages of their own, and passes messages and ticks to them:
// contact (the link to the catalog), lease, panel, readindex, recall, probe, and disk, which in turn joins follow, repair and health.
package replica

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/replica/lease"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/replica/panel"
	"github.com/hushdex/hushdex/internal/node/replica/probe"
	"github.com/hushdex/hushdex/internal/node/replica/readindex"
	"github.com/hushdex/hushdex/internal/node/replica/recall"
	"github.com/hushdex/hushdex/internal/node/replica/repair"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// tickPeriod is how often a node that waits for something looks for lost messages and overdue work.
	tickPeriod = 100 * time.Millisecond
	// openRetry is how long a node waits before it tries again to open a store.
	openRetry = 500 * time.Millisecond
)

// Config describes a node.
type Config struct {
	Node      index.Node
	HostLocks replication.HostLocks
	// Front is set for a front, which follows every record and is never given a shard.
	Front bool
	// Capacity is the most bytes that a node may store, or 0 for all of its disk.
	Capacity uint64
	// Catalog lists some or all of the catalog's members.
	Catalog   []loop.Addr
	FS        vfs.FS
	Dir       string
	OpenStore func(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error)
	Log       *slog.Logger
	// Archive is zero for a front.
	Archive archival.Location
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Accounts may be nil.
	Accounts Accounts
}

// A Replica is a state machine on a loop.Env. Its methods run on the loop unless they say otherwise.
type Replica struct {
	env     loop.Env
	cfg     Config
	metrics *metrics

	catalog   *contact.Catalog
	lease     *lease.Holder
	seat      *panel.Seat
	asker     *panel.Asker
	latest    *panel.Latest
	readIndex *readindex.Queue
	workers   *contact.Workers
	prober    *probe.Prober
	coverage  *probe.Coverage
	addresses addressBook
	removals  *recall.Asker
	// removalRequests counts those of other nodes that are being read.
	removalRequests int
	// front is nil in a node.
	front  *frontRole
	fronts knownFronts
	// resigned is set once the node has handed back its lease for good.
	resigned bool
	// wasPlaced is set once the node has had a shard map that puts it in a group.
	wasPlaced bool
	// stopping is set once the process has been told to stop.
	stopping bool
	// unreachable says why readers may not find the process at its URL, or is empty.
	unreachable string

	// disk is nil while a damaged or outdated one is being replaced.
	disk       *disk.Disk
	diskConfig disk.Config
	warmup     disk.Warmup
	// admitted is set once a leader or a panel has found this disk's log up to date. replayTo is what was published when the node last had no lease.
	admitted bool
	replayTo index.Position

	lookups lookups
	// published is at or past the position of every view that lookups have been shown.
	published atomic.Uint64
	vitals    atomic.Pointer[replication.Vitals]
	// behindAt is when the work that the node has to do on the log becomes overdue, or 0 if it has none.
	behindAt atomic.Int64
}

// Open loads a node's data and starts to follow the catalog.
func Open(env loop.Env, cfg Config) (*Replica, error) {
	r := &Replica{env: env, metrics: newMetrics(cfg.Metrics), catalog: contact.New(env, cfg.Catalog, cfg.Log), prober: probe.New(env)}
	r.coverage = &probe.Coverage{Env: env, Cluster: r.catalog.Cluster, Shards: r.Map}
	if cfg.Front {
		r.front = &frontRole{env: env, catalog: r.catalog, prober: r.prober, fronts: &r.fronts, self: cfg.Node}
		cfg.Node.Name = manifest.FrontPrefix + cfg.Node.Name
	}
	r.cfg, r.lease, r.workers = cfg, lease.New(env), contact.NewWorkers(r.catalog, r.Map)
	r.removals, r.lookups.askForRemoval = recall.NewAsker(env), r.askForRemoval
	r.seat = panel.NewSeat(env, r.catalog)
	r.asker = panel.NewAsker(env, r.catalog, r.seat)
	r.readIndex = readindex.New(env, r.catalog, r.lease, func() index.Position { return r.disk.Manifest().Position() }, r.metrics.readIndexRequests)
	r.fronts.list.Store(new(replication.FrontList))
	r.lookups.now, r.lookups.estimator = env.Now, disk.NewEstimator(uint64(r.lease.Incarnation()))
	exportActivity(cfg.Metrics, &r.lookups)
	r.diskConfig = disk.Config{
		NewID: uint64(r.lease.Incarnation()), Name: cfg.Node.Name, FS: cfg.FS, Dir: cfg.Dir, OpenStore: cfg.OpenStore, Reserve: !cfg.Front, Capacity: cfg.Capacity,
		Env: env, Logger: cfg.Log, Metrics: disk.NewMetrics(cfg.Metrics), Catalog: r.catalog,
		Sources: repair.Peers{Network: env, Self: cfg.Node.Name, Outside: r.catalog.OutsideCopies},
		Archive: &archival.Reader{Env: env, Location: cfg.Archive, Catalog: r.catalog, Logger: cfg.Log, Name: cfg.Node.Name},
		Pacer:   &r.lookups.pacer, Estimator: r.lookups.estimator, Warmup: &r.warmup,
		Node: disk.Node{Show: r.show, Stored: r.readIndex.OnStored, Report: r.report, Release: r.release, Advance: r.advance, Replace: r.replaceDisk},
	}
	var err error
	if r.latest, err = panel.LoadLatest(env, cfg.FS, cfg.Dir, cfg.Log, func() { r.report(replication.RequestNothing) }); err != nil {
		return nil, fmt.Errorf("list the node's folder: %w", err)
	}
	d, err := disk.Load(r.diskConfig, disk.Replacement{})
	if err != nil {
		return nil, fmt.Errorf("open the node's data: %w", err)
	}
	r.warmup.Begin(env)
	r.adopt(d)
	env.Post(r.tick)
	return r, nil
}

// Close releases the node's files, after its loop has stopped and its readings have been released.
func (r *Replica) Close() error {
	if d := r.retireDisk(); d != nil {
		return d.Close()
	}
	return nil
}

// ReceiveFromOperator handles a message of loop.OperatorProtocol.
func (r *Replica) ReceiveFromOperator(m loop.Message) {
	if m.Role == auth.Admin && r.disk != nil {
		r.env.Send(m.From, loop.Control, replication.EncodeCrowding(r.lookups.crowding.providers(r.lookups.snapshot().View, r.env.Now())))
	}
}

// Receive handles a message of loop.FollowProtocol.
func (r *Replica) Receive(m loop.Message) {
	decoded, err := replication.Decode(m.Payload)
	if err != nil {
		r.cfg.Log.Warn("dropped a malformed message", "role", m.Role)
		return
	}
	if r.disk == nil {
		return
	}
	switch m.Role {
	case auth.Catalog:
		r.receiveFromCatalog(m.From, decoded)
	case auth.Node:
		r.receiveFromNode(m.From, decoded)
	}
	r.advance()
}

func (r *Replica) receiveFromCatalog(from loop.Addr, m replication.Message) {
	switch m := m.(type) {
	case replication.Notice:
		r.onNotice(from, m)
	case replication.Renewal:
		r.seat.OnRenewal(from, m)
	case replication.Redirect:
		r.catalog.OnRedirect(from, m, func() { r.report(replication.RequestNotice) })
	case replication.ReadIndexReply:
		r.readIndex.OnReply(m)
		r.workers.OnReply(m)
	case replication.FrontList:
		if m.Cluster == r.catalog.Cluster() && r.fronts.update(m) && r.front != nil {
			r.prober.Groups.Watch(m.Doubted)
		}
	default:
		r.disk.ReceiveFromCatalog(from, m)
	}
}

func (r *Replica) receiveFromNode(from loop.Addr, m replication.Message) {
	switch m := m.(type) {
	case replication.GrantRequest:
		if grant, given := r.seat.Grant(m); given {
			replication.Send(r.env, from, loop.Control, grant)
		}
	case replication.Grant:
		r.asker.OnGrant(m)
		r.show()
	case replication.PanelQuery:
		r.asker.OnQuery(from, m)
	case replication.PanelList:
		r.asker.OnList(m)
	case replication.RemovalRequest:
		r.onRemovalRequest(from, m)
	case replication.RemovalReply:
		r.removals.OnReply(m)
	case replication.ReadyProbe:
		r.onReadyProbe(from, m)
	case replication.ReadIndexRequest:
		r.workers.Relay(from, m)
	case replication.ReadIndexReply:
		r.workers.OnReply(m)
	default:
		r.disk.ReceiveFromNode(from, m)
	}
}

func (r *Replica) tick() {
	if r.disk != nil {
		r.disk.WatchReads()
		r.renew()
		r.metrics.observe(r.disk, r.lease, r.seat.Seated(), r.catalog.Published())
		r.advance()
	}
	r.readIndex.Tick()
	if r.catalog.Away() {
		r.metrics.grantRequests.Add(float64(r.asker.Tick()))
		r.show() // The node's own seat gives its grant at once.
	}
	r.env.After(r.untilTick(), r.tick)
}

// untilTick lets a node that waits for nothing sleep until its next renewal.
// Waking a process costs more than all that a tick does.
func (r *Replica) untilTick() time.Duration {
	d := r.disk
	target, _ := r.catalog.Target()
	if d == nil || d.Durable().Position < target || !r.readIndex.Empty() || !r.catalog.HasLeader() || r.catalog.Away() || d.Trouble() != "" {
		return tickPeriod
	}
	return max(r.catalog.UntilReport(), tickPeriod)
}

// advance starts whatever has become possible. It is safe to call at any time.
func (r *Replica) advance() {
	if r.disk != nil {
		r.disk.Advance() // which may give it up
	}
	r.noteBacklog()
	if r.disk != nil && r.front != nil && r.front.justCaughtUp(r.disk) {
		r.report(replication.RequestNotice)
	}
}

// show lets lookups see the node's present state. Before a view is released, show must have replaced it.
func (r *Replica) show() {
	cover := r.asker.Cover()
	if cover.Until > 0 && !r.admitted {
		r.admitted, r.replayTo = true, r.catalog.Published()
	}
	next := snapshot{limits: r.lease.Limits(cover), heardUntil: r.catalog.HeardUntil(), contradicted: r.catalog.Contradicted(), disputed: r.catalog.Disputed()}
	if d := r.disk; d != nil {
		stored := d.Manifest().Position()
		next.disk, next.Snapshot, next.replayed = d, d.Snapshot(next.limits.Bound), r.admitted && stored >= r.replayTo
		next.memos = &d.Memos
		r.published.Store(uint64(max(r.catalog.Published(), stored)))
	}
	r.lookups.show(next)
}

// adopt puts a newly opened disk to use.
func (r *Replica) adopt(d *disk.Disk) {
	r.disk, r.admitted, r.replayTo = d, false, 0
	r.lease.Attach(d)
	r.asker.Attach(d)
	d.Start()
}

// retireDisk takes the disk out of use, and returns it. That may be nil.
func (r *Replica) retireDisk() *disk.Disk {
	old := r.disk
	if r.disk = nil; old != nil {
		old.Retire()
	}
	r.lease.Detach()
	r.asker.Attach(nil)
	r.show()
	return old
}

func (r *Replica) replaceDisk(how disk.Replacement) {
	r.release()
	r.diskConfig.NewID = uint64(r.lease.Incarnation())
	r.loadDisk(r.retireDisk(), how)
}

// loadDisk waits until nothing uses old, which is nil once closed.
func (r *Replica) loadDisk(old *disk.Disk, how disk.Replacement) {
	if old != nil && (old.Busy() || r.lookups.readers.Load() > 0) {
		r.env.After(10*time.Millisecond, func() { r.loadDisk(old, how) })
		return
	}
	var next *disk.Disk
	var err error
	r.env.Work("open", func() {
		if old != nil {
			_ = old.Close() // it has no files, or they are about to be deleted
		}
		next, err = disk.Load(r.diskConfig, how)
	}, func() {
		if err != nil {
			r.cfg.Log.Error("cannot open a store", "error", err)
			r.env.After(openRetry, func() { r.loadDisk(nil, disk.Reopen) }) // any proof for deleting the data would be stale by the time that the disk works
			return
		}
		r.adopt(next)
		r.report(replication.RequestNothing) // The leader must hear of an empty store before it is refilled.
	})
}
