package follow

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A rig is node a, whose store is at position 1 and holds every slot.
type rig struct {
	*testing.T
	*Follower
	env     *scripted.Env
	catalog *contact.Catalog
	fs      vfs.FS
	// extended has what the node was told each time.
	extended []bool
}

type emptyView struct{ store.View }

func (emptyView) State() store.State { return store.State{} }

func mapOf(version uint64, name string) *index.Map {
	return &index.Map{
		Version: version, Format: index.Compact, Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: name}}}},
		Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
	}
}

func newRig(t *testing.T, fs vfs.FS) *rig {
	r := &rig{T: t, env: scripted.New(t), fs: fs}
	r.catalog = contact.New(r.env, []loop.Addr{"m1", "m2"}, scripted.Log)
	r.catalog.Join(7)
	stored := &manifest.Manifest{Name: "a", Cluster: 7, Mark: replication.Mark{Position: 1}}
	stored.Assignment = stored.After(&index.Change{Map: mapOf(1, "a")}, "a")
	log, err := OpenLog(fs, "log", stored)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	r.Follower = NewFollower(log, Config{
		Env: r.env, Catalog: r.catalog, Logger: scripted.Log,
		Job:      func(work func(store.View) error, done func(error)) { r.env.Post(func() { done(work(emptyView{})) }) },
		Dedup:    func(_ store.View, changes []index.Change) []index.Change { return changes },
		Extended: func(reachedTarget bool) { r.extended = append(r.extended, reachedTarget) },
	})
	return r
}

// feed gives the follower one slice, of changes at the next positions.
func (r *rig) feed(changes ...index.Change) {
	feed := replication.Feed{Cluster: 7, After: r.Durable().Position, Changes: changes}
	for i := range changes {
		changes[i].Position = feed.After + index.Position(i+1)
	}
	feed.Through = replication.Mark{Position: feed.After + index.Position(len(changes)), Epoch: 2}
	feed.ThroughDigest = replication.Digest(feed.Through.Position)
	r.OnFeed(feed, nil)
	r.env.Run(0)
}

func removal() index.Change { return index.Change{Removed: []index.Generation{1}} }

func TestAFetchThatGetsNoReplyGoesToTheNextMember(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	if r.FetchDue() {
		t.Fatal("a fetch is due without a target")
	}
	r.catalog.Learn(1, 3, 33)
	if r.Fetch(); r.FetchDue() {
		t.Fatal("another is due at once")
	}
	if r.env.Run(minFetchTimeout); !r.FetchDue() {
		t.Fatal("none is due after the timeout")
	}
	r.Fetch()
	sent := scripted.Take[replication.Fetch](r.env)
	if m := sent[1].Message; sent[0].To == sent[1].To || m.After.Position != 1 || m.Until != 3 || m.UntilDigest != 33 || m.Slots.Len() != index.Slots {
		t.Fatalf("it sent %+v", sent)
	}
}

func TestOnlyWhatIsPublishedGoesToTheStoreAndAMapByItself(t *testing.T) {
	fs := vfs.NewMem()
	r := newRig(t, fs)
	r.feed(removal(), removal(), index.Change{Map: mapOf(2, "b")})
	r.feed(removal())
	if r = newRig(t, fs); r.Durable().Position != 5 || r.Remaps(1) || !r.Remaps(4) || len(r.Ahead().Wanted) > 0 {
		t.Fatalf("after a restart the log reaches %+v", r.Durable())
	}
	for _, step := range []struct{ published, reached index.Position }{{2, 2}, {5, 3}, {5, 4}, {5, 5}} {
		changes, reached := r.Next(step.published)
		if len(changes) != 1 || changes[0].Position != step.reached || reached != (replication.Mark{Position: step.reached, Epoch: 2}) {
			t.Fatalf("got %+v through %+v, want %+v", changes, reached, step)
		}
		r.Stored(reached.Position)
	}
	if !r.Empty() {
		t.Fatal("something is left")
	}
}

func TestAHoldKeepsBackOnlyTheEndOfARound(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	r.catalog.Learn(1, 3, 0)
	r.Hold()
	r.feed(removal())
	if r.feed(removal()); r.Durable().Position != 2 || r.FetchDue() {
		t.Fatalf("it has reached %+v, or would fetch again", r.Durable())
	}
	if r.Resume(); !slices.Equal(r.extended, []bool{false, true}) || !r.AwaitsPublication() {
		t.Fatalf("the node was told %v", r.extended)
	}
}

func TestAFeedOfOtherOutcomesIsRefused(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	r.feed(removal())
	r.OnFeed(replication.Feed{Cluster: 7, After: 2, AfterDigest: 99, Through: replication.Mark{Position: 3}}, nil)
	if r.env.Run(0); r.Mismatch() == nil || r.Durable().Position != 2 {
		t.Fatalf("it has reached %+v, with %v", r.Durable(), r.Mismatch())
	}
	if r.feed(removal()); r.Mismatch() != nil {
		t.Fatal("the right feed does not end that")
	}
}

func TestANodeFollowsItsSlotsPastAMapThatMayBeTakenBack(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	r.feed(index.Change{Map: mapOf(2, "b")})
	r.Fetch()
	if sent := scripted.Take[replication.Fetch](r.env); sent[0].Message.Slots.Len() != index.Slots {
		t.Fatalf("without its place, it sent %+v", sent)
	}
	r.OnFeed(replication.Feed{Cluster: 7, After: 2, Through: replication.Mark{Position: 3}}, index.Spans{index.Everything})
	if r.env.Run(0); r.Durable().Position != 2 {
		t.Fatal("it took a reply that lacks its slots")
	}
	r.feed(removal(), index.Change{Map: mapOf(3, "a")})
	if r = newRig(t, r.fs); r.Durable().Position != 4 || r.Ahead().Held.Len() != index.Slots {
		t.Fatalf("after a restart the log reaches %+v, where the node holds %v", r.Durable(), r.Ahead().Held)
	}
}

// Release 949f21bb wrote these: a removal, a map that takes the node's place, and another removal with a map that gives it back.
func TestAnEarlierReleasesSliceThatLacksKeptSlotsIsFetchedAgain(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	for _, text := range []string{
		"0201610206070102020102000000010100000002",
		"02016102060702030201030000000000010207636f6d7061637401010101620000000100ffff0301000003",
		"020161020607030502020400000001010000050000000000010307636f6d7061637401010101610000000100ffff0301000005",
	} {
		record, _ := hex.DecodeString(text)
		if _, err := r.wal.Append(record); err != nil {
			t.Fatal(err)
		}
	}
	if r = newRig(t, r.fs); r.Durable().Position != 3 {
		t.Fatalf("the log reaches %+v", r.Durable())
	}
	r.feed(removal(), index.Change{Map: mapOf(3, "a")})
	if r = newRig(t, r.fs); r.Durable().Position != 5 || r.Ahead().Held.Len() != index.Slots {
		t.Fatalf("the log reaches %+v, where the node holds %v", r.Durable(), r.Ahead().Held)
	}
}
