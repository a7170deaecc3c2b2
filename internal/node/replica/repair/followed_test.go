package repair

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// refillingRig returns one that has stored the first archived page of records, with generation 1 of 3.
func refillingRig(t *testing.T) *rig {
	r := newRig(t)
	r.CopyRecords(Start{Archived: &archival.Offer{Map: shards, Published: savedAt.Position}})
	r.storeRecords(index.Change{Providers: []index.Provider{{Number: 1}}, Contexts: []index.Context{{Generation: 1, Provider: 1}}})
	return r
}

func (r *rig) storeRecords(records index.Change) {
	records.Position, records.Map = savedAt.Position, shards
	r.records.page = &replication.RecordsPage{Records: records, Newest: 3, Epoch: savedAt.Epoch}
	w, _ := r.TakeRecords()
	storetest.Must(r, r.store.Apply(w.Update))
	r.stored = w.Manifest
	w.Stored()
}

// The archived entries are older than these, so only the log has them.
func TestARefillKeepsTheLogsEntriesOfContextsOnLaterPages(t *testing.T) {
	r := refillingRig(t)
	pending := []index.Change{{
		Inline: []index.Context{{Generation: 3, Provider: 1}},
		Runs:   []index.Run{storetest.MakeRun(1, 16, keys[:1]), storetest.MakeRun(2, 16, keys[1:2]), storetest.MakeRun(3, 16, keys[2:])},
	}}
	for _, page := range []index.Change{{Contexts: []index.Context{{Generation: 2, Provider: 1}}}, {Small: index.GenerationSet{{First: 3, Last: 3}}}, {}, {}} {
		if r.MayStoreLog() {
			r.OnLogWrite(pending)
			storetest.Must(t, r.store.Apply(store.Update{Changes: pending}))
			pending = nil
		}
		if r.records != nil {
			r.storeRecords(page)
		}
	}
	r.stored.Held, r.stored.Followed = r.stored.Followed, nil // as after archived pages without entries
	r.expectWhole()
}

func TestAnArchivedPageDoesNotMakeADroppedSlotWhole(t *testing.T) {
	r := refillingRig(t)
	r.storeRecords(index.Change{})
	lost := index.Spans{{First: 0x100, Last: 0x1ff}}
	damage, err := r.cfg.Damage, &store.CorruptError{File: "a", Entries: lost}
	damage.Note(err, r.env.Now())
	damage.EndRecheck(damage.BeginRecheck(r.env.Now()), err, r.env.Now())
	if w, _ := r.TakeDrop(); !slices.Equal(w.Update.Drop, lost) || !slices.Equal(w.Manifest.Followed, r.stored.Wanted.Without(lost)) {
		t.Fatalf("it drops %v, and claims to have all the log's entries in %v", w.Update.Drop, w.Manifest.Followed)
	}
}

// The node may get its place back, and archived pages then have records that only the overrides correct.
func TestAReplacedNodeKeepsTheOverridesOfItsRefill(t *testing.T) {
	r := refillingRig(t)
	r.storeRecords(index.Change{})
	replaced := *shards
	replaced.Groups = []index.Group{{ID: 1, Nodes: []index.Node{{Name: "b"}}, Leavers: []index.Leaver{{Node: index.Node{Name: "a"}}}}}
	if r.stored.Assignment = r.stored.Under(&replaced, "a"); len(r.stored.Followed) == 0 || !r.stored.State().Copying {
		t.Fatalf("it follows %v, and its store may drop overrides", r.stored.Followed)
	}
}
