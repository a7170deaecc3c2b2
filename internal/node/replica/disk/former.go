package disk

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// maxFormerViews bounds the views that one request for metadata searches. There are at most 80 rounds in a usualLookup.
// Each view keeps files and memory, so only the newest maxOldViews are kept for longer than that, and none on a full disk.
const maxFormerViews, maxOldViews = 128, 8

// A FormerView is the store as it was just before a recent write.
type FormerView struct {
	store.View
	// SwappedOut has the providers that it shows, and that write removed.
	SwappedOut []index.ProviderNumber
}

// formerViews does what removedContexts does, for a write that removes too many contexts to copy,
// as a rebuild's swap of a whole provider does. It keeps the view from just before.
type formerViews struct {
	// views has the newest first, and since says when each was taken. Snapshots share views, so it is never changed in place.
	views []FormerView
	since []time.Duration
}

// note keeps a view if some changes remove a provider that it shows, or more contexts than removedContexts reads.
// While it has older views, it also keeps one in which a provider is last shown, since that has the provider's newer records.
func (b *formerViews) note(view store.View, changes []index.Change, now time.Duration) {
	var swappedOut []index.ProviderNumber
	removed, hides := 0, false
	for _, change := range changes {
		removed += len(change.Removed)
		hides = hides || slices.ContainsFunc(change.Providers, func(p index.Provider) bool { return p.Hidden && Shows(view, p.Number) })
		for _, n := range change.RemovedProviders {
			if Shows(view, n) {
				swappedOut = append(swappedOut, n)
			}
		}
	}
	if removed > maxRemovedReads || len(swappedOut) > 0 || hides && len(b.views) > 0 {
		b.views, b.since = append([]FormerView{{view.Retain(), swappedOut}}, b.views...), slices.Insert(b.since, 0, now)
	}
}

// Shows reports whether a view has a provider, and does not hide it.
func Shows(view store.View, n index.ProviderNumber) bool {
	p, found := view.Provider(n)
	return found && !p.Hidden
}

// expire takes out the views that are too old or too many. The caller releases them.
func (b *formerViews) expire(now time.Duration, diskFull bool) (expired []FormerView) {
	n := min(len(b.views), maxFormerViews)
	mostOld := maxOldViews
	if diskFull {
		mostOld = 0
	}
	for n > 0 && now-b.since[n-1] >= keepRemovedFor || n > mostOld && now-b.since[n-1] >= usualLookup {
		n--
	}
	b.views, b.since, expired = b.views[:n], b.since[:n], b.views[n:]
	if n == 0 {
		b.views = nil // so that released views can be collected
	}
	return expired
}

func releaseAll(views []FormerView) {
	for _, view := range views {
		view.Release()
	}
}
