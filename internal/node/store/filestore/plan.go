package filestore

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
)

// A policy trades the cost of writing against that of reading and of space.
type policy struct {
	// ratio: a file is merged with the lighter ones in its slots once they weigh
	// 1/ratio of it. An entry is rewritten about ratio times in each tier.
	ratio float64
	// waste is the share of dead bytes that is worth reclaiming, and superseded that of bytes already merged away.
	waste, superseded float64
	// smallFiles is how many small files are worth joining.
	smallFiles int
	// segmentRatio is ratio for the segments in memory, each of which a lookup reads.
	segmentRatio int
	// keepsOutdated leaves alone what a rewrite would not shrink: files of earlier formats, entries that need an override, and the liveness log.
	keepsOutdated bool
}

var (
	// loading suits tens of thousands of entries a second, when writing is the cost that matters.
	loading = policy{ratio: 1.1, waste: 1. / 8, superseded: 1. / 8, smallFiles: 4, segmentRatio: 1}
	// serving keeps all but the heaviest file of a slot light enough to stay cached.
	serving = policy{ratio: 16, waste: 1. / 16, superseded: 1. / 16, smallFiles: 4, segmentRatio: 8}
	resting = policy{ratio: 64, waste: 1. / 64, superseded: 1. / 64, smallFiles: 2}
	// cramped starts no sweep that frees nothing: one keeps its inputs until it has passed their last slots.
	cramped = policy{waste: 1. / 64, superseded: 1. / 64, smallFiles: math.MaxInt, segmentRatio: 8, keepsOutdated: true}
	// droppingTwins is for while twins call for merging. Their backlog sets the pace, so nearly any slot is due.
	droppingTwins = policy{ratio: floodRatio, waste: 1. / 16, superseded: 1. / 64, smallFiles: 4, segmentRatio: 8}
)

const (
	// loadingInflow is the mean entries in an Apply from which a store is loading.
	loadingInflow = 2500
	// While repeats are stored unprobed, a store merges at floodRatio, which keeps them to 1% of
	// it, as long as that rewrites at most floodMerging entries for each Apply: 32 MiB a second.
	floodRatio   = 100
	floodMerging = 150_000
	// cheapMerging is the entries that may be rewritten for each Apply only to save memory: about 2% of a core.
	cheapMerging = 16_000
	// momentum lets a sweep that has begun pass slots that fall just short of being due.
	momentum = 1.25
	// smallShare: a file of less than 1/smallShare of a piece is small.
	smallShare = 32
	// maxFiles makes pieces grow with the store, past 4 GiB, so that open files stay few.
	maxFiles = 512
	// maxPiece keeps a file's offsets in 32 bits. A merge that comes to more, as one slot may, writes several.
	maxPiece = 1 << 30
)

// A job is the parts that one merge reads, with only the slots that it takes from them.
type job []part

func (j *job) take(p *part, span index.Span) {
	if i := slices.IndexFunc(*j, func(taken part) bool { return taken.entryFile == p.entryFile }); i >= 0 {
		(*j)[i].live = (*j)[i].live.With(span)
	} else {
		*j = append(*j, part{entryFile: p.entryFile, live: index.Spans{span}})
	}
}

// spansOf returns what the job takes from a file.
func (j job) spansOf(f *entryFile) index.Spans {
	for _, p := range j {
		if p.entryFile == f {
			return p.live
		}
	}
	return nil
}

func (j job) files() (files []*file) {
	for _, p := range j {
		files = append(files, &p.file)
	}
	return files
}

// split halves the forecast of a job's result until each piece is within a limit, or all its keys start alike. Each part's bytes count by its scale.
func (j job) split(whole forecast, scales []float64, limit float64) []forecast {
	first, last := whole.keys.first, whole.keys.last
	if whole.bytes <= limit || first.head == last.head {
		return []forecast{whole}
	}
	// A cut at the highest bit that differs falls between slots if it can, and between cells.
	middle := last.head &^ (1<<(bits.Len64(first.head^last.head)-1) - 1)
	left, right := whole, whole
	left.keys.last, right.keys.first = key{middle - 1, math.MaxUint32}, key{head: middle}
	// A block across the cut counts on both sides. Unless the halves added up to the whole, the halving might not end.
	before, after := j.bytesIn(left.keys, scales), j.bytesIn(right.keys, scales)
	left.bytes *= before / max(before+after, 1)
	right.bytes *= after / max(before+after, 1)
	return append(j.split(left, scales, limit), j.split(right, scales, limit)...)
}

