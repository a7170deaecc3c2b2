package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
)

// The index of a full pack lists its blocks in order of digest. A row is the digest's first prefixSize bytes, the block's
// offset and its size. A table comes first: for each value of a digest's first bucketBits bits, the number of its first
// row, and then the number of rows. Every number has 4 bytes, and is big-endian.
const (
	bucketBits = 12
	tableSize  = 4 * (1<<bucketBits + 1)
	prefixSize = 16
	rowSize    = prefixSize + 8
)

// A place is where a block lies in its pack.
type place struct{ offset, size uint32 }

func bucketOf(d Digest) int { return int(binary.BigEndian.Uint16(d[:]) >> (16 - bucketBits)) }

func encodeIndex(places map[Digest]place) []byte {
	digests := slices.SortedFunc(maps.Keys(places), func(a, b Digest) int { return bytes.Compare(a[:], b[:]) })
	index, row := make([]byte, 0, tableSize+rowSize*len(digests)), 0
	for bucket := range 1<<bucketBits + 1 {
		for row < len(digests) && bucketOf(digests[row]) < bucket {
			row++
		}
		index = binary.BigEndian.AppendUint32(index, uint32(row))
	}
	for _, d := range digests {
		index = binary.BigEndian.AppendUint32(append(index, d[:prefixSize]...), places[d].offset)
		index = binary.BigEndian.AppendUint32(index, places[d].size)
	}
	return index
}

// searchIndex takes two reads.
func searchIndex(path string, d Digest) (_ place, found bool, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return place{}, false, err
	}
	defer file.Close()
	var bounds [8]byte
	if _, err := file.ReadAt(bounds[:], int64(4*bucketOf(d))); err != nil {
		return place{}, false, err
	}
	first, end := int64(binary.BigEndian.Uint32(bounds[:])), int64(binary.BigEndian.Uint32(bounds[4:]))
	if end < first || (end-first)*rowSize > MaxAppend {
		return place{}, false, errors.New("its table is damaged")
	}
	rows := make([]byte, (end-first)*rowSize)
	if _, err := file.ReadAt(rows, tableSize+first*rowSize); err != nil {
		return place{}, false, err
	}
	for row := range slices.Chunk(rows, rowSize) {
		if bytes.Equal(row[:prefixSize], d[:prefixSize]) {
			return place{binary.BigEndian.Uint32(row[prefixSize:]), binary.BigEndian.Uint32(row[prefixSize+4:])}, true, nil
		}
	}
	return place{}, false, nil
}
