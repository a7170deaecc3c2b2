package filestore

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// maxTagged bounds the generations that have a tag. Later ones only take longer.
const maxTagged = 1 << 30

// A tagTable spares most entries a look at their locator, which misses the processor's cache. A copy is a snapshot.
type tagTable struct {
	tags byteTable
	// usual has a bit for each generation that isUsual. A million
	// bits stay in the second-level cache, and a million tags do not.
	usual byteTable
	// hidden has the tags of hidden providers.
	hidden store.TagSet
}

func (t *tagTable) get(g index.Generation) store.Tag { return store.Tag(t.tags.get(uint64(g))) }

// dead reports whether g, which has this tag, is known not to be live.
func dead(g index.Generation, tag store.Tag) bool { return tag == store.NoTag && g < maxTagged }

// isUsual returns 1 if g is live, its record is small and its provider is not hidden. It errs only by returning 0.
func (t *tagTable) isUsual(g index.Generation) uint8 {
	return t.usual.get(uint64(g/8)) >> (g % 8) & 1
}

// isLive asks the smallest table first. Merges call it for every entry, and a locator would be a miss in the processor's cache.
func (s *summary) isLive(g index.Generation) bool {
	return s.tags.isUsual(g) != 0 || s.tags.get(g) != store.NoTag || g >= maxTagged && s.contexts.get(g) != nil
}

func (t *tagTable) set(e *edit, g index.Generation, tag store.Tag) {
	if g >= maxTagged {
		return
	}
	t.tags.set(e, uint64(g), byte(tag))
	bits := t.usual.get(uint64(g/8)) &^ (1 << (g % 8))
	if tag != store.NoTag && tag != store.LargeTag && !t.hidden.Has(tag) {
		bits |= 1 << (g % 8)
	}
	t.usual.set(e, uint64(g/8), bits)
}

// hide replaces the hidden providers.
func (t *tagTable) hide(e *edit, providers []index.ProviderNumber) {
	before := t.hidden
	t.hidden = store.TagSet{}
	for _, n := range providers {
		t.hidden.Add(store.TagOf(n))
	}
	if t.hidden == before {
		return
	}
	for i, page := range t.tags.pages {
		for at := 0; page != nil && at < bytesPerPage; at++ {
			if tag := store.Tag(page.bytes[at]); before.Has(tag) != t.hidden.Has(tag) {
				t.set(e, index.Generation(i*bytesPerPage+at), tag)
			}
		}
	}
}

func (l *locator) sealedSize() uint32 { return l.size - checksumSize - uint32(l.aliasSize) }

func (l *locator) tag() store.Tag {
	if l.sealedSize() > store.SmallRecord {
		return store.LargeTag
	}
	return store.TagOf(l.provider)
}

func (s *summary) StopChanged(f *store.Filter, since index.Position) {
	contexts, providers := s.contextHistory.past(since), s.providerHistory.past(since)
	if !s.remembers(since) || len(contexts)+len(providers) > store.MaxStopped {
		f.Reset(0, 0)
		return
	}
	for _, c := range contexts {
		f.StopGeneration(c.number)
	}
	for _, c := range providers {
		f.StopProvider(c.number)
	}
	for _, n := range s.hidden {
		f.StopProvider(n)
	}
}

// setHidden keeps s.hidden in step with a provider's record.
func (s *summary) setHidden(n index.ProviderNumber, hidden bool) {
	i, listed := slices.BinarySearch(s.hidden, n)
	if hidden && !listed {
		s.hidden = slices.Insert(slices.Clone(s.hidden), i, n)
	} else if listed && !hidden {
		s.hidden = slices.Delete(slices.Clone(s.hidden), i, i+1)
	}
}
