package localcopy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	storeDir = "store"
	// trashDir is storeDir while it is being deleted, so that a crash never leaves half of it in use.
	trashDir = "trash"
	// flushSize and flushAge bound what a crash makes the copy fetch again.
	flushSize = 32 << 20
	flushAge  = time.Minute
)

// data is an open store, with the only code that writes to it or shows it to lookups. It is safe for concurrent use.
type data struct {
	store  store.Store
	mirror *replica.Mirror
	// current is the state after the last write.
	current atomic.Pointer[state]
	// allowed has the providers for whose entries the store needs a new base.
	allowed atomic.Pointer[[]index.ProviderNumber]
	// caughtUpAt is the Copy's.
	caughtUpAt *atomic.Int64

	// writing covers the rest.
	writing   sync.Mutex
	unflushed int
	dirtyAt   time.Time
	// failure is why the last flush failed, at failedAt.
	failure  error
	failedAt time.Time
	// confirmed is the last head whose changes are all stored, or nil.
	confirmed *head
	// exactFrom is the position from which the store has had exact records, and has been open.
	exactFrom index.Position
	history   replication.History
	recent    changeset.Recent
	memos     *changeset.Memos
	shards    *index.Map
	self      index.Node
}

func (c *Copy) openData() (*data, error) {
	if err := os.RemoveAll(filepath.Join(c.Dir, trashDir)); err != nil {
		return nil, err
	}
	s, err := filestore.Options{CacheBytes: c.CacheBytes}.Open(diskio.Disk, filepath.Join(c.Dir, storeDir), c.Log)
	if err != nil {
		return nil, err
	}
	view := s.View()
	saved, err := decodeState(view.State())
	if view.Release(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	d := &data{
		store: s, mirror: c.mirror, self: c.self, caughtUpAt: &c.caughtUpAt, memos: new(changeset.Memos),
		exactFrom: saved.At.Mark.Position, history: replication.History{}.With(saved.At.Mark),
	}
	d.current.Store(&saved)
	d.allowed.Store(new([]index.ProviderNumber))
	return d, nil
}

// discardData deletes the store, which must be closed. The next openData frees its space.
func (c *Copy) discardData() error {
	if err := os.Rename(filepath.Join(c.Dir, storeDir), filepath.Join(c.Dir, trashDir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return wal.SyncDir(vfs.Default, c.Dir)
}

// close waits for the lookups that still read the store. Nothing else may use it any more.
func (d *data) close() error {
	for d.mirror.Hide(); d.mirror.Busy(); {
		time.Sleep(10 * time.Millisecond)
	}
	_ = d.store.Flush() // What is not saved is fetched again.
	return d.store.Close()
}

func (d *data) state() *state { return d.current.Load() }

// write needs d.writing.
func (d *data) write(u store.Update, next state) error {
	u.State = next.encode()
	if err := d.store.Apply(u); err != nil {
		return err
	}
	if d.unflushed == 0 {
		d.dirtyAt = time.Now()
	}
	d.unflushed++
	for i := range u.Changes {
		d.unflushed += u.Changes[i].Size() + u.Changes[i].InlineBytes()
	}
	if len(u.Imports)+len(u.Drop) > 0 { // Such a write is a flush, and changes entries in a way that no memo is checked against.
		d.unflushed, d.memos = 0, new(changeset.Memos)
	}
	d.current.Store(&next)
	return nil
}

// begin sets an empty store on its way through a head's base.
func (d *data) begin(h *head) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.history = d.history.With(h.Base.From.Mark)
	err := d.write(store.Update{}, state{
		Version: stateVersion, Series: h.Series, Base: *h.Base, LastRecords: h.Base.ID,
		At: h.Base.From, Newest: h.Base.Newest, Followed: allSlots,
	})
	if err != nil {
		return err
	}
	return d.store.Flush()
}

// addRecords stores the next file of the base's records.
func (d *data) addRecords(id string, records []index.Change) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	next := *d.state()
	next.RecordFiles, next.LastRecords = next.RecordFiles+1, id
	return d.write(store.Update{Changes: records}, next)
}

// addChanges stores the next file of changes.
func (d *data) addChanges(through export.Place, changes []index.Change) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	next, view := *d.state(), d.store.View()
	from := next.At.Mark.Position
	next.At = through
	for i := range changes {
		next.Newest = max(next.Newest, changes[i].Newest())
		for k, run := range changes[i].Runs {
			if fresh, err := view.Dedup(run); err == nil { // Twins do no harm, and damage is for the scrub to find.
				changes[i].Runs[k] = fresh
			}
		}
		changes[i].Runs = slices.DeleteFunc(changes[i].Runs, func(run index.Run) bool { return run.Len() == 0 })
	}
	view.Release()
	if err := d.write(store.Update{Changes: changes}, next); err != nil {
		return err
	}
	if d.history = d.history.With(next.At.Mark); len(next.Followed) == 0 {
		d.recent = d.recent.With(from, next.At.Mark.Position, []*changeset.Set{changeset.New(changes)})
	}
	return nil
}

