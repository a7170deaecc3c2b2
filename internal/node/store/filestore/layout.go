package filestore

import (
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// Large contexts' aliases are kept as entries of a second tree: the hash of the alias, the
// generation and no value. So they take no memory, and die as entries do.
const (
	entryTree = iota
	aliasTree
	treeCount
)

// A summary is what a state keeps in memory about everything but its entries.
type summary struct {
	state     store.State
	providers radix[index.ProviderNumber, providerRecord]
	contexts  contextTable
	tags      tagTable
	hidden    []index.ProviderNumber // in order
	// small has the live, small generations, and those that were when their provider was removed.
	small generationBitmap
	// overridesPut counts the overrides since the store was made.
	overridesPut uint64
	// overridesSince is a position past which none is missing. An older page might need one that is.
	overridesSince index.Position
	// removals counts the generations and providers removed since Open.
	removals uint64
	// lastProvider is at or past the number of every provider.
	lastProvider    index.ProviderNumber
	contextHistory  history[index.Generation]
	providerHistory history[index.ProviderNumber]
}

type providerRecord struct {
	index.Provider
	// changed is as in a locator.
	changed index.Position
}

// A layout is a durable state: what the manifest describes. It never changes once saved.
type layout struct {
	summary
	fileSets    [treeCount]*fileSet
	records     []recordPart // by place
	livenessLog livenessLog
}

func emptyLayout() *layout {
	return &layout{fileSets: [treeCount]*fileSet{newFileSet(nil), newFileSet(nil)}, records: make([]recordPart, 1)}
}

func (l *layout) clone() *layout {
	c := *l
	c.records, c.livenessLog.tail = slices.Clone(l.records), slices.Clip(l.livenessLog.tail)
	return &c
}

func (l *layout) files() (files []*file) {
	for _, s := range l.fileSets {
		for _, p := range s.parts {
			files = append(files, &p.file)
		}
	}
	for _, p := range l.records {
		if p.recordFile != nil {
			files = append(files, &p.file)
		}
	}
	return append(files, l.livenessLog.files...)
}

// partOf returns the part that has f, and its tree.
func (l *layout) partOf(f *file) (p part, tree int, found bool) {
	for tree, fileSet := range l.fileSets {
		if i := slices.IndexFunc(fileSet.parts, func(p part) bool { return &p.file == f }); i >= 0 {
			return fileSet.parts[i], tree, true
		}
	}
	return part{}, 0, false
}

// load opens the files that a manifest names.
func (s *fileStore) load(m *manifest) (_ *layout, err error) {
	l, e := emptyLayout(), new(edit)
	var opened []*file
	defer func() {
		if err != nil {
			err = errors.Join(err, closeAll(opened))
		}
	}()
	l.state, l.contextHistory.complete = m.state, m.state.Position
	l.overridesPut, l.overridesSince = m.overridesPut, m.overridesSince
	for _, p := range m.providers {
		l.providers.set(e, p.Number, providerRecord{Provider: p})
		l.lastProvider = p.Number
		l.setHidden(p.Number, p.Hidden)
	}
	l.tagHidden(e)
	for i, infos := range m.parts {
		var parts []part
		for _, info := range infos {
			f, err := s.openEntries(info.fileInfo, nil)
			if err != nil {
				return nil, err
			}
			opened, parts = append(opened, &f.file), append(parts, part{f, info.live, info.count})
			if f.lost && i == aliasTree {
				return nil, f.explain(f.lostBy, nil)
			}
		}
		l.fileSets[i] = newFileSet(parts)
	}
	sum := newLivenessSum()
	l.livenessLog = livenessLog{checkpoint: m.checkpoint, tail: m.livenessTail}
	for _, info := range m.livenessFiles {
		f, err := s.openLiveness(info, sum.add)
		if err != nil {
			return nil, err
		}
		opened, l.livenessLog.files = append(opened, f), append(l.livenessLog.files, f)
	}
	if sum.add(m.livenessTail) != nil {
		return nil, errManifest
	}
	l.small = sum.small
	for _, info := range m.records {
		f, list, err := s.openRecords(info)
		if err != nil {
			return nil, err
		}
		opened = append(opened, &f.file)
		p := recordPart{f, sum.dead[f.number], f.body}
		slices.Sort(p.dead)
		list = p.living(list)
		place, err := l.admit(f)
		if err != nil {
			return nil, err
		}
		for i, record := range list {
			list[i].place, p.deadBytes = place, p.deadBytes-record.size
			l.tags.set(e, record.generation, record.tag())
		}
		l.contexts.setAll(e, list)
		l.records[place] = p
	}
	return l, nil
}

func closeAll(files []*file) (err error) {
	for _, f := range files {
		err = errors.Join(err, f.close())
	}
	return err
}
