package filestore

// cached returns the file's verified body, or nil if that is not in memory.
func (f *recordFile) cached() []byte {
	if body := f.memory.Load(); body != nil {
		return *body
	}
	return nil
}

// cacheRecords reads one more file of records into memory, if lookups want it and there is room.
//
// A whole answer reads dozens of records, each from another page. In the page cache they would compete with
// entries as equals, and cost more disk reads than those do. A node whose askers hold the records caches none.
func (s *fileStore) cacheRecords(l *layout) (worked bool, err error) {
	room := s.recordMemory
	for _, p := range l.records {
		if p.recordFile != nil {
			room -= len(p.cached())
		}
	}
	for place, p := range l.records {
		if p.recordFile == nil || p.cached() != nil || p.reads.Load() < int64(s.cacheAfterReads) || int(p.body) > room {
			continue
		}
		_, body, err := p.readAll(uint16(place))
		if err != nil {
			return false, err
		}
		useHugePages(body)
		p.memory.Store(&body)
		return true, nil
	}
	return false, nil
}