// bytesIn adds up the scaled sizes of the blocks that the job reads for some keys, which are whole slots or part of one.
func (j job) bytesIn(keys keyRange, scales []float64) (bytes float64) {
	for n, p := range j {
		for _, span := range p.live.Within(index.Spans{{First: keys.first.slot(), Last: keys.last.slot()}}) {
			r := rangeOf(span)
			if keys.first.slot() == keys.last.slot() {
				r = keys
			}
			bytes += float64(p.find(r).size()) * scales[n]
		}
	}
	return bytes
}

// A planner chooses the merges of one tree. It sweeps the slots in order, so that
// each file is used up, and deleted, soon after it is begun.
type planner struct {
	cursor   index.Slot
	sweeping bool // the last job ended just before the cursor
	// effects remembers effectOn, while the layout's removals and overrides add up to the same.
	effects map[fileNumber]mergeEffect
	changes uint64
	turn    int
}

// A survey is a planner's look at one tree's files.
type survey struct {
	policy
	*fileSet
	tree    int
	effects map[fileNumber]mergeEffect
	// stale has the files that are to be rewritten for the sake of overrides.
	stale map[fileNumber]bool
	// tooMuchSuperseded is set if files that are partly merged away hold too much space.
	tooMuchSuperseded bool
	piece             float64
	// muchDead is set if more of the whole tree is dead than a serving store should have.
	muchDead bool
}

// outdated reports whether a file is due for its format alone: without a salt, another store's blocks can pass for its own.
func (rules policy) outdated(f fileInfo) bool { return f.salt == 0 && !rules.keepsOutdated }

func supersededShare(p *part) float64 { return 1 - float64(p.count)/float64(max(p.entries, 1)) }

func (pl *planner) survey(l *layout, tree int, rules policy, piece int) *survey {
	fileSet := l.fileSets[tree]
	s := &survey{policy: rules, fileSet: fileSet, tree: tree}
	var total, superseded, deadBytes float64
	effects := make(map[fileNumber]mergeEffect, len(fileSet.parts))
	for i := range fileSet.parts {
		p := &fileSet.parts[i]
		effect, known := pl.effects[p.number]
		if !known || pl.changes != l.removals+l.overridesPut {
			effect = l.effectOn(p.entryFile, tree)
		}
		effects[p.number], deadBytes = effect, deadBytes+effect.dead*float64(p.size)*(1-supersededShare(p))
		total, superseded = total+float64(p.size), superseded+float64(p.size)*supersededShare(p)
	}
	s.effects = effects
	pl.effects, pl.changes, s.muchDead = effects, l.removals+l.overridesPut, deadBytes > total*serving.waste
	s.tooMuchSuperseded, s.piece = superseded > total*rules.superseded, min(max(float64(piece), total/maxFiles), maxPiece/2)
	return s
}

// plan returns the next job, or nil.
func (pl *planner) plan(s *survey) job {
	if j := s.joinSmall(); j != nil {
		return j
	}
	slot := pl.cursor
	for range len(s.stripes) + 1 {
		if j, last := s.pieceFrom(slot, pl.sweeping); j != nil {
			pl.cursor, pl.sweeping = last+1, true
			return j
		}
		slot, pl.sweeping = s.stripes[s.stripeOf(slot)].Last+1, false
	}
	return nil
}

// joinSmall keeps flushes of a few entries from piling up files.
func (s *survey) joinSmall() (j job) {
	for _, p := range s.parts {
		if float64(p.size) < s.piece/smallShare {
			j = append(j, p)
		}
	}
	if len(j) < s.smallFiles {
		return nil
	}
	slices.SortStableFunc(j, func(a, b part) int { return cmp.Compare(a.live[0].First, b.live[0].First) })
	return j[:min(len(j), smallShare)]
}

// pieceFrom returns about a piece of the merging that is due from a slot on, and its last slot.
func (s *survey) pieceFrom(slot index.Slot, sweeping bool) (j job, last index.Slot) {
	room, wasWhole := s.piece, false
	for _, stripe := range s.stripes[s.stripeOf(slot):] {
		span := index.Span{First: max(slot, stripe.First), Last: stripe.Last}
		due := s.due(stripe.parts, span, sweeping || j != nil)
		weight := func(last index.Slot) (bytes float64) {
			for _, p := range due {
				bytes += p.weight(index.Span{First: span.First, Last: last})
			}
			return bytes
		}
		if due == nil || (j == nil && weight(span.Last) == 0) {
			break
		}
		// A file that held the bulk of some slots and a little of others could not be resident, and would cost those a second read.
		whole := len(due) == len(stripe.parts)
		if j != nil && whole != wasWhole {
			break
		}
		wasWhole = whole
		// A stripe usually ends where a file does, so it is taken whole if it nearly fits.
		if weight(span.Last) > room+s.piece/2 {
			span.Last = span.First + index.Slot(sort.Search(span.Len()-1, func(i int) bool { return weight(span.First+index.Slot(i+1)) > room }))
		}
		for _, p := range due {
			j.take(p, span)
		}
		last = span.Last
		room -= weight(span.Last)
		if room < s.piece/4 || last < stripe.Last {
			break
		}
	}
	return j, last
}

