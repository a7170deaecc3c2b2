package disk

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

type emptyView struct{ store.View }

func (v emptyView) Retain() store.View { return v }

func TestARemovalIsRememberedForAsLongAsARequestForMetadataWaits(t *testing.T) {
	const late = forward.AliasTimeout + time.Second
	var rc removedContexts
	rc.add(&index.Context{Alias: []byte("a")}, 0)
	if _, found := rc.find([]byte("a"), late); !found {
		t.Error("a removed context was forgotten")
	}
	var former formerViews
	for range 20 {
		former.note(emptyView{}, []index.Change{{Removed: make([]index.Generation, maxRemovedReads+1)}}, 0)
	}
	for _, want := range []struct {
		at    time.Duration
		views int
	}{{9 * time.Second, 20}, {late, 8}, {keepRemovedFor, 0}} {
		if former.expire(want.at, false); len(former.views) != want.views {
			t.Errorf("after %v it keeps %d views, not %d", want.at, len(former.views), want.views)
		}
	}
}

func TestAFullDiskKeepsNoViewPastAUsualLookup(t *testing.T) {
	var former formerViews
	for _, at := range []time.Duration{0, time.Second} {
		former.note(emptyView{}, []index.Change{{Removed: make([]index.Generation, maxRemovedReads+1)}}, at)
	}
	for seconds, want := range []int{1, 0, 0} {
		if former.expire(usualLookup+time.Duration(seconds)*time.Second, true); len(former.views) != want {
			t.Errorf("it keeps %d views, not %d", len(former.views), want)
		}
	}
}
