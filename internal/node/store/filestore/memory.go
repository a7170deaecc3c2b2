package filestore

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/node/store/blockcache"
	"github.com/hushdex/hushdex/internal/platform/offheap"
)

// A memory is one budget for all that a store keeps of its files. Their directories come first, since nothing works
// without them. Then come the files that are resident, which means held whole, and a cache of blocks has the rest.
//
// It holds only bytes of files, which never change, so nothing in it can go out of date. Which entries still count is decided
// after it, by the lookup's view. It belongs to one store, since another's files have the same numbers and checksum seeds.
type memory struct {
	budget  int64
	largest int
	blocks  *blockcache.Cache

	mu                    sync.Mutex // is held to change the rest
	directories, resident atomic.Int64
	// forBlocks is what the last plan left to the block cache. It is 0 if all that lookups read is to be resident.
	forBlocks atomic.Int64
}

// blockShare: while some files are not resident, the others leave 1/blockShare of the budget to blocks,
// which is what the hottest keys need. New files may borrow half of that until the next plan.
const blockShare = 8

func newMemory(o Options) *memory {
	return &memory{budget: o.CacheBytes, largest: cmp.Or(o.LargestResident, math.MaxInt), blocks: blockcache.New(o.CacheBytes)}
}

func (m *memory) spare() int64 { return m.budget - m.directories.Load() - m.resident.Load() }

func (m *memory) blockLimit() int64 { return min(m.spare(), m.forBlocks.Load()) }

// growBlocks gives the block cache a step of what is due to it, and reports whether there was any.
func (m *memory) growBlocks() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.blocks.Grow(m.blockLimit())
}

func (m *memory) add(to *atomic.Int64, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	to.Add(int64(bytes))
	m.blocks.Shrink(m.blockLimit())
}

func (m *memory) leaveToBlocks(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forBlocks.Store(bytes)
	m.blocks.Shrink(m.blockLimit())
}

// newBody returns an empty slice with room for a resident file, or nil if the budget or the system has none.
func (m *memory) newBody(size int) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if size > m.largest || int64(size) > m.spare()-min(m.budget/blockShare/2, m.forBlocks.Load()) {
		return nil
	}
	body := offheap.Make[byte](size)
	m.resident.Add(int64(len(body)))
	m.blocks.Shrink(m.blockLimit())
	return body[:0]
}

func (m *memory) trimBody(body []byte) []byte {
	trimmed := offheap.Trim(body)
	m.add(&m.resident, cap(trimmed)-cap(body))
	return trimmed
}

func (m *memory) freeBody(body []byte) {
	offheap.Free(body)
	m.add(&m.resident, -cap(body))
}

// adoptDirectory counts a directory, moves it off the heap if the system allows, and returns what frees it.
func adoptDirectory[T uint32 | uint64 | fence](m *memory, s *[]T) (free func()) {
	if *s == nil {
		return func() {}
	}
	size, adopted := offheap.Size(slices.Clip(*s)), offheap.Make[T](len(*s))
	m.add(&m.directories, size)
	if adopted != nil {
		copy(adopted, *s)
		*s = adopted
	}
	return func() {
		offheap.Free(adopted)
		m.add(&m.directories, -size)
	}
}
