package catalog

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

func TestARestoreSuspectsLatecomersByTheNewestMap(t *testing.T) {
	listed := []hand{{Name: "a", Mesh: "a"}, {Name: "b", Mesh: "b"}, {Name: "c", Mesh: "c"}}
	backup := table.Rows{string(crewKey): crew{Hands: listed}.append(nil)}
	for third, want := range map[index.Node]string{{Name: "c", Mesh: "c"}: "", {Name: "c", Mesh: "moved"}: "moved", {Name: "d", Mesh: "d"}: "d"} {
		third.Zone = "c"
		shards, err := placement.First(index.Compact, []index.Node{{Name: "a", Zone: "a", Mesh: "a"}, {Name: "b", Zone: "b", Mesh: "b"}, third}, 1, placement.ZonesApart)
		if err != nil {
			t.Fatal(err)
		}
		got, err := crewToOutlast(backup, table.Rows{string(mapKey): shards.Append(nil)})
		if err != nil || !slices.Equal(got.Hands, append(slices.Clone(listed), hand{Name: latecomer, Mesh: want})) {
			t.Errorf("with %v, the restore outlasts %v: %v", third, got, err)
		}
	}
}
