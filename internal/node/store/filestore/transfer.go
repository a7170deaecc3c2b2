package filestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// A page is its version, a checksum, the position at which it was read, and then blocks, whose checksums have seed 0.
const (
	pageVersion = 2
	pageHeader  = 1 + checksumSize + 8
	// A block ends once its keys, values and records take pageBlockBytes, which keeps it within its 16-bit length.
	pageBlockBytes = 4 << 10
)

var (
	errBadPage  = errors.New("a page of entries is malformed, or of another version")
	errPageFull = errors.New("the page is full")
)

func (v *view) Export(from index.Cursor, last index.Slot, size int) (index.Page, error) {
	page := index.Page{Data: appendPageHeader(make([]byte, 0, size+2*pageBlockBytes), v.state.Position), Next: from, Done: true}
	add := func(rows []row, data []byte) error {
		for len(rows) > 0 {
			block := rows[:rowsFilling(rows, data, min(pageBlockBytes, size))]
			page.Data, rows = appendBlock(page.Data, 0, block, data), rows[len(block):]
			end := &block[len(block)-1]
			end.key().put(&page.Next.Key)
			if page.Next.Generation = end.generation(); len(page.Data) >= size {
				return errPageFull
			}
		}
		return nil
	}
	rest := allOf(keyRange{keyOf(from.Key[:]), rangeOf(index.Span{Last: last}).last})
	if !rest.skip(entryRange{keyRange{rest.first, rest.first}, 0, min(from.Generation, maxGeneration)}) {
		return page, nil
	}
	var b batch
	rewriter := rewriter{view: v}
	err := v.trees[entryTree].walk(&b, rest, chunkBytes/2, func() (bool, error) {
		yield.ToNetwork()
		return true, rewriter.rewrite(&b, add)
	})
	if errors.Is(err, errPageFull) {
		page.Done, err = false, nil
	}
	return page, err
}

// appendPageHeader starts a page. The header has a checksum of its own, since a wrong position could let in stale records.
func appendPageHeader(dst []byte, at index.Position) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, pageVersion, 0, 0, 0, 0), uint64(at))
	putChecksum(pageVersion, dst[1:])
	return dst
}

// rowsFilling returns how many of the rows, and at least one, come to a size.
func rowsFilling(rows []row, data []byte, size int) (n int) {
	for ; n < len(rows) && (n == 0 || size > 0); n++ {
		size -= index.KeySize + rows[n].dataSize(data)
	}
	return n
}

// An imported is a store.Import.
type imported struct {
	partInfo
	// oldest and newest bound the positions of its pages.
	oldest, newest index.Position
}

// rowAt returns a row that only those past the cursor follow.
func rowAt(c index.Cursor) row {
	k := keyOf(c.Key[:])
	return row{head: k.head, tail: k.tail, tag: uint64(min(c.Generation, maxGeneration))<<generationShift | inlineFlag | 0xff}
}

func (s *fileStore) Import(span index.Span, pages [][]byte) (store.Import, error) {
	size := 0
	for _, page := range pages {
		size += len(page)
	}
	return ImportStream(s, span, int64(size), slices.Values(pages), func() error { return nil })
}

// ImportStream is Import for pages that come one by one, so that a large file takes little memory. It takes
// a store of this package, and about how many bytes there will be. They must be well under the limit on a file's size.
// Once the pages have ended, failure says whether they were cut short.
func ImportStream(into store.Store, span index.Span, size int64, pages iter.Seq[[]byte], failure func() error) (_ store.Import, err error) {
	w := into.(*fileStore).createEntries(forecast{keys: rangeOf(span), bytes: float64(size)})
	defer func() {
		if err != nil {
			w.abandon()
		}
	}()
	var b batch
	previous, result := rowAt(index.Cursor{Key: span.Range().First}), imported{oldest: math.MaxUint64}
	for page := range pages {
		yield.ToNetwork()
		at, ok := b.decodePage(page)
		if !ok {
			return nil, errBadPage
		}
		result.oldest, result.newest = min(result.oldest, at), max(result.newest, at)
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
	if err := failure(); err != nil || w.entries == 0 {
		return nil, err
	}
	f, err := w.finish()
	if err != nil {
		return nil, err
	}
	result.partInfo = partInfo{f.fileInfo, index.Spans{w.span}, f.entries}
	// Holding no descriptor, an import that is never applied needs no owner.
	return result, f.close()
}

// decodePage makes b the rows of a page, and returns its position if it is well formed.
func (b *batch) decodePage(page []byte) (_ index.Position, ok bool) {
	if len(page) < pageHeader || page[0] != pageVersion || !checksumMatches(pageVersion, page[1:pageHeader]) {
		return 0, false
	}
	b.rows, b.data = b.rows[:0], page
	for at := pageHeader; at < len(page); {
		n := b.decodeBlock(at, 0, rangeOf(index.Everything))
		at += n
		if n == 0 {
			return 0, false
		}
	}
	return index.Position(binary.BigEndian.Uint64(page[1+checksumSize:])), true
}

// withImportsAndDrop returns the present layout with u's imports, and without the slots that u drops.
func (s *fileStore) withImportsAndDrop(u store.Update, overridesSince index.Position) (*layout, error) {
	l := s.current.disk.clone()
	parts := slices.Clone(l.fileSets[entryTree].parts)
	var opened []*file
	for _, each := range u.Imports {
		info := each.(imported)
		var f *entryFile
		err := info.checkPositions(overridesSince, &u)
		if err == nil {
			f, err = s.openEntries(info.fileInfo, nil)
		}
		if err != nil {
			s.removeImports(u.Imports)
			return nil, errors.Join(err, closeAll(opened))
		}
		opened, parts = append(opened, &f.file), append(parts, part{f, info.live, info.count})
	}
	l.fileSets[entryTree] = newFileSet((&fileSet{parts: parts}).without(func(*entryFile) index.Spans { return u.Drop }))
	s.discard(except(opened, l.files())...)
	return l, nil
}

func (s *fileStore) removeImports(imports []store.Import) {
	for _, unused := range imports {
		s.remove(unused.(imported).number.String())
	}
}

// checkPositions refuses pages that might need an override which is dropped, or a record which is still to come.
func (i *imported) checkPositions(oldest index.Position, u *store.Update) error {
	if (i.oldest < oldest || i.newest > u.State.Position) && !u.Drop.Includes(i.live) {
		return fmt.Errorf("pages were read at positions %d to %d, and the store takes only those of %d to %d", i.oldest, i.newest, oldest, u.State.Position)
	}
	return nil
}
