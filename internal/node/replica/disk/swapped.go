package disk

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// maxViewsBeforeSwaps bounds the views that one request for metadata searches.
const maxViewsBeforeSwaps = 16

// viewsBeforeSwaps does for a rebuild's swap what removedContexts does for a removal. A swap
// removes a provider whole, with too many contexts to copy, so the view from just before it is kept instead.
type viewsBeforeSwaps struct {
	// views has the newest first, and until says how long each is kept. Snapshots share views, so it is never changed in place.
	views []store.View
	until []time.Duration
}

// note keeps a view if a change removes a provider that it shows.
func (b *viewsBeforeSwaps) note(view store.View, change *index.Change, now time.Duration) {
	shown := func(n index.ProviderNumber) bool {
		p, found := view.Provider(n)
		return found && !p.Hidden
	}
	if slices.ContainsFunc(change.RemovedProviders, shown) {
		b.views, b.until = append([]store.View{view.Retain()}, b.views...), slices.Insert(b.until, 0, now+keepRemovedFor)
	}
}

// expire takes out the views that are too old or too many. The caller releases them.
func (b *viewsBeforeSwaps) expire(now time.Duration) (expired []store.View) {
	n := min(len(b.views), maxViewsBeforeSwaps)
	for n > 0 && now >= b.until[n-1] {
		n--
	}
	b.views, b.until, expired = b.views[:n], b.until[:n], b.views[n:]
	if n == 0 {
		b.views = nil // so that released views can be collected
	}
	return expired
}

func releaseAll(views []store.View) {
	for _, view := range views {
		view.Release()
	}
}
