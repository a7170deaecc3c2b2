package repeats

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Keys give way once less than a quarter of the disk is free, and less than mostReserved.
	mostReserved = 16 << 30
	// KeysKept is how long the file of a context that gets no new entries stays. A reset, an expiry or
	// a chain's move to another worker leaves files that nothing else would delete.
	KeysKept = 90 * 24 * time.Hour
)

// KeyFiles is the folder in which a worker keeps the keys by which it drops repeats. Any of it may be lost at any time.
type KeyFiles struct {
	FS  vfs.FS
	Dir string
	// Filtered hears how many repeats were dropped from a run, and of any failure to use its file.
	Filtered func(dropped int, err error)
	// full stops files from growing.
	full atomic.Bool
	// held counts the bytes of all Filters' heldKeys.
	held atomic.Int64
}

func (k *KeyFiles) name(context Context) string {
	return k.FS.PathJoin(k.Dir, hex.EncodeToString(context[:16]))
}

func (k *KeyFiles) note(dropped int, err error) {
	if k.Filtered != nil {
		k.Filtered(dropped, err)
	}
}

// open opens a context's file, unless it has more than most bytes.
func (k *KeyFiles) open(context Context, most int64) (file vfs.File, size int64, err error) {
	info, err := k.FS.Stat(k.name(context))
	if err == nil {
		if size = info.Size(); size > most {
			return nil, 0, errTooLarge
		}
		file, err = k.FS.Open(k.name(context))
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = errOtherStamp
	}
	return file, size, err
}

// write puts a record at an offset. At 0 it starts the file afresh.
func (k *KeyFiles) write(context Context, record []byte, at int64) error {
	if at == 0 {
		k.remove(context)
	}
	file, err := k.FS.OpenReadWrite(k.name(context), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(record, at)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("writing keys: %w", err)
	}
	return nil
}

func (k *KeyFiles) remove(context Context) {
	if err := k.FS.Remove(k.name(context)); !errors.Is(err, fs.ErrNotExist) {
		k.note(0, err)
	}
}

// Shortfall returns how many bytes the disk lacks of the room that keys leave to others. While it lacks any, no file grows.
func (k *KeyFiles) Shortfall() (uint64, error) {
	usage, err := k.FS.GetDiskUsage(k.Dir)
	if err != nil {
		return 0, err
	}
	reserved := min(usage.TotalBytes/4, mostReserved)
	k.full.Store(usage.AvailBytes < reserved)
	return reserved - min(usage.AvailBytes, reserved), nil
}

// Full reports whether the last Shortfall was more than 0.
func (k *KeyFiles) Full() bool { return k.full.Load() }

// Trim deletes the files that have not grown for KeysKept, and others from the oldest on until that makes room bytes.
func (k *KeyFiles) Trim(now time.Time, room uint64) error {
	names, err := k.FS.List(k.Dir)
	if err != nil {
		return err
	}
	type file struct {
		name  string
		size  uint64
		grown time.Time
	}
	files := make([]file, 0, len(names))
	for _, name := range names {
		info, err := k.FS.Stat(k.FS.PathJoin(k.Dir, name))
		if err == nil {
			files = append(files, file{name, uint64(info.Size()), info.ModTime()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	slices.SortFunc(files, func(a, b file) int { return a.grown.Compare(b.grown) })
	for _, f := range files {
		if room == 0 && now.Sub(f.grown) < KeysKept {
			break
		}
		if err := k.FS.Remove(k.FS.PathJoin(k.Dir, f.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		room -= min(room, f.size)
	}
	return nil
}
