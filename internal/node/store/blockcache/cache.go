// Package blockcache keeps the pieces of files that save the most reads for their size. The files never change.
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
	// unseenUses is added to every count. Most lookups are spread evenly, so a block that nobody has asked for yet is worth nearly as much as one that somebody has.
	unseenUses = 3
)

// A Cache is safe for concurrent use, but for Grow and Shrink, of which one call runs at a time. It trusts its
// caller's names: a file's number must mean the same bytes for as long as the cache lives.
type Cache struct {
	slabShift int
	table     atomic.Pointer[table]
	_         [64]byte // keeps the locks, which all cores write, out of the line that they read
	locks     [256]struct {
		sync.Mutex
		_ [56]byte
	}
	// gone has the files that were forgotten last, each at its number modulo the length.
	gone [4096]atomic.Uint32
	// forgotten counts those files, so that a set need not look for their blocks at every miss.
	forgotten atomic.Uint32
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

func (c *Cache) setAt(t *table, i uint64) (*set, *sync.Mutex) {
	return &t.slabs[i>>c.slabShift][i&(1<<c.slabShift-1)], &c.locks[i%uint64(len(c.locks))].Mutex
}

// lock returns a block's set and the lock that is held for it, or nil.
func (c *Cache) lock(hash uint64) (*set, *sync.Mutex) {
	t := c.table.Load()
	if t.sets == 0 {
		return nil, nil
	}
	s, mu := c.setAt(t, place(hash, t.sets))
	mu.Lock()
	if c.table.Load() != t {
		mu.Unlock()
		return nil, nil
	}
	return s, mu
}

// Prefetch hints that the cache is about to be asked for a piece.
func (c *Cache) Prefetch(file, offset uint32) {
	if t := c.table.Load(); t.sets > 0 {
		s, mu := c.setAt(t, place(slot{file: file, offset: offset}.hash(), t.sets))
		prefetch.Unowned((*setHead)(unsafe.Pointer(s)))
		prefetch.Value(mu)
	}
}

// Peek reports whether the start of a piece is held, and if so prefetches it. That does not count as a use.
func (c *Cache) Peek(file, offset uint32, size int) (held bool) {
	k := slotAt(file, offset, size, size)
	s, mu := c.lock(k.hash())
	if s == nil {
		return false
	}
	data := s.find(k)
	prefetch.Bytes(data)
	mu.Unlock()
	return data != nil
}

// An Outcome is what Get finds.
type Outcome uint8

const (
	// Held means that the piece has been copied.
	Held Outcome = iota
	// Wanted means that it is lacking, and that Put would probably keep it.
	Wanted
	// Unwanted means that it is lacking, and worth less than what it would displace. Most misses are.
	Unwanted
)

// Get counts a use of a piece, and fills dst with it if it was Put with the same offset and size.
func (c *Cache) Get(dst []byte, file, offset uint32) Outcome {
	held, wanted := true, false
	for block := range slices.Chunk(dst, maxBlock) {
		found := c.get(block, slotAt(file, offset, len(block), len(dst)))
		held, wanted, offset = held && found == Held, wanted || found == Wanted, offset+maxBlock
	}
	switch {
	case held:
		return Held
	case wanted:
		return Wanted
	}
	return Unwanted
}

func (c *Cache) get(dst []byte, k slot) Outcome {
	hash := k.hash()
	s, mu := c.lock(hash)
	if s == nil {
		return Unwanted
	}
	defer mu.Unlock()
	data := s.find(k)
	prefetch.Bytes(data)
	s.count(hash)
	switch {
	case data != nil:
		copy(dst, data)
		return Held
	case s.hasRoom(len(dst)) || c.rarest(s, s.claim(k)) >= 0:
		return Wanted
	}
	return Unwanted
}

// Put offers a piece that Get lacked. It displaces only what is clearly worth less.
func (c *Cache) Put(data []byte, file, offset uint32) { c.offer(data, file, offset, true) }

// Seed offers a piece that nobody has asked for. It displaces only blocks of forgotten files.
func (c *Cache) Seed(data []byte, file, offset uint32) { c.offer(data, file, offset, false) }

func (c *Cache) offer(data []byte, file, offset uint32, asked bool) {
	for block := range slices.Chunk(data, maxBlock) {
		c.put(block, slotAt(file, offset, len(block), len(data)), asked)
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
	var claim worth
	if asked {
		claim = s.claim(k)
	}
	if s.find(k) != nil {
		return
	}
	for !s.hasRoom(len(data)) {
		victim := c.rarest(s, claim)
		if victim < 0 {
			return
		}
		s.remove(victim)
	}
	s.add(k, data)
	if c.isGone(k.file) { // a view that is about to end may still read it
		s.sweptAt = uint16(c.forgotten.Load()) - 1
	}
}

func (c *Cache) isGone(file uint32) bool { return c.gone[file%uint32(len(c.gone))].Load() == file }

// rarest returns the slot that is worth least, or -1 if all are worth as much as a claim.
func (c *Cache) rarest(s *set, claim worth) int {
	if forgotten := uint16(c.forgotten.Load()); s.sweptAt != forgotten {
		if i := slices.IndexFunc(s.slots(), func(k slot) bool { return c.isGone(k.file) }); i >= 0 {
			return i
		}
		s.sweptAt = forgotten
	}
	victim := -1
	for i := 0; i < int(s.slotCount) && claim.uses > 0; i++ {
		// A block that would be worth as much even if nobody had asked for it needs no look at its count.
		if k := s.slots()[i]; (worth{unseenUses, uint32(k.counted)}).less(claim) && s.worth(k).less(claim) {
			victim, claim = i, s.worth(k)
		}
	}
	return victim
}

// Forget says that a file, whose number is not 0, will not be read again. Its blocks are the first to go.
func (c *Cache) Forget(file uint32) {
	c.gone[file%uint32(len(c.gone))].Store(file)
	c.forgotten.Add(1)
}
