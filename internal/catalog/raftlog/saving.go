package raftlog

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// This file keeps a table's filter on disk, in the table's folder. The member works without it, so no failure here damages the table.

const (
	filterFile, newFilterFile = "FILTER", "FILTER.new"
	// The file is written anew once its updates are a quarter of the filter's size, and at least leastUpdates.
	leastUpdates = 1 << 20
	// saveRetry is the wait after a failure.
	saveRetry = time.Minute
)

// A filterLoad is a saved filter that is being read.
type filterLoad struct {
	frames
	filter  *keyFilter
	covered map[fingerprint]bool
}

// loadFilter reads a few megabytes of the saved filter. At its end, it starts the filling.
func (t *tables) loadFilter(g *tableDB) {
	f := &g.filters
	l, err := f.loading, error(nil)
	switch {
	case l == nil:
		l, f.tried = &filterLoad{frames: frames{sum: xxhash.New()}, covered: map[fingerprint]bool{}}, true
		if l.file, err = t.cfg.FS.Open(t.cfg.FS.PathJoin(t.path(g.number), filterFile), vfs.SequentialReadsOption); err == nil {
			f.loading = l
			l.filter, err = l.readHead(t.cfg.filterSize())
		}
	case !l.hasAllWords(l.filter):
		err = l.readPiece(l.filter)
	default:
		for n := 0; n < 256 && err == nil; n++ {
			err = l.readUpdate(l.filter, l.covered)
		}
	}
	if err == nil {
		return
	}
	f.stopLoading()
	if len(l.covered) > 0 { // Whatever ended the updates, those before it hold.
		f.begin(l.filter, l.covered)
	} else if !errors.Is(err, fs.ErrNotExist) {
		t.cfg.Log.Warn("cannot use the table's saved filter, so ingestion is slower until a new one is filled", "error", err)
	}
}

func (f *filters) stopLoading() {
	if f.loading != nil {
		_ = f.loading.file.Close() // It was only read.
		f.loading = nil
	}
}

// A filterSave is the file that a filter is being saved to.
type filterSave struct {
	frames
	// filter is nil while there is no such file.
	filter *keyFilter
	// named is set once the file is whole, and has its lasting name.
	named bool
	// covered has the live files that it covers.
	covered map[fingerprint]bool
	// Nothing is written before retryAt.
	retryAt time.Time
}

func (s *filterSave) stop() {
	if s.file != nil {
		_ = s.file.Close() // Every frame was synced.
	}
	*s = filterSave{retryAt: s.retryAt}
}

// saveFilter writes what is due of the filter in use. It returns the bytes that it wrote, and whether more is due at once.
func (t *tables) saveFilter(g *tableDB) (size int64, more bool) {
	f, s := &g.filters, &g.filters.saving
	filter, draft := f.inUse.Load(), t.cfg.FS.PathJoin(t.path(g.number), newFilterFile)
	if filter == nil || time.Now().Before(s.retryAt) {
		return 0, false
	}
	var err error
	switch {
	case s.filter != filter || s.size > filter.size()+max(filter.size()/4, leastUpdates):
		if s.stop(); !t.worthSaving(g, filter) {
			return 0, false
		}
		f.takeNews(filter) // All that was added so far is in the words.
		s.filter, s.sum = filter, xxhash.New()
		if s.file, err = t.cfg.FS.Create(draft, vfs.WriteCategoryUnspecified); err == nil {
			err = s.writeHead(filter)
		}
	case !s.hasAllWords(filter):
		before := s.size
		err = s.writePiece(filter)
		size = s.size - before
	default:
		if err = t.saveNews(g); err == nil && !s.named {
			s.named, s.buffer = true, nil
			err = errors.Join(t.cfg.FS.Rename(draft, t.cfg.FS.PathJoin(t.path(g.number), filterFile)), wal.SyncDir(t.cfg.FS, t.path(g.number)))
		}
	}
	if err != nil {
		t.cfg.Log.Warn("cannot save the table's filter, and will try again", "error", err)
		s.retryAt = time.Now().Add(saveRetry)
		s.stop()
		_ = t.cfg.FS.Remove(draft) // The next attempt replaces it in any case.
	}
	return size, err == nil && !s.named
}

// worthSaving is false for a table that is read sooner than its filter, and on a disk whose space the log may need.
func (t *tables) worthSaving(g *tableDB, filter *keyFilter) bool {
	usage, err := t.cfg.FS.GetDiskUsage(t.cfg.Dir)
	return g.db.Metrics().Total().TablesSize > filter.size() && (err != nil || int64(usage.AvailBytes) > 2*filter.size()+t.cfg.Slack)
}

// takeNews returns the filter's news, or nil if it has not kept them all. It keeps them from now on.
func (f *filters) takeNews(filter *keyFilter) (news []byte) {
	f.writing.Lock()
	defer f.writing.Unlock()
	news, filter.news = filter.news, []byte{}
	return news
}

// saveNews lists the files before it takes the news, so that the filter had all of their keys by then.
func (t *tables) saveNews(g *tableDB) error {
	f, s := &g.filters, &g.filters.saving
	files, err := t.liveFiles(g)
	if err != nil {
		return err
	}
	live, prints, added := make(map[fingerprint]bool, len(files)), make(fingerprints, len(files)), []fingerprint(nil)
	for _, file := range files {
		if found := f.prints.of(t.cfg.FS, file); found != 0 {
			if live[found], prints[file.path] = true, found; !s.covered[found] {
				added = append(added, found)
			}
		}
	}
	if f.prints, s.covered = prints, live; len(added) == 0 {
		return nil // The news are of no use until they are in some file.
	}
	news := f.takeNews(s.filter)
	if news == nil {
		return errors.New("the disk has not kept up with the new keys")
	}
	return s.writeUpdate(s.filter, news, added)
}
