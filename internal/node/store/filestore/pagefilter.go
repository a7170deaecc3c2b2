package filestore

import "github.com/hushdex/hushdex/internal/index"

// A PageEntry describes an entry of a page, without its value.
type PageEntry struct {
	index.Cursor
	// Provider is known only for the entry of a small context. Otherwise it is 0.
	Provider index.ProviderNumber
	Denial   bool
}

// A PageFilter takes entries out of pages. The zero value is ready, and keeps its memory for the next page.
type PageFilter struct{ b batch }

// Filter returns a page without the entries that keep rejects. If that is none, it returns the page itself.
func (f *PageFilter) Filter(page []byte, keep func(PageEntry) bool) ([]byte, error) {
	at, ok := f.b.decodePage(page)
	if !ok {
		return nil, errBadPage
	}
	kept := f.b.rows[:0]
	for _, r := range f.b.rows {
		e := PageEntry{Cursor: index.Cursor{Generation: r.generation()}, Denial: r.size() == 0 && !r.isAlias(page)}
		if r.key().put(&e.Key); r.hasInline() {
			e.Provider = r.inline(page).provider()
		}
		if keep(e) {
			kept = append(kept, r)
		}
	}
	if len(kept) == len(f.b.rows) {
		return page, nil
	}
	filtered := appendPageHeader(make([]byte, 0, len(page)), at)
	for len(kept) > 0 {
		n := rowsFilling(kept, page, pageBlockBytes)
		filtered, kept = appendBlock(filtered, 0, kept[:n], page), kept[n:]
	}
	return filtered, nil
}
