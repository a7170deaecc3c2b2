// Package blockcache keeps the most often read pieces of files that never change.
//
// A block's hash picks a set of 16 KiB, which holds its own index and its own counts of use. So there is no other
// structure to look in, keep in step or scan for pointers, and the cache grows and shrinks by whole sets.
package blockcache

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hushdex/hushdex/internal/platform/offheap"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
)

const (
	// maxBlock is the most that one set holds of a piece. The rest goes to others.
	maxBlock = setBytes / 4
	// hugeSlab, in sets, is one huge page. Caches of under 16 such go by single sets.
	hugeSlab = 128
	maxSlabs = 1024
	// growthStep takes a few milliseconds.
	growthStep = 4 << 20
	// chance is how far a block's count may pass another's without its being more popular. Most misses are of
	// blocks as good as any other, and admitting those only moves memory, and thins out what was seeded.
	chance = 2
)

// A Cache is safe for concurrent use, but for Grow and Shrink, of which one call runs at a time. It trusts its
// caller's names: a file's number must mean the same bytes for as long as the cache lives.
type Cache struct {
	slabShift int
	table     atomic.Pointer[table]
	locks     [64]struct {
		sync.Mutex
		_ [56]byte
	}
	// gone has the files that were forgotten last, each at its number modulo the length.
	gone [4096]atomic.Uint32
}

// A table is the cache's memory between two resizes.
type table struct {
	slabs [][]set
	sets  uint64
}

// New returns a cache without memory, which is meant to grow to no more than about limit bytes.
func New(limit int64) *Cache {
	c := &Cache{}
	if sets := limit / setBytes; sets >= 16*hugeSlab {
		c.slabShift = bits.Len64(uint64(max(hugeSlab, sets/maxSlabs) - 1))
	}
	c.table.Store(&table{})
	return c
}

// SizeFor returns the size past which a cache gains nothing for files of so many bytes. Pieces overlap, and sets fill unevenly.
func SizeFor(bytes int64) int64 { return (bytes + setBytes - 1) / setBytes * 4 * setBytes }

// Size returns the bytes that the cache may use.
func (c *Cache) Size() int64 { return int64(c.table.Load().sets) * setBytes }

// Grow adds a step of memory, unless that would take the cache past size bytes or the system has none, and reports whether it did.
// A change of size loses about the share of the blocks by which it changes.
func (c *Cache) Grow(size int64) (grew bool) {
	slabs := slices.Clone(c.table.Load().slabs)
	for added := 0; added < growthStep && len(slabs) < c.slabsIn(size); added += setBytes << c.slabShift {
		slab := offheap.Make[set](1 << c.slabShift)
		if slab == nil {
			break
		}
		clear(slab) // or lookups would wait while the kernel finds the pages, for a second in all on a virtual machine
		slabs, grew = append(slabs, slab), true
	}
	if grew {
		c.table.Store(&table{slabs, uint64(len(slabs)) << c.slabShift})
	}
	return grew
}

func (c *Cache) slabsIn(size int64) int { return int(max(size, 0) / setBytes >> c.slabShift) }

// Shrink frees what the cache has past size bytes.
func (c *Cache) Shrink(size int64) {
	old, n := c.table.Load().slabs, c.slabsIn(size)
	if n >= len(old) {
		return
	}
	c.table.Store(&table{old[:n], uint64(n) << c.slabShift})
	for i := range c.locks { // whoever has one may be using the old table
		c.locks[i].Lock()
		c.locks[i].Unlock() //nolint:gocritic,staticcheck // the wait is the point
	}
	for _, slab := range old[n:] {
		offheap.Free(slab)
	}
}

// place spreads hashes evenly over n sets, and moves few of them when n changes.
func place(hash, n uint64) uint64 {
	mask := uint64(1)<<bits.Len64(n-1) - 1
	i := hash & mask
	for again := hash; i >= n; {
		again = mix(again + 1)
		if i = again & mask; i <= mask/2 {
			return hash & (mask / 2)
		}
	}
	return i
}

// lock returns a block's set and the lock that is held for it, or nil.
func (c *Cache) lock(hash uint64) (*set, *sync.Mutex) {
	t := c.table.Load()
	if t.sets == 0 {
		return nil, nil
	}
	i := place(hash, t.sets)
	mu := &c.locks[i%uint64(len(c.locks))].Mutex
	mu.Lock()
	if c.table.Load() != t {
		mu.Unlock()
		return nil, nil
	}
	return &t.slabs[i>>c.slabShift][i&(1<<c.slabShift-1)], mu
}

// Prefetch hints that a piece is about to be passed to Get or Put.
func (c *Cache) Prefetch(file, offset uint32) {
	if s, mu := c.lock(slot{file: file, offset: offset}.hash()); s != nil {
		prefetch.Value((*setHead)(unsafe.Pointer(s)))
		mu.Unlock()
	}
}

// Get fills dst with a piece that was Put with the same offset and size, and reports whether it could.
func (c *Cache) Get(dst []byte, file, offset uint32) bool {
	for block := range slices.Chunk(dst, maxBlock) {
		if !c.get(block, slot{file, offset, uint32(len(block))}) {
			return false
		}
		offset += maxBlock
	}
	return true
}

func (c *Cache) get(dst []byte, k slot) bool {
	hash := k.hash()
	s, mu := c.lock(hash)
	if s == nil {
		return false
	}
	defer mu.Unlock()
	data := s.find(k)
	if data != nil {
		s.count(hash)
		copy(dst, data)
	}
	return data != nil
}

// Put offers a piece that Get lacked. It displaces only what has been asked for clearly less often.
func (c *Cache) Put(data []byte, file, offset uint32) { c.offer(data, file, offset, true) }

// Seed offers a piece that nobody has asked for. It displaces only blocks of forgotten files.
func (c *Cache) Seed(data []byte, file, offset uint32) { c.offer(data, file, offset, false) }

func (c *Cache) offer(data []byte, file, offset uint32, asked bool) {
	for block := range slices.Chunk(data, maxBlock) {
		c.put(block, slot{file, offset, uint32(len(block))}, asked)
		offset += maxBlock
	}
}

func (c *Cache) put(data []byte, k slot, asked bool) {
	hash := k.hash()
	s, mu := c.lock(hash)
	if s == nil {
		return
	}
	defer mu.Unlock()
	var frequency uint8
	if asked {
		s.count(hash)
		frequency = max(s.frequency(hash), chance) - chance
	}
	if s.find(k) != nil {
		return
	}
	for s.free() < len(data)+slotBytes {
		victim := c.rarest(s, frequency)
		if victim < 0 {
			return
		}
		s.remove(victim)
	}
	s.add(k, data)
}

// rarest returns the slot that is worth least, or -1 if all are worth as much as a frequency.
func (c *Cache) rarest(s *set, frequency uint8) int {
	victim := -1
	for i, k := range s.slots() {
		if c.gone[k.file%uint32(len(c.gone))].Load() == k.file {
			return i
		}
		if frequency == 0 {
			continue
		}
		if f := s.frequency(k.hash()); f < frequency {
			victim, frequency = i, f
		}
	}
	return victim
}

// Forget says that a file, whose number is not 0, will not be read again. Its blocks are the first to go.
func (c *Cache) Forget(file uint32) { c.gone[file%uint32(len(c.gone))].Store(file) }
