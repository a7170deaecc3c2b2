package health

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// The reserve is a share of the disk, up to a size that takes all that may be unpublished, and a flush.
	reserveShare, maxReserve = 8, 256 << 20
	// It is made once the free space is under reserveBelow times its size, but only from reserveAbove times: merges need room too.
	reserveBelow, reserveAbove = 4, 2
	// Once merges can free no more, it is made again if that leaves 1/reliefShare of its size.
	reliefShare = 8
	// mergeShare is the part of a store's size that is left free for merges, and for what comes in until the operator has added disks.
	mergeShare = 8
)

var errNoRoomToMove = fmt.Errorf("shards that move here must leave room for ingestion: %w", syscall.ENOSPC)

// A Reserve is the space that a node keeps for following the log to a new shard map. Every cure for
// a full group is such a map, which is published only once the group has logged all that comes before it.
//
// Its file has one byte while the space is allocated, and none once that is spent.
type Reserve struct {
	// Spent is set from when the reserve is given up until there is room to make it again.
	Spent bool
	// bytes is the reserve's size on this disk, or 0 if that is not known.
	bytes int
	// free and total are the disk's space when it was last measured. total is 0 if that is not known.
	free, total uint64
}

// Spare returns how much work that can wait may add to a store of some size. It stops well before the reserve is needed.
func (r Reserve) Spare(stored uint64) uint64 {
	return r.free - min(r.free, reserveBelow*uint64(r.bytes)+stored/mergeShare)
}

// Space returns a node's capacity, and its room beside a store of some size and the reserve. limit is the operator's, or 0.
func (r Reserve) Space(stored, limit uint64) (capacity, room uint64) {
	capacity = min(cmp.Or(limit, r.total), cmp.Or(r.total, limit))
	return capacity, min(capacity-min(capacity, stored), r.free-min(r.free, uint64(r.bytes)))
}

// Measure looks at the disk that has a folder. It waits for the disk.
func (r *Reserve) Measure(files vfs.FS, dir string) (vfs.DiskUsage, error) {
	usage, err := files.GetDiskUsage(dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		r.free = math.MaxInt64
	} else if err == nil {
		r.bytes, r.free, r.total = int(reserveSize(usage)), usage.AvailBytes, usage.TotalBytes
	}
	return usage, err
}

// Near reports whether the disk is known to be so full that the reserve is due.
func (r Reserve) Near() bool { return r.free < reserveBelow*uint64(r.bytes) }

func reserveSize(usage vfs.DiskUsage) uint64 { return min(usage.TotalBytes/reserveShare, maxReserve) }

// FlushLimit returns how much may wait for a flush. On a small disk, the reserve must still be able to take that.
func (r Reserve) FlushLimit(usual int) int { return min(usual, cmp.Or(r.bytes/2, usual)) }

// BacklogLimit returns how much may be unpublished if the reserve is less than whole, or 0.
// Half of the reserve is for a flush, and the rest takes the backlog twice, with one step more.
func (r Reserve) BacklogLimit() uint64 {
	if r.bytes == maxReserve {
		return 0
	}
	return uint64(r.bytes / 8)
}

// Adjust spends the reserve in a file if the disk is full and a new map needs it, or makes it if that is due. It waits for the disk.
// reclaimed says that merges can free no more room, so that waiting for it would be in vain.
func (r *Reserve) Adjust(files vfs.FS, name string, full, remapping, reclaimed bool) error {
	usage, err := r.Measure(files, files.PathDir(name))
	if errors.Is(err, vfs.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	r.Spent, err = adjustReserve(files, name, usage, full, remapping, reclaimed)
	return err
}

// RoomToMove returns an error if so many bytes of a shard that moves to a folder would leave less free space than the reserve has.
func RoomToMove(files vfs.FS, dir string, bytes int) error {
	usage, err := files.GetDiskUsage(dir)
	if err == nil && usage.AvailBytes < uint64(bytes)+reserveSize(usage) {
		return errNoRoomToMove
	}
	return nil
}

func adjustReserve(files vfs.FS, name string, usage vfs.DiskUsage, full, remapping, reclaimed bool) (spent bool, err error) {
	size := reserveSize(usage)
	info, err := files.Stat(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	held, spent := err == nil && info.Size() > 0, err == nil && info.Size() == 0
	enough := reserveAbove * size
	if spent && reclaimed {
		enough = size + size/reliefShare
	}
	switch {
	case (held || spent) && full && remapping: // after a power cut, an empty file may have blocks
		return true, writeReserve(files, name, 0)
	case held || remapping && spent || usage.AvailBytes < enough || !spent && usage.AvailBytes >= reserveBelow*size:
		return spent, nil
	}
	if err := writeReserve(files, name, int64(size)); err != nil {
		return false, errors.Join(err, files.Remove(name))
	}
	return false, nil
}

// writeReserve replaces the file with one that takes so much space.
func writeReserve(files vfs.FS, name string, size int64) error {
	file, err := files.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if size > 0 {
		if err = file.Preallocate(0, size); err == nil || errors.Is(err, errors.ErrUnsupported) {
			_, err = file.Write([]byte{1})
		}
		if err == nil {
			err = errors.Join(file.Sync(), wal.SyncDir(files, files.PathDir(name)))
		}
	}
	return errors.Join(err, file.Close())
}
