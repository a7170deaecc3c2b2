package follow

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// writeRetry is the wait after a write to the write-ahead log has failed.
	writeRetry = 500 * time.Millisecond

	// maxUnstored is how many published slices may wait for the store before fetching pauses.
	maxUnstored = 4
)

// Config is what a Follower needs of its node.
type Config struct {
	Env     loop.Env
	Catalog *contact.Catalog
	Logger  *slog.Logger
	// Job runs work off the loop, after all earlier work and with the store's present view, and then done on the loop.
	Job func(work func(store.View) error, done func(error))
	// Dedup returns changes without the entries that a view has. It runs in a job.
	Dedup func(store.View, []index.Change) []index.Change
	// Extended is told when the log has grown, and whether it has reached the round's target.
	Extended func(reachedTarget bool)
}

// A Follower extends a Log to each round's target. Following round by round makes one
// fetch, one sync and one write to the store serve many steps. Its methods run on the loop.
type Follower struct {
	*Log
	cfg Config

	appending  bool
	writeTimes writeTimes
	fetches    fetches
	// retryAt is when the next fetch may be sent, after a write has failed.
	retryAt time.Duration
	// trimmed is set from when a member could not feed the node until one does.
	trimmed bool
	// mismatch is set while the last member asked has had other outcomes than this node was fed.
	mismatch error
	// While holding is set, a slice that would end a round waits in held.
	holding bool
	held    func()
}

// NewFollower returns a Follower, which does nothing until it is called.
func NewFollower(log *Log, cfg Config) *Follower {
	return &Follower{Log: log, cfg: cfg, fetches: fetches{env: cfg.Env, catalog: cfg.Catalog}}
}

// Trimmed reports whether a member has said that its log no longer reaches the node, and none has fed it since.
func (f *Follower) Trimmed() bool { return f.trimmed }

// Mismatch returns an error while the member asked has had other outcomes than this node was fed.
func (f *Follower) Mismatch() error { return f.mismatch }

// WriteTime returns how long appending a slice usually takes, or 0 if that is not known.
func (f *Follower) WriteTime() time.Duration { return f.writeTimes.median(f.cfg.Env.Now()) }

// FetchDue reports whether to call Fetch.
func (f *Follower) FetchDue() bool {
	target, _ := f.cfg.Catalog.Target()
	backlog := len(f.pending) >= maxUnstored && f.pending[maxUnstored-1].Through.Position <= f.cfg.Catalog.Published()
	return f.durable.Position < target && !f.appending && f.cfg.Env.Now() >= f.retryAt && !backlog && !f.fetches.awaited()
}

// Fetch asks a member for the log up to the target.
func (f *Follower) Fetch() {
	catalog := f.cfg.Catalog
	f.fetches.begin()
	fetch := replication.Fetch{Cluster: catalog.Cluster(), After: f.durable, Slots: f.Slots()}
	fetch.Until, fetch.UntilDigest = catalog.Target()
	catalog.SendToFeeder(fetch)
}

// FetchFrom makes a fetch due, from a member that has said that it can feed the node, unless a feed is arriving.
func (f *Follower) FetchFrom(member loop.Addr) {
	if !f.fetches.arriving() && f.cfg.Catalog.UseFeeder(member) {
		f.fetches.forget()
		f.retryAt = 0
	}
}

// StartAt has an empty log begin at the position of a copy.
func (f *Follower) StartAt(at replication.Mark) {
	f.durable, f.retryAt, f.trimmed = at, 0, false
	f.fetches.forget()
}

// OnTrimmed takes a member's word that it cannot feed the node.
func (f *Follower) OnTrimmed(m replication.Trimmed) {
	f.trimmed = f.trimmed || f.awaits(m.Cluster, m.After)
}

// OnFeed appends the reply to a fetch. One that omits slots which the node follows was meant for an earlier store, and is dropped.
func (f *Follower) OnFeed(feed replication.Feed, omitted index.Spans) {
	if !f.awaits(feed.Cluster, feed.After) || len(omitted) > 0 && len(omitted.Within(f.Slots())) > 0 {
		return
	}
	if f.digest.Differs(feed.AfterDigest) {
		if f.mismatch == nil {
			f.mismatch = fmt.Errorf("its outcomes through position %d differ from the catalog's; start it with an empty folder", feed.After)
			f.cfg.Logger.Error("this node cannot follow the log", "error", f.mismatch)
		}
		return
	}
	if m := f.stored.Map; m != nil { // A store that is filled from the archive starts with a later map than its position's.
		feed.Changes = withoutMapsBefore(m.Version+1, feed.Changes)
	}
	env, name := f.cfg.Env, f.stored.Name
	began := env.Now()
	f.appending, f.trimmed, f.retryAt, f.mismatch = true, false, 0, nil
	size := 0
	for i := range feed.Changes {
		size += feed.Changes[i].Size()
	}
	f.fetches.answered(size)
	var at wal.Location
	var kept slice
	f.cfg.Job(func(view store.View) (err error) {
		feed.Changes = f.cfg.Dedup(view, feed.Changes)
		record := encodeSlice(feed, name)
		locations, err := f.wal.Append(record)
		if err != nil {
			return err
		}
		at = locations[0]
		// Decoding what was written lets go of the message, which is mostly repeats.
		kept, err = decodeSlice(record, name)
		kept.dedupedAt = view.State().Position
		return err
	}, func(err error) {
		if err != nil {
			f.appending, f.retryAt = false, env.Now()+writeRetry
			return
		}
		f.writeTimes.add(began, env.Now())
		f.onAppended(kept, at)
	})
}

func (f *Follower) awaits(cluster replication.ClusterID, after index.Position) bool {
	return cluster == f.cfg.Catalog.Cluster() && after == f.durable.Position && !f.appending
}

func (f *Follower) onAppended(s slice, at wal.Location) {
	target, _ := f.cfg.Catalog.Target()
	if s.endsRound = s.Through.Position >= target; s.endsRound && f.holding {
		f.held = func() { f.onAppended(s, at) }
		return
	}
	f.appending = false
	f.extend(s, at)
	f.cfg.Extended(s.endsRound)
}

// Hold keeps the log from reaching a target until Resume, and so keeps the next round from being published.
func (f *Follower) Hold() { f.holding = true }

// Resume ends any Hold.
func (f *Follower) Resume() {
	held := f.held
	if f.holding, f.held = false, nil; held != nil {
		held()
	}
}

// Trim deletes the segments whose contents the store has made durable.
func (f *Follower) Trim(flushed index.Position) {
	if f.appending { // that slice's segment is not known yet
		return
	}
	if keepFrom := f.forgetSegments(flushed); keepFrom > 0 {
		f.cfg.Job(func(store.View) error { return f.wal.TrimBefore(keepFrom) }, func(error) {})
	}
}

// withoutMapsBefore returns the changes without the maps that the node passes over.
func withoutMapsBefore(version uint64, changes []index.Change) []index.Change {
	if n := len(changes); n > 0 && changes[n-1].Map != nil && changes[n-1].Map.Version < version { // a map ends its feed
		changes = slices.Clone(changes)
		changes[n-1].Map = nil
	}
	return changes
}
