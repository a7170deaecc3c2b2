package lookup

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
)

func TestNoReplicaIsPreferredForMostOfItsGroup(t *testing.T) {
	for _, groups := range []int{1, 83, 128, 129, 342, 675, 1000, 2000} {
		for group := range groups {
			first, end := group*index.Slots/groups, (group+1)*index.Slots/groups
			var slots [3]int
			for slot := first; slot < end; slot++ {
				replica := Preferred(index.Slot(slot), len(slots), groups)
				if slots[replica]++; groups <= 128 && replica != slot/64%3 {
					t.Fatalf("with %d groups, released clients prefer another replica for slot %d", groups, slot)
				}
			}
			if slices.Max(slots[:])*5 > (end-first)*2 {
				t.Fatalf("the replicas of group %d of %d are preferred for %v slots", group, groups, slots)
			}
		}
	}
}
