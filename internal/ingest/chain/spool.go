package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/klauspost/compress/s2"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

const (
	// spoolMemory is how much a spool holds before it needs a file. Most rounds find a few advertisements.
	spoolMemory = 32 << 10
	// A spool may take spoolPerAd for each advertisement of its chain's quota, and leastSpoolLimit in any case.
	// That is more than the longest context ID, metadata and links take. Addresses that repeat are compressed.
	spoolPerAd      = 2 << 10
	leastSpoolLimit = 8 << 30
	// shareOfFree is how many times the disk's free space one spool may take. So chains without a start never fill it, and always leave room for a shorter one.
	shareOfFree = 2
)

func spoolLimit(mostAds uint64) int64 {
	return max(int64(min(mostAds, math.MaxInt64/spoolPerAd))*spoolPerAd, leastSpoolLimit)
}

var errDisk = errors.New("the worker's disk fails")

// A spool holds bytes that can be fetched again. It is never synced.
type spool struct {
	fs   vfs.FS
	name string
	// mostAds is the chain's quota, which may change.
	mostAds *uint64
	// The contents are what is in file, and then tail.
	file   vfs.File
	onDisk int64
	tail   []byte
}

// An extent is something that was put in a spool.
type extent struct {
	offset    int64
	size, sum uint32
}

func (f *Follower) newSpool() *spool {
	f.spools++
	return &spool{fs: f.FS, name: f.FS.PathJoin(f.Dir, fmt.Sprint(spoolPrefix(f.Session), f.spools)), mostAds: &f.mostAds}
}

func spoolPrefix(session uint64) string { return fmt.Sprintf("%016x-", session) }

func (s *spool) put(data []byte) (e extent, err error) {
	e = extent{s.onDisk + int64(len(s.tail)), uint32(len(data)), crc32.ChecksumIEEE(data)}
	if limit := spoolLimit(*s.mostAds); e.offset+int64(len(data)) > limit {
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
		return fmt.Errorf("%w: the chain's unapplied advertisements take %d MiB of it, which is over twice what is still free", errDisk, s.onDisk>>20)
	}
	if s.file == nil {
		s.file, err = s.fs.OpenReadWrite(s.name, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		_, err = s.file.WriteAt(s.tail, s.onDisk)
	}
	if err != nil {
		return fmt.Errorf("%w: writing the spool: %w", errDisk, err)
	}
	s.onDisk, s.tail = s.onDisk+int64(len(s.tail)), nil
	return nil
}

func (s *spool) get(e extent) ([]byte, error) {
	if e.offset >= s.onDisk {
		return s.tail[e.offset-s.onDisk:][:e.size], nil
	}
	data := make([]byte, e.size)
	if _, err := s.file.ReadAt(data, e.offset); err != nil {
		return nil, fmt.Errorf("%w: reading the spool: %w", errDisk, err)
	}
	if crc32.ChecksumIEEE(data) != e.sum {
		return nil, fmt.Errorf("%w: reading the spool: its checksum is wrong", errDisk)
	}
	return data, nil
}

func (s *spool) close() {
	if s != nil && s.file != nil {
		// The worker clears out the folder when it next starts.
		_ = s.file.Close()
		_ = s.fs.Remove(s.name)
	}
}

// A contextKey stands for a provider and a context ID.
type contextKey [sha256.Size]byte

func keyOf(ad *wire.Ad) contextKey {
	return sha256.Sum256(append([]byte(ad.Provider), ad.ContextID...))
}

// short cuts a key to save memory.
func (k contextKey) short() uint64 { return binary.BigEndian.Uint64(k[:]) }

// A segment is consecutive advertisements, oldest first.
type segment struct {
	count uint64
	// ads is compressed.
	ads extent
	// removals holds the key of each context that a sound one of them removes.
	removals extent
}

// A backlog is a stretch of a chain. It takes 40 bytes of memory a segment.
type backlog struct {
	head     cid.Cid
	segments []segment // oldest first
	ads      uint64
	spool    *spool
}

func (b *backlog) clear() {
	b.spool.close()
	*b = backlog{}
}

func (b *backlog) add(ads wire.Ads, removals []contextKey) error {
	var keys []byte
	for _, key := range removals {
		keys = append(keys, key[:]...)
	}
	return b.put(uint64(len(ads)), s2.Encode(nil, ads.Encode()), keys)
}

func (b *backlog) put(count uint64, ads, removals []byte) (err error) {
	s := segment{count: count}
	s.ads, err = b.spool.put(ads)
	if err != nil {
		return err
	}
	s.removals, err = b.spool.put(removals)
	if err != nil {
		return err
	}
	b.segments, b.ads = append(b.segments, s), b.ads+count
	return nil
}

// extend copies a stretch that follows b's head.
func (b *backlog) extend(newer *backlog) error {
	for _, s := range newer.segments {
		ads, err := newer.spool.get(s.ads)
		if err != nil {
			return err
		}
		removals, err := newer.spool.get(s.removals)
		if err != nil {
			return err
		}
		if err := b.put(s.count, ads, removals); err != nil {
			return err
		}
	}
	b.head = newer.head
	return nil
}

// drop forgets the oldest n segments.
func (b *backlog) drop(n int) {
	for _, s := range b.segments[:n] {
		b.ads -= s.count
	}
	b.segments = b.segments[n:]
	if n > 0 && len(b.segments) == 0 {
		b.clear()
	}
}

func (b *backlog) read(s segment) (wire.Ads, error) {
	data, err := b.spool.get(s.ads)
	if err != nil {
		return nil, err
	}
	if data, err = s2.Decode(nil, data); err != nil {
		return nil, fmt.Errorf("%w: reading the spool: %w", errDisk, err)
	}
	return wire.DecodeAds(data)
}

// findRemovals deletes from kept the contexts that any of segments removes.
func (b *backlog) findRemovals(segments []segment, kept map[contextKey]bool) error {
	for _, s := range segments {
		if len(kept) == 0 {
			break
		}
		keys, err := b.spool.get(s.removals)
		if err != nil {
			return err
		}
		for key := range slices.Chunk(keys, len(contextKey{})) {
			delete(kept, contextKey(key))
		}
	}
	return nil
}
