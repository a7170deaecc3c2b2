package disk

import (
	"math"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/follow"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/replica/repair"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const reservePoll = time.Second

// A Disk is one copy of a node's data. Its methods run on the loop unless they say otherwise.
type Disk struct {
	*files
	cfg      Config
	loadedAs Replacement

	jobs     *jobs
	follower *follow.Follower
	repairer *repair.Repairer
	// exports has places, a pace and a queue of its own, so that exporters take none from repairs.
	server, exports *repair.Server
	uploader        *archival.Uploader
	writer          *writer
	upkeep          *upkeep

	damage    *health.Damage
	readWatch health.ReadWatch
	reserve   health.Reserve
	growth    health.Growth
	// newestMap is the newest version of the shard map that a member has told of.
	newestMap uint64

	// Memos die with the store that they were read from.
	Memos changeset.Memos
}

// Load opens a node's data. It waits for the disk, and need not run on the loop. Start must follow, or Close.
func Load(cfg Config, how Replacement) (*Disk, error) {
	load := loadFiles
	if how.empty {
		load = emptyFiles
	}
	f, err := load(cfg)
	if err != nil {
		return nil, err
	}
	d := &Disk{files: f, cfg: cfg, loadedAs: how, damage: health.NewDamage(cfg.Logger, cfg.Metrics.corruptions)}
	d.jobs = &jobs{cfg: cfg, store: f.store, damage: d.damage, failed: map[loop.Queue]error{}, awaited: map[loop.Queue]backlog{}}
	d.follower = follow.NewFollower(f.log, follow.Config{
		Env: cfg.Env, Catalog: cfg.Catalog, Logger: cfg.Logger, Job: d.jobs.on(logQueue), Dedup: d.jobs.withoutRepeats, Extended: d.onExtended,
	})
	if cfg.Reserve { // The first report must have the capacity, since the first groups may form from it.
		_, _ = d.reserve.Measure(cfg.FS, cfg.Dir) // tendReserve tries again, and reports a failure.
	}
	var unopenedSlots index.Spans
	if f.unopened != nil && cfg.Reserve { // A front has none.
		unopenedSlots = readSlotList(cfg)
	}
	d.repairer = repair.New(repair.Config{
		Env: cfg.Env, Catalog: cfg.Catalog, Sources: cfg.Sources, Archive: cfg.Archive, Logger: cfg.Logger, Pacer: cfg.Pacer, Copied: cfg.Metrics.copied,
		Stored: &f.manifest, Log: d.follower, Damage: d.damage, Placeholder: f.unopened != nil, UnopenedSlots: unopenedSlots,
		Import: d.importPages, Wake: cfg.Node.Advance,
	})
	d.server = &repair.Server{
		Env: cfg.Env, Catalog: cfg.Catalog, Wait: cfg.Pacer.PageWait, Damage: d.damage, Job: d.jobs.on(sourceQueue),
		Flushed: func() index.Spans { return d.writer.flushedOf(f.manifest.Held) },
	}
	d.exports = new(*d.server)
	d.exports.Wait, d.exports.Job = cfg.Pacer.ExportWait, d.jobs.on(exportQueue)
	d.uploader = &archival.Uploader{Env: cfg.Env, Location: cfg.Archive.Location, Store: d.server, Pacer: cfg.Pacer}
	d.writer = &writer{files: f, cfg: cfg, jobs: d.jobs, follower: d.follower, repairer: d.repairer, reserve: &d.reserve}
	d.upkeep = &upkeep{cfg: cfg, jobs: d.jobs, store: f.store, writer: d.writer}
	if f.unopened == nil {
		if err := d.writer.removed.load(cfg, f.openedAt); err != nil {
			cfg.Logger.Warn("could not load the contexts that were removed just before the last stop", "error", err)
		}
	}
	return d, nil
}

// Start puts the disk to use.
func (d *Disk) Start() {
	if d.loadedAs.recovered { // what the placeholder was told may be of a log that the data contradicts
		d.cfg.Catalog.Forget()
	}
	d.cfg.Archive.Attach(d.receiveFromArchive)
	if from := d.loadedAs.from; from != nil {
		d.repairer.CopyRecords(*from)
	}
	if d.unopened != nil {
		d.damage.SuspectAll(d.unopened, d.cfg.Env.Now())
	}
	if cluster := d.log.Cluster(); cluster != 0 {
		d.cfg.Catalog.Join(cluster)
	}
	d.writer.start()
	d.cfg.Estimator.Update(d.view, d.store.Stats().Entries, d.manifest.Assignment)
	d.cfg.Node.Show()
	d.upkeep.maintain()
	d.upkeep.cache()
	d.upkeep.scrub()
	if d.cfg.Reserve && d.unopened == nil {
		d.tendReserve()
	}
}

// Retire starts no more work, and ignores the end of what is under way.
func (d *Disk) Retire() {
	d.jobs.retired = true
	d.uploader.Stop()
}

// Busy reports whether any work still uses the files.
func (d *Disk) Busy() bool { return d.jobs.running > 0 }

// Close releases the files, which no work or reading may use any more. It need not run on the loop.
func (d *Disk) Close() error {
	d.writer.former.Release()
	if err := d.writer.removed.save(d.cfg, d.manifest.Position()); err != nil {
		d.cfg.Logger.Warn("could not save the contexts that were removed just now", "error", err)
	}
	closeScratch(d.writer.removed.expire(math.MaxInt64))
	return d.close()
}

// ReceiveFromCatalog takes a member's message, if that is about fetching the log, or about the archive.
func (d *Disk) ReceiveFromCatalog(from loop.Addr, m replication.Message) {
	switch m := m.(type) {
	case replication.Feed:
		d.ReceiveFromCatalog(from, replication.CutFeed{Feed: m})
	case replication.CutFeed:
		if d.repairer.MayFollow() {
			d.follower.OnFeed(m.Feed, m.Omitted)
		}
	case replication.Trimmed:
		d.follower.OnTrimmed(m)
	case replication.Reach:
		if m.Cluster == d.cfg.Catalog.Cluster() {
			d.newestMap = max(d.newestMap, m.Map.Version)
			d.repairer.OnReach(from, m)
		}
	case replication.ArchiveMessage:
		if body := archive.Unwrap(d.cfg.Catalog.Cluster(), m); body.GetTask() != nil {
			d.uploader.OnTask(from, body.GetTask())
		} else if body.GetRefillOffer() != nil {
			d.repairer.OnOffer(body.GetRefillOffer())
		}
	}
}

// receiveFromArchive takes a feed, a page or a decline.
func (d *Disk) receiveFromArchive(m replication.Message) {
	if d.jobs.retired {
		return
	}
	if feed, isFeed := m.(replication.CutFeed); isFeed {
		d.ReceiveFromCatalog("", feed)
	} else {
		d.repairer.OnReply(m)
	}
	d.cfg.Node.Advance()
}

func (d *Disk) serverFor(m replication.Request) *repair.Server {
	if m.Export {
		return d.exports
	}
	return d.server
}

// ReceiveFromNode takes another node's message, if that is about repair.
func (d *Disk) ReceiveFromNode(from loop.Addr, m replication.Message) {
	reply := func(page replication.Message) { replication.Send(d.cfg.Env, from, loop.Bulk, page) }
	switch m := m.(type) {
	case replication.RecordsRequest:
		d.serverFor(m.Request).ReadRecords(m, reply)
	case replication.EntriesRequest:
		d.serverFor(m.Request).ReadEntries(m, reply)
	case replication.HoldingRequest:
		d.server.ListHolding(m, reply)
	default:
		d.repairer.OnReply(m)
	}
}

// Advance starts whatever has become possible. It is safe to call at any time.
func (d *Disk) Advance() {
	for _, step := range [...]func(*Disk){(*Disk).recheck, (*Disk).planRepair, (*Disk).write, (*Disk).follow, (*Disk).requestPages} {
		if !d.jobs.retired { // a step may give up the disk
			step(d)
		}
	}
}

// WatchReads leaves lookups to other nodes while the disk hangs. It must be called at least once in a replication.RenewPeriod.
func (d *Disk) WatchReads() {
	if d.readWatch.Observe(d.store.Activity(), d.cfg.Env.Now()) {
		d.cfg.Logger.Warn("the disk has stopped or resumed answering reads", "hung", d.readWatch.Hung())
		d.cfg.Node.Show()
	}
}

// recheck reads a suspect again, if one is due.
func (d *Disk) recheck() {
	suspect := d.damage.BeginRecheck(d.cfg.Env.Now())
	if suspect == nil {
		return
	}
	var err error
	d.jobs.run(recheckQueue, func(store.View) error {
		if d.unopened != nil {
			err = tryFiles(d.cfg)
		} else {
			err = d.store.Recheck(suspect.File)
		}
		return nil
	}, func(error) {
		if d.unopened != nil && err == nil {
			d.cfg.Logger.Info("the node's data opens again")
			d.cfg.Node.Replace(Reopen)
		} else if d.damage.EndRecheck(suspect, err, d.cfg.Env.Now()) {
			d.cfg.Node.Show()
		}
	})
}

func (d *Disk) planRepair() {
	if restart := d.repairer.Plan(); restart != nil {
		startAgain(d.cfg, restart)
	}
}

func (d *Disk) write() { d.writer.write() }

// follow fetches no more while the store asks for a wait. Rounds then slow to the pace of the merges.
func (d *Disk) follow() {
	if d.follower.FetchDue() && d.repairer.MayFollow() && d.mayLog() && !d.store.Pressure().Wait && !d.repairer.FetchFromArchive() {
		d.follower.Fetch()
	}
	d.follower.Trim(d.writer.flushed)
}

func (d *Disk) onExtended(reachedTarget bool) {
	d.cfg.Node.Show()
	if reachedTarget {
		d.cfg.Node.Report(replication.RequestNothing)
	}
}

func (d *Disk) requestPages() {
	if d.jobs.failed[importQueue] != nil && len(d.manifest.Missing()) == 0 { // as after a move that was cancelled
		d.jobs.failed[importQueue] = nil
	}
	d.repairer.RequestPages()
}

// importPages is a repair.Importer.
func (d *Disk) importPages(span index.Span, pages [][]byte, done func(store.Import, error)) {
	moving, size := !d.manifest.Owned.Covers(span), 0
	for _, page := range pages {
		size += len(page)
	}
	var imported store.Import
	d.jobs.run(importQueue, func(store.View) (err error) {
		if moving {
			err = health.RoomToMove(d.cfg.FS, d.cfg.Dir, size)
		}
		if err == nil {
			imported, err = d.store.Import(span, pages)
		}
		return err
	}, func(err error) { done(imported, err) })
}

// newMapAhead reports whether a member has told of a shard map that the store lacks.
func (d *Disk) newMapAhead() bool {
	return d.manifest.Map != nil && d.newestMap > d.manifest.Map.Version
}

// awaitsMove reports whether shards are leaving the node's group, so that it will need its reserve for more shard maps.
func (d *Disk) awaitsMove() bool {
	m := d.manifest.Map
	return m != nil && m.GivesUpShards(m.GroupOf(d.manifest.Name))
}

// mayLog reports whether to follow the log. Whatever is logged may be acknowledged,
// and must then be served from memory. So it is here that a full disk stops ingestion.
func (d *Disk) mayLog() bool {
	full := d.reserve.Spent || d.writer.saveErr != nil && d.writer.atFlushLimit()
	return !full || d.newMapAhead()
}

// tendReserve makes and spends the reserve, for as long as the disk is in use.
func (d *Disk) tendReserve() {
	if d.jobs.retired {
		return
	}
	full := diskio.Classify(d.jobs.failed[logQueue]) == diskio.NoRoom || diskio.Classify(d.writer.saveErr) == diskio.NoRoom
	if full || !d.mayLog() { // the replies bring the newest map
		d.cfg.Catalog.SendToAll(replication.Fetch{Cluster: d.cfg.Catalog.Cluster(), Survey: true})
	}
	next, remapping := d.reserve, d.newMapAhead() || len(d.repairer.Unwanted()) > 0
	reclaimed := d.upkeep.reclaimedAt > d.writer.changedAt && !d.awaitsMove()
	d.jobs.run(reserveQueue, func(store.View) error {
		return next.Adjust(d.cfg.FS, d.cfg.FS.PathJoin(d.cfg.Dir, dataDir, reserveFile), full, remapping, reclaimed)
	}, func(error) {
		if next.Spent && !d.reserve.Spent {
			d.cfg.Logger.Warn("the disk is full; its reserve goes to following the log to a new shard map")
		}
		d.reserve = next
		d.cfg.Env.After(reservePoll, d.tendReserve)
	})
}
