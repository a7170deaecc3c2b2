package filestore

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"

	"github.com/hushdex/hushdex/internal/index"
)

// A block is the unit that has a checksum:
//
//	checksum (4) | length (2) | shape (1) | value size (1) | the keys' common prefix | entries
//
// and an entry is: the rest of its key | generation | value size, if mixed | value.
// The shape holds the prefix's length, the generations' width and whether sizes are mixed.
//
// A block in which some entries have an inline record has inlineBlock in place of its shape, and its shape in place of the
// value size. Sizes are then mixed, and each generation is doubled, with 1 added if an inline record follows the value.
const (
	inlineBlock  = 0xf0 // no prefix is that long
	checksumSize = 4
	blockHeader  = checksumSize + 4
)

// golden is 2^64 divided by the golden ratio. Multiplying by it spreads low bits over the high.
const golden = 0x9e3779b97f4a7c15

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum is CRC-32C from a seed that names the place of b, so that sound bytes
// in the wrong place fail too.
func checksum(seed uint64, b []byte) uint32 {
	return crc32.Update(uint32(seed*golden>>32), castagnoli, b)
}

// putChecksum writes the checksum of the rest of b into its start.
func putChecksum(seed uint64, b []byte) {
	binary.BigEndian.PutUint32(b, checksum(seed, b[checksumSize:]))
}

// checksumMatches reports whether b is as putChecksum left it.
func checksumMatches(seed uint64, b []byte) bool {
	return len(b) >= checksumSize && binary.BigEndian.Uint32(b) == checksum(seed, b[checksumSize:])
}

func blockSeed(n fileNumber, salt, offset uint32) uint64 {
	return uint64(uint32(n)^salt)<<32 | uint64(offset)
}

func recordSeed(g index.Generation, salt uint32) uint64 { return uint64(g) ^ uint64(salt)<<32 }

// appendBlock encodes sorted rows, of which there is at least one.
func appendBlock(dst []byte, seed uint64, rows []row, data []byte) []byte {
	first, last := &rows[0], &rows[len(rows)-1]
	prefix := bits.LeadingZeros64(first.head^last.head) / 8
	if prefix == 8 {
		prefix += bits.LeadingZeros32(first.tail^last.tail) / 8
	}
	var tags uint64
	mixed, length := 0, blockHeader+prefix
	for i := range rows {
		tags |= rows[i].tag
		length += rows[i].dataSize(data)
		if rows[i].size() != first.size() {
			mixed = 1
		}
	}
	hasInline, width := tags&inlineFlag != 0, (bits.Len64(tags>>generationShift)+7)/8
	if hasInline {
		mixed, width = 1, (bits.Len64(tags>>8)+7)/8
	}
	length += len(rows) * (index.KeySize - prefix + width + mixed)

	// Fields are written as whole words, each over the excess of the one before.
	dst, b := extend(dst, length+index.KeySize)
	binary.BigEndian.PutUint16(b[checksumSize:], uint16(length))
	b[6], b[7] = byte(prefix<<4|width<<1|mixed), first.size()
	if hasInline {
		b[6], b[7] = inlineBlock, b[6]
	}
	first.key().put((*index.Key)(b[blockHeader:]))
	at, skip := blockHeader+prefix, uint(8*prefix)
	for i := range rows {
		r := &rows[i]
		tail := uint64(r.tail) << 32
		binary.BigEndian.PutUint64(b[at:], r.head<<skip|tail>>(64-skip)|tail<<(skip-64))
		binary.BigEndian.PutUint32(b[at+8:], r.tail<<skip)
		at += index.KeySize - prefix
		tag := r.tag
		if !hasInline {
			tag = tag>>generationShift<<8 | tag&0xff
		}
		binary.BigEndian.PutUint64(b[at:], tag<<(56-8*uint(width)))
		at += width + mixed
		at += copyValue(b[at:], r.value(data))
		if r.hasInline() {
			at += copy(b[at:], r.inline(data))
		}
	}
	putChecksum(seed, b[:length])
	return dst[:len(dst)-index.KeySize]
}

