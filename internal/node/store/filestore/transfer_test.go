package filestore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

// exported returns the first two pages of a store that has had u, and the third, which is all the rest.
func exported(t *testing.T, u store.Update) (pages [][]byte) {
	s := openTiny(t, vfs.NewMem())
	must(t, s.Apply(u))
	v := s.View()
	var page index.Page
	for _, size := range []int{1000, 1000, 1 << 20} {
		var err error
		page, err = v.Export(page.Next, index.Slots-1, size)
		must(t, err)
		pages = append(pages, page.Data)
	}
	v.Release()
	must(t, s.Close())
	return pages
}

func TestImportedEntriesAreDedupedAgainstAndDropped(t *testing.T) {
	u, fs := uniform(1, 1000), vfs.NewMem()
	s, pages := openTiny(t, fs), exported(t, u)
	must(t, s.Apply(uniform(1, 10))) // starts a filter, which does not see the import
	imported, err := s.Import(index.Everything, pages)
	must(t, errors.Join(err, s.Apply(store.Update{Imports: []store.Import{imported}, State: u.State})))
	must(t, check(s, storetest.Model{}.After(u)))
	v := s.View()
	rest, err := v.Dedup(u.Changes[0].Runs[0])
	v.Release()
	if err != nil || rest.Len() > 0 {
		t.Errorf("%d repeats were not seen: %v", rest.Len(), err)
	}

	imported, err = s.Import(index.Everything, pages)
	must(t, errors.Join(err, s.Apply(store.Update{Imports: []store.Import{imported}, Drop: index.Spans{index.Everything}})))
	if files := storeFiles(t, fs); len(files) != 2 {
		t.Errorf("want only the manifest and the records, got %v", files)
	}
	must(t, s.Close())
}

func TestImportRefusesBadPages(t *testing.T) {
	good, fs := exported(t, uniform(1, 1000)), vfs.NewMem()
	s := openTiny(t, fs)
	for name, bad := range map[string]struct {
		span  index.Span
		pages [][]byte
	}{
		"out of order":    {index.Everything, [][]byte{good[2], good[0]}},
		"repeated":        {index.Everything, [][]byte{good[0], good[0]}},
		"cut short":       {index.Everything, [][]byte{good[0], good[1][:500]}},
		"another version": {index.Everything, [][]byte{{pageVersion + 1}}},
		"before the span": {index.Span{First: 1 << 15, Last: index.Slots - 1}, good},
		"past the span":   {index.Span{Last: 1 << 15}, good},
	} {
		if _, err := s.Import(bad.span, bad.pages); !errors.Is(err, errBadPage) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if files := storeFiles(t, fs); len(files) != 1 {
		t.Errorf("want only the manifest, got %v", files)
	}
	must(t, s.Close())
}

func FuzzImport(f *testing.F) {
	f.Add(appendBlock(nil, 0, []row{{1, 2, 0, 1<<9 | 1}, {4, 5, 0, 1<<9 | 2}}, []byte("ab"))[checksumSize:])
	f.Add(blockWithInline()[checksumSize:])
	f.Fuzz(func(t *testing.T, block []byte) {
		s := openTiny(t, vfs.NewMem())
		if imported, _ := s.Import(index.Everything, [][]byte{append(appendPageHeader(nil, 0), withChecksum(block)...)}); imported != nil {
			must(t, errors.Join(s.Apply(store.Update{Imports: []store.Import{imported}}), scrubRound(s)))
		}
		must(t, s.Close())
	})
}

// The file's cells are for all slots, and one slot has all its entries.
func TestAnUnevenFileDoesNotMakeAScanGiveUp(t *testing.T) {
	keys := randomKeys(1, 500)
	for i := range keys {
		keys[i][0], keys[i][1] = 7, 7
	}
	s, u := openTiny(t, vfs.NewMem()), uniform(1, 0)
	imported, err := s.Import(index.Everything, exported(t, adding(storetest.MakeRun(1, 16, keys))))
	u.Imports = []store.Import{imported}
	must(t, errors.Join(err, s.Apply(u)))
	v, buf := s.View(), new(store.Buffer)
	more, err := v.Scan(index.Bucket(keys[0], 16), store.Limit{Matches: 2048, Skipped: 2048, AllOrNothing: true}, buf)
	if v.Release(); more || err != nil || len(buf.Matches) != len(keys) {
		t.Errorf("%d matches, more is %v, error %v", len(buf.Matches), more, err)
	}
	must(t, s.Close())
}
