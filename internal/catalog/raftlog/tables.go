package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	tableFormat = "table-%d"
	// completeFile marks a table version that is whole. The newest one with it is the table.
	completeFile = "COMPLETE"

	// fileFilter is Pebble's own, in each file.
	fileFilter = bloom.FilterPolicy(10)

	memTables, memTableSize = 4, 32 << 20
	// maxOpenFiles suits a table of a terabyte. Keys are random, so every file is in use.
	maxOpenFiles = 1 << 17
)

// backgroundThreads is how many cores the table's compactions may use, or the filling of its first filter.
func backgroundThreads() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }

var errClosed = errors.New("the table is closed")

// A tableDB is one Pebble database. It has no log of its own: it records the
// index that it has applied, and the replicated log supplies the rest.
type tableDB struct {
	number  uint64
	db      *pebble.DB // nil if it would not open
	options *pebble.Options
	damage  atomic.Pointer[error]
	filters filters
	// recent is covered by filters.writing.
	recent recentRows
	// snapshots holds the states that other members are copying. Only snapshotQueue uses it.
	snapshots map[loop.Addr]*pebble.Snapshot
}

func (g *tableDB) check(err error) error {
	if err != nil {
		g.damage.CompareAndSwap(nil, &err)
	}
	return err
}

func (g *tableDB) close() (err error) {
	if g == nil || g.db == nil {
		return nil
	}
	g.filters.stopLoading()
	g.filters.saving.stop()
	for _, snapshot := range g.snapshots {
		err = errors.Join(err, snapshot.Close())
	}
	return errors.Join(err, g.db.Close())
}

// tables holds the table, and the next one while it is being copied. A damaged
// table is never read again, but stays on disk until its replacement is whole.
// All methods but damage may block.
type tables struct {
	cfg       Config
	manifests *manifestFS
	disk      *spaceWaitingFS // under manifests
	reads     *readTimingFS   // under disk
	pace      *pacingFS       // under reads
	// incoming is used by one goroutine at a time: that of applyQueue.
	incoming *tableDB
	// folder takes its place while the next table comes as files.
	folder atomic.Pointer[incomingFolder]
	// uncached is set while the table is larger than its cache.
	uncached atomic.Bool

	mu      sync.RWMutex // held to replace or close current, and shared to use it
	current atomic.Pointer[tableDB]
}

func newTables(cfg Config) *tables {
	pace := newPacingFS(cfg.FS)
	reads := &readTimingFS{FS: pace, began: map[*time.Time]struct{}{}}
	t := &tables{cfg: cfg, disk: &spaceWaitingFS{FS: reads, log: cfg.Log, pause: writeRetry, makeRoom: func() {}}, reads: reads, pace: pace}
	t.manifests = &manifestFS{spaceWaitingFS: t.disk}
	t.current.Store(&tableDB{})
	return t
}

// A logExtent says that the log has the entries after base, up to last.
type logExtent struct{ base, last uint64 }

// load opens the table, or makes an empty one.
// Pebble writes as it opens, so on a full disk load calls makeRoom, once.
func (t *tables) load(log logExtent, makeRoom func()) error {
	t.disk.makeRoom = makeRoom
	defer t.disk.madeRoom.Do(func() {})
	newest, last, err := t.newest()
	if err != nil {
		return err
	}
	if newest == 0 && last > 0 && log.base > 0 {
		unmarked := &tableDB{number: last}
		_ = unmarked.check(fmt.Errorf("%s lacks the file %s", t.path(last), completeFile))
		t.current.Store(unmarked)
		return nil
	}
	if newest == 0 {
		if err := t.begin(); err != nil {
			return err
		}
		return t.install()
	}
	t.removeCheckpoints(newest)
	g := &tableDB{number: newest}
	if err = t.checkWhole(newest, log); err == nil {
		g, err = t.open(newest, false)
	}
	t.current.Store(g)
	switch {
	case g.check(err) == nil:
		return t.removeOthers()
	case errors.Is(err, errNewerTable) || !blamesFiles(err):
		return err
	}
	return nil
}

