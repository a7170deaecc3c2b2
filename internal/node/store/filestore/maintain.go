package filestore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// rules returns the policy for while changes keep coming.
func (s *fileStore) rules() policy {
	fresh, twins := s.inflow.Load(), s.recentTwins.Load()/inflowWindow
	if fresh >= loadingInflow {
		return loading
	}
	rules := serving
	if s.memory.forBlocks.Load() > 0 {
		// A lookup takes one read only while the light files are resident, so they may have half of the memory
		// that is not spoken for. They are kept smaller still where that is cheap, since blocks get what they leave.
		needed := 2 * s.layout().fileSets[entryTree].weight / float64(max(s.lightRoom.Load(), 1))
		rules.ratio = min(max(needed, cheapMerging/float64(1+fresh+twins), serving.ratio), resting.ratio)
	}
	// Twins that are under a fifth of the new entries come to little over 1% of the store anyway.
	// Lookups that need the disk come first, and twins then reach the usual share.
	if twins > 1+fresh/4 && !s.probing.contended.Load() {
		rules.ratio = min(max(floodMerging/float64(fresh+twins), rules.ratio), floodRatio)
		rules.superseded = 1 / (4 * rules.ratio)
	}
	return rules
}

func (s *fileStore) Maintain(idle bool) (more bool, err error) {
	rules, backlog := s.rules(), s.probing.backlog.Load()
	if idle {
		rules = resting
		s.inflow.Store(0)
	}
	if backlog > 0 {
		rules = droppingTwins
	}
	return s.maintainBy(rules, backlog)
}

func (s *fileStore) Reclaim() (more bool, err error) {
	return s.maintainBy(cramped, s.probing.backlog.Load())
}

// maintainBy does one piece of work. If none is due, that ends the backlog of twins that there was.
func (s *fileStore) maintainBy(rules policy, backlog int64) (more bool, err error) {
	s.mergeMemtable(rules.segmentRatio)
	more, err = s.maintain(rules)
	if backlog > 0 && !more && err == nil {
		s.probing.backlog.Add(-backlog) // the files hold too few twins to merge for
	}
	return more, errors.Join(err, s.closeRetired())
}

func (s *fileStore) maintain(rules policy) (worked bool, err error) {
	s.saving.Lock()
	err = s.settle()
	s.saving.Unlock()
	if err != nil {
		return false, err
	}
	v := s.view()
	defer v.Release()
	for _, p := range v.disk.fileSets[entryTree].parts {
		if p.lost { // the repair should not wait for a lookup or the scrub
			return false, p.explain(errDamaged, p.live)
		}
	}
	if len(v.disk.livenessLog.tail) > s.piece/tailShare && !rules.keepsOutdated {
		return true, s.emptyLivenessTail(v.disk)
	}
	for place, p := range v.disk.records {
		if !v.state.Copying && v.disk.mayDrop(p.recordFile) {
			return true, s.dropOverrides(v.disk, uint16(place))
		}
	}
	stale := s.sweep.plan(v.disk, rules, s.overrideWait)
	if places := planRecords(v.disk, rules, s.piece, &s.sweep); places != nil {
		return true, s.mergeRecords(v.disk, places)
	}
	// Aliases are few, so they go first: a long sweep of entries would starve them.
	for _, tree := range [...]int{aliasTree, entryTree} {
		planner := &s.planners[tree]
		survey := planner.survey(v.disk, tree, rules, s.piece)
		survey.stale = stale
		if tree == entryTree && (survey.muchDead || s.sweep.urgent) {
			s.reclaiming.Store(true)
		}
		if planner.removalPending(v, survey) {
			return true, s.Flush()
		}
		if j := planner.plan(survey); j != nil {
			return true, aboutTree(tree, s.merge(v.disk, tree, j, survey))
		}
	}
	s.reclaiming.Store(false)
	return false, nil
}

