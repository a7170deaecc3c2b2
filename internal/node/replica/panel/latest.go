package panel

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// latestName is that of an empty file, which fits on a full disk and cannot be torn. It has the number, ID, period and restore.
	latestName = "panel-%d-%x-%d-%x"
	storeRetry = time.Second
)

// A Latest keeps the catalog's latest panel on the node's disk. It is only ever a reason for a
// catalog to wait, so an older disk does no more harm than a node that is down. Its methods run on the loop.
type Latest struct {
	env loop.Env
	fs  vfs.FS
	dir string
	log *slog.Logger
	// onStored is called when the disk has caught up.
	onStored func()

	heard, stored replication.LatestPanel
	storing       bool
}

// LoadLatest reads what a folder has. It waits for the disk.
func LoadLatest(env loop.Env, files vfs.FS, dir string, log *slog.Logger, onStored func()) (*Latest, error) {
	l := &Latest{env: env, fs: files, dir: dir, log: log, onStored: onStored}
	found, err := l.list()
	for _, p := range found { // A crash may leave two. The leader knew the older one, and had not been told that the newer was stored.
		if p.Number > l.stored.Number {
			l.heard, l.stored = p, p
		}
	}
	return l, err
}

func (l *Latest) list() (found []replication.LatestPanel, _ error) {
	names, err := l.fs.List(l.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		var p replication.LatestPanel
		if _, err := fmt.Sscanf(name, latestName, &p.Number, &p.ID, &p.Outlast, &p.Restore); err == nil && l.fs.PathBase(l.path(p)) == name {
			found = append(found, p)
		}
	}
	return found, nil
}

func (l *Latest) path(p replication.LatestPanel) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf(latestName, p.Number, p.ID, p.Outlast, p.Restore))
}

// Describe fills in its part of a report.
func (l *Latest) Describe(m *replication.PanelReport) {
	m.Latest, m.LatestStored = l.heard, l.heard == l.stored
}

// OnNotice takes the Latest of a notice, which may be zero.
func (l *Latest) OnNotice(p replication.LatestPanel) {
	if !p.Follows(l.heard) {
		return
	}
	if l.heard = p; !l.storing {
		l.store(false)
	}
}

func (l *Latest) store(retry bool) {
	var err error
	p := l.heard
	l.storing = true
	l.env.Work("panel", func() { err = l.write(p) }, func() {
		switch {
		case err != nil:
			if !retry {
				l.log.Warn("cannot store the panel's name", "error", err)
			}
			l.env.After(storeRetry, func() { l.store(true) })
		case p != l.heard:
			l.store(false)
		default:
			l.stored, l.storing = p, false
			l.onStored()
		}
	})
}

func (l *Latest) write(p replication.LatestPanel) error {
	file, err := l.fs.OpenReadWrite(l.path(p), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), wal.SyncDir(l.fs, l.dir)); err != nil {
		return err
	}
	found, err := l.list()
	for _, other := range found {
		if other != p {
			err = errors.Join(err, l.fs.Remove(l.path(other)))
		}
	}
	return errors.Join(err, wal.SyncDir(l.fs, l.dir))
}
