package backlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

const (
	// spoolMemory is how much a spool holds before it needs a file. Most rounds find a few advertisements.
	spoolMemory = 32 << 10
	// idleMemory is how much it keeps while it waits.
	idleMemory = 4 << 10
	// A spool may take spoolPerAd for each advertisement of its chain's quota, and leastSpoolLimit in any case.
	// That is more than the longest context ID, metadata and links take. Addresses that repeat are compressed.
	spoolPerAd      = 2 << 10
	leastSpoolLimit = 8 << 30
	// shareOfFree is how many times the disk's free space one spool may take. So chains without a start never fill it, and always leave room for a shorter one.
	shareOfFree = 2
)

// A Folder is where a worker keeps its spools.
type Folder struct {
	FS vfs.FS
	// Leftovers holds the spools of a process that crashed, and is only read.
	Dir, Leftovers string
}

// Spools makes the spools of one reading.
type Spools struct {
	folder Folder
	// A spool is named by the session and by how many have been made.
	session, made uint64
	mostAds       uint64
}

// Configure sets the folder and session of later spools, and the quota of advertisements that bounds each spool.
func (s *Spools) Configure(folder Folder, session, mostAds uint64) {
	s.folder, s.session, s.mostAds = folder, session, mostAds
}

// Limit returns how many bytes each spool may take.
func (s *Spools) Limit() int64 {
	return max(int64(min(s.mostAds, math.MaxInt64/spoolPerAd))*spoolPerAd, leastSpoolLimit)
}

func (s *Spools) newSpool() *spool {
	s.made++
	fs := s.folder.FS
	return &spool{fs: fs, name: fs.PathJoin(s.folder.Dir, fmt.Sprint(spoolPrefix(s.session), s.made)), limit: s.Limit}
}

// A spool holds bytes that can be fetched again. It is never synced.
type spool struct {
	fs   vfs.FS
	name string
	// limit follows the chain's quota, which may change.
	limit func() int64
	// The contents are what is on the disk, and then tail. The file is open only during a call, since there may be more spools than descriptors.
	// Only a spool that a crashed process has left has it in left.
	left   vfs.File
	made   bool
	onDisk int64
	tail   []byte
}

// An extent is something that was put in a spool.
type extent struct {
	offset    int64
	size, sum uint32
}

func spoolPrefix(session uint64) string { return fmt.Sprintf("%016x-", session) }

func (s *spool) put(data []byte) (e extent, err error) {
	e = extent{s.onDisk + int64(len(s.tail)), uint32(len(data)), crc32.ChecksumIEEE(data)}
	if limit := s.limit(); e.offset+int64(len(data)) > limit {
		return e, fmt.Errorf("the chain's unapplied advertisements are past the limit of %d GiB, which rises with its quota of advertisements", limit>>30)
	}
	s.tail = append(s.tail, data...)
	if len(s.tail) > spoolMemory {
		if err = s.flush(); err != nil {
			s.tail = s.tail[:len(s.tail)-len(data)]
		}
	}
	return e, err
}

func (s *spool) flush() (err error) {
	// A disk that cannot tell its free space fails below, if it fails at all.
	if usage, err := s.fs.GetDiskUsage(s.fs.PathDir(s.name)); err == nil && uint64(s.onDisk)/shareOfFree > usage.AvailBytes {
		return fmt.Errorf("%w: the chain's unapplied advertisements take %d MiB of it, which is over twice what is still free", round.ErrDisk, s.onDisk>>20)
	}
	s.made = true
	file, err := s.fs.OpenReadWrite(s.name, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(s.tail, s.onDisk)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("%w: writing the spool: %w", round.ErrDisk, err)
	}
	s.onDisk, s.tail = s.onDisk+int64(len(s.tail)), nil
	return nil
}

func (s *spool) unload() {
	if s != nil && len(s.tail) > idleMemory {
		_ = s.flush() // The next put tries again, and reports a failure.
	}
}

func (s *spool) readAt(data []byte, offset int64) (err error) {
	file := s.left
	if file == nil {
		if file, err = s.fs.Open(s.name); err != nil {
			return err
		}
		defer file.Close()
	}
	_, err = file.ReadAt(data, offset)
	return err
}

func (s *spool) get(e extent) ([]byte, error) {
	if e.offset >= s.onDisk {
		return s.tail[e.offset-s.onDisk:][:e.size], nil
	}
	data := make([]byte, e.size)
	if err := s.readAt(data, e.offset); err != nil {
		return nil, fmt.Errorf("%w: reading the spool: %w", round.ErrDisk, err)
	}
	if crc32.ChecksumIEEE(data) != e.sum {
		return nil, fmt.Errorf("%w: reading the spool: its checksum is wrong", round.ErrDisk)
	}
	return data, nil
}

func (s *spool) close() {
	if s != nil && s.made {
		_ = s.fs.Remove(s.name) // The worker clears out the folder when it next starts.
	}
}
