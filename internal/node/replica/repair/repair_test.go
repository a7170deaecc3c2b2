package repair

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var (
	shards = &index.Map{
		Version: 1, Format: index.Compact, Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "a"}}}},
		Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
	}
	savedAt = replication.Mark{Position: 5, Epoch: 2}
	keys    = []index.Key{{1}, {0x80}, {0xff, 0xff}}
)

// A saved is a source that is no node: a store that never changes.
type saved struct {
	rig  *rig
	view store.View
	at   manifest.Manifest
	// While silent is set, it ignores what it is asked.
	silent bool
}

func (s *saved) AskRecords(m replication.RecordsRequest) { s.reply(readRecords(s.view, &s.at, m)) }
func (s *saved) AskEntries(m replication.EntriesRequest) { s.reply(readEntries(s.view, &s.at, m)) }

func (s *saved) reply(m replication.Message, err error) {
	if storetest.Must(s.rig, err); !s.silent {
		s.rig.env.Post(func() { s.rig.OnReply(m) })
	}
}

// A rig is an empty node that is alone in its group, with a silent source and then a saved one. It is its own Log and Sources.
type rig struct {
	*testing.T
	*Repairer
	env    *scripted.Env
	store  store.Store
	stored manifest.Manifest
	saved  *saved
}

func (r *rig) Durable() replication.Mark    { return r.stored.Mark }
func (r *rig) Ahead() manifest.Assignment   { return r.stored.Assignment }
func (r *rig) History() replication.History { return replication.History{}.With(r.stored.Mark) }
func (r *rig) Slots() index.Spans           { return r.stored.Wanted }
func (r *rig) Trimmed() bool                { return false }
func (r *rig) FetchFrom(loop.Addr)          {}
func (r *rig) StartAt(replication.Mark)     {}

func (r *rig) Records(*index.Map) []Source {
	silent := *r.saved
	silent.silent = true
	return []Source{&silent, r.saved}
}

func (r *rig) Entries(index.Span, *index.Map, *index.Map) []Source { return r.Records(nil) }

func openStore(t *testing.T) store.Store {
	s, err := filestore.Open(vfs.NewMem(), "store", scripted.Log)
	storetest.Must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, env: scripted.New(t), store: openStore(t), stored: manifest.Manifest{Name: "a"}}
	source := openStore(t)
	storetest.Must(t, source.Apply(store.Update{Changes: []index.Change{{
		Providers: []index.Provider{{Number: 1}}, Contexts: []index.Context{{Generation: 1, Provider: 1}}, Runs: []index.Run{storetest.MakeRun(1, 16, keys)},
	}}}))
	r.saved = &saved{rig: r, view: source.View(), at: manifest.Manifest{Mark: savedAt, Newest: 1}}
	t.Cleanup(r.saved.view.Release)
	r.saved.at.Assignment = r.saved.at.After(&index.Change{Map: shards}, "a")
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "any"})
	catalog := contact.New(r.env, []loop.Addr{"m1"}, scripted.Log)
	r.Repairer = New(Config{
		Env: r.env, Catalog: catalog, Archive: &archival.Reader{Env: r.env, Catalog: catalog}, Sources: r, Logger: scripted.Log, Pacer: new(pace.Pacer), Copied: counter,
		Stored: &r.stored, Log: r, Damage: health.NewDamage(scripted.Log, counter), Wake: func() {},
		Import: func(span index.Span, pages [][]byte, done func(store.Import, error)) {
			r.env.Post(func() { done(r.store.Import(span, pages)) })
		},
	})
	r.CopyRecords(Start{Map: shards, AtLeast: savedAt.Position})
	return r
}

// run makes the writes that the repairer asks for, and returns those that it was given to drop.
func (r *rig) run(d time.Duration) (dropped index.Spans) {
	for end := r.env.Now() + d; r.env.Now() < end; r.env.Run(100 * time.Millisecond) {
		if restart := r.Plan(); restart != nil {
			r.Fatal("it starts again: ", restart.Reason)
		}
		for _, take := range []func() (Write, bool){r.TakeDrop, r.TakeEntries, r.TakeRecords} {
			if w, due := take(); due {
				storetest.Must(r, r.store.Apply(w.Update))
				r.stored, dropped = w.Manifest, dropped.With(w.Update.Drop...)
				w.Stored()
			}
		}
		r.RequestPages()
	}
	return dropped
}

func (r *rig) expectWhole() {
	r.Helper()
	view := r.store.View()
	defer view.Release()
	var buf store.Buffer
	_, err := view.Scan(index.Everything.Range(), store.Limit{Matches: math.MaxInt, Skipped: math.MaxInt}, &buf)
	same := slices.EqualFunc(buf.Matches, keys, func(m store.Match, k index.Key) bool { return m.Key == k })
	if err != nil || !same || !r.stored.Exact() || r.stored.Held.Len() != index.Slots || r.Describe() != "" {
		r.Fatalf("the store has %d entries, %v, and the node is %q", len(buf.Matches), err, r.Describe())
	}
}

func TestAnEmptyStoreIsFilledFromAnySourceThatAnswers(t *testing.T) {
	r := newRig(t)
	if r.run(pageTimeout); r.MayFollow() {
		t.Fatal("it follows the log before it has a page")
	}
	r.run(time.Minute)
	r.expectWhole()
}

func TestLostSlotsAreDroppedOnlyOnceASourceHasReadThem(t *testing.T) {
	r := newRig(t)
	r.run(time.Minute)
	lost := index.Spans{{First: 0x100, Last: 0x1ff}}
	damage, err := r.cfg.Damage, &store.CorruptError{File: "a", Entries: lost}
	damage.Note(err, r.env.Now())
	damage.EndRecheck(damage.BeginRecheck(r.env.Now()), err, r.env.Now())
	r.saved.silent = true
	if dropped := r.run(time.Minute); len(dropped) > 0 {
		t.Fatalf("it dropped %v with no replacement", dropped)
	}
	r.saved.silent = false
	if dropped := r.run(2 * time.Minute); !slices.Equal(dropped, lost) || damage.Any() {
		t.Fatalf("it dropped %v, and %v are still suspect", dropped, damage.Slots())
	}
	r.expectWhole()
}