// relocate gives the store's position its place in another series, or another place in its own.
func (d *data) relocate(series export.Series, at export.Place) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	next := *d.state()
	next.Series, next.At = series, at
	return d.write(store.Update{}, next)
}

// A piece is the entries of some slots, on disk but not yet in the store.
type piece struct {
	imports []store.Import
	// slots is empty unless all the parts have come. oldest is the first position at which one was read.
	slots    index.Spans
	oldest   index.Position
	withheld []export.Withheld
	size     int64
}

// addPieces stores pieces, none of whose pages may be from beyond the store's position.
func (d *data) addPieces(pieces []piece) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	var u store.Update
	next := *d.state()
	for _, p := range pieces {
		whole := p.slots.Within(next.completedBy(p.oldest))
		u.Imports, next.Held, next.Followed = append(u.Imports, p.imports...), next.Held.With(whole...), next.Followed.Without(whole)
		next.withhold(p.withheld)
	}
	if err := d.write(u, next); err != nil {
		return err
	}
	return d.show()
}

// drop deletes damaged slots, so that they are fetched again.
func (d *data) drop(slots index.Spans) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.mirror.Hide()
	return d.lose(slots, *d.state())
}

// lose deletes all that a repair of some slots will fetch, so that the disk need not hold it twice. It needs d.writing.
func (d *data) lose(slots index.Spans, next state) error {
	slots = slots.With(requestsFor(slots, next.newestBase(d.confirmed))...)
	next.lose(slots)
	return d.write(store.Update{Drop: slots}, next)
}

// confirm takes a head whose changes have all been stored.
func (d *data) confirm(h *head) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.confirmed = h
	return d.show()
}

// show gives lookups the store, if that is whole and at the position of a head. Otherwise they
// keep the last view that was, until its time is up. It needs d.writing.
func (d *data) show() error {
	s := *d.state()
	if d.confirmed == nil || d.confirmed.Last.Mark != s.At.Mark || len(s.missing()) > 0 || s.At.Mark.Position < s.Base.ReadAt.Newest() {
		return nil
	}
	view := d.store.View()
	r := s.reviewWithheld(view, s.newestBase(d.confirmed))
	view.Release()
	if d.allowed.Store(&r.allowed); len(r.allowed) > 0 { // The store is kept, since they may be denied again before a base has them.
		return nil
	} else if len(r.kept) < len(s.Withheld) {
		if s.Withheld = r.kept; len(r.lacking) > 0 {
			_ = d.save(func() error { return d.lose(r.lacking, s) }) // flushIfDue reports a failure, and the next head tries again.
			return nil
		} else if err := d.write(store.Update{}, s); err != nil {
			return err
		}
	}
	if d.shards == nil {
		d.shards = &index.Map{
			Version: 1, Format: s.Series.Format, Name: s.Series.Name,
			Groups: []index.Group{{ID: 1, Nodes: []index.Node{d.self}}}, Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
		}
	}
	records := disk.RecordsVersion{Cluster: s.Series.Cluster, History: d.history, Oldest: max(d.exactFrom, s.Base.ReadAt.Newest()), Newest: s.Newest}
	if s.At.Mark.Epoch != 0 {
		records.Mark = lookup.Mark{Cluster: uint64(s.Series.Cluster), Epoch: uint64(s.At.Mark.Epoch), Position: s.At.Mark.Position}
	}
	d.mirror.Show(replica.MirrorState{
		View: d.store.View(), Entries: d.store.Stats().Entries, Map: d.shards, Records: records,
		Memos: d.memos, Recent: d.recent, Until: d.confirmed.askedAt + MaxAge,
	})
	d.caughtUpAt.Store(int64(d.confirmed.askedAt))
	return nil
}

// flushIfDue also reports whether so much is unsaved that no more may be added.
func (d *data) flushIfDue() (full bool, _ error) {
	d.writing.Lock()
	defer d.writing.Unlock()
	if !d.mirror.Current() { // An old view keeps the files that merges have replaced.
		d.mirror.Hide()
	}
	if time.Since(d.failedAt) < retryPause {
		return d.unflushed >= flushSize, d.failure
	}
	if d.unflushed == 0 || d.unflushed < flushSize && time.Since(d.dirtyAt) < flushAge && !d.store.Pressure().Flush {
		return false, nil
	}
	err := d.save(d.store.Flush)
	return d.unflushed >= flushSize, err
}

// save runs a flush, or a write that is one, unless one has just failed. The store stays usable, so a copy outlasts a full disk. It needs d.writing.
func (d *data) save(flush func() error) error {
	if time.Since(d.failedAt) < retryPause {
		return d.failure
	}
	if d.failure = flush(); d.failure == nil {
		d.unflushed = 0
	} else {
		d.failedAt = time.Now()
	}
	return d.failure
}
