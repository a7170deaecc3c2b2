package filestore

import "slices"

const bytesPerPage = 4096

// A byteTable is an array of bytes, most of which may be 0. Like a radix, a copy is a snapshot.
type byteTable struct {
	pages []*bytePage // nil where all are 0
	owner *edit
}

type bytePage struct {
	bytes [bytesPerPage]byte
	used  int
	owner *edit
}

func (t *byteTable) get(at uint64) byte {
	if i := at / bytesPerPage; i < uint64(len(t.pages)) && t.pages[i] != nil {
		return t.pages[i].bytes[at%bytesPerPage]
	}
	return 0
}

func (t *byteTable) set(e *edit, at uint64, b byte) {
	old := t.get(at)
	if old == b {
		return
	}
	i := int(at / bytesPerPage)
	if t.owner != e {
		t.pages, t.owner = slices.Clone(t.pages), e
	}
	if i >= len(t.pages) {
		t.pages = append(t.pages, make([]*bytePage, i+1-len(t.pages))...)
	}
	page := t.pages[i]
	if page == nil {
		page = &bytePage{owner: e}
	} else if page.owner != e {
		page = &bytePage{page.bytes, page.used, e}
	}
	page.bytes[at%bytesPerPage] = b
	if old == 0 {
		page.used++
	} else if b == 0 {
		page.used--
	}
	if page.used == 0 {
		page = nil
	}
	t.pages[i] = page
}
