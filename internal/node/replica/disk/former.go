package disk

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A FormerView is the store as it was just before a recent write.
type FormerView struct {
	store.View
	// SwappedOut has the providers that it shows, and that write removed.
	SwappedOut []index.ProviderNumber
	until      time.Duration
}

// FormerViews do what removedContexts does, for a rebuild's swap of a whole provider, which may have too many contexts to copy.
// They never change, and have one count of references, so that a reading costs the same however many there are. Nil is none.
type FormerViews struct {
	views []FormerView
	refs  atomic.Int64
}

func retainAll(views []FormerView) *FormerViews {
	if len(views) == 0 {
		return nil
	}
	for _, view := range views {
		view.Retain()
	}
	f := &FormerViews{views: slices.Clone(views)}
	f.Retain()
	return f
}

// All returns the newest first.
func (f *FormerViews) All() []FormerView {
	if f == nil {
		return nil
	}
	return f.views
}

// Retain makes one more Release owed.
func (f *FormerViews) Retain() {
	if f != nil {
		f.refs.Add(1)
	}
}

// Release lets go of the views, if no other is owed.
func (f *FormerViews) Release() {
	if f != nil && f.refs.Add(-1) == 0 {
		for _, view := range f.views {
			view.Release()
		}
	}
}

// before returns new views that include one from which some changes remove a provider that it shows. Otherwise it returns f.
// Beside older views it also adds one in which a provider is last shown, since that has the provider's newer records.
func (f *FormerViews) before(changes []index.Change, view store.View, now time.Duration) *FormerViews {
	var swappedOut []index.ProviderNumber
	hides := false
	for _, change := range changes {
		hides = hides || slices.ContainsFunc(change.Providers, func(p index.Provider) bool { return p.Hidden && Shows(view, p.Number) })
		for _, n := range change.RemovedProviders {
			if Shows(view, n) {
				swappedOut = append(swappedOut, n)
			}
		}
	}
	if len(swappedOut) > 0 || hides && f != nil {
		return retainAll(append([]FormerView{{view, swappedOut, now + keepRemovedFor}}, f.All()...))
	}
	return f
}

// unexpired returns new views that end with the oldest swap that is still recent, or f if it does so itself.
func (f *FormerViews) unexpired(now time.Duration) *FormerViews {
	views := f.All()
	n := len(views)
	for n > 0 && (now >= views[n-1].until || len(views[n-1].SwappedOut) == 0) {
		n--
	}
	if n == len(views) {
		return f
	}
	return retainAll(views[:n])
}

// Shows reports whether a view has a provider, and does not hide it.
func Shows(view store.View, n index.ProviderNumber) bool {
	p, found := view.Provider(n)
	return found && !p.Hidden
}
