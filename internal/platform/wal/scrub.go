package wal

import "github.com/hushdex/hushdex/internal/platform/diskio"

// A Cursor says how far a pass of Scrub has come. The zero Cursor starts one.
type Cursor struct {
	segment uint64
	offset  int64
}

// Scrub reads about so many bytes of the log as Open would after a power cut: by the files' names, and from the disk.
// It returns where to go on, which is the zero Cursor at the log's end and after an error. Any goroutine may call it.
func (l *Log) Scrub(from Cursor, bytes int64) (Cursor, error) {
	for bytes > 0 {
		s := l.firstFrom(from.segment)
		if s == nil {
			return Cursor{}, nil
		}
		if s.number != from.segment || from.offset == 0 {
			from = Cursor{s.number, headerSize}
		}
		end := s.end.Load()
		reached, err := l.scrubSegment(s, from.offset, from.offset+bytes, end)
		if err != nil && !s.trimmed.Load() {
			return Cursor{}, err
		}
		bytes -= reached - from.offset
		if from.offset = reached; reached >= end || err != nil {
			from = Cursor{segment: s.number + 1}
		}
	}
	return from, nil
}

func (l *Log) firstFrom(number uint64) *segment {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 || number > l.last().number {
		return nil
	}
	first := l.segments[0].number
	return l.segments[max(number, first)-first]
}

// scrubSegment checks the header, and the records that start from offset up to stop. It returns where the next one starts.
func (l *Log) scrubSegment(s *segment, offset, stop, end int64) (int64, error) {
	disk, err := diskio.OpenReader(l.fs, l.path(s.number))
	if err != nil {
		return offset, err
	}
	defer disk.Close()
	for offset < min(stop, end) {
		at, _, err := s.next(disk, offset, end)
		if err != nil {
			return offset, err
		}
		offset = at.end()
	}
	_, err = s.previousEnd(disk)
	return offset, err
}