// checkWhole fails if a table opens with less than it is known to have held. Pebble takes damage to its manifest for a torn
// write, and deletes the files that the rest does not name. So this opens the table read-only, which deletes nothing.
func (t *tables) checkWhole(number uint64, log logExtent) error {
	names, err := t.cfg.FS.List(t.path(number))
	if err != nil {
		return err
	}
	hasData := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, dataSuffix) })
	g, err := t.open(number, true)
	if err != nil {
		return err
	}
	return errors.Join(attempt(func() {
		r := &reader{from: g.db}
		defer r.close()
		applied, empty := r.applied().index, true
		r.Scan(nil, nil, func(_, _ []byte) bool { empty = false; return false })
		// A crash during the first flush leaves data beside an empty table too, but then the log has all of it.
		if _, partial := r.Get(partialKey); partial || empty && hasData && log.last == 0 {
			must(fmt.Errorf("%s opens with less than was written to it", t.path(number)))
		}
		if applied < log.base {
			must(errNoTable)
		}
	}), g.close())
}

// newest returns the number of the newest whole table, and that of the last one begun. Either is 0 if there is none.
func (t *tables) newest() (newest, last uint64, err error) {
	numbers, err := t.list()
	for _, number := range numbers {
		if _, err := t.cfg.FS.Stat(t.cfg.FS.PathJoin(t.path(number), completeFile)); err == nil {
			newest = max(newest, number)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, 0, err
		}
		last = max(last, number)
	}
	return newest, last, err
}

func (t *tables) path(number uint64) string {
	return t.cfg.FS.PathJoin(t.cfg.Dir, fmt.Sprintf(tableFormat, number))
}

