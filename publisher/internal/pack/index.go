package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
)

// The index of a full pack lists its blocks in order of digest. A row is the digest's first prefixSize bytes, the block's
// offset and its size. A table comes first: for each value of a digest's first bucketBits bits, the number of its first
// row, and then the number of rows. A checksum for each of those buckets comes last, except in an index of release 949f21bb.
// Every number has 4 bytes, and is big-endian.
const (
	bucketBits = 12
	tableSize  = 4 * (1<<bucketBits + 1)
	sumsSize   = 4 << bucketBits
	prefixSize = 16
	rowSize    = prefixSize + 8
)

// A place is where a block lies in its pack.
type place struct{ offset, size uint32 }

func bucketOf(d Digest) int { return int(binary.BigEndian.Uint16(d[:]) >> (16 - bucketBits)) }

// bucketSum covers the numbers of the pack and the bucket too, so that no rows pass in another's place.
func bucketSum(number int64, bucket int, rows []byte) uint32 {
	position := binary.BigEndian.AppendUint64(nil, uint64(number)<<bucketBits|uint64(bucket))
	return crc32.Update(crc32.Checksum(position, castagnoli), castagnoli, rows)
}

func encodeIndex(number int64, places map[Digest]place) []byte {
	digests := slices.SortedFunc(maps.Keys(places), func(a, b Digest) int { return bytes.Compare(a[:], b[:]) })
	table := make([]byte, 4, tableSize)
	var rows, sums []byte
	for bucket := range 1 << bucketBits {
		start := len(rows)
		for ; len(digests) > 0 && bucketOf(digests[0]) == bucket; digests = digests[1:] {
			d := digests[0]
			rows = binary.BigEndian.AppendUint32(append(rows, d[:prefixSize]...), places[d].offset)
			rows = binary.BigEndian.AppendUint32(rows, places[d].size)
		}
		table = binary.BigEndian.AppendUint32(table, uint32(len(rows)/rowSize))
		sums = binary.BigEndian.AppendUint32(sums, bucketSum(number, bucket, rows[start:]))
	}
	return slices.Concat(table, rows, sums)
}

var errBadIndex = errors.New("it does not match its checksum")

// searchIndex takes three reads. It may find a place and fail too: the place is then right if the block there has the digest.
func searchIndex(path string, number int64, d Digest) (_ place, found bool, _ error) {
	file, size, err := openSized(path)
	if err != nil {
		return place{}, false, err
	}
	defer file.Close()
	var bounds [8]byte
	if _, err := file.ReadAt(bounds[:], int64(4*bucketOf(d))); err != nil {
		return place{}, false, err
	}
	first, end := int64(binary.BigEndian.Uint32(bounds[:])), int64(binary.BigEndian.Uint32(bounds[4:]))
	if end < first || end*rowSize > size {
		return place{}, false, errBadIndex
	}
	rows := make([]byte, (end-first)*rowSize)
	if _, err := file.ReadAt(rows, tableSize+first*rowSize); err != nil {
		return place{}, false, err
	}
	var sum [4]byte
	if _, err = file.ReadAt(sum[:], size-sumsSize+int64(4*bucketOf(d))); err == nil && binary.BigEndian.Uint32(sum[:]) != bucketSum(number, bucketOf(d), rows) {
		err = errBadIndex
	}
	for row := range slices.Chunk(rows, rowSize) {
		if bytes.Equal(row[:prefixSize], d[:prefixSize]) {
			return place{binary.BigEndian.Uint32(row[prefixSize:]), binary.BigEndian.Uint32(row[prefixSize+4:])}, true, err
		}
	}
	return place{}, false, err
}
