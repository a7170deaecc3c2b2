package disk

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/follow"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/replica/recall"
	"github.com/hushdex/hushdex/internal/node/replica/repair"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// flushSize and flushAge bound the write-ahead log, and so the time to restart.
	flushSize = 32 << 20
	flushAge  = time.Minute
	// A store is quiet from quietAfter past its last change, plus a share of quietSpread that
	// each node draws. The replicas of a shard then do not all flush and merge at the same moment.
	quietAfter  = 2 * time.Second
	quietSpread = 2 * time.Second
	// writeRetry is the wait before a write that failed is repeated.
	writeRetry = 500 * time.Millisecond
)

// A writer is the store's one writer. It takes published changes from the log, and copies and drops from repair.
type writer struct {
	*files
	cfg      Config
	jobs     *jobs
	follower *follow.Follower
	repairer *repair.Repairer
	reserve  *health.Reserve
	slotList slotList

	// recent, removed and former keep what lookups need of the last writes.
	recent  changeset.Recent
	removed removedContexts
	former  *FormerViews
	// tenure says of which slots and positions the last two know.
	tenure recall.Tenure

	busy bool
	// retryAt is when to repeat a write to memory that failed, and saveAt one to the disk. They
	// are apart so that a full disk never keeps what is published from the store.
	retryAt, saveAt time.Duration
	// saveErr is why the last write to the disk failed, if it did.
	saveErr error

	// flushed is the store's durable position.
	flushed index.Position
	// unflushed is the size of the writes since the last flush, of which the first was at dirtyAt.
	unflushed int
	dirtyAt   time.Duration
	// While copiedUnflushed is set, a crash could lose any slot beyond heldBeforeCopy.
	copiedUnflushed bool
	heldBeforeCopy  index.Spans
	// dropping is the slots that the write under way deletes.
	dropping index.Spans
	// changedAt is when the store last got more than a new position, and grewAt when that came from the log.
	changedAt, grewAt time.Duration
	quietAfter        time.Duration
}

func (w *writer) start() {
	env := w.cfg.Env
	w.flushed, w.changedAt, w.quietAfter = w.openedAt, env.Now(), quietAfter+time.Duration(env.Rand().Int64N(int64(quietSpread)))
	w.noteSlots(false)
}

// keepsRemovals reports whether a store may be asked for the contexts that its next changes remove.
func keepsRemovals(m *manifest.Manifest) bool {
	return m.Map != nil && m.Map.Format == index.IPNI && len(m.Held)+len(m.Kept) > 0
}

// noteSlots brings the tenure in line with the manifest. The log alone makes slots whole only by the first shard map, which no removal precedes.
func (w *writer) noteSlots(byFirstMap bool) {
	now, from := w.cfg.Env.Now(), recall.Moment{}
	if !byFirstMap {
		from = recall.Moment{Position: w.manifest.Position(), Map: w.manifest.Map, Until: now + keepRemovedFor}
	}
	w.tenure = w.tenure.With(w.manifest.Whole(), from, now)
}

// write starts the most urgent write to the store, if there is one.
func (w *writer) write() {
	w.forgetRemoved()
	now := w.cfg.Env.Now()
	if w.busy || now < w.retryAt {
		return
	}
	canSave := now >= w.saveAt
	switch {
	case canSave && w.applyIfDue(w.repairer.TakeDrop()):
	case canSave && (w.flushOverdue(now) || w.saveErr != nil):
		w.flush()
	case !w.log.Empty() && w.manifest.Position() < w.cfg.Catalog.Published() && w.repairer.MayStoreLog():
		w.storePublished()
	case !canSave:
	case w.storeCopiedEntries():
	case w.applyIfDue(w.repairer.TakeRecords()):
	case w.flushDue(now) && !w.log.AwaitsPublication():
		// Between rounds, so that lookups in doubt do not wait for the flush. The next acknowledgement does instead.
		w.follower.Hold()
		w.flush()
	}
}

// quiet reports whether ingestion has stopped. A node that waits for a publication is not
// quiet: a burst comes next, and lookups in doubt would wait behind any flush begun now.
func (w *writer) quiet(now time.Duration) bool {
	return w.log.Empty() && now-w.changedAt >= w.quietAfter
}