func (t *tables) list() (numbers []uint64, err error) {
	names, err := t.cfg.FS.List(t.cfg.Dir)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, tableFormat, &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (t *tables) removeOthers() error {
	numbers, err := t.list()
	for _, number := range numbers {
		if number != t.current.Load().number {
			err = errors.Join(err, t.cfg.FS.RemoveAll(t.path(number)))
		}
	}
	return errors.Join(err, wal.SyncDir(t.disk, t.cfg.Dir))
}

func (t *tables) open(number uint64, readOnly bool) (g *tableDB, err error) {
	g = &tableDB{number: number, snapshots: map[loop.Addr]*pebble.Snapshot{}}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return g, err
	}
	options := &pebble.Options{
		FS: t.manifests, ReadOnly: readOnly, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		// Pebble takes its memtables out of the cache.
		CacheSize: t.cfg.CacheSize - t.cfg.filterSize() + memTables*memTableSize, MemTableSize: memTableSize, MemTableStopWritesThreshold: memTables,
		// Keys are random, so each compaction out of level 0 rewrites all of the next. It waits for eight flushes, and not two.
		// That level must be small, since a quiet table's flushes rewrite it too, however little they hold. See journal/reused-folders.md.
		L0CompactionThreshold: 16, L0StopWritesThreshold: 36, LBaseMaxBytes: 16 << 20,
		// One compaction takes about 14,000 uploads a second at the largest size. Pebble starts more only while it is behind.
		CompactionConcurrencyRange: func() (least, most int) { return 1, backgroundThreads() },
		MaxOpenFiles:               int(min(files.Cur/2, maxOpenFiles)),
		Logger:                     libraryLog{t.cfg.Log},
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = g.check(info.Details) },
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { t.pace.hurried.Store(true) },
			// Pebble retries a failed compaction at once, and would fill the log.
			BackgroundError: func(err error) {
				if g.damage.Load() == nil {
					t.cfg.Log.Error("background work on the table failed", "error", err)
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = fileFilter
	// Every advertisement deletes its mark, and no scan crosses those tombstones.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	// A copy or a restore writes in order, so its files keep the size that they are flushed with.
	options.TargetFileSizes = [...]int64{16 << 20, 16 << 20, 16 << 20, 16 << 20, 16 << 20, 32 << 20, 64 << 20}
	if disk, ok := t.cfg.FS.(interface{ Tune(*pebble.Options) }); ok { // as a simulated one does
		disk.Tune(options)
	}
	g.options = options.Clone()
	g.options.EnsureDefaults()
	t.pace.hurried.Store(true) // Pebble waits for any compaction that is due. The member paces the later ones.
	g.db, err = pebble.Open(t.path(number), options)
	return g, err
}

// begin starts an empty incoming table, in place of any other.
func (t *tables) begin() error {
	if err := t.abandon(); err != nil {
		return err
	}
	g, err := t.open(t.current.Load().number+1, false)
	if err == nil {
		t.incoming = g
	}
	return err
}

func (t *tables) abandon() error {
	t.folder.Swap(nil).close()
	err := t.incoming.close()
	t.incoming = nil
	return errors.Join(err, t.removeOthers())
}

// install makes the incoming table the table, unless it fails before that is durable.
func (t *tables) install() error {
	dir := t.path(t.incoming.number)
	err := t.incoming.update(func(w *tableWriter) {
		if _, partial := w.Get(partialKey); partial {
			w.Delete(partialKey)
		}
	})
	if err != nil {
		return err
	}
	if err := t.incoming.db.Flush(); err != nil {
		return err
	}
	mark, err := t.cfg.FS.Create(t.cfg.FS.PathJoin(dir, completeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(mark.Close(), wal.SyncDir(t.cfg.FS, dir), wal.SyncDir(t.cfg.FS, t.cfg.Dir)); err != nil {
		return err
	}
	t.mu.Lock()
	old := t.current.Swap(t.incoming)
	t.mu.Unlock()
	t.incoming = old
	if err := t.abandon(); err != nil {
		t.cfg.Log.Warn("cannot remove the old table", "error", err)
	}
	return nil
}

// damage returns why the table cannot be used, or nil.
func (t *tables) damage() error {
	if err := t.current.Load().damage.Load(); err != nil {
		return *err
	}
	return nil
}

// use calls f with the table unless it is damaged. An error from f means that it now is.
func (t *tables) use(f func(*tableDB) error) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if err := t.damage(); err != nil {
		return err
	}
	g := t.current.Load()
	return g.check(f(g))
}

func (t *tables) view(read func(*reader)) error {
	return t.use(func(g *tableDB) error {
		snapshot, filter := g.snapshot()
		return errors.Join(attempt(func() {
			r := &reader{from: snapshot, filter: filter}
			if !t.uncached.Load() {
				r.gets = map[rowKind]int{}
			}
			defer r.close()
			read(r)
		}), snapshot.Close())
	})
}

func (t *tables) update(write func(*tableWriter)) error {
	return t.use(func(g *tableDB) error { return g.update(write) })
}

// flush reports whether the table is now durable. It does not wait for space, which would hold up a shutdown.
func (t *tables) flush() (durable bool) {
	_ = t.use(func(g *tableDB) (err error) {
		durable, err = t.flushDB(g)
		return err
	})
	return durable
}

func (t *tables) flushDB(g *tableDB) (durable bool, err error) {
	if t.disk.full() {
		return false, nil
	}
	flushed, err := g.db.AsyncFlush()
	for err == nil && !durable && !t.disk.full() {
		select {
		case <-flushed:
			durable = true
		case <-time.After(t.disk.pause):
		}
	}
	return durable, err
}

func (t *tables) close() error {
	t.disk.closed.Store(true)
	t.pace.hurried.Store(true)
	closed := &tableDB{}
	_ = closed.check(errClosed)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.folder.Swap(nil).close()
	return errors.Join(t.current.Swap(closed).close(), t.incoming.close())
}
