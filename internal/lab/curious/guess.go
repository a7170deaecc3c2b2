package curious

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/synth"
)

// An observer sees one number for each lookup, which follows from the bucket: its prefix, say,
// or its size. It makes the best guess that there is, by Bayes' rule.
type observer struct {
	*table
	sees func(bucket) int
	// hashes holds the stored hashes that give each number.
	hashes  map[int][]synth.Hash
	guesses map[string]synth.Hash

	// These are by context, and are zero between guesses.
	likelihood []float64
	matches    []uint32
}

func (t *table) observer(sees func(bucket) int) *observer {
	o := &observer{
		table: t, sees: sees, hashes: map[int][]synth.Hash{}, guesses: map[string]synth.Hash{},
		likelihood: make([]float64, len(t.contexts)), matches: make([]uint32, len(t.contexts)),
	}
	for h, b := range t.buckets {
		if t.has(synth.Hash(h)) {
			seen := sees(b)
			o.hashes[seen] = append(o.hashes[seen], synth.Hash(h))
		}
	}
	return o
}

// guess returns the likeliest first hash of a session that looked so.
func (o *observer) guess(seen []int) synth.Hash {
	later := map[int]int{}
	for _, number := range seen[1:] {
		later[number]++
	}
	key := fmt.Sprint(seen[0], later)
	if _, known := o.guesses[key]; !known {
		o.guesses[key] = o.weigh(o.hashes[seen[0]], later)
	}
	return o.guesses[key]
}

// weigh returns the likeliest of the candidates, given how often each number was seen later in the session.
func (o *observer) weigh(candidates []synth.Hash, later map[int]int) synth.Hash {
	var contexts []uint32
	for _, h := range candidates {
		for _, c := range o.contextsOf(h) {
			if o.likelihood[c] == 0 {
				o.likelihood[c], contexts = 1, append(contexts, c)
			}
		}
	}
	// The rarest numbers come first, since they rule out the most contexts.
	rarity := func(a, b int) int { return cmp.Or(cmp.Compare(len(o.hashes[a]), len(o.hashes[b])), cmp.Compare(a, b)) }
	for _, number := range slices.SortedFunc(maps.Keys(later), rarity) {
		o.countMatches(contexts, number)
		for _, c := range contexts {
			o.likelihood[c] *= math.Pow(float64(o.matches[c])/float64(o.entries[c].Len()), float64(later[number]))
			o.matches[c] = 0
		}
		contexts = slices.DeleteFunc(contexts, func(c uint32) bool { return o.likelihood[c] == 0 })
	}
	best, bestWeight := synth.Absent, 0.0
	for _, h := range candidates {
		weight := 0.0
		for _, c := range o.contextsOf(h) {
			weight += o.likelihood[c]
		}
		weight *= float64(o.popularity[h]) / float64(len(o.contextsOf(h)))
		if weight > bestWeight {
			best, bestWeight = h, weight
		}
	}
	for _, c := range contexts {
		o.likelihood[c] = 0
	}
	return best
}

// countMatches counts the hashes that give a number in each of the contexts, from whichever side is shorter.
func (o *observer) countMatches(contexts []uint32, number int) {
	inContexts := uint64(0)
	for _, c := range contexts {
		inContexts += o.entries[c].Len()
	}
	if inContexts > uint64(len(o.hashes[number])) {
		for _, h := range o.hashes[number] {
			for _, c := range o.contextsOf(h) {
				if o.likelihood[c] > 0 {
					o.matches[c]++
				}
			}
		}
		return
	}
	for _, c := range contexts {
		for h := range each(o.entries[c]) {
			if o.sees(o.buckets[h]) == number {
				o.matches[c]++
			}
		}
	}
}

// likeliestAmong is for an observer of prefixes that cannot tell a crowd's readers apart.
// It returns the hash that most of them are expected to have begun with.
func (o *observer) likeliestAmong(crowd []*session) synth.Hash {
	expected := map[synth.Hash]float64{}
	best := synth.Absent
	for _, s := range crowd {
		candidates, total := o.hashes[int(s.exchanges[0].bucket)], 0.0
		for _, h := range candidates {
			total += float64(o.popularity[h])
		}
		for _, h := range candidates {
			expected[h] += float64(o.popularity[h]) / total
			if expected[h] > expected[best] {
				best = h
			}
		}
	}
	return best
}
