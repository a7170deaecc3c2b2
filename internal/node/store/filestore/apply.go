package filestore

import (
	"errors"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// The inflow averages over inflowWindow Applies, about 16 s, and counts each as at
// most inflowCap entries, so that one large advertisement does not pass for a bulk load.
const (
	inflowWindow = 128
	inflowCap    = 4 * loadingInflow
)

// mustSave reports whether u has to be made durable at once.
func (s *fileStore) mustSave(u store.Update) bool {
	v := s.view()
	defer v.Release()
	unsaved := v.trees[entryTree].mem.bytes() + len(v.records) + 8*len(v.touched) + len(v.liveness)
	for i := range u.Changes {
		unsaved += u.Changes[i].Size()
	}
	return len(u.Imports)+len(u.Drop) > 0 || unsaved > s.unsavedLimit
}

// Apply waits for no disk, unless it adds imports, drops slots or would hold too much in memory.
func (s *fileStore) Apply(u store.Update) error {
	mustSave := s.mustSave(u)
	if mustSave {
		s.saving.Lock()
		defer s.saving.Unlock()
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	a := applier{snapshot: s.current.snapshot, edit: new(edit)}
	if len(u.Drop) > 0 {
		a.trees[entryTree].mem.drop(u.Drop)
	}
	entries := 0
	for i := range u.Changes {
		for _, run := range u.Changes[i].Runs {
			entries += run.Len()
		}
	}
	if entries > s.filterWords>>10 { // a store that only ever gets a few entries is spared the memory
		a.filters.renew(&a.trees[entryTree], s.filterWords)
	}
	a.staged[entryTree] = make([]row, 0, entries)
	if err := a.update(&u); err != nil {
		s.removeImports(u.Imports)
		return err
	}
	a.tagHidden(a.edit)
	// Twins are no bulk load: merged as one, they would double the store.
	twins := s.probing.refill(s.lookups.reads.Load())
	fresh := max(entries-twins, 0)
	s.recentTwins.Add(int64(twins) - s.recentTwins.Load()/inflowWindow)
	s.inflow.Add((int64(min(fresh, inflowCap)) - s.inflow.Load()) / inflowWindow)
	a.trees[entryTree].mem.add(a.staged[entryTree], s.rules().segmentRatio, s.quickMerge)
	a.trees[aliasTree].mem.add(a.staged[aliasTree], s.rules().segmentRatio, math.MaxInt)
	a.state, a.dirty = u.State, true
	a.state.Note = slices.Clone(u.State.Note)
	if len(u.Imports) > 0 {
		a.filters = filters{} // which have not seen these entries
	}
	if len(u.Imports)+len(u.Drop) > 0 {
		l, err := s.withImportsAndDrop(u, a.overridesSince)
		if err != nil {
			return err
		}
		a.rebase(l)
		return s.save(&a.snapshot)
	}
	// What is published must be served, so memory gives way if the disk is full. The caller learns of that from Flush.
	if !mustSave || s.save(&a.snapshot) != nil {
		s.publish(a.snapshot)
	}
	return nil
}

func (s *fileStore) Flush() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	if !s.current.dirty {
		return nil
	}
	return s.save(&s.current.snapshot)
}

// save writes what a snapshot holds in memory, and commits it. The caller holds s.saving and s.writing.
func (s *fileStore) save(from *snapshot) error {
	l := from.disk.clone()
	l.summary = from.summary
	err := s.settle()
	if err == nil {
		err = errors.Join(s.saveRecords(from, l), s.saveTree(from, l, entryTree), s.saveTree(from, l, aliasTree))
	}
	if err != nil {
		s.discard(except(l.files(), s.current.disk.files())...)
		return err
	}
	next := snapshotOf(l)
	next.filters = from.filters
	s.probing.unsaved.Store(0)
	// The next memtable is likely to be as large, and growing it would copy it five times over.
	next.trees[entryTree].mem.values = make([]byte, 0, len(from.trees[entryTree].mem.values)*5/4)
	if err := s.persist(l); err != nil {
		return err
	}
	s.install(next)
	return nil
}

func (s *fileStore) saveRecords(from *snapshot, l *layout) error {
	var large, overrides, dead []listing
	for _, g := range slices.Compact(slices.Sorted(slices.Values(from.touched))) {
		if old := from.disk.contexts.get(g); old != nil {
			dead = append(dead, listing{g, *old})
		}
		if now := from.contexts.get(g); now != nil && now.isOverride() {
			overrides = append(overrides, listing{g, *now})
		} else if now != nil {
			large = append(large, listing{g, *now})
		}
	}
	l.markDead(dead)
	l.livenessLog.tail = append(l.livenessLog.tail, from.liveness...)
	return errors.Join(s.saveRecordFile(from, l, large, 0), s.saveRecordFile(from, l, overrides, l.overridesPut))
}

func (s *fileStore) saveRecordFile(from *snapshot, l *layout, fresh []listing, lastOverride uint64) error {
	if len(fresh) == 0 {
		return nil
	}
	f, written, err := s.writeRecords(fresh, lastOverride, func(at *locator) []byte { return at.in(from.records) }, true)
	if err != nil {
		return err
	}
	place, err := l.admit(f)
	if err != nil {
		s.discard(&f.file)
		return err
	}
	for i := range written {
		written[i].place, written[i].changed = place, fresh[i].changed
	}
	l.contexts.setAll(new(edit), written)
	return nil
}

// saveTree cuts the memtable into files of about a piece. A sweep frees a file only
// once it has passed all of it, so larger ones would hold their space twice for longer.
func (s *fileStore) saveTree(from *snapshot, l *layout, i int) (err error) {
	t := &tree{newFileSet(nil), from.trees[i].mem}
	if t.mem.rows == 0 {
		return nil
	}
	parts, whole := slices.Clone(l.fileSets[i].parts), t.mem.span()
	entrySize := index.KeySize + t.mem.fileBytes/t.mem.rows
	n := min(1+t.mem.rows*entrySize/s.piece, whole.Len())
	var yields yield.Budget // rounds wait for a flush
	for j := 0; j < n && err == nil; j++ {
		span := index.Span{First: whole.First + index.Slot(j*whole.Len()/n), Last: whole.First + index.Slot((j+1)*whole.Len()/n-1)}
		var written []part
		expected := forecast{rangeOf(span), float64(t.mem.count(span) * entrySize), l.fileSets[i].depth(span) > 0, true, origin{overridesSeen: from.overridesPut}}
		written, err = s.writeEntries(t, s.rewriterFor(from, i), expected, &yields)
		parts = append(parts, written...)
	}
	l.fileSets[i] = newFileSet(parts)
	return err
}

// rewriterFor returns what brings a tree's rows up to date with a snapshot, whose files the caller keeps open.
func (s *fileStore) rewriterFor(at *snapshot, tree int) rewriteFunc {
	if tree == aliasTree {
		return at.keepAliases
	}
	return (&rewriter{view: &view{snapshot: *at, store: s}}).rewrite
}

// writeEntries writes what rewrite makes of t's entries to one part, or none.
func (s *fileStore) writeEntries(t *tree, rewrite rewriteFunc, expected forecast, yields *yield.Budget) ([]part, error) {
	w := s.createEntries(expected)
	var b batch
	err := t.walk(&b, allOf(expected.keys), min(chunkBytes, s.piece), func() (bool, error) {
		yields.ToNetwork()
		return true, rewrite(&b, w.write)
	})
	if err == nil && w.entries == 0 {
		w.abandon()
		return nil, nil
	}
	var f *entryFile
	if err == nil {
		f, err = w.finish()
	}
	if err != nil {
		w.abandon()
		return nil, err
	}
	return []part{{f, index.Spans{w.span}, f.entries}}, nil
}
