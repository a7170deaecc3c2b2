package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// writeBehind is how many bytes of a file are written before the disk is told to start on them.
const writeBehind = 4 << 20

// pebbleFile matches the names that a checkpoint may have.
var pebbleFile = regexp.MustCompile(`^(\d+\.sst|(MANIFEST|OPTIONS)-\d+|marker\.[\w.-]+)$`)

// An incomingFolder takes the files of another member's checkpoint. It belongs to applyQueue.
// Like any next table, it counts for nothing until it has its completeFile.
type incomingFolder struct {
	// size is that of all its files.
	size   int64
	number uint64
	// filter gets the keys of each file as that is checked, so that the table need not be read again. It may be nil.
	filter *keyFilter
	// file is being written, or is nil.
	file vfs.File
}

func (d *incomingFolder) close() {
	if d != nil && d.file != nil {
		_ = d.file.Close() // It is about to be removed.
		d.file = nil
	}
}

func (t *tables) beginFolder(d *incomingFolder) error {
	if err := t.abandon(); err != nil {
		return err
	}
	if usage, err := t.cfg.FS.GetDiskUsage(t.cfg.Dir); err == nil && usage.AvailBytes < uint64(d.size) {
		return fmt.Errorf("it takes %d MiB, and the disk has %d MiB free: %w", d.size>>20, usage.AvailBytes>>20, syscall.ENOSPC)
	}
	d.number = t.current.Load().number + 1
	if words := filterWords(d.size, 0, t.cfg.filterSize()); words > 0 {
		d.filter = newKeyFilter(rand.Uint64(), words)
	}
	t.folder.Store(d)
	return wal.MakeDir(t.cfg.FS, t.path(d.number))
}

// takeChunk needs the chunks in order. After a file's last one, it returns a call that makes the file durable and checks it, for any goroutine.
func (t *tables) takeChunk(d *incomingFolder, k chunk) (check func() error, err error) {
	if k.GetNumber() == 0 {
		err = t.beginFolder(d)
	}
	switch {
	case err != nil:
		return nil, err
	case t.folder.Load() != d:
		return nil, errors.New("the copy has failed already")
	case !pebbleFile.MatchString(k.GetFile()):
		return nil, fmt.Errorf("a table has no file such as %q", k.GetFile())
	}
	path := t.cfg.FS.PathJoin(t.path(d.number), k.GetFile())
	if d.file == nil {
		file, err := t.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		d.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBehind})
	}
	if _, err := d.file.Write(k.data); err != nil {
		return nil, fmt.Errorf("file %s: %w", k.GetFile(), err) // Unwrapped, it would print its stack in the log.
	}
	if !k.GetEndsFile() {
		return nil, nil
	}
	file := d.file
	d.file = nil
	return func() error {
		if err := errors.Join(file.Sync(), file.Close()); err != nil || !strings.HasSuffix(path, dataSuffix) {
			return err
		}
		return t.checkCopied(path, d.filter)
	}, nil
}

// checkCopied checks every block of a data file, and adds its keys to filter. It reads from the page cache, where the file still is.
func (t *tables) checkCopied(path string, filter *keyFilter) error {
	file, err := t.cfg.FS.Open(path)
	if err != nil {
		return err
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	options.Filters = map[string]pebble.FilterPolicy{fileFilter.Name(): fileFilter}
	_, err = readOpenData(options, file, func(r *sstable.Reader) (err error) {
		if err = r.ValidateBlockChecksums(); err == nil && filter != nil {
			_, _, err = filter.addStored(r, nil, nil)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// installFolder makes a folder whose files are all checked the table, if that has applied the entry at index.
func (t *tables) installFolder(d *incomingFolder, index uint64) error {
	if err := wal.SyncDir(t.cfg.FS, t.path(d.number)); err != nil {
		return err
	}
	if err := t.checkWhole(d.number, logExtent{index, index}); err != nil {
		return err
	}
	g, err := t.open(d.number, false)
	if err != nil {
		return err
	}
	g.filters.inUse.Store(d.filter)
	t.incoming = g
	t.folder.Store(nil)
	return t.install()
}
