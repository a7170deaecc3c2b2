package filestore

import (
	"fmt"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// An applier builds the next snapshot.
type applier struct {
	snapshot
	edit   *edit
	staged [treeCount][]row
	// position is that of the change being applied.
	position index.Position
}

func (a *applier) update(u *store.Update) error {
	if a.state.Position == 0 && u.State.Copying { // it may not start with the log
		a.overridesSince = u.State.Position
	}
	for i := range u.Changes {
		if err := a.change(&u.Changes[i]); err != nil {
			return err
		}
	}
	return nil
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
		if err := a.put(&c.Contexts[i], c.Small.Has(c.Contexts[i].Generation)); err != nil {
			return err
		}
	}
	a.setSmall(c.Small, true)
	if err := a.addEntries(c); err != nil {
		return err
	}
	a.remove(c.Removed)
	for _, n := range c.RemovedProviders {
		a.removeProvider(n)
	}
	return nil
}

// put stores a record, as an override if its context is to be small.
func (a *applier) put(c *index.Context, small bool) error {
	if err := checkRecord(c, small); err != nil || a.providers.get(c.Provider) == nil {
		return err
	}
	g := c.Generation
	wasLarge, grows := a.isLarge(g), !small && a.small.has(g)
	if wasLarge || grows {
		a.contextHistory.add(a.position, g)
	}
	if grows {
		a.setSmall(index.GenerationSet{{First: g, Last: g}}, false)
	}
	if small {
		a.overridesPut++
	} else if !wasLarge && len(c.Alias) > 0 {
		a.staged[aliasTree] = a.trees[aliasTree].mem.stage(a.staged[aliasTree], index.Run{Generation: g, Data: aliasKey(c.Alias)}, nil)
	}
	var l locator
	a.records, l = appendRecord(a.records, c, small, a.position)
	a.contexts.set(a.edit, g, l)
	a.tags.set(a.edit, g, l.tag())
	a.touched = append(a.touched, g)
	return nil
}

func checkRecord(c *index.Context, small bool) error {
	if c.Generation == 0 || c.Generation > maxGeneration || len(c.Alias) > math.MaxUint8 {
		return fmt.Errorf("generation %d is not from 1 to 2^55-1, or has an alias of over 255 bytes", c.Generation)
	}
	if small && len(c.Sealed) > index.MaxSmallRecordSize {
		return fmt.Errorf("generation %d is small, and has a record of over %d bytes", c.Generation, index.MaxSmallRecordSize)
	}
	return nil
}

func (a *applier) setSmall(set index.GenerationSet, on bool) {
	if len(set) > 0 {
		a.small.put(a.edit, set, on)
		a.liveness = appendSmall(a.liveness, set, on)
	}
}

func (a *applier) addEntries(c *index.Change) error {
	var copied inline
	for _, run := range c.Runs {
		copied = copied[:0]
		if i, found := c.FindInline(run.Generation); found && a.small.has(run.Generation) {
			copied = appendInline(copied, &c.Inline[i], false)
		} else if a.contexts.get(run.Generation) == nil {
			continue
		}
		if !run.Sorted() {
			return fmt.Errorf("the entries of generation %d are out of order", run.Generation)
		}
		a.staged[entryTree] = a.trees[entryTree].mem.stage(a.staged[entryTree], run, copied)
		if f := a.filters.of(run.Generation); f != nil {
			f.add(run)
		}
	}
	for i := range c.Inline {
		record := &c.Inline[i]
		if err := checkRecord(record, true); err != nil {
			return err
		}
		if len(record.Alias) > 0 && a.small.has(record.Generation) {
			copied = appendInline(copied[:0], record, true)
			a.staged[entryTree] = a.trees[entryTree].mem.stage(a.staged[entryTree], aliasEntry(record.Generation, record.Alias), copied)
		}
	}
	return nil
}

func (a *applier) remove(generations []index.Generation) {
	var small index.GenerationSet
	for _, g := range slices.Compact(slices.Sorted(slices.Values(generations))) {
		if a.small.has(g) {
			small.Add(g)
			a.removals++
		}
		a.removeRecord(g)
	}
	a.setSmall(small, false)
}

func (a *applier) removeRecord(g index.Generation) {
	l := a.contexts.get(g)
	if l == nil {
		return
	}
	if !l.isOverride() {
		a.contextHistory.add(a.position, g)
	}
	a.forget(a.edit, g)
	a.touched = append(a.touched, g)
	a.removals++
}

// forget drops a generation's locator.
func (s *summary) forget(e *edit, g index.Generation) {
	s.contexts.delete(e, g)
	s.tags.set(e, g, store.NoTag)
}

// removeProvider is the one change that reads every locator. It is rare, and 5 million take 20 ms.
// The bits of its small contexts stay, since only their entries say whose they are.
func (a *applier) removeProvider(n index.ProviderNumber) {
	if !a.providers.delete(a.edit, n) {
		return
	}
	a.providerHistory.add(a.position, n)
	a.setHidden(n, false)
	a.removals++
	var owned []index.Generation
	for g, l := range a.contexts.from(0) {
		if l.provider == n {
			owned = append(owned, g)
		}
	}
	for _, g := range owned {
		a.removeRecord(g)
	}
}
