package lookup

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A recordSet is the records of one frame, each after its length.
type recordSet struct {
	records []byte
	// table finds a record by its last bytes, which are part of a tag. It grows with the frame,
	// so that a small frame stays in the processor's cache. What it says is checked against
	// records, which may have been cut since, and what it misses only costs bytes.
	table, spare []placement
	placed       int // in table
	// last is the record of each kind that was placed last, and lastAt its offset. Thousands of entries of one answer may share it,
	// and it is then known by its address. Callers call forget when the memory of their records may be reused.
	last   [2][]byte
	lastAt [2]uint32
}

// A placement is free while its end is 0.
type placement struct{ ending, end uint32 }

const (
	// firstTable has room for the records of a usual bucket.
	firstTable = 256
	// maxProbes bounds the work for records that end alike.
	maxProbes = 8
)

// The two kinds of record.
const (
	contextRecord = iota
	providerRecord
)

// place returns the offset of a record, after adding it if need be.
func (s *recordSet) place(kind int, record []byte) uint32 {
	if last := s.last[kind]; len(record) == 0 || len(last) != len(record) || &last[0] != &record[0] {
		s.last[kind], s.lastAt[kind] = record, s.find(record)
	}
	return s.lastAt[kind]
}

func (s *recordSet) forget() { s.last = [2][]byte{} }

func (s *recordSet) find(record []byte) uint32 {
	p, found := s.seek(s.records, record, lengthSize)
	if !found {
		s.records = append(binary.BigEndian.AppendUint32(s.records, uint32(len(record))), record...)
		s.note(p, record, len(s.records))
	}
	return p.end - uint32(lengthSize+len(record))
}

// seek returns where a record ends in an area, or else the placement to note it in. In the area, its length takes so many bytes before it.
func (s *recordSet) seek(area, record []byte, length int) (_ *placement, found bool) {
	if 2*s.placed >= len(s.table) {
		s.grow()
	}
	return s.seekWithinTable(area, record, length)
}

// seekWithinTable is seek without growing the table, so that the placement which seek has just returned stays valid.
func (s *recordSet) seekWithinTable(area, record []byte, length int) (p *placement, found bool) {
	ending := endingOf(record)
	for i := range uint32(maxProbes) {
		p = &s.table[(ending+i)&uint32(len(s.table)-1)]
		if p.end == 0 {
			break
		}
		start := int(p.end) - len(record)
		if p.ending == ending && start >= length && int(p.end) <= len(area) && bytes.Equal(area[start:p.end], record) &&
			(length == 0 || int(binary.BigEndian.Uint32(area[start-lengthSize:])) == len(record)) {
			return p, true
		}
	}
	return p, false
}

func (s *recordSet) note(p *placement, record []byte, end int) {
	*p = placement{endingOf(record), uint32(end)}
	s.placed++
}

func endingOf(record []byte) uint32 {
	if n := len(record); n >= 4 {
		return binary.BigEndian.Uint32(record[n-4:])
	}
	return 0
}

func (s *recordSet) grow() {
	old, size := s.table, max(4*len(s.table), firstTable)
	s.table, s.spare = slices.Grow(s.spare[:0], size)[:size], old
	clear(s.table)
	for _, p := range old {
		for i := p.ending; p.end != 0; i++ {
			if free := &s.table[i&uint32(size-1)]; free.end == 0 {
				*free = p
				break
			}
		}
	}
}

func (s *recordSet) reset() { s.records, s.table, s.placed = s.records[:0], s.table[:0], 0 }

func recordAt(records []byte, offset uint32) ([]byte, bool) {
	if start := uint64(offset) + lengthSize; start <= uint64(len(records)) {
		if end := start + uint64(binary.BigEndian.Uint32(records[offset:])); end <= uint64(len(records)) {
			return records[start:end:end], true
		}
	}
	return nil, false
}
