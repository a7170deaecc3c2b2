package replica

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/replica/lease"
	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/node/replica/recall"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var (
	// ErrUnavailable means that this node cannot know the truth now. Another may.
	ErrUnavailable = errors.New("this node is out of touch with the catalog")
	// ErrNotHeld means that this node lacks some of the keys asked for.
	ErrNotHeld = errors.New("this node does not hold the shard")
	// ErrInDoubt means that the answer depends on whether a recent change is published. ReadIndex finds out.
	ErrInDoubt = errors.New("the answer is changing")
)

// A snapshot is all that lookups need of the node's state, as of one instant.
type snapshot struct {
	// disk is only for its methods that any goroutine may call. It is nil in a Mirror, and in a node while the view is.
	disk *disk.Disk
	// memos are those of the view's store.
	memos *changeset.Memos
	disk.Snapshot
	// replayed is set if the view is known to have caught up with what the node had missed.
	replayed bool

	limits                 lease.Limits
	heardUntil             time.Duration
	contradicted, disputed bool
}

// lookups is what the loop shares with the goroutines that answer lookups.
type lookups struct {
	now       func() time.Duration
	pacer     pace.Pacer
	estimator *disk.Estimator
	crowding  crowding
	// askForRemoval is the Replica's.
	askForRemoval func(*Reading, []byte, recall.Moment) (replication.RemovedContext, error)

	// shownMap and replayed are the snapshot's. Every request needs them several times, and each use of mu is a write that all cores share.
	shownMap atomic.Pointer[index.Map]
	replayed atomic.Bool
	_        [64]byte

	mu    sync.RWMutex
	shown snapshot
	// readers counts unreleased readings.
	readers atomic.Int64
}

func (l *lookups) show(next snapshot) {
	l.mu.Lock()
	l.shown = next
	l.shownMap.Store(next.Map)
	l.replayed.Store(next.replayed)
	l.mu.Unlock()
}

func (l *lookups) snapshot() snapshot {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.shown
}

func (l *lookups) keyEstimate() uint64 {
	if !l.replayed.Load() {
		return 0
	}
	return l.estimator.Keys()
}

// reading returns nil if the node has no store. The limits are those of the same instant.
func (l *lookups) reading() (*Reading, lease.Limits) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.shown.View == nil {
		return nil, lease.Limits{}
	}
	l.readers.Add(1)
	reading := &Reading{from: l, disk: l.shown.disk, memos: l.shown.memos, at: l.shown.Snapshot, doubt: ErrInDoubt}
	reading.at.View = l.shown.View.Retain()
	reading.at.FormerViews.Retain()
	return reading, l.shown.limits
}

// A Reading answers lookups that arrived before it began. Each answer is the
// whole truth at the published position of some instant since then. A reading is
// safe for concurrent use, and what it returns is valid until Release.
type Reading struct {
	from  *lookups
	disk  *disk.Disk
	memos *changeset.Memos
	at    disk.Snapshot
	// unbounded is set if nothing limits how far publication has come, so that every answer is in doubt.
	unbounded bool
	// doubt is the error for an answer in doubt.
	doubt error
}

// Release ends the reading.
func (v *Reading) Release() {
	v.at.View.Release()
	v.at.FormerViews.Release()
	v.from.readers.Add(-1)
}

// Held returns the slots that the reading can answer for.
func (v *Reading) Held() index.Spans { return v.at.Held }

// Bound returns the newest position at which the reading's answers are known to hold. Nothing later
// has been published, unless the node's machine was paused with its clocks, and so believes a lease that has ended.
func (v *Reading) Bound() index.Position {
	if v.unbounded { // it gives no answer
		return math.MaxUint64
	}
	return min(v.at.Bound, v.at.Durable)
}

// Sparse reports whether the node lacks so much that readers are better off with another replica.
func (v *Reading) Sparse() bool { return v.at.Sparse }

// Map returns the shard map at the reading's position, or nil.
func (v *Reading) Map() *index.Map { return v.at.Map }

// Scan puts the visible entries in r into buf.Matches, as store.View.Scan does. Any filter in buf must be from Records.Filter.
// It returns ErrNotHeld, ErrInDoubt, ErrUnavailable, store.ErrNotFetched, or an error of this node's disk.
func (v *Reading) Scan(r index.Range, limit store.Limit, buf *store.Buffer) (more bool, err error) {
	if !v.at.Held.Covers(r.Span()) {
		return false, ErrNotHeld
	}
	if v.unbounded {
		return false, ErrInDoubt
	}
	more, err = v.at.View.Scan(r, limit, buf)
	if err != nil {
		return false, v.failed(err)
	}
	for _, d := range v.at.Doubted {
		if d.TouchesAnswer(r, buf.Matches) || d.TouchesProviders(buf.Hidden) {
			if err := v.checkKept(d, r, buf); err != nil {
				return false, err
			}
		}
	}
	return more, nil
}

// maxCompared bounds the bytes of records that a scan reads to end a doubt.
const maxCompared = 1 << 20

// checkKept returns nil if all that some changes do to the result of a scan is to write records again as they are.
func (v *Reading) checkKept(changes *changeset.Set, r index.Range, buf *store.Buffer) error {
	if !changes.MayKeep(r, buf) {
		return v.doubt
	}
	matches := slices.Clone(buf.Matches) // The records that are read last only until the caller reads its own.
	size, err := v.Records().Read(matches, changes.Rewrites, maxCompared, buf)
	if err == nil && (size > maxCompared || !changes.Keeps(matches)) {
		return v.doubt
	}
	for i := range buf.Matches {
		if m := &buf.Matches[i]; changes.Rewrites(m) { // An asker that has the changes may have dropped the record.
			m.ContextChanged = store.NeverHeld
		}
	}
	return err
}

