package manifest

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestAManifestOfVersion1Opens(t *testing.T) {
	stored, _ := hex.DecodeString("0101610705030004010207636f6d706163740101030161000161000162000162000163000163000100ffff030100010100ff03")
	n, err := Decode(store.State{Position: 9, Note: stored})
	if err != nil || n.Name != "a" || n.Cluster != 7 || n.Mark != (replication.Mark{Position: 9, Epoch: 5}) || n.Newest != 3 || n.ExactFrom != 4 ||
		n.Map.Version != 2 || n.Group != 1 || !slices.Equal(n.Held, index.Spans{{Last: 0x1ff}}) || len(n.Surplus) > 0 {
		t.Fatalf("got %+v, %v", n, err)
	}
	n.Surplus = index.Spans{{First: 0x200, Last: 0x2ff}}
	if again, err := Decode(n.State()); err != nil || !reflect.DeepEqual(again, n) {
		t.Fatalf("saved again, it is %+v, %v", again, err)
	}
}

func TestTheStoreIsCopyingUntilItHasItsRecordsAndSlots(t *testing.T) {
	all := index.Spans{index.Everything}
	whole := Manifest{Assignment: Assignment{Map: &index.Map{}, Group: 1, Held: all, Wanted: all}}
	lacksSlots, lacksRecords, lacksLog := whole, whole, whole
	lacksSlots.Held, lacksRecords.CopyingRecords, lacksLog.ExactFrom = index.Spans{{Last: 5}}, true, 1
	for i, m := range []Manifest{whole, lacksSlots, lacksRecords, lacksLog} {
		if got := m.State().Copying; got != (i > 0) {
			t.Errorf("manifest %d: copying is %v", i, got)
		}
	}
}

func TestAManifestOfVersion3Opens(t *testing.T) {
	stored, _ := hex.DecodeString("0301610700000000010107636f6d7061637401010101610000000100ffff030100010100ffff03000000")
	n, err := Decode(store.State{Position: 1, Note: stored})
	if err != nil || n.Name != "a" || n.Held.Len() != index.Slots || len(n.Kept) > 0 {
		t.Fatalf("got %+v, %v", n, err)
	}
	n.Assignment = n.Under(n.Map, "one that the map lacks")
	if again, err := Decode(n.State()); err != nil || len(again.Held) > 0 || again.Kept.Len() != index.Slots {
		t.Fatalf("saved without its place, it is %+v, %v", again, err)
	}
}