// merge rewrites a job's live entries as one sorted run, which is one file unless that would be too large.
func (s *fileStore) merge(from *layout, i int, j job, survey *survey) error {
	var spans index.Spans
	var bytes float64
	resident, scales := true, make([]float64, len(j))
	for n, p := range j {
		effect := from.effectOn(p.entryFile, i)
		resident, scales[n] = resident && p.inMemory() != nil, 1-effect.dead+effect.added
		spans, bytes = spans.With(p.live...), bytes+p.liveWeight()*scales[n]
	}
	hull := index.Span{First: spans[0].First, Last: spans[len(spans)-1].Last}
	inputs := newFileSet(slices.Clone(j))
	whole := forecast{rangeOf(hull), bytes, survey.depth(hull) > inputs.depth(hull), resident, origin{overridesSeen: from.overridesPut}}
	rewrite := s.rewriterFor(new(snapshotOf(from)), i)
	var written job
	for _, expected := range j.split(whole, scales, float64(s.largestFile)) {
		if len(written) > 0 {
			expected.run = written[0].number
		}
		parts, err := s.writeEntries(&tree{fileSet: inputs}, rewrite, expected, nil)
		if err != nil {
			s.discard(written.files()...)
			return err
		}
		written = append(written, parts...)
	}

	s.saving.Lock()
	defer s.saving.Unlock()
	l := s.layout().clone()
	now := job(l.fileSets[i].parts)
	if slices.ContainsFunc(j, func(p part) bool { return len(p.live.Without(now.spansOf(p.entryFile))) > 0 }) {
		// A drop came between, and the new file would undo it.
		s.discard(written.files()...)
		return nil
	}
	parts := l.fileSets[i].without(j.spansOf)
	for _, p := range written {
		p.live = p.live.Within(spans)
		parts = append(parts, p)
	}
	l.fileSets[i] = newFileSet(parts)
	if err := s.commit(l, nil); err != nil {
		return err
	}
	if s.probing.backlog.Load() > 0 {
		s.probing.backlog.Add(-int64(bytes))
	}
	return nil
}

// mergeRecords rewrites the live records of some files as one.
func (s *fileStore) mergeRecords(from *layout, places []uint16) error {
	var list []listing
	bodies := map[uint16][]byte{}
	resident, reads, lastOverride := false, int64(0), uint64(0)
	for _, place := range places {
		p := &from.records[place]
		live, body, err := p.readAll(place, forUpkeep)
		if err != nil {
			return err
		}
		resident, reads = resident || p.inMemory() != nil, reads+p.reads.Load()
		lastOverride = max(lastOverride, p.lastOverride)
		list, bodies[place] = append(live, list...), body // a large file mostly comes alone, and is then not copied
	}
	slices.SortFunc(list, func(a, b listing) int { return cmp.Compare(a.generation, b.generation) })
	f, written, err := s.writeRecords(list, lastOverride, func(at *locator) []byte { return at.in(bodies[at.place]) }, resident)
	if err != nil {
		return err
	}
	f.reads.Store(reads)

	s.saving.Lock()
	defer s.saving.Unlock()
	l := s.layout().clone()
	for _, place := range places {
		if l.records[place].recordFile != from.records[place].recordFile {
			s.discard(&f.file) // all of an input died meanwhile
			return nil
		}
		l.records[place] = recordPart{}
	}
	place, err := l.admit(f)
	if err != nil {
		s.discard(&f.file)
		return err
	}
	// A record may have been replaced since, durably or not yet.
	move := func(table *contextTable) (stale []listing) {
		e := new(edit)
		for i, record := range written {
			record.place = place
			if at := table.get(record.generation); at != nil && at.place == list[i].place && at.offset == list[i].offset {
				record.changed = at.changed
				table.set(e, record.generation, record.locator)
			} else {
				stale = append(stale, record)
			}
		}
		return stale
	}
	l.markDead(move(&l.contexts))
	if l.records[place].recordFile == nil {
		s.discard(&f.file)
	}
	return s.commit(l, func(in *summary) { move(&in.contexts) })
}
