package replica

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/read/store"
)

// doubts is everything that some changes touch. An answer that it does not
// touch is the same at every position from before the changes to after them.
type doubts struct {
	// heads are the first 64 bits of the added keys, sorted.
	heads []uint64
	// generations and providers have had their record replaced or removed. Both are sorted.
	generations []index.Generation
	providers   []index.ProviderNumber
	aliases     map[string]bool
	// remapped puts everything in doubt: past a new shard map, the node may not get all entries of the slots that it holds.
	remapped bool
}

func newDoubts(changes []index.Change) *doubts {
	d := &doubts{aliases: map[string]bool{}}
	for _, c := range changes {
		for _, run := range c.Runs {
			for i := range run.Len() {
				d.heads = append(d.heads, run.Key(i).Head())
			}
		}
		for _, context := range c.Contexts {
			d.generations = append(d.generations, context.Generation)
			if len(context.Alias) > 0 {
				d.aliases[string(context.Alias)] = true
			}
		}
		for _, p := range c.Providers {
			d.providers = append(d.providers, p.Number)
		}
		d.generations = append(d.generations, c.Removed...)
		d.providers = append(d.providers, c.RemovedProviders...)
		d.remapped = d.remapped || c.Map != nil
	}
	slices.Sort(d.heads)
	slices.Sort(d.generations)
	slices.Sort(d.providers)
	return d
}

// touchAnswer reports whether the changes add to r or alter any of its matches.
func (d *doubts) touchAnswer(r index.Range, matches []store.Match) bool {
	i, _ := slices.BinarySearch(d.heads, r.First.Head())
	if d.remapped || i < len(d.heads) && d.heads[i] <= r.Last.Head() {
		return true
	}
	if len(d.generations)+len(d.providers) == 0 {
		return false
	}
	for i := range matches {
		if d.touchRecords(matches[i].Generation, matches[i].Provider) {
			return true
		}
	}
	return false
}

func (d *doubts) touchRecords(g index.Generation, p index.ProviderNumber) bool {
	_, context := slices.BinarySearch(d.generations, g)
	_, provider := slices.BinarySearch(d.providers, p)
	return context || provider
}
