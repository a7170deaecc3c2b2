package codec

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// WithChecksum returns a copy of data that ends in its CRC-32, for a small file.
func WithChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.ChecksumIEEE(data))
}

// CutChecksum undoes WithChecksum. It returns nothing if the checksum is wrong.
func CutChecksum(stored []byte) (data []byte, sound bool) {
	if data = stored[:max(len(stored)-crc32.Size, 0)]; !bytes.Equal(WithChecksum(data), stored) {
		return nil, false
	}
	return data, true
}
