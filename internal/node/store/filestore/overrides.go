package filestore

import "slices"

// An override is the record of a small context, which the store holds while some entries may have an older copy
// or none. Overrides have record files of their own, and are counted as they come. A file of entries notes the count
// of the state that wrote it, and so needs none of those. Once no file of entries needs a file of overrides, that is dropped.
//
// Entries in memory need no override that is in a file: they came later, and so with its record.
// Pages from another store may be older than any override, so none is dropped while State.Copying is set.

const (
	// An override costs memory and reads, which a dead entry does not. So it counts overrideCost times as waste.
	overrideCost = 4
	// maxOverrideWait is how many calls of Maintain overrides wait for others, or for merges that are due anyway.
	// A node makes about one a second, so that is three days.
	maxOverrideWait = 1 << 18
)

// needs reports whether some of the file's entries may be older than some overrides.
func (f *entryFile) needs(overrides *recordFile) bool {
	return f.overridesSeen < overrides.lastOverride && f.oldest <= overrides.newest && overrides.oldest <= f.newest
}

// An overrideSweep decides when entries are rewritten only to be rid of overrides.
type overrideSweep struct {
	// through is the last override that the present sweep is for. Later ones do not prolong it.
	through uint64
	waited  int
	// urgent is set while overrides come so fast that they weigh over a serving store's share of waste.
	urgent bool
}

// covers reports whether a file holds overrides that the sweep is for.
func (o *overrideSweep) covers(f *recordFile) bool {
	return f.lastOverride != 0 && f.lastOverride <= o.through
}

// plan returns the files of entries that the sweep has yet to rewrite. It begins one if that is due.
func (o *overrideSweep) plan(l *layout, rules policy, maxWait int) (stale map[fileNumber]bool) {
	if o.urgent = false; rules.keepsOutdated || l.state.Copying {
		return nil
	}
	var all, covered []*recordFile
	var bytes float64
	for _, p := range l.records {
		if p.recordFile != nil && p.lastOverride != 0 {
			all, bytes = append(all, p.recordFile), bytes+float64(p.body-p.deadBytes)
			if o.covers(p.recordFile) {
				covered = append(covered, p.recordFile)
			}
		}
	}
	o.urgent = bytes > l.fileSets[entryTree].weight*serving.waste
	if len(all) == 0 || len(covered) > 0 {
		o.waited = 0
		stale, _ = l.needing(covered)
		return stale
	}
	stale, weight := l.needing(all)
	if o.waited++; overrideCost*bytes < weight*rules.waste && o.waited < maxWait {
		return nil
	}
	o.through = l.overridesPut
	return stale
}

// needing returns the files of entries that need any of some files of overrides, and their weight.
func (l *layout) needing(overrides []*recordFile) (files map[fileNumber]bool, weight float64) {
	files = map[fileNumber]bool{}
	for _, p := range l.fileSets[entryTree].parts {
		if slices.ContainsFunc(overrides, p.needs) {
			files[p.number], weight = true, weight+p.liveWeight()
		}
	}
	return files, weight
}

// mayDrop reports whether f, which may be nil, is a file of overrides that l no longer needs.
func (l *layout) mayDrop(f *recordFile) bool {
	return f != nil && f.lastOverride != 0 && !l.state.Copying &&
		!slices.ContainsFunc(l.fileSets[entryTree].parts, func(p part) bool { return p.lost || p.needs(f) })
}

// dropOverrides drops the file at a place, unless the store has come to need it again.
func (s *fileStore) dropOverrides(from *layout, place uint16) error {
	f := from.records[place].recordFile
	list, err := f.list(place)
	if err != nil {
		return f.explain(err, nil)
	}

	s.saving.Lock()
	defer s.saving.Unlock()
	l := s.layout().clone()
	// An Apply may set Copying from here on, but then for pages that are no older than l.
	v := s.view()
	defer v.Release()
	if l.records[place].recordFile != f || !l.mayDrop(f) || v.state.Copying {
		return nil
	}
	forget := func(in *summary) {
		e := new(edit)
		for _, record := range list {
			if at := in.contexts.get(record.generation); at != nil && at.place == place {
				in.forget(e, record.generation)
			}
		}
	}
	forget(&l.summary)
	l.records[place], l.overridesSince = recordPart{}, l.state.Position
	return s.commit(l, forget)
}
