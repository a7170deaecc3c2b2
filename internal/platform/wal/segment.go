package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/diskio"
)

// A segment is a file of records. A record is its length and a checksum, four
// bytes each, and then its data. The first record is the segment's header: the
// format's version and where the segment before it ends. That is how a failed
// or torn write is cut off without ever writing to an old file.
const (
	version    = 1
	frameSize  = 8
	headerSize = frameSize + 1 + 8
	nameFormat = "%016x.wal"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	number uint64
	file   vfs.File
	end    atomic.Int64 // where its last good record ends
	// trimmed is set before the file is deleted.
	trimmed atomic.Bool
	// allocated is how far disk space has been set aside for the file.
	allocated int64
}

// checksum covers a record's place too, so that one found elsewhere is refused.
func checksum(at Location, data []byte) uint32 {
	place := binary.LittleEndian.AppendUint64(make([]byte, 0, 24), at.Segment)
	place = binary.LittleEndian.AppendUint64(place, uint64(at.Offset))
	place = binary.LittleEndian.AppendUint64(place, uint64(at.Size))
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, data)
}

func header(previousEnd int64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{version}, uint64(previousEnd))
}

// write adds records and syncs them. After a failure the segment must not be written again.
func (s *segment) write(w *bufio.Writer, records [][]byte) ([]Location, error) {
	w.Reset(s.file)
	locations := make([]Location, len(records))
	end := s.end.Load()
	for i, data := range records {
		at := Location{Segment: s.number, Offset: end, Size: len(data)}
		frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameSize), uint32(len(data)))
		// A bufio.Writer keeps its first error for Flush.
		_, _ = w.Write(binary.LittleEndian.AppendUint32(frame, checksum(at, data)))
		// A vfs.File may change what it is given, so no piece is large enough to bypass the buffer.
		for piece := range slices.Chunk(data, w.Size()) {
			_, _ = w.Write(piece)
		}
		locations[i], end = at, at.end()
	}
	if err := w.Flush(); err != nil {
		return nil, err
	}
	if err := s.file.SyncData(); err != nil {
		return nil, err
	}
	s.end.Store(end)
	return locations, nil
}

func readAt(file io.ReaderAt, buf []byte, offset int64) error {
	_, err := file.ReadAt(buf, offset)
	if diskio.Classify(err) == diskio.Unreadable { // one refusal says little
		_, err = file.ReadAt(buf, offset)
	}
	if errors.Is(err, io.EOF) {
		return ErrCorrupt
	}
	return err
}

func (s *segment) read(file io.ReaderAt, at Location) ([]byte, error) {
	buf := make([]byte, frameSize+at.Size)
	if err := readAt(file, buf, at.Offset); err != nil {
		return nil, err
	}
	data := buf[frameSize:]
	if binary.LittleEndian.Uint32(buf) != uint32(at.Size) || binary.LittleEndian.Uint32(buf[4:]) != checksum(at, data) {
		return nil, ErrCorrupt
	}
	return data, nil
}

// previousEnd reads the header.
func (s *segment) previousEnd(file io.ReaderAt) (int64, error) {
	data, err := s.read(file, Location{Segment: s.number, Size: headerSize - frameSize})
	if err != nil {
		return 0, err
	}
	if data[0] != version {
		return 0, fmt.Errorf("segment %d has format %d, and this program reads format %d", s.number, data[0], version)
	}
	return int64(binary.LittleEndian.Uint64(data[1:])), nil
}

// scan replays the records before limit and leaves s.end after the last good one.
func (s *segment) scan(limit int64, replay func(Location, []byte) error) (whole bool, err error) {
	for s.end.Store(headerSize); s.end.Load() < limit; {
		at, data, err := s.next(s.file, s.end.Load(), limit)
		if errors.Is(err, ErrCorrupt) {
			return false, nil
		}
		if err == nil {
			err = replay(at, data)
		}
		if err != nil {
			return false, err
		}
		s.end.Store(at.end())
	}
	return true, nil
}

func (s *segment) next(file io.ReaderAt, offset, limit int64) (Location, []byte, error) {
	var size [4]byte
	if err := readAt(file, size[:], offset); err != nil {
		return Location{}, nil, err
	}
	at := Location{Segment: s.number, Offset: offset, Size: int(binary.LittleEndian.Uint32(size[:]))}
	if at.end() > limit {
		return Location{}, nil, ErrCorrupt
	}
	data, err := s.read(file, at)
	return at, data, err
}
