package disk

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

func TestAnEstimateStandsUntilItMayBeOff(t *testing.T) {
	const keys = 1 << 20
	half := index.Spans{{Last: index.Slots/2 - 1}}
	adding := func(n int) index.Change {
		return index.Change{Runs: []index.Run{{Data: make([]byte, n*index.KeySize)}}}
	}
	for name, test := range map[string]struct {
		change   index.Change
		held     index.Spans
		outdated bool
	}{
		"a few more":        {adding(1), half, false},
		"enough in all":     {adding(keys / 4 / keysPerResample), half, true},
		"a removal":         {index.Change{Removed: []index.Generation{1}}, half, true},
		"a hidden provider": {index.Change{Providers: []index.Provider{{Hidden: true}}}, half, true},
		"other slots":       {index.Change{}, index.Spans{index.Everything}, true},
	} {
		e := Estimator{held: half, added: keys/4/keysPerResample + 1}
		e.keys.Store(keys)
		if got := e.outdatedBy(store.Update{Changes: []index.Change{test.change}}, test.held); got != test.outdated {
			t.Errorf("%s: outdated is %v", name, got)
		}
	}
}

func TestOneEstimateServesForAllThatIsPublished(t *testing.T) {
	s, err := filestore.Open(vfs.NewMem(), "store", slog.New(slog.DiscardHandler))
	storetest.Must(t, err)
	defer s.Close()
	view := s.View()
	defer view.Release()
	all := index.Spans{index.Everything}
	e := Estimator{held: all}
	var estimatedAt []index.Position
	// Each round of 1,000 ends in a write with no changes. The node stays a round behind the published position.
	for at := index.Position(1); at <= 6000; at++ {
		var u store.Update
		if at%1000 != 0 && at < 4500 {
			u.Changes = []index.Change{{RemovedProviders: []index.ProviderNumber{1}}}
		}
		if e.dueAfter(u, all, at, min((at+1999)/1000*1000, 6000)) {
			e.Update(view, 0, manifest.Assignment{Held: all, Wanted: all})
			estimatedAt = append(estimatedAt, at)
		}
	}
	if !slices.Equal(estimatedAt, []index.Position{2000, 4000, 6000}) {
		t.Errorf("%d estimates, which begin at %v", len(estimatedAt), estimatedAt[:min(len(estimatedAt), 5)])
	}
	growth := index.Change{Runs: []index.Run{{Data: make([]byte, 1000*index.KeySize)}}}
	if !e.dueAfter(store.Update{Changes: []index.Change{growth}}, all, 6001, 7000) || !e.dueAfter(store.Update{}, index.Spans{{Last: 1}}, 6002, 7000) {
		t.Error("an estimate waits although the store has grown, or holds other slots")
	}
}

// A copy begins with single slots, most of which are empty in a small index.
func TestAFewCopiedSlotsDoNotSayThatTheIndexIsEmpty(t *testing.T) {
	const keys = 20_000
	var upper []index.Key
	for i := range keys / 2 {
		var k index.Key
		binary.BigEndian.PutUint64(k[:], 1<<63+uint64(i)*(1<<64/keys))
		upper = append(upper, k)
	}
	s, err := filestore.Open(vfs.NewMem(), "store", slog.New(slog.DiscardHandler))
	storetest.Must(t, err)
	defer s.Close()
	storetest.Must(t, s.Apply(store.Update{Changes: []index.Change{{
		Providers: []index.Provider{{Number: 1}}, Contexts: []index.Context{{Generation: 1, Provider: 1}}, Runs: []index.Run{storetest.MakeRun(1, 16, upper)},
	}}}))
	view := s.View()
	defer view.Release()
	var singles index.Spans
	for slot := index.Slot(1000); slot < 1040; slot += 2 {
		singles = singles.With(index.Span{First: slot, Last: slot})
	}
	for seed := range uint64(8) {
		estimate := func(held index.Spans) uint64 {
			e := Estimator{seed: seed}
			e.Update(view, keys/2, manifest.Assignment{Held: held, Wanted: index.Spans{index.Everything}})
			return e.keys.Load()
		}
		if got := estimate(singles); got != 0 {
			t.Errorf("single slots give %d keys", got)
		}
		if got := estimate(singles.With(index.Span{First: index.Slots / 2, Last: index.Slots - 1})); got < keys*9/10 || got > keys*11/10 {
			t.Errorf("with half of all slots, they give %d keys", got)
		}
	}
}
