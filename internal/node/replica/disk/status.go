package disk

import (
	"cmp"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/replica/recall"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Manifest describes the store. It must not be changed, or kept.
func (d *Disk) Manifest() *manifest.Manifest { return &d.manifest }

// Durable implements lease.Log.
func (d *Disk) Durable() replication.Mark { return d.log.Durable() }

// Stored implements panel.Log.
func (d *Disk) Stored() index.Position { return d.manifest.Position() }

// Includes implements panel.Log. A node may not know where legacy epochs lie.
func (d *Disk) Includes(b replication.Bound) bool {
	durable := d.log.Durable().Position
	if b.Position > durable || b.Position == durable && b.Digest.Differs(d.log.Digest()) {
		return false
	}
	return b.Epoch.Legacy() || d.log.History().Includes(b.Mark)
}

// ServingMap implements panel.Log.
func (d *Disk) ServingMap() *index.Map {
	if len(d.manifest.Owned) > 0 {
		return d.manifest.Map
	}
	if ahead := d.log.Ahead(); len(ahead.Owned) > 0 { // After a restart, the store may have yet to get its map from the log again.
		return ahead.Map
	}
	return nil
}

// Remaps implements panel.Log.
func (d *Disk) Remaps(through index.Position) bool { return d.log.Remaps(through) }

// Unfit reports whether the store is so damaged that nothing of it may be served.
func (d *Disk) Unfit() bool { return d.damage.Unfit() }

// Failing reports whether the last write failed, or a file is damaged or cannot be read.
func (d *Disk) Failing() bool {
	return cmp.Or(d.jobs.failed[logQueue], d.jobs.failed[storeQueue], d.jobs.failed[importQueue]) != nil || d.damage.Any()
}

// Stats describes the store.
func (d *Disk) Stats() store.Stats { return d.store.Stats() }

// Capacity returns how many bytes the node may store, or 0 if that is not known.
func (d *Disk) Capacity() uint64 {
	capacity, _ := d.reserve.Space(0, d.cfg.Capacity)
	return capacity
}

// Activity describes the store's reads. Any goroutine may call it.
func (d *Disk) Activity() store.Activity { return d.store.Activity() }

// Alarm has the node suspect whatever damage a lookup's error reports. Any goroutine may call it.
func (d *Disk) Alarm(err error) { d.jobs.alarm(err) }

// Removed returns the context that had an alias until just now. Its errors, such as ErrMustWait, report no damage to the store. Any goroutine may call it.
func (d *Disk) Removed(alias []byte, now time.Duration, mayWait bool) (_ index.Context, found bool, _ error) {
	return d.writer.removed.find(alias, now, mayWait)
}

// Trouble tells an operator what keeps the node from being a full replica, or returns "".
func (d *Disk) Trouble() string {
	switch failure := d.jobs.describe(); {
	case d.readWatch.Hung():
		return "its disk is slow: it has finished no read for seconds; replace the node if that lasts"
	case d.jobs.writeHangs():
		return "its disk is slow: a write has not finished in " + hungWrite.String() + "; replace the node if that lasts"
	case d.damage.Any():
		return d.damage.Describe()
	case d.reserve.Spent:
		return "its disk is full, and it follows the log only to a new shard map; free space on it, add a group, or replace the node"
	case failure != "":
		return failure
	case d.follower.Mismatch() != nil:
		return d.follower.Mismatch().Error()
	}
	return d.repairer.Describe()
}

// Describe fills in the fields of a report that are about the node's data, but for its durable position.
func (d *Disk) Describe(m *replication.Report) {
	ahead, stats := d.log.Ahead(), d.store.Stats()
	m.Digest, m.Entries, m.DiskBytes, m.Trouble = d.log.Digest(), uint64(stats.Entries), uint64(stats.DiskBytes), d.Trouble()
	m.Paced, m.WriteTime = d.cfg.Env.Now() < d.upkeep.pacedUntil, d.follower.WriteTime()
	m.Full, m.Backlog = d.reserve.Spent, d.reserve.BacklogLimit()
	m.Spare, m.Overrides = d.reserve.Spare(m.DiskBytes), uint64(stats.Overrides)
	m.Cramped = d.reserve.Near()
	safe := d.writer.flushedOf(ahead.Whole()).Without(d.damage.Slots())
	m.Space.Capacity, m.Space.Room = d.reserve.Space(m.DiskBytes, d.cfg.Capacity)
	m.Space.Records = uint64(stats.RecordBytes)
	slots := 0
	if len(d.manifest.Missing()) == 0 {
		slots = d.manifest.Held.Len()
	}
	m.Space.Growth, m.Space.GrowthTime = d.growth.Observe(m.DiskBytes, slots, d.cfg.Env.Now())
	m.Whole, m.NoRoom = safe, d.reserve.Spent
	m.StoreID, m.WritesFail = d.id, d.jobs.writeHangs()
	for _, err := range [...]error{d.unopened, d.jobs.failed[logQueue], d.writer.saveErr, d.jobs.failed[importQueue]} {
		if diskio.Classify(err) == diskio.NoRoom {
			m.NoRoom = true
		} else if err != nil {
			m.WritesFail = true
		}
	}
	m.LogFull = diskio.Classify(d.jobs.failed[logQueue]) == diskio.NoRoom || m.NoRoom && !d.mayLog()
	if ahead.Map != nil {
		m.MapVersion, m.HoldsOwned, m.HoldsAll = ahead.Map.Version, safe.Includes(ahead.Owned), safe.Includes(ahead.Wanted)
	}
}

// A Snapshot is all that lookups need of a disk, as of one instant. Any goroutine may read it.
type Snapshot struct {
	// View lasts until Node.Show has next returned, unless it is retained.
	View store.View
	// FormerViews are the views from just before recent swaps and denials of providers. They last as View does.
	FormerViews *FormerViews
	// Tenure says which removals those and Disk.Removed can know of.
	Tenure recall.Tenure
	// Held, here, is only the slots that may be served.
	manifest.Assignment
	// Pending covers everything on disk past the view's position, through Durable.
	// Doubted is the part that may be published, through Bound.
	Pending, Doubted []*changeset.Set
	Durable, Bound   index.Position
	Recent           changeset.Recent
	Records          RecordsVersion
	// Sparse is set if over an eighth of the group's slots are still to be copied.
	Sparse bool
	// Suspecting is set while some file has failed a read or the disk hangs, and Unfit if nothing of the store may be served meanwhile.
	Suspecting, Unfit bool
}

// A RecordsVersion says which version of the records a view has, and which others it can be compared with.
type RecordsVersion struct {
	// Mark is zero if the records are partly copied, or the epoch of their position is not known.
	Mark    lookup.Mark
	Cluster replication.ClusterID
	History replication.History
	// Oldest is the position from which the store has seen every change.
	Oldest index.Position
	Newest index.Generation
}

// Snapshot takes the furthest that publication can have come.
func (d *Disk) Snapshot(bound index.Position) Snapshot {
	m, history := &d.manifest, d.log.History()
	s := Snapshot{
		View: d.view, FormerViews: d.writer.former, Assignment: m.Assignment, Durable: d.log.Durable().Position, Bound: max(bound, m.Position()),
		Recent: d.writer.recent, Records: RecordsVersion{Cluster: m.Cluster}, Suspecting: d.damage.Any(), Unfit: d.damage.Unfit(),
	}
	if !d.cfg.Catalog.HasTombstones() {
		s.Tenure = d.writer.tenure
	}
	if s.Held = s.Held.Without(d.damage.Slots()); d.readWatch.Hung() {
		s.Held, s.Suspecting, s.Unfit = nil, true, true
	}
	s.Sparse = 8*s.Owned.Without(s.Held).Len() > s.Owned.Len()
	s.Pending, s.Doubted = d.log.TouchedThrough(s.Durable), d.log.TouchedThrough(s.Bound)
	if m.Exact() {
		s.Records.History, s.Records.Oldest, s.Records.Newest = history, max(d.openedAt, m.ExactFrom), m.Newest
		if epoch := history.EpochAt(m.Position()); epoch != 0 {
			s.Records.Mark = lookup.Mark{Cluster: uint64(m.Cluster), Epoch: uint64(epoch), Position: m.Position()}
		}
	}
	return s
}
