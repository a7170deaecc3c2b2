package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A pack is fileHeader, and then records. A record's header is three big-endian numbers of 4 bytes: the size of its
// body, the body's CRC-32C, and the CRC-32C of those two. The body is the state, and then each block's digest
// and the block. The state and each block start with their length, as a varint.
const (
	fileHeader       = "hushdex pack 1\n"
	recordHeaderSize = 12
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// errTorn reports a record whose write never finished.
	errTorn    = errors.New("the last record is incomplete")
	errDamaged = errors.New("a record does not match its checksum")
)

func encodeRecord(state []byte, blocks []Block) []byte {
	record := codec.AppendBytes(make([]byte, recordHeaderSize), state)
	for _, b := range blocks {
		record = codec.AppendBytes(append(record, b.Digest[:]...), b.Data)
	}
	body := record[recordHeaderSize:]
	binary.BigEndian.PutUint32(record, uint32(len(body)))
	binary.BigEndian.PutUint32(record[4:], crc32.Checksum(body, castagnoli))
	binary.BigEndian.PutUint32(record[8:], crc32.Checksum(record[:8], castagnoli))
	return record
}

// readRecord returns the body of the record at an offset, in a file of the given size.
// Only the last record can be torn, so a bad one that a sound one follows is damage.
func readRecord(file io.ReaderAt, offset, size int64) (body []byte, err error) {
	var header [recordHeaderSize]byte
	if size-offset < recordHeaderSize {
		return nil, errTorn
	}
	if _, err := file.ReadAt(header[:], offset); err != nil {
		return nil, err
	}
	if !soundHeader(header[:]) {
		return nil, afterBadHeader(file, offset, size)
	}
	end := offset + recordHeaderSize + int64(binary.BigEndian.Uint32(header[:]))
	if end > size {
		return nil, errTorn
	}
	body = make([]byte, end-offset-recordHeaderSize)
	if _, err := file.ReadAt(body, offset+recordHeaderSize); err != nil {
		return nil, err
	}
	switch {
	case crc32.Checksum(body, castagnoli) == binary.BigEndian.Uint32(header[4:]):
		return body, nil
	case end == size:
		return nil, errTorn
	}
	return nil, errDamaged
}

func soundHeader(b []byte) bool {
	return crc32.Checksum(b[:8], castagnoli) == binary.BigEndian.Uint32(b[8:])
}

// afterBadHeader tells a header that a power cut has lost from a damaged one, by whether another follows.
func afterBadHeader(file io.ReaderAt, offset, size int64) error {
	rest := make([]byte, size-offset)
	if _, err := file.ReadAt(rest, offset); err != nil {
		return err
	}
	for ; len(rest) >= recordHeaderSize; rest = rest[1:] {
		if soundHeader(rest) {
			return errDamaged
		}
	}
	return errTorn
}

// decodeRecord returns a body's state, and gives each block's place to add. The body starts at offset.
func decodeRecord(body []byte, offset int64, add func(Digest, place)) (state []byte, err error) {
	r := codec.NewReader(body)
	state = bytes.Clone(r.Bytes())
	for r.Len() > 0 {
		var digest Digest
		copy(digest[:], r.Fixed(len(digest)))
		size := len(r.Bytes())
		add(digest, place{uint32(offset) + uint32(len(body)-r.Len()-size), uint32(size)})
	}
	return state, r.Close()
}
