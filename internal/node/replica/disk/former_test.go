package disk

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

// A countedView shows every provider.
type countedView struct {
	store.View
	refs int
}

func (v *countedView) Retain() store.View { v.refs++; return v }
func (v *countedView) Release()           { v.refs-- }
func (v *countedView) Provider(n index.ProviderNumber) (index.Provider, bool) {
	return index.Provider{Number: n}, true
}

// replace does with the next views what a writer does.
func replace(f **FormerViews, next *FormerViews) {
	if *f != next {
		(*f).Release()
	}
	*f = next
}

var swap = []index.Change{{RemovedProviders: []index.ProviderNumber{1}}}

func TestARemovalIsRememberedForAsLongAsARequestForMetadataWaits(t *testing.T) {
	const late, swaps = forward.AliasTimeout + time.Second, 420
	var rc removedContexts
	rc.add(&index.Context{Alias: []byte("a")}, 0)
	if _, found, err := rc.find([]byte("a"), late, false); !found {
		t.Errorf("a removed context was forgotten: %v", err)
	}
	var former *FormerViews
	view := new(countedView)
	for range swaps {
		replace(&former, former.before(swap, view, 0))
	}
	if replace(&former, former.unexpired(late)); len(former.All()) != swaps || view.refs != swaps {
		t.Errorf("it keeps %d views, with %d references", len(former.All()), view.refs)
	}
	if replace(&former, former.unexpired(keepRemovedFor)); former != nil || view.refs != 0 {
		t.Errorf("%d views are kept for good", view.refs)
	}
}

func TestOnlyARecentSwapPinsTheStoresFiles(t *testing.T) {
	var former *FormerViews
	view := new(countedView)
	if former.before([]index.Change{{Removed: make([]index.Generation, 100_000)}}, view, 0) != nil {
		t.Error("a removal of contexts keeps a view")
	}
	replace(&former, former.before(swap, view, 0))
	replace(&former, former.before([]index.Change{{Providers: []index.Provider{{Number: 2, Hidden: true}}}}, view, time.Minute))
	if replace(&former, former.unexpired(keepRemovedFor)); view.refs != 0 {
		t.Error("a denial's view outlasts the swap's")
	}
}
