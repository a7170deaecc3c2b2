package disk

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/follow"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	dataDir = "data"
	// trashDir is dataDir while it is being deleted, so that a crash never leaves half of it in use.
	trashDir    = "trash"
	reserveFile = "reserve"
	scratchName = "scratch"
)

var errUnfinishedCopy = errors.New("a copy of the records was cut short")

// files are a node's data, open. The functions of this file wait for the disk.
type files struct {
	store store.Store
	log   *follow.Log
	// view is the store after the last write, and manifest is what was saved with it.
	view     store.View
	manifest manifest.Manifest
	// id is that of Report.StoreID.
	id uint64
	// openedAt is the store's position when it was opened.
	openedAt index.Position
	// unopened, unless it is nil, is why the node's own data does not open. These
	// files are then a placeholder: empty and in memory, so that the node still talks to the others.
	unopened error
}

// loadFiles opens the node's data, or a placeholder if that is damaged, cannot be read, or has no room to open.
func loadFiles(cfg Config) (*files, error) {
	f, err := openFiles(cfg)
	if errors.Is(err, errUnfinishedCopy) {
		cfg.Logger.Warn("starting again with an empty store", "reason", err)
		f, err = emptyFiles(cfg)
	}
	if fault := diskio.Classify(err); fault != diskio.Unreadable && fault != diskio.NoRoom && !errors.As(err, new(*store.CorruptError)) {
		return f, err
	}
	cfg.Logger.Warn("not serving the node's data, until it opens or has a replacement", "error", err)
	unopened := err
	cfg.FS, cfg.Dir = vfs.NewMem(), "placeholder"
	if f, err = openFiles(cfg); err == nil {
		f.unopened = unopened
	}
	return f, err
}

// tryFiles returns nil if loadFiles would need no placeholder.
func tryFiles(cfg Config) error {
	f, err := openFiles(cfg)
	if errors.Is(err, errUnfinishedCopy) {
		return nil
	} else if err != nil {
		return err
	}
	return f.close()
}

func openFiles(cfg Config) (_ *files, err error) {
	if err := cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, trashDir)); err != nil {
		return nil, err
	}
	if err := wal.MakeDir(cfg.FS, cfg.FS.PathJoin(cfg.Dir, dataDir)); err != nil {
		return nil, err
	}
	f := new(files)
	f.store, err = cfg.OpenStore(cfg.FS, cfg.FS.PathJoin(cfg.Dir, dataDir, "store"), cfg.Logger)
	if err != nil {
		return nil, err
	}
	f.view = f.store.View()
	defer func() {
		if err != nil {
			err = errors.Join(err, f.close())
		}
	}()
	f.manifest, err = manifest.Decode(f.view.State())
	if err != nil {
		return nil, err
	}
	f.manifest.Name = cmp.Or(f.manifest.Name, cfg.Name)
	if f.manifest.Name != cfg.Name {
		return nil, manifest.ForeignError(f.manifest.Name)
	}
	if f.manifest.CopyingRecords {
		return nil, errUnfinishedCopy
	}
	f.openedAt = f.manifest.Position()
	f.log, err = follow.OpenLog(cfg.FS, cfg.FS.PathJoin(cfg.Dir, dataDir, "log"), &f.manifest)
	if err != nil {
		return nil, err
	}
	if f.log.Truncated() {
		cfg.Logger.Warn("cut a damaged end off the write-ahead log; it will be fetched again")
	}
	if err := f.identify(cfg); err != nil {
		return nil, err
	}
	return f, nil
}

// emptyFiles deletes the node's data, which must be closed, and opens it empty.
func emptyFiles(cfg Config) (*files, error) {
	trash := cfg.FS.PathJoin(cfg.Dir, trashDir)
	if err := cfg.FS.RemoveAll(trash); err != nil {
		return nil, err
	}
	if err := cfg.FS.Rename(cfg.FS.PathJoin(cfg.Dir, dataDir), trash); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := wal.SyncDir(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	return openFiles(cfg)
}

func (f *files) close() error {
	f.view.Release()
	err := f.store.Close()
	if f.log != nil {
		err = errors.Join(err, f.log.Close())
	}
	return err
}
