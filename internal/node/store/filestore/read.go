package filestore

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/blockcache"
)

// A purpose says which memory a read may use.
type purpose uint8

const (
	// forUpkeep uses resident files, and leaves the block cache alone: merges, copies and dedup evict nothing.
	forUpkeep purpose = iota
	forLookup
	// forScrub uses none, since it is the disk's copy that is in question.
	forScrub
)

// A reader is how one caller reads files. The zero value is for upkeep, and waits for the disk.
type reader struct {
	purpose purpose
	// fetch, unless it is nil, is used in place of the disk.
	fetch *fetch
	// hits counts the reads that memory has answered.
	hits int64
}

// A meter counts reads of the disk.
type meter struct{ reads, bytes, nanoseconds atomic.Int64 }

func (m *meter) add(reads, bytes int, took time.Duration) {
	m.reads.Add(int64(reads))
	m.bytes.Add(int64(bytes))
	m.nanoseconds.Add(int64(took))
}

func (m *meter) total() store.DiskReads {
	return store.DiskReads{Reads: m.reads.Load(), Bytes: m.bytes.Load(), Time: time.Duration(m.nanoseconds.Load())}
}

// traffic counts a store's reads.
type traffic struct {
	lookups, background meter
	hits, waiting       atomic.Int64
	// scans is the sampled scans, as a file's reads are.
	scans atomic.Int64
}

func (t *traffic) meterFor(p purpose) *meter {
	if p == forLookup {
		return &t.lookups
	}
	return &t.background
}

// inMemory returns the file's body if it is resident. That lasts as long as any view that was held before the call.
func (f *file) inMemory() []byte {
	if body := f.resident.Load(); body != nil {
		return *body
	}
	return nil
}

// read fills dst from the file's body. Callers verify and use the copy.
func (f *file) read(dst []byte, offset uint32, r *reader) error {
	if body := f.inMemory(); body != nil && r.purpose != forScrub {
		copy(dst, body[offset:])
		r.hits++
		return nil
	}
	at := place{f, extent{offset, offset + uint32(len(dst))}}
	if p := r.fetch.find(at); p != nil {
		if !p.held {
			return store.ErrNotFetched
		}
		copy(dst, p.Data)
		if p.wanted && p.Err == nil { // here, since the order in which reads finish cannot be replayed
			f.memory.blocks.Put(dst, uint32(f.number), offset)
		}
		p.wanted = false
		return asDamage(p.Err)
	}
	found := blockcache.Unwanted
	if r.purpose == forLookup {
		found = f.memory.blocks.Get(dst, uint32(f.number), offset)
	}
	if found == blockcache.Held {
		r.hits++
		return nil
	}
	if r.fetch != nil {
		p := r.fetch.lack(at)
		p.purpose, p.wanted = r.purpose, found == blockcache.Wanted
		return store.ErrNotFetched
	}
	err := f.readDisk(dst, offset, f.meterFor(r.purpose))
	if err == nil && found == blockcache.Wanted {
		f.memory.blocks.Put(dst, uint32(f.number), offset)
	}
	return err
}

// readDisk waits for the disk.
func (f *file) readDisk(dst []byte, offset uint32, m *meter) error {
	began := time.Now()
	err := f.handle.ReadFull(dst, int64(offset))
	m.add(1, f.handle.Transfer(int64(offset), len(dst)), time.Since(began))
	return asDamage(err)
}

func (s *fileStore) Activity() store.Activity {
	return store.Activity{
		Lookups: s.lookups.total(), Background: s.background.total(), Waiting: s.waiting.Load(), Hits: s.hits.Load(),
		Budget: s.memory.budget, Directories: s.memory.directories.Load(), Files: s.memory.resident.Load(), Blocks: s.memory.blocks.Size(),
	}
}
