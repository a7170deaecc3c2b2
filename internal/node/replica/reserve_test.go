package replica

import (
	"testing"
	"time"
)

func TestASpentReserveIsMadeAgainOnceMergesCanFreeNoMore(t *testing.T) {
	s := newStage(t)
	s.setRoom(150) // The reserve takes 100.
	spent, err := s.node.Disk.Files().Create(reserveFile, "")
	if err != nil || spent.Close() != nil {
		t.Fatal(err)
	}
	s.store.reclaiming = true
	if s.w.Run(10 * time.Second); !s.report().Full {
		t.Fatal("the reserve took the room of merges that were freeing more")
	}
	s.store.reclaiming = false
	if s.w.Run(5 * time.Second); s.report().Full || s.reserve() != 1 {
		t.Fatalf("the node still takes no changes: %s", s.report().Trouble)
	}
}
