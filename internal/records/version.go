package records

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// ErrMissing means that an answer names a record which the reader does not hold. It must cause no fetch.
var ErrMissing = errors.New("an answer names a record that is not held")

// chunkSize is what a change of one context copies, and keeps a million contexts in 8,000 objects without pointers.
const chunkSize = 32 << 10

// A Version is a reader's records as of one mark. It never changes, so keeping the
// pointer until an answer is back pins it. A nil Version holds nothing.
type Version struct {
	held      lookup.Held
	complete  bool
	size      int
	providers []index.Provider // in order
	// chunks holds the contexts in order, and firsts each chunk's first generation. Versions share chunks.
	chunks []chunk
	firsts []index.Generation
}

// A chunk is consecutive context records. It is never empty.
type chunk struct {
	index []chunkEntry
	data  []byte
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

// Held returns what to tell a server about v.
func (v *Version) Held() lookup.Held {
	if v == nil {
		return lookup.Held{}
	}
	return v.held
}

// Complete reports whether v has every record that the index had at its mark.
func (v *Version) Complete() bool { return v != nil && v.complete }

// Size returns about the bytes that v takes.
func (v *Version) Size() int {
	if v == nil {
		return 0
	}
	return v.size
}

// Resolve fills in the records that entries name, which were asked for with v.Held(). They must not be changed.
func (v *Version) Resolve(entries []lookup.Entry) error {
	for i := range entries {
		e := &entries[i]
		if e.Context == nil {
			c := v.context(e.Generation)
			e.Context, e.ProviderNumber = c.Sealed, c.Provider
		}
		if e.Provider == nil {
			e.Provider = v.provider(e.ProviderNumber)
		}
		if e.Context == nil || e.Provider == nil {
			return ErrMissing
		}
	}
	return nil
}

func (v *Version) context(g index.Generation) index.Context {
	if v == nil || len(v.chunks) == 0 {
		return index.Context{}
	}
	at := v.chunkOf(g)
	c, first, end := &v.chunks[at], v.firsts[at], v.held.Contexts[0].End
	if at+1 < len(v.firsts) {
		end = v.firsts[at+1]
	}
	if g < first || g >= end {
		return index.Context{}
	}
	// Removals thin the generations about evenly, so a guess is a few places off, where a search would miss the cache at each step.
	i := min(int(float64(g-first)/float64(end-first)*float64(len(c.index))), len(c.index)-1)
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

// chunkOf returns the place of the last chunk that starts at or before g, or 0.
func (v *Version) chunkOf(g index.Generation) int {
	i, found := slices.BinarySearch(v.firsts, g)
	if found {
		return i
	}
	return max(i-1, 0)
}

func (v *Version) provider(n index.ProviderNumber) []byte {
	if v != nil {
		if i, found := findProvider(v.providers, n); found {
			return v.providers[i].Sealed
		}
	}
	return nil
}

func findProvider(list []index.Provider, n index.ProviderNumber) (place int, found bool) {
	return slices.BinarySearchFunc(list, n, func(p index.Provider, n index.ProviderNumber) int { return cmp.Compare(p.Number, n) })
}

// after returns the version that u leads to, without as many of its last records as keep it within maxSize.
func (v *Version) after(u *update, maxSize int) *Version {
	next := cmp.Or(v, &Version{}).withProviders(u.providers)
	next.held, next.complete = lookup.Held{Mark: u.mark, Providers: u.lastProvider}, u.complete
	next.setContexts(u.contexts)
	end := u.end
	for next.size > maxSize && len(next.chunks) > 0 {
		last := len(next.chunks) - 1
		next.size, end = next.size-next.chunks[last].size(), next.firsts[last]
		next.chunks, next.firsts, next.complete = next.chunks[:last], next.firsts[:last], false
	}
	for next.size > maxSize {
		last := next.providers[len(next.providers)-1]
		next.size, next.held.Providers = next.size-recordOverhead-len(last.Sealed), last.Number-1
		next.providers, next.complete = next.providers[:len(next.providers)-1], false
	}
	next.held.Contexts[0].End = end
	return next
}

func (v *Version) withProviders(changed []index.Provider) *Version {
	next := *v
	if len(changed) > 0 {
		next.providers = slices.Clone(v.providers)
	}
	for _, p := range changed {
		i, found := findProvider(next.providers, p.Number)
		if found {
			next.size -= recordOverhead + len(next.providers[i].Sealed)
			next.providers = slices.Delete(next.providers, i, i+1)
		}
		if len(p.Sealed) > 0 {
			next.size += recordOverhead + len(p.Sealed)
			next.providers = slices.Insert(next.providers, i, index.Provider{Number: p.Number, Sealed: bytes.Clone(p.Sealed)})
		}
	}
	return &next
}

// setContexts rewrites the chunks that some changed records, which are in order, fall in.
func (v *Version) setContexts(changed []index.Context) {
	if len(changed) == 0 {
		return
	}
	old := *v
	v.chunks, v.firsts = make([]chunk, 0, len(old.chunks)+1), make([]index.Generation, 0, len(old.chunks)+1)
	if len(old.chunks) == 0 {
		v.addChunks(merge(nil, &chunk{}, changed))
	}
	var merged []index.Context
	for i := range old.chunks {
		n := len(changed)
		if i+1 < len(old.chunks) {
			n = sort.Search(n, func(j int) bool { return changed[j].Generation >= old.firsts[i+1] })
		}
		if n == 0 {
			v.chunks, v.firsts = append(v.chunks, old.chunks[i]), append(v.firsts, old.firsts[i])
			continue
		}
		v.size -= old.chunks[i].size()
		merged, changed = merge(merged[:0], &old.chunks[i], changed[:n]), changed[n:]
		v.addChunks(merged)
	}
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

// addChunks copies records that follow all of v's.
func (v *Version) addChunks(list []index.Context) {
	for len(list) > 0 {
		n, size := 1, len(list[0].Sealed)
		for ; n < len(list) && size+len(list[n].Sealed) <= chunkSize; n++ {
			size += len(list[n].Sealed)
		}
		c := chunk{make([]chunkEntry, n), make([]byte, 0, size)}
		for i, record := range list[:n] {
			c.data = append(c.data, record.Sealed...)
			c.index[i] = chunkEntry{record.Generation, record.Provider, uint32(len(c.data))}
		}
		v.chunks, v.firsts, v.size = append(v.chunks, c), append(v.firsts, list[0].Generation), v.size+c.size()
		list = list[n:]
	}
}
