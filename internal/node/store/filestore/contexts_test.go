package filestore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
)

// Pages fill and empty in turn, so that each becomes dense and sparse again, while an older copy must stay as it was.
func TestContextTableIsAMapWhateverItsDensity(t *testing.T) {
	const first, pages = alwaysDense - pageGenerations, 4
	random := rand.New(rand.NewPCG(1, 1))
	anyGeneration := func() index.Generation { return first + index.Generation(random.IntN(pages*pageGenerations)) }
	verify := func(table *contextTable, model map[index.Generation]locator) {
		from := anyGeneration()
		var got []index.Generation
		for g, l := range table.from(from) {
			if got = append(got, g); *l != model[g] {
				t.Fatalf("generation %d has %v, want %v", g, *l, model[g])
			}
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(g index.Generation) bool { return g < from })
		if !slices.Equal(got, want) || table.len != len(model) {
			t.Fatalf("%d of %d are listed, want %d of %d", len(got), table.len, len(want), len(model))
		}
		var some [window]index.Generation
		var found [window]locator
		for i := range some {
			some[i] = anyGeneration()
		}
		missing := table.getAll(some[:], &found)
		for i, g := range some {
			if l, ok := model[g]; ok != (missing>>i&1 == 0) || ok != (table.get(g) != nil) || ok && l != found[i] {
				t.Fatalf("generation %d is wrong", g)
			}
		}
	}
	var table contextTable
	model, thinned := map[index.Generation]locator{}, 0
	for range 120 {
		older, olderModel, e := table, maps.Clone(model), new(edit)
		page, density := anyGeneration()&^(pageGenerations-1), []float64{0, 0.01, 0.1, 0.3}[random.IntN(4)]
		for _, offset := range random.Perm(pageGenerations) {
			if g := page + index.Generation(offset); random.Float64() < density {
				model[g] = locator{offset: random.Uint32()}
				table.set(e, g, model[g])
			} else {
				delete(model, g)
				table.delete(e, g)
			}
		}
		if older.isDense(page) && table.sparse.get(page>>pageBits) != nil {
			thinned++
		}
		verify(&table, model)
		verify(&older, olderModel)
	}
	if thinned == 0 {
		t.Error("no page became sparse again")
	}
}