// decodeBlock verifies the block at b.data[start:] and adds its rows that lie in
// r. It returns the block's length, or 0 if it is damaged.
func (b *batch) decodeBlock(start int, seed uint64, r keyRange) int {
	block := b.data[start:]
	if len(block) < blockHeader+index.KeySize {
		return 0
	}
	length := int(binary.BigEndian.Uint16(block[checksumSize:]))
	shape, hasInline := block[6], block[6] == inlineBlock
	if hasInline {
		shape = block[7] | 1
	}
	prefix, width, mixed := int(shape>>4), int(shape>>1&7), int(shape&1)
	if length < blockHeader+index.KeySize || length > len(block) || prefix > index.KeySize || !checksumMatches(seed, block[:length]) {
		return 0
	}
	block = block[:length]

	// Fields are read as whole words that end where they do, and masked.
	headMask, tailMask := uint64(math.MaxUint64)>>(8*prefix), uint32(math.MaxUint32)>>(8*max(prefix-8, 0))
	common := keyOf(block[blockHeader:])
	common = key{common.head &^ headMask, common.tail &^ tailMask}
	tagMask, size := uint64(1)<<(8*(width+mixed))-1, uint64(block[7])
	fixed := index.KeySize - prefix + width + mixed
	if fixed == 0 {
		return 0
	}
	rows, at := b.rows, blockHeader+prefix
	if stride := fixed + int(size); mixed == 0 { // then the entries before r are passed by their heads alone
		for at+stride < length && binary.BigEndian.Uint64(block[at-prefix:])&headMask|common.head < r.first.head {
			at += stride
		}
		if prefix < 8 && r.first.tail == 0 && r.last.tail == math.MaxUint32 {
			b.decodeUniform(start+at-prefix, (length-at)/stride, blockShape{stride, width, size, common.head, headMask}, r)
			return length
		}
	}
	for at+fixed <= length {
		k := keyOf(block[at-prefix:])
		k = key{k.head&headMask | common.head, k.tail&tailMask | common.tail}
		at += fixed
		tag := binary.BigEndian.Uint64(block[at-8:]) & tagMask
		valueAt := at
		if mixed == 0 {
			tag = tag<<generationShift | size
		} else if !hasInline {
			tag = tag>>8<<generationShift | tag&0xff
		}
		at += int(uint8(tag))
		if tag&inlineFlag != 0 {
			if at+inlineHeader > length {
				return 0
			}
			at += inlineSize(block[at:])
		}
		if k.less(r.first) {
			continue
		}
		if r.last.less(k) || at > length {
			break
		}
		rows = append(rows, row{k.head, k.tail, uint32(start + valueAt), tag})
	}
	b.rows = rows
	return length
}

// firstHead returns the head of the first key in a block that decodeBlock has verified.
func firstHead(block []byte) uint64 { return binary.BigEndian.Uint64(block[blockHeader:]) }

// A blockShape describes a block whose values have one size, and whose common prefix is shorter than a key's head.
type blockShape struct {
	stride, width        int
	size                 uint64
	commonHead, headMask uint64
}

// decodeUniform is decodeBlock's loop for the usual case, in which heads alone tell what lies in r.
// It reads up to count entries, of which the first's whole key would start at b.data[at].
func (b *batch) decodeUniform(at, count int, u blockShape, r keyRange) {
	rows, added := extend(b.rows, count)
	data, n, generationMask, span := b.data, 0, uint64(1)<<(8*u.width)-1, r.last.head-r.first.head
	for ; n < len(added); n, at = n+1, at+u.stride {
		k := (*[index.KeySize]byte)(data[at : at+index.KeySize])
		head, valueAt := binary.BigEndian.Uint64(k[:])&u.headMask|u.commonHead, at+index.KeySize+u.width
		if head-r.first.head > span {
			break
		}
		generation := binary.BigEndian.Uint64(data[valueAt-8:valueAt]) & generationMask
		added[n] = row{head, binary.BigEndian.Uint32(k[8:]), uint32(valueAt), generation<<generationShift | u.size}
	}
	b.rows = rows[:len(b.rows)+n]
}
