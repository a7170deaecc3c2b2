package changeset

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A context that turns small or large has its record written again as it was, which changes no answer.

// recordSeed is secret, so that no provider can make two records with one hash.
var recordSeed = maphash.MakeSeed()

// A rewrite describes a generation's new record. Its size is 0 for a removal.
type rewrite struct {
	generation index.Generation
	class      index.Class
	size       uint32
	hash       uint64
}

func rewriteOf(c index.Context) rewrite {
	return rewrite{c.Generation, c.Class, uint32(len(c.Sealed)), maphash.Bytes(recordSeed, c.Sealed)}
}

// sortRewrites fills in Generations.
func (s *Set) sortRewrites() {
	slices.SortFunc(s.rewrites, func(a, b rewrite) int { return cmp.Compare(a.generation, b.generation) })
	for _, r := range s.rewrites {
		s.Generations = append(s.Generations, r.generation)
	}
}

// anyRewrite reports whether some rewrite of a match's record passes a test.
func (s *Set) anyRewrite(m *store.Match, test func(rewrite) bool) bool {
	first, _ := slices.BinarySearch(s.Generations, m.Generation)
	end, _ := slices.BinarySearch(s.Generations, m.Generation+1)
	return slices.ContainsFunc(s.rewrites[first:end], test)
}

// Rewrites reports whether the changes replace or remove a match's context.
func (s *Set) Rewrites(m *store.Match) bool { return s.TouchesRecords(m.Generation, 0) }

// MayKeep reports whether the changes leave the result of a scan as it is, as far as shows without the contexts' records.
func (s *Set) MayKeep(r index.Range, buf *store.Buffer) bool {
	altered := func(m store.Match) bool {
		return s.TouchesRecords(0, m.Provider) || s.anyRewrite(&m, func(r rewrite) bool { return r.size == 0 || r.size != m.ContextSize || r.class != m.Class })
	}
	return !s.TouchesAnswer(r, nil) && !s.TouchesProviders(buf.Hidden) && !slices.ContainsFunc(buf.Matches, altered)
}

// Keeps completes MayKeep, once the records of the matches that it Rewrites have been read.
func (s *Set) Keeps(matches []store.Match) bool {
	return !slices.ContainsFunc(matches, func(m store.Match) bool {
		return s.anyRewrite(&m, func(r rewrite) bool { return r.hash != maphash.Bytes(recordSeed, m.Context) })
	})
}
