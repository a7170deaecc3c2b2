package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

// slotListFile says which slots the store may have, for when that does not open. It ends in a checksum.
// It is removed before the store gains a slot, so it may be missing or list too many, but never lists too few.
// The functions of this file wait for the disk.
const slotListFile = "slots"

func slotListPath(cfg Config) string { return cfg.FS.PathJoin(cfg.Dir, dataDir, slotListFile) }

// readSlotList returns every slot if the list cannot be read.
func readSlotList(cfg Config) index.Spans {
	all := index.Spans{index.Everything}
	file, err := cfg.FS.Open(slotListPath(cfg))
	if err != nil {
		return all
	}
	defer file.Close()
	stored, err := io.ReadAll(file)
	data, sound := codec.CutChecksum(stored)
	if err != nil || !sound {
		return all
	}
	r := codec.NewReader(data)
	if slots := index.ReadSpans(r); r.Close() == nil {
		return slots
	}
	return all
}

func writeSlotList(cfg Config, slots index.Spans) error {
	file, err := cfg.FS.Create(slotListPath(cfg), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(codec.WithChecksum(slots.Append(nil)))
	return errors.Join(err, file.Sync(), file.Close(), wal.SyncDir(cfg.FS, cfg.FS.PathJoin(cfg.Dir, dataDir)))
}

func removeSlotList(cfg Config) error {
	if err := cfg.FS.Remove(slotListPath(cfg)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return wal.SyncDir(cfg.FS, cfg.FS.PathJoin(cfg.Dir, dataDir))
}

// A slotList keeps that file up to date. Only the store's one writer uses it, in its jobs.
type slotList struct {
	// slots are those in the file, if current is set.
	slots   index.Spans
	current bool
}

// beforeWrite must succeed before the store goes from one set of slots to another.
func (l *slotList) beforeWrite(cfg Config, before, after index.Spans) error {
	if before.Includes(after) {
		return nil
	}
	l.current = false
	return removeSlotList(cfg)
}

// afterFlush takes the assignment that is now durable. If the list cannot be written, the next flush tries again.
func (l *slotList) afterFlush(cfg Config, a manifest.Assignment) {
	if slots := a.Maintained(); a.Map != nil && (!l.current || !slices.Equal(slots, l.slots)) {
		l.slots, l.current = slots, writeSlotList(cfg, slots) == nil
	}
}