// Prefetch hints that these ranges are about to be passed to Scan.
func (v *Reading) Prefetch(ranges []index.Range) { v.at.View.Prefetch(ranges) }

// Fetch is store.View.Fetch. The reading must not be released before done has had every fetch.
func (v *Reading) Fetch(fetches []*store.Fetch, done func([]*store.Fetch)) {
	v.at.View.Fetch(fetches, done)
}

// Alias returns the visible context that has this alias, or its tombstone. It fails as Scan does, or with disk.ErrMustWait if it needs a call without a fetch.
func (v *Reading) Alias(alias []byte, fetch *store.Fetch) (c index.Context, found bool, err error) {
	if !v.at.Held.Covers(aliasSlot(alias)) {
		return c, false, ErrNotHeld
	}
	if v.unbounded {
		return c, false, ErrInDoubt
	}
	c, found, err = v.at.View.Alias(alias, fetch)
	if err != nil {
		return c, false, v.failed(err)
	}
	// Several hidden providers may have the alias, and any of them may be the one that is being shown.
	hidden := found && !disk.Shows(v.at.View, c.Provider)
	if !found || hidden {
		former, remembered, err := v.formerAlias(alias, fetch)
		if err != nil {
			return c, false, v.failed(err)
		}
		// A later number of a retired provider may have lost the context without a tombstone.
		if !found || !v.shownOrRetired(c.Provider) || remembered && former.Provider > c.Provider {
			c, found = former, remembered
		}
	}
	if !found {
		if c, found, err = v.earlierAlias(alias, fetch == nil); err != nil {
			return c, false, err
		}
	}
	for _, d := range v.at.Doubted {
		if d.TouchesAlias(alias) || found && d.TouchesRecords(c.Generation, c.Provider) || hidden && len(d.Providers) > 0 {
			return c, false, v.doubt
		}
	}
	return c, found, nil
}

// formerAlias returns the context that had an alias until a recent removal or swap. Only the last record
// that was shown will do. If its provider has been hidden since, there is none.
func (v *Reading) formerAlias(alias []byte, fetch *store.Fetch) (_ index.Context, found bool, _ error) {
	if v.disk == nil { // A mirror has only the log's tombstones.
		return index.Context{}, false, nil
	}
	removed, wasRemoved, err := v.disk.Removed(alias, v.from.now(), fetch == nil)
	if err != nil {
		return removed, false, err
	}
	if wasRemoved && v.shownOrRetired(removed.Provider) {
		return removed, true, nil
	}
	for _, view := range v.at.FormerViews.All() {
		c, found, err := view.Alias(alias, fetch)
		switch {
		case err != nil:
			return c, false, err
		case found && disk.Shows(view.View, c.Provider):
			return c, v.shownOrSwappedOut(c.Provider), nil
		case wasRemoved && disk.Shows(view.View, removed.Provider):
			return removed, v.shownOrSwappedOut(removed.Provider), nil
		}
	}
	return index.Context{}, false, nil
}

func (v *Reading) shownOrRetired(n index.ProviderNumber) bool {
	p, found := v.at.View.Provider(n)
	return found && (!p.Hidden || p.Retired())
}

func (v *Reading) shownOrSwappedOut(n index.ProviderNumber) bool {
	return v.shownOrRetired(n) || slices.ContainsFunc(v.at.FormerViews.All(), func(f disk.FormerView) bool { return slices.Contains(f.SwappedOut, n) })
}

// failed has the node suspect whatever damage err reports. A mirror must not: its repair would tell others what was looked up.
func (v *Reading) failed(err error) error {
	if v.disk != nil && !errors.Is(err, store.ErrNotFetched) && !errors.Is(err, disk.ErrMustWait) {
		v.disk.Alarm(err)
	}
	return err
}

// Footprint returns an empty one for some keys.
func (v *Reading) Footprint(keys index.Range) *changeset.Footprint {
	return changeset.NewFootprint(keys)
}

// Remember keeps a value of about so many bytes, which was made from this reading's scans and must not change.
func (v *Reading) Remember(f *changeset.Footprint, value any, bytes int) {
	v.memos.Remember(f, v.at.View.State().Position, value, bytes)
}

// Recall returns the value that was remembered for some keys, if scanning them again would succeed and give the same. Otherwise it returns nil.
func (v *Reading) Recall(keys index.Range) any {
	if !v.memos.MayHave(keys) || v.unbounded || !v.at.Held.Covers(keys.Span()) {
		return nil
	}
	return v.memos.Recall(keys, v.at.View.State().Position, &v.at.Recent, v.at.Doubted)
}

// Answered tells the node how long some lookups took since they arrived, and whether others are being refused.
func (v *Reading) Answered(lookups int, took time.Duration, shedding bool) {
	v.from.pacer.Answered(lookups, took, shedding)
}

// KeyEstimate returns about how many distinct keys the whole index has at the reading's position.
func (v *Reading) KeyEstimate() uint64 { return v.from.estimator.Keys() }

// NoteCrowding has the node tell the operator that a provider crowds some bucket.
func (v *Reading) NoteCrowding(n index.ProviderNumber) { v.from.crowding.note(n, v.from.now()) }