// flushOverdue reports whether a flush should no longer wait for a gap between rounds.
func (w *writer) flushOverdue(now time.Duration) bool {
	finishedCopy := w.copiedUnflushed && len(w.manifest.Missing()) == 0
	return w.unflushed > 0 && (finishedCopy || w.unflushed >= w.reserve.FlushLimit(flushSize)*3/2 || now-w.dirtyAt >= 2*flushAge)
}

func (w *writer) flushDue(now time.Duration) bool {
	changed := w.changedAt >= w.dirtyAt
	return w.unflushed > 0 && (w.atFlushLimit() || changed && w.quiet(now) || now-w.dirtyAt >= flushAge || w.store.Pressure().Flush)
}

func (w *writer) atFlushLimit() bool { return w.unflushed >= w.reserve.FlushLimit(flushSize) }

// storePublished moves the pending changes that are published into the store.
func (w *writer) storePublished() {
	var u store.Update
	before, next := w.manifest, w.manifest
	next.Cluster = w.cfg.Catalog.Cluster()
	u.Changes, next.Mark = w.log.Next(w.cfg.Catalog.Published())
	for i := range u.Changes {
		next.Assignment = next.After(&u.Changes[i], next.Name)
		next.Newest = max(next.Newest, u.Changes[i].Newest())
	}
	w.repairer.OnLogWrite(u.Changes)
	taken := before.Wanted.Without(next.Wanted)
	// Entries of a slot that comes back do no harm, since no entry is ever taken out of a live generation.
	next.Surplus = next.Surplus.With(taken...).Without(next.Maintained())
	w.apply(repair.Write{Update: u, Manifest: next, Stored: func() {
		w.recent = w.recent.With(before.Position(), next.Position(), w.log.TouchedThrough(next.Position()))
		w.log.Stored(next.Position())
		if next.Map != before.Map {
			w.repairer.OnRemapped(taken)
			w.cfg.Node.Report(replication.RequestNotice)
		}
	}})
}

func (w *writer) storeCopiedEntries() (due bool) {
	write, due := w.repairer.TakeEntries()
	if due && !w.copiedUnflushed {
		w.copiedUnflushed, w.heldBeforeCopy = true, w.manifest.Whole()
	}
	return w.applyIfDue(write, due)
}

// flushedOf returns those of some whole slots that a crash would leave whole.
func (w *writer) flushedOf(slots index.Spans) index.Spans {
	if w.copiedUnflushed {
		slots = slots.Within(w.heldBeforeCopy)
	}
	return slots.Without(w.dropping)
}

func (w *writer) applyIfDue(write repair.Write, due bool) bool {
	if due {
		w.apply(write)
	}
	return due
}

// apply makes a write, and shows the result to lookups.
func (w *writer) apply(write repair.Write) {
	u, next := write.Update, write.Manifest
	if restart := w.repairer.CheckWrite(&next); restart != nil {
		startAgain(w.cfg, restart)
		return
	}
	w.busy, w.dropping = true, u.Drop
	// A slice was deduped before those ahead of it were stored. A flush drops the twins
	// that this leaves in memory, so only a slice that a flush came before is deduped again.
	stale := w.log.DedupedBefore(w.flushed)
	slotsBefore, slots := w.manifest.Maintained(), next.Maintained()
	maySpill := !w.reserve.Spent // its room is for following the log
	// A former view must not outlast the removed contexts of its write, whose older records it may have.
	now, published := w.cfg.Env.Now(), w.cfg.Catalog.Published()
	w.jobs.run(storeQueue, func(view store.View) error {
		if err := w.slotList.beforeWrite(w.cfg, slotsBefore, slots); err != nil {
			return err
		}
		for i, c := range u.Changes { // Its slice may have been fetched before some slots were dropped.
			u.Changes[i] = c.Within(slots)
		}
		if stale {
			u.Changes = w.jobs.withoutRepeats(view, u.Changes)
		}
		if keepsRemovals(&next) || !w.removed.empty() {
			w.removed.note(view, u.Changes, now)
			if maySpill { // On a disk that refuses this, the log fails too, which is reported and ends the removals.
				_ = w.removed.spill(w.cfg.FS, w.cfg.FS.PathJoin(w.cfg.Dir, dataDir, scratchName))
			}
		}
		u.State = next.State()
		if err := w.store.Apply(u); err != nil {
			return err
		}
		if w.cfg.Estimator.dueAfter(u, next.Held, next.Position(), published) {
			applied := w.store.View()
			defer applied.Release()
			w.cfg.Estimator.Update(applied, w.store.Stats().Entries, next.Assignment)
		}
		return nil
	}, func(err error) {
		w.busy, w.dropping = false, nil
		if len(u.Imports)+len(u.Drop) > 0 {
			w.onSaved(err)
		} else if err != nil {
			w.retryAt = w.cfg.Env.Now() + writeRetry
		} else {
			w.jobs.failed[storeQueue] = w.saveErr
		}
		if err == nil {
			former := w.former
			if len(u.Changes) > 0 && keepsRemovals(&w.manifest) {
				w.former = former.before(u.Changes, w.view, now)
			}
			w.countUnflushed(u)
			firstMap := w.manifest.Map == nil
			w.manifest = next
			w.noteSlots(firstMap)
			if w.takeView(write.Stored); w.former != former {
				former.Release()
			}
			w.cfg.Node.Stored()
		}
	})
}

