package records

import (
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
)

const (
	// chunkSize is what a change of one context copies, and keeps a million contexts in 8,000 objects without pointers.
	chunkSize = 32 << 10
	// branchSize keeps the two lists that it also copies about as small, up to a hundred million contexts.
	branchSize = 512
)

// A contextTable is context records in order, as a tree of two levels. A copy of it
// is a version of its own: a change replaces the path to its chunk, and shares the rest.
type contextTable struct {
	branches []branch
	// firsts has each branch's first generation.
	firsts []index.Generation
}

// A branch is up to branchSize consecutive chunks, and the first generation of each. It is never empty.
type branch struct {
	chunks []chunk
	firsts []index.Generation
}

// A chunk is consecutive context records. It is never empty.
type chunk struct {
	index []chunkEntry
	data  []byte
	// last is its highest generation.
	last index.Generation
}

type chunkEntry struct {
	generation index.Generation
	provider   index.ProviderNumber
	end        uint32 // of its record in data
}

func (c *chunk) context(i int) index.Context {
	e, start := c.index[i], uint32(0)
	if i > 0 {
		start = c.index[i-1].end
	}
	return index.Context{Generation: e.generation, Provider: e.provider, Sealed: c.data[start:e.end:e.end]}
}

func (c *chunk) size() int { return len(c.data) + recordOverhead*len(c.index) }

// find returns the zero Context if there is none.
func (t *contextTable) find(g index.Generation) index.Context {
	if len(t.branches) == 0 {
		return index.Context{}
	}
	b := &t.branches[placeOf(t.firsts, g)]
	at := placeOf(b.firsts, g)
	c, first := &b.chunks[at], b.firsts[at]
	if g < first || g > c.last {
		return index.Context{}
	}
	// Removals and small contexts thin the generations about evenly, so a guess is a few places off, where a search would miss the cache at each step.
	i := min(int(float64(g-first)/(float64(c.last-first)+1)*float64(len(c.index))), len(c.index)-1)
	for i > 0 && c.index[i].generation > g {
		i--
	}
	for i < len(c.index)-1 && c.index[i].generation < g {
		i++
	}
	if c.index[i].generation != g {
		return index.Context{}
	}
	return c.context(i)
}

// placeOf returns that of the last of firsts that is not past g, or 0.
func placeOf(firsts []index.Generation, g index.Generation) int {
	i, found := slices.BinarySearch(firsts, g)
	if found {
		return i
	}
	return max(i-1, 0)
}

// cutAfter splits some records, which are in order, where the part that starts at firsts[i] ends.
func cutAfter(list []index.Context, firsts []index.Generation, i int) (within, rest []index.Context) {
	if i+1 >= len(firsts) {
		return list, nil
	}
	n := sort.Search(len(list), func(j int) bool { return list[j].Generation >= firsts[i+1] })
	return list[:n], list[n:]
}

// set applies some changed records, which are in order, and returns by how many bytes the table has grown.
func (t *contextTable) set(changed []index.Context) (grown int) {
	if len(changed) == 0 {
		return 0
	}
	old := *t
	*t = contextTable{make([]branch, 0, len(old.branches)+1), make([]index.Generation, 0, len(old.branches)+1)}
	if len(old.branches) == 0 {
		old.branches = []branch{{chunks: []chunk{{}}}}
	}
	for i, b := range old.branches {
		var within []index.Context
		if within, changed = cutAfter(changed, old.firsts, i); len(within) > 0 {
			grown += b.set(within)
		}
		for from := 0; from < len(b.chunks); from += branchSize {
			to := min(from+branchSize, len(b.chunks))
			t.branches, t.firsts = append(t.branches, branch{b.chunks[from:to], b.firsts[from:to]}), append(t.firsts, b.firsts[from])
		}
	}
	return grown
}

// dropLast takes the last chunk out of a table that has one.
func (t *contextTable) dropLast() chunk {
	n := len(t.branches) - 1
	b := t.branches[n]
	kept := len(b.chunks) - 1
	if t.branches = t.branches[:n:n]; kept == 0 {
		t.firsts = t.firsts[:n]
	} else {
		t.branches = append(t.branches, branch{b.chunks[:kept], b.firsts[:kept]})
	}
	return b.chunks[kept]
}

// set is that of a contextTable, but may leave the branch empty or too long.
func (b *branch) set(changed []index.Context) (grown int) {
	old := *b
	*b = branch{make([]chunk, 0, len(old.chunks)+1), make([]index.Generation, 0, len(old.chunks)+1)}
	var within, merged []index.Context
	for i := range old.chunks {
		if within, changed = cutAfter(changed, old.firsts, i); len(within) == 0 {
			b.chunks, b.firsts = append(b.chunks, old.chunks[i]), append(b.firsts, old.firsts[i])
		} else {
			merged = merge(merged[:0], &old.chunks[i], within)
			grown += b.addChunks(merged) - old.chunks[i].size()
		}
	}
	return grown
}

// merge appends the records of c as the changed ones leave them.
func merge(dst []index.Context, c *chunk, changed []index.Context) []index.Context {
	i := 0
	for _, next := range changed {
		for ; i < len(c.index) && c.index[i].generation <= next.Generation; i++ {
			if c.index[i].generation < next.Generation {
				dst = append(dst, c.context(i))
			}
		}
		if len(next.Sealed) > 0 {
			dst = append(dst, next)
		}
	}
	for ; i < len(c.index); i++ {
		dst = append(dst, c.context(i))
	}
	return dst
}

// addChunks copies records that follow all of b's, and returns the bytes that they take.
func (b *branch) addChunks(list []index.Context) (added int) {
	for len(list) > 0 {
		n, size := 1, len(list[0].Sealed)
		for ; n < len(list) && size+len(list[n].Sealed) <= chunkSize; n++ {
			size += len(list[n].Sealed)
		}
		c := chunk{make([]chunkEntry, n), make([]byte, 0, size), list[n-1].Generation}
		for i, record := range list[:n] {
			c.data = append(c.data, record.Sealed...)
			c.index[i] = chunkEntry{record.Generation, record.Provider, uint32(len(c.data))}
		}
		b.chunks, b.firsts, added = append(b.chunks, c), append(b.firsts, list[0].Generation), added+c.size()
		list = list[n:]
	}
	return added
}
