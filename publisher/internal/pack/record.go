package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A record's header is three big-endian numbers of 4 bytes: the size of its body, the body's CRC-32C, and the CRC-32C of
// those two. The body is the state, and then each block's digest and the block. The state and each block start with their
// length, as a varint.
const recordHeaderSize = 12

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// closingRecord ends a pack. It has no body.
	closingRecord = fillHeader(make([]byte, recordHeaderSize))

	errCutShort = errors.New("it has been cut short")
	errChecksum = errors.New("a record does not match its checksum")
)

func encodeRecord(state []byte, blocks []Block) []byte {
	record := codec.AppendBytes(make([]byte, recordHeaderSize), state)
	for _, b := range blocks {
		record = codec.AppendBytes(append(record, b.Digest[:]...), b.Data)
	}
	return fillHeader(record)
}

func fillHeader(record []byte) []byte {
	body := record[recordHeaderSize:]
	binary.BigEndian.PutUint32(record, uint32(len(body)))
	binary.BigEndian.PutUint32(record[4:], crc32.Checksum(body, castagnoli))
	binary.BigEndian.PutUint32(record[8:], crc32.Checksum(record[:8], castagnoli))
	return record
}

// readRecord returns the record at an offset, in a file of the given size.
func readRecord(file io.ReaderAt, offset, size int64) (record []byte, err error) {
	var header [recordHeaderSize]byte
	if size-offset < recordHeaderSize {
		return nil, errCutShort
	}
	if _, err := file.ReadAt(header[:], offset); err != nil {
		return nil, err
	}
	if !soundHeader(header[:]) {
		return nil, errChecksum
	}
	end := offset + recordHeaderSize + int64(binary.BigEndian.Uint32(header[:]))
	if end > size {
		return nil, errCutShort
	}
	record = make([]byte, end-offset)
	if _, err := file.ReadAt(record, offset); err != nil {
		return nil, err
	}
	if crc32.Checksum(record[recordHeaderSize:], castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errChecksum
	}
	return record, nil
}

// soundHeader reports whether b starts with 8 bytes and their CRC-32C.
func soundHeader(b []byte) bool {
	return crc32.Checksum(b[:8], castagnoli) == binary.BigEndian.Uint32(b[8:])
}

// checkTorn judges a record with a bad checksum in a pack of format 1, which does not say what was confirmed.
// A power cut tears only the last record, and leaves zeros for what it did not write.
func checkTorn(file io.ReaderAt, offset, size int64) error {
	rest := make([]byte, size-offset)
	if _, err := file.ReadAt(rest, offset); err != nil {
		return err
	}
	for later := rest[1:]; len(later) >= recordHeaderSize; later = later[1:] {
		if soundHeader(later) {
			return errChecksum
		}
	}
	if !bytes.Contains(rest, make([]byte, recordHeaderSize)) {
		return fmt.Errorf("%w. It is the last: if a power cut interrupted its write, cut the file to %d bytes", errChecksum, offset)
	}
	return nil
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
