package filestore

import (
	"errors"
	"fmt"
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
	unsaved := v.trees[entryTree].mem.bytes() + len(v.records) + 8*len(v.touched)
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
	for i := range u.Changes {
		if err := a.change(&u.Changes[i]); err != nil {
			return err
		}
	}
	a.tags.hide(a.edit, a.hidden)
	// Twins are no bulk load: merged as one, they would double the store.
	twins := s.probing.refill(s.lookups.reads.Load())
	fresh := max(entries-twins, 0)
	s.recentTwins.Add(int64(twins) - s.recentTwins.Load()/inflowWindow)
	s.inflow.Add((int64(min(fresh, inflowCap)) - s.inflow.Load()) / inflowWindow)
	a.trees[entryTree].mem.add(a.staged[entryTree], s.rules().segmentRatio, s.quickMerge)
	a.trees[aliasTree].mem.add(a.staged[aliasTree], s.rules().segmentRatio, math.MaxInt)
	a.state, a.dirty = store.State{Position: u.State.Position, Note: slices.Clone(u.State.Note)}, true
	if len(u.Imports) > 0 {
		a.filters = filters{} // which have not seen these entries
	}
	if len(u.Imports)+len(u.Drop) > 0 {
		l, err := s.withImportsAndDrop(u)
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

// An applier builds the next snapshot.
type applier struct {
	snapshot
	edit   *edit
	staged [treeCount][]row
	// position is that of the change being applied.
	position index.Position
}

func (a *applier) change(c *index.Change) error {
	a.position = c.Position
	for _, p := range c.Providers {
		p.Sealed = slices.Clone(p.Sealed)
		a.providers.set(a.edit, p.Number, providerRecord{p, a.position})
		a.providerHistory.add(a.position, p.Number)
		a.setHidden(p.Number, p.Hidden)
		a.lastProvider = max(a.lastProvider, p.Number)
	}
	for i := range c.Contexts {
		if err := a.put(&c.Contexts[i]); err != nil {
			return err
		}
	}
	for _, run := range c.Runs {
		if a.contexts.get(run.Generation) == nil {
			continue
		}
		if !run.Sorted() {
			return fmt.Errorf("the entries of generation %d are out of order", run.Generation)
		}
		a.staged[entryTree] = a.trees[entryTree].mem.stage(a.staged[entryTree], run)
		if f := a.filters.of(run.Generation); f != nil {
			f.add(run)
		}
	}
	a.remove(c.Removed)
	for _, n := range c.RemovedProviders {
		a.removeProvider(n)
	}
	return nil
}

func (a *applier) put(c *index.Context) error {
	if c.Generation == 0 || c.Generation > maxGeneration || len(c.Alias) > math.MaxUint8 {
		return fmt.Errorf("generation %d is not from 1 to 2^56-1, or has an alias of over 255 bytes", c.Generation)
	}
	if a.providers.get(c.Provider) == nil {
		return nil
	}
	if a.contexts.get(c.Generation) != nil {
		a.contextHistory.add(a.position, c.Generation)
	} else if len(c.Alias) > 0 {
		a.staged[aliasTree] = a.trees[aliasTree].mem.stage(a.staged[aliasTree], index.Run{Generation: c.Generation, Data: aliasKey(c.Alias)})
	}
	var l locator
	a.records, l = appendRecord(a.records, c, a.position)
	a.contexts.set(a.edit, c.Generation, l)
	a.tags.set(a.edit, c.Generation, l.tag())
	a.touched = append(a.touched, c.Generation)
	return nil
}

func (a *applier) remove(generations []index.Generation) {
	for _, g := range generations {
		if a.contexts.delete(a.edit, g) {
			a.touched = append(a.touched, g)
			a.contextHistory.add(a.position, g)
			a.tags.set(a.edit, g, store.NoTag)
			a.removals++
		}
	}
}

// removeProvider is the one change that reads every locator. It is rare, and 5 million take 20 ms.
func (a *applier) removeProvider(n index.ProviderNumber) {
	if !a.providers.delete(a.edit, n) {
		return
	}
	a.providerHistory.add(a.position, n)
	a.setHidden(n, false)
	var owned []index.Generation
	for g, l := range a.contexts.from(0) {
		if l.provider == n {
			owned = append(owned, g)
		}
	}
	a.remove(owned)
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
	var fresh, dead []listing
	for _, g := range slices.Compact(slices.Sorted(slices.Values(from.touched))) {
		if old := from.disk.contexts.get(g); old != nil {
			dead = append(dead, listing{g, *old})
		}
		if now := from.contexts.get(g); now != nil {
			fresh = append(fresh, listing{g, *now})
		}
	}
	l.markDead(dead)
	if len(fresh) == 0 {
		return nil
	}
	f, written, err := s.writeRecords(fresh, func(at *locator) []byte { return at.in(from.records) }, true)
	if err != nil {
		return err
	}
	place, err := l.admit(f)
	if err != nil {
		s.discard(&f.file)
		return err
	}
	e := new(edit)
	for i, record := range written {
		record.place, record.changed = place, fresh[i].changed
		l.contexts.set(e, record.generation, record.locator)
	}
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
	entrySize := index.KeySize + len(t.mem.values)/t.mem.rows
	n := min(1+t.mem.rows*entrySize/s.piece, whole.Len())
	for j := 0; j < n && err == nil; j++ {
		span := index.Span{First: whole.First + index.Slot(j*whole.Len()/n), Last: whole.First + index.Slot((j+1)*whole.Len()/n-1)}
		var written []part
		written, err = s.writeEntries(t, &l.summary, forecast{span, float64(t.mem.count(span) * entrySize), l.fileSets[i].depth(span) > 0, true})
		parts = append(parts, written...)
	}
	l.fileSets[i] = newFileSet(parts)
	return err
}

// keepLive returns the sorted rows that are live, one of each twin, in the same memory.
func (s *summary) keepLive(rows []row) []row {
	kept := rows[:0]
	for _, r := range rows {
		if s.isLive(r.generation()) && (len(kept) == 0 || !r.twin(&kept[len(kept)-1])) {
			kept = append(kept, r)
		}
	}
	return kept
}

// writeEntries writes t's live entries to one part, or none.
func (s *fileStore) writeEntries(t *tree, live *summary, expected forecast) ([]part, error) {
	w := s.createEntries(expected)
	var b batch
	err := t.walk(&b, rangeOf(expected.span), min(chunkBytes, s.piece), func() (bool, error) {
		yield.ToNetwork()
		return true, w.write(live.keepLive(b.rows), b.data)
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
