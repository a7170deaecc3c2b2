package filestore

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// Both tables take memory for small contexts too, which have no use for them, so they end somewhere. Later generations only take longer.
const (
	// Past maxTagged, a tag would miss the processor's cache as a locator does.
	maxTagged = 1 << 23
	maxUsual  = 1 << 30
)

// A tagTable spares most entries a look at their locator, which misses the processor's cache. A copy is a snapshot.
type tagTable struct {
	tags byteTable
	// usual has a bit for each generation that isUsual. A million
	// bits stay in the second-level cache, and a million tags do not.
	usual byteTable
	// hidden has the tags of hidden providers.
	hidden store.TagSet
	// incomplete is set once a generation past maxTagged has had a record.
	incomplete bool
}

func (t *tagTable) get(g index.Generation) store.Tag { return store.Tag(t.tags.get(uint64(g))) }

// dead reports whether g, which has this tag, is known to have no record.
func dead(g index.Generation, tag store.Tag) bool { return tag == store.NoTag && g < maxTagged }

// isUsual returns 1 if g is a large context, its record is short and its provider is not hidden. It errs only by returning 0.
func (t *tagTable) isUsual(g index.Generation) uint8 {
	return t.usual.get(uint64(g/8)) >> (g % 8) & 1
}

// isLarge reports whether g is a live, large context. It asks the smallest table first, since a locator would be a miss in the processor's cache.
func (s *summary) isLarge(g index.Generation) bool {
	if s.tags.isUsual(g) != 0 {
		return true
	}
	l := s.contexts.get(g)
	return l != nil && !l.isOverride()
}

func (t *tagTable) set(e *edit, g index.Generation, tag store.Tag) {
	t.incomplete = t.incomplete || g >= maxTagged
	if g >= maxUsual {
		return
	}
	if g < maxTagged {
		t.tags.set(e, uint64(g), byte(tag))
	}
	bits := t.usual.get(uint64(g/8)) &^ (1 << (g % 8))
	if tag != store.NoTag && tag != store.StoppedTag && !t.hidden.Has(tag) {
		bits |= 1 << (g % 8)
	}
	t.usual.set(e, uint64(g/8), bits)
}

// tagHidden brings the tags in step with s.hidden.
func (s *summary) tagHidden(e *edit) {
	t, before := &s.tags, s.tags.hidden
	t.hidden = store.TagSet{}
	for _, n := range s.hidden {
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
	for g, l := range s.contexts.from(maxTagged) {
		if g >= maxUsual {
			break
		}
		if tag := l.tag(); before.Has(tag) != t.hidden.Has(tag) {
			t.set(e, g, tag)
		}
	}
}

func (l *locator) sealedSize() uint32 { return l.size - checksumSize - uint32(l.aliasSize) }

func (l *locator) tag() store.Tag {
	if l.sealedSize() > store.SmallRecord || l.isOverride() {
		return store.StoppedTag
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
