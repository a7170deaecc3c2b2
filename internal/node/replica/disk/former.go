package disk

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// maxFormerViews bounds the views that one request for metadata searches. There are at most 80 rounds in a usualLookup.
// Each view keeps files and memory, so only the newest maxOldViews are kept for longer than that.
const maxFormerViews, maxOldViews = 128, 8

// formerViews does what removedContexts does, for a write that removes too many contexts to copy,
// as a rebuild's swap of a whole provider does. It keeps the view from just before.
type formerViews struct {
	// views has the newest first, and since says when each was taken. Snapshots share views, so it is never changed in place.
	views []store.View
	since []time.Duration
}

// note keeps a view if some changes remove a provider that it shows, or more contexts than removedContexts reads.
func (b *formerViews) note(view store.View, changes []index.Change, now time.Duration) {
	shown := func(n index.ProviderNumber) bool {
		p, found := view.Provider(n)
		return found && !p.Hidden
	}
	removed := 0
	for _, change := range changes {
		if removed += len(change.Removed); removed > maxRemovedReads || slices.ContainsFunc(change.RemovedProviders, shown) {
			b.views, b.since = append([]store.View{view.Retain()}, b.views...), slices.Insert(b.since, 0, now)
			return
		}
	}
}

// expire takes out the views that are too old or too many. The caller releases them.
func (b *formerViews) expire(now time.Duration) (expired []store.View) {
	n := min(len(b.views), maxFormerViews)
	for n > 0 && now-b.since[n-1] >= keepRemovedFor || n > maxOldViews && now-b.since[n-1] >= usualLookup {
		n--
	}
	b.views, b.since, expired = b.views[:n], b.since[:n], b.views[n:]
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
