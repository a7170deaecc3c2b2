package filestore

import (
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// A page is its version and then blocks, whose checksums have seed 0.
const (
	pageVersion = 1
	// pageRows keeps a block of the largest values within its 16-bit length.
	pageRows = 128
)

var errBadPage = errors.New("a page of entries is malformed, or of another version")

func (v *view) Export(from index.Cursor, last index.Slot, size int) (index.Page, error) {
	page := index.Page{Data: append(make([]byte, 0, size+pageRows*(index.KeySize+index.MaxValueSize)), pageVersion), Next: from, Done: true}
	start := rowAt(from)
	var b batch
	keys := keyRange{start.key(), rangeOf(index.Span{Last: last}).last}
	err := v.trees[entryTree].walk(&b, keys, chunkBytes/2, func() (bool, error) {
		yield.ToNetwork()
		rows := v.keepLive(b.rows)
		for len(rows) > 0 && !start.less(&rows[0]) {
			rows = rows[1:]
		}
		for block := range slices.Chunk(rows, min(pageRows, 1+size/64)) {
			page.Data = appendBlock(page.Data, 0, block, b.data)
			end := &block[len(block)-1]
			end.key().put(&page.Next.Key)
			page.Next.Generation = end.generation()
			if len(page.Data) >= size {
				page.Done = false
				break
			}
		}
		return page.Done, nil
	})
	return page, err
}

// rowAt returns a row that only those past the cursor follow.
func rowAt(c index.Cursor) row {
	k := keyOf(c.Key[:])
	return row{head: k.head, tail: k.tail, tag: uint64(min(c.Generation, maxGeneration))<<8 | 0xff}
}

func (s *fileStore) Import(span index.Span, pages [][]byte) (_ store.Import, err error) {
	size := 0
	for _, page := range pages {
		size += len(page)
	}
	w := s.createEntries(forecast{span: span, bytes: float64(size)})
	defer func() {
		if err != nil {
			w.abandon()
		}
	}()
	var b batch
	previous := rowAt(index.Cursor{Key: span.Range().First})
	for _, page := range pages {
		yield.ToNetwork()
		if !b.decodePage(page) {
			return nil, errBadPage
		}
		for i := range b.rows {
			if r := &b.rows[i]; !previous.less(r) || r.key().slot() > span.Last {
				return nil, errBadPage
			}
			previous = b.rows[i]
		}
		if err := w.write(b.rows, b.data); err != nil {
			return nil, err
		}
	}
	if w.entries == 0 {
		return nil, nil
	}
	f, err := w.finish()
	if err != nil {
		return nil, err
	}
	// Holding no descriptor, an import that is never applied needs no owner.
	return partInfo{f.fileInfo, index.Spans{w.span}, f.entries}, f.close()
}

// decodePage makes b the rows of a page, and reports whether it is well formed.
func (b *batch) decodePage(page []byte) bool {
	if len(page) == 0 || page[0] != pageVersion {
		return false
	}
	b.rows, b.data = b.rows[:0], page
	for at := 1; at < len(page); {
		n := b.decodeBlock(at, 0, rangeOf(index.Everything))
		at += n
		if n == 0 {
			return false
		}
	}
	return true
}

// withImportsAndDrop returns the present layout with u's imports, and without the slots that u drops.
func (s *fileStore) withImportsAndDrop(u store.Update) (*layout, error) {
	l := s.current.disk.clone()
	parts := slices.Clone(l.fileSets[entryTree].parts)
	var opened []*file
	for _, imported := range u.Imports {
		info := imported.(partInfo)
		f, err := s.openEntries(info.fileInfo, nil)
		if err != nil {
			for _, unused := range u.Imports {
				s.remove(unused.(partInfo).number.String())
			}
			return nil, errors.Join(err, closeAll(opened))
		}
		opened, parts = append(opened, &f.file), append(parts, part{f, info.live, info.count})
	}
	l.fileSets[entryTree] = newFileSet((&fileSet{parts: parts}).without(func(*entryFile) index.Spans { return u.Drop }))
	s.discard(except(opened, l.files())...)
	return l, nil
}