func (w *writer) countUnflushed(u store.Update) {
	now := w.cfg.Env.Now()
	if len(u.Changes)+len(u.Imports)+len(u.Drop) > 0 {
		w.changedAt = now
	}
	if len(u.Changes) > 0 {
		w.grewAt = now
	}
	if w.unflushed == 0 {
		w.dirtyAt = now
	}
	w.unflushed++
	for i := range u.Changes {
		w.unflushed += storedSize(&u.Changes[i])
	}
}

// storedSize estimates what a change takes in the store's files, where an inline record is repeated for each entry.
func storedSize(c *index.Change) int {
	size := c.Size()
	for _, run := range c.Runs {
		if i, found := c.FindInline(run.Generation); found {
			size += max(run.Len()-1, 0) * len(c.Inline[i].Sealed)
		}
	}
	return size
}

func (w *writer) flush() {
	w.busy = true
	assignment := w.manifest.Assignment
	w.jobs.run(storeQueue, func(store.View) error {
		err := w.store.Flush()
		if err == nil {
			w.slotList.afterFlush(w.cfg, assignment)
		}
		return err
	}, func(err error) {
		defer w.follower.Resume()
		w.busy = false
		if w.onSaved(err); err != nil {
			return
		}
		w.takeView(func() { w.unflushed, w.flushed = 0, w.manifest.Position() })
		if w.copiedUnflushed {
			w.copiedUnflushed = false
			w.cfg.Node.Report(replication.RequestNotice)
		}
	})
}

// onSaved takes the outcome of a write to the disk.
func (w *writer) onSaved(err error) {
	if w.saveErr = err; err != nil {
		w.saveAt = w.cfg.Env.Now() + writeRetry
		w.repairer.OnSaveFailed()
	}
}

// takeView moves lookups to the store's present view, once prepare has brought
// the rest of the node's state in line. No write may be under way.
func (w *writer) takeView(prepare func()) {
	old := w.view
	w.view = w.store.View()
	prepare()
	w.cfg.Node.Show()
	old.Release()
}

// forgetRemoved lets go of the views and contexts that no lookup can still need.
func (w *writer) forgetRemoved() {
	now, former := w.cfg.Env.Now(), w.former
	if w.former = former.unexpired(now); w.former != former {
		w.cfg.Node.Show()
		former.Release()
	}
	if unused := w.removed.expire(now); len(unused) > 0 {
		w.jobs.run(scratchQueue, func(store.View) error { closeScratch(unused); return nil }, func(error) {})
	}
}

// startAgain has the node replace its data with an empty store, which then fills as a new node's does.
func startAgain(cfg Config, restart *repair.Restart) {
	cfg.Logger.Warn("starting again with an empty store", "reason", restart.Reason)
	cfg.Node.Replace(Replacement{empty: true, from: restart.From})
}
