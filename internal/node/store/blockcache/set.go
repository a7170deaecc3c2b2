package blockcache

import "unsafe"

const (
	setBytes = 16 << 10
	// A count stops at maxCount, and all of a set's are halved once it has counted agePeriod uses.
	maxCount  = 63
	agePeriod = 768
)

// A set is a page of the cache. Its slots grow from the front of its room, and their bytes,
// in the same order, from the back. Zeroed memory is an empty set.
type set struct {
	slotCount, used, counted uint16
	// sweptAt is what Cache.forgotten was when the set last had no block of a forgotten file.
	sweptAt uint16
	// counts estimates how often each block was asked for, held or not: it is a count-min sketch, as in TinyLFU.
	counts [256]uint8
	room   [setBytes - 264]byte
}

// A setHead covers the counts and slots of a usual set.
type setHead [448]byte

// A slot names a block.
type slot struct {
	file, offset uint32
	// counted is the size by which its worth goes. The end of a long piece is no use without the rest, and counts as a whole block.
	size, counted uint16
}

// slotAt names the block at an offset of a piece, of which so many bytes are left.
func slotAt(file, offset uint32, left, piece int) slot {
	return slot{file, offset, uint16(min(left, maxBlock)), uint16(min(piece, maxBlock))}
}

const slotBytes = int(unsafe.Sizeof(slot{}))

func (k slot) hash() uint64 { return mix(uint64(k.file)<<32 | uint64(k.offset)) }

func mix(h uint64) uint64 {
	h = (h ^ h>>32) * 0x9e3779b97f4a7c15
	h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
	return h ^ h>>32
}

func (s *set) slots() []slot { return unsafe.Slice((*slot)(unsafe.Pointer(&s.room)), s.slotCount) }

func (s *set) hasRoom(size int) bool {
	return int(s.used)+size+int(s.slotCount+1)*slotBytes <= len(s.room)
}

// find returns a block's bytes, or nil.
func (s *set) find(k slot) []byte {
	at := len(s.room)
	for _, held := range s.slots() {
		at -= int(held.size)
		if held == k {
			return s.room[at:][:k.size]
		}
	}
	return nil
}

func (s *set) frequency(hash uint64) uint8 {
	return min(s.counts[uint8(hash>>56)], s.counts[uint8(hash>>48)])
}

// A worth is how often a byte of a block can be expected to save a read, as a fraction. Every read costs about the same, whatever its size.
type worth struct{ uses, size uint32 }

func (w worth) less(other worth) bool { return w.uses*other.size < other.uses*w.size }

func (s *set) worth(k slot) worth {
	return worth{uint32(s.frequency(k.hash())) + unseenUses, uint32(k.counted)}
}

// claim returns the worth below which a block that was asked for displaces others.
func (s *set) claim(k slot) worth { return worth{s.worth(k).uses - chance, uint32(k.counted)} }

func (s *set) count(hash uint64) {
	next := s.frequency(hash) + 1
	if next > maxCount {
		return
	}
	for _, i := range [...]uint8{uint8(hash >> 56), uint8(hash >> 48)} {
		s.counts[i] = max(s.counts[i], next)
	}
	s.counted++
	if s.counted == agePeriod {
		s.counted = 0
		for i := range s.counts {
			s.counts[i] /= 2
		}
	}
}

func (s *set) add(k slot, data []byte) {
	s.slotCount, s.used = s.slotCount+1, s.used+uint16(len(data))
	s.slots()[s.slotCount-1] = k
	copy(s.room[len(s.room)-int(s.used):], data)
}

func (s *set) remove(i int) {
	slots, first, end := s.slots(), len(s.room)-int(s.used), len(s.room)
	for _, before := range slots[:i] {
		end -= int(before.size)
	}
	size := int(slots[i].size)
	copy(s.room[first+size:], s.room[first:end-size])
	copy(slots[i:], slots[i+1:])
	s.slotCount, s.used = s.slotCount-1, s.used-uint16(size)
}
