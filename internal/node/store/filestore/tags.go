package filestore

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

const (
	tagsPerPage = 4096
	// maxTagPages covers 2^30 generations. Later ones have tag 0, and so only take longer.
	maxTagPages = 1 << 18
)

// A tagTable holds each generation's store.Tag. Like a radix, a copy is a snapshot. A locator
// costs a miss in the processor's cache, and with a million contexts those were half of a lookup.
type tagTable struct {
	pages []*tagPage // nil where all are 0
	owner *edit
}

type tagPage struct {
	tags  [tagsPerPage]store.Tag
	used  int
	owner *edit
}

func (t *tagTable) get(g index.Generation) store.Tag {
	if i := uint64(g / tagsPerPage); i < uint64(len(t.pages)) && t.pages[i] != nil {
		return t.pages[i].tags[g%tagsPerPage]
	}
	return 0
}

func (t *tagTable) set(e *edit, g index.Generation, tag store.Tag) {
	old := t.get(g)
	if old == tag || g/tagsPerPage >= maxTagPages {
		return
	}
	i := int(g / tagsPerPage)
	if t.owner != e {
		t.pages, t.owner = slices.Clone(t.pages), e
	}
	if i >= len(t.pages) {
		t.pages = append(t.pages, make([]*tagPage, i+1-len(t.pages))...)
	}
	page := t.pages[i]
	if page == nil {
		page = &tagPage{owner: e}
	} else if page.owner != e {
		page = &tagPage{page.tags, page.used, e}
	}
	page.tags[g%tagsPerPage] = tag
	if old == 0 {
		page.used++
	} else if tag == 0 {
		page.used--
	}
	if page.used == 0 {
		page = nil
	}
	t.pages[i] = page
}

func (l *locator) sealedSize() uint32 { return l.size - checksumSize - uint32(l.aliasSize) }

func (l *locator) tag() store.Tag {
	if l.sealedSize() > store.SmallRecord {
		return 0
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
