package replica

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// pageOf returns a last page with one entry, of generation 1, in a slot.
func pageOf(t *testing.T, slot index.Slot) index.Page {
	s, err := filestore.Open(vfs.NewMem(), "source", slog.New(slog.DiscardHandler))
	storetest.Must(t, err)
	defer s.Close()
	key := index.Span{First: slot, Last: slot}.Range().First
	storetest.Must(t, s.Apply(store.Update{Changes: []index.Change{{
		Providers: []index.Provider{{Number: 1}}, Contexts: []index.Context{{Generation: 1, Provider: 1}},
		Runs: []index.Run{storetest.MakeRun(1, 16, []index.Key{key})},
	}}}))
	v := s.View()
	defer v.Release()
	page, err := v.Export(index.Cursor{}, slot, 1<<20)
	storetest.Must(t, err)
	return page
}

func contextOf(g index.Generation, provider index.ProviderNumber, sealed string) index.Context {
	return index.Context{Generation: g, Provider: provider, Sealed: []byte(sealed)}
}

// copyingRecords returns an empty node that has stored a first page, read at position 5, with generation 1 of 5.
func copyingRecords(t *testing.T) (s *stage, providers []index.Provider) {
	s = newStage(t)
	s.log, providers = nil, []index.Provider{{Number: 1}, {Number: 2}}
	s.node.Crash(false)
	s.node.Disk.Restore(world.Image{})
	s.node.Start()
	s.w.Run(time.Second)
	s.broadcast(replication.Notice{Published: 5, Target: 5})
	s.runAnswering(2*time.Second, func(sp *speaker, m replication.Message) replication.Message {
		if m, ok := m.(replication.RecordsRequest); ok && m.AfterGeneration == 0 {
			first := index.Change{Position: 5, Map: mapOf(1, "a", "b", "c"), Providers: providers, Contexts: []index.Context{contextOf(1, 1, "old")}}
			return replication.RecordsPage{ID: m.ID, Records: first, Newest: 5}
		}
		return trimmedCatalog(sp, m)
	}, s.leader, s.b, s.c)
	s.log = make([]index.Change, 5)
	return s, providers
}

// finishRecords gives the other contexts as they were at position 5.
func (s *stage) finishRecords(epoch replication.Epoch) {
	s.finishRecordsWith(epoch, index.Change{Contexts: []index.Context{contextOf(2, 1, "old"), contextOf(3, 1, "old"), contextOf(4, 1, "old"), contextOf(5, 2, "old")}})
}

func (s *stage) finishRecordsWith(epoch replication.Epoch, rest index.Change) {
	s.runAnswering(5*time.Second, func(_ *speaker, m replication.Message) replication.Message {
		request, ok := m.(replication.RecordsRequest)
		if !ok {
			return nil
		}
		page := replication.RecordsPage{ID: request.ID, Records: index.Change{Position: 5, Map: mapOf(1, "a", "b", "c")}, Newest: 5, Epoch: epoch}
		if request.AfterGeneration == 1 {
			page.Records.Contexts, page.Records.Small = rest.Contexts, rest.Small
		}
		return page
	}, s.b, s.c)
}

func TestANodeFollowsTheLogWhileItCopiesRecords(t *testing.T) {
	s, providers := copyingRecords(t)
	s.publish(
		index.Change{Contexts: []index.Context{contextOf(1, 1, "new"), contextOf(2, 1, "new"), contextOf(6, 1, "born")}},
		index.Change{Removed: []index.Generation{3}},
		index.Change{RemovedProviders: []index.ProviderNumber{2}},
		index.Change{Providers: providers[1:]},
	)
	if d := s.replica().disk; d.Manifest().Position() != 9 || !d.Manifest().CopyingRecords {
		t.Fatalf("the store is at position %d, and its trouble is %q", d.Manifest().Position(), d.Trouble())
	}
	s.finishRecords(0)
	d := s.replica().disk
	got, err := s.replica().lookups.snapshot().View.Contexts(0, 10)
	want := []index.Context{contextOf(1, 1, "new"), contextOf(2, 1, "new"), contextOf(4, 1, "old"), contextOf(6, 1, "born")}
	same := slices.EqualFunc(got, want, func(a, b index.Context) bool { return a.Generation == b.Generation && slices.Equal(a.Sealed, b.Sealed) })
	if err != nil || !same || !d.Manifest().Exact() {
		t.Fatalf("the records are %+v, %v, under the manifest %+v", got, err, d.Manifest())
	}
}

func TestRecordsFromAnotherLogAreNotKept(t *testing.T) {
	s, _ := copyingRecords(t)
	s.finishRecords(2)
	if d := s.replica().disk; d.Manifest().Exact() || d.Manifest().Position() != 0 {
		t.Fatalf("the manifest is %+v", d.Manifest())
	}
}

func TestAnOldPageDoesNotUndoWhatTheLogDidToSmallContexts(t *testing.T) {
	s, _ := copyingRecords(t)
	s.publish(index.Change{Contexts: []index.Context{contextOf(2, 1, "grown")}, Removed: []index.Generation{4}})
	s.finishRecordsWith(0, index.Change{Small: index.GenerationSet{{First: 2, Last: 6}}})
	view := s.replica().lookups.snapshot().View
	large, err := view.Contexts(1, 10)
	if small := slices.Collect(view.Small(0, 10).All()); err != nil || len(large) != 1 || !slices.Equal(small, []index.Generation{3, 5}) || !s.replica().disk.Manifest().Exact() {
		t.Fatalf("the large contexts are %+v, and the small ones %v: %v", large, small, err)
	}
}