// due returns the parts to merge in a span: the heaviest sorted run that calls for it, and all lighter ones.
func (s *survey) due(parts []*part, span index.Span, sweeping bool) []*part {
	type weighed struct {
		*part
		run float64 // the weight of its whole run
	}
	list := make([]weighed, len(parts))
	for i, p := range parts {
		list[i] = weighed{p, runWeight(parts, p, func(q *part) float64 { return q.weight(span) * (1 - s.effects[q.number].dead) })}
	}
	slices.SortStableFunc(list, func(a, b weighed) int {
		return cmp.Or(cmp.Compare(b.run, a.run), cmp.Compare(a.runNumber(), b.runNumber()))
	})
	ratio := s.ratio
	if sweeping {
		ratio *= momentum
	}
	first, lighter, wanted := len(list), 0.0, false
	for i, p := range slices.Backward(list) {
		wasteful := s.effects[p.number].dead >= s.waste || (s.tooMuchSuperseded && supersededShare(p.part) > s.superseded)
		wanted = wanted || wasteful || s.outdated(p.fileInfo) || s.stale[p.number]
		if i > 0 && list[i-1].runNumber() == p.runNumber() {
			continue
		}
		if wanted || (p.runNumber() != list[len(list)-1].runNumber() && lighter*ratio >= p.run) {
			first = i
		}
		lighter, wanted = lighter+p.run, false
	}
	var due []*part
	growth := 0.0
	for _, p := range list[first:] {
		effect := s.effects[p.number]
		due, growth = append(due, p.part), growth+p.weight(span)*(effect.added-effect.dead-supersededShare(p.part))
	}
	if s.keepsOutdated && growth > 0 {
		return nil
	}
	return due
}

// runWeight adds up the weights of the parts that are of p's sorted run.
func runWeight(parts []*part, p *part, weight func(*part) float64) (sum float64) {
	for _, q := range parts {
		if q.runNumber() == p.runNumber() && !q.lost {
			sum += weight(q)
		}
	}
	return sum
}

// removalPending reports whether much would be reclaimed if v's removals were
// durable. It looks at one file a call: a context's entries are spread over all.
func (pl *planner) removalPending(v *view, s *survey) bool {
	if v.removals == v.disk.removals || len(s.parts) == 0 {
		return false
	}
	pl.turn++
	p := &s.parts[pl.turn%len(s.parts)]
	return float64(p.size) >= s.piece/smallShare && v.effectOn(p.entryFile, s.tree).dead-s.effects[p.number].dead >= s.waste
}

// planRecords returns the places of the record files to rewrite as one, or nil.
func planRecords(l *layout, rules policy, piece int, sweep *overrideSweep) []uint16 {
	if places := planRecordsAmong(l, rules, piece, func(f *recordFile) bool { return f.lastOverride == 0 }); places != nil {
		return places
	}
	// Joined with later ones, the overrides that a sweep is for would outlast it.
	return planRecordsAmong(l, rules, piece, func(f *recordFile) bool { return f.lastOverride != 0 && !sweep.covers(f) })
}

func planRecordsAmong(l *layout, rules policy, piece int, among func(*recordFile) bool) (places []uint16) {
	var wasteful, small []uint16
	for place, p := range l.records {
		switch {
		case p.recordFile == nil || !among(p.recordFile):
		case float64(p.deadBytes) > float64(p.body)*2*rules.waste || rules.outdated(p.fileInfo):
			wasteful = append(wasteful, uint16(place))
		case int(p.body) < piece/2:
			small = append(small, uint16(place))
		}
	}
	// The number of record files costs lookups nothing, so they are joined seldom.
	if len(small) < 8 {
		small = nil
	}
	for _, place := range append(wasteful, small...) {
		places = append(places, place)
		piece -= int(l.records[place].body)
		if piece <= 0 {
			break
		}
	}
	return places
}
