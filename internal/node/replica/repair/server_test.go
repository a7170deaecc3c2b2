package repair

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

func TestPagesHaveEachLiveGenerationOnce(t *testing.T) {
	s, err := filestore.Open(vfs.NewMem(), "store", slog.New(slog.DiscardHandler))
	storetest.Must(t, err)
	defer s.Close()
	const live, room = 3 * pageRanges, 1000
	all := index.Change{Position: 1, Providers: []index.Provider{{Number: 1}}}
	for i := range index.Generation(live) {
		// Large contexts fill the first pages, and small ones the others.
		if g := 2*i + 1; i < 100 && i%2 == 0 || i%50_000 == 0 {
			all.Contexts = append(all.Contexts, index.Context{Generation: g, Provider: 1, Sealed: make([]byte, 100)})
		} else {
			all.Small.Add(g)
		}
	}
	storetest.Must(t, s.Apply(store.Update{Changes: []index.Change{all}}))
	view := s.View()
	defer view.Release()
	copied, pages := 0, 0
	for after := index.Generation(0); after < all.Newest(); pages++ {
		var page index.Change
		storetest.Must(t, addContexts(&page, view, after, room))
		copied, after = copied+len(page.Contexts)+len(page.Small), page.Newest()
		if page.Empty() || copied != int(after+1)/2 {
			t.Fatalf("the pages through generation %d have %d", after, copied)
		}
	}
	if pages < 7 {
		t.Errorf("there were only %d pages", pages)
	}
}
