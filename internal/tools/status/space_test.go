package status

import (
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestStatusSaysHowLongTheRoomWillLast(t *testing.T) {
	const gib = 1 << 30
	growing := func(bytes uint64, in time.Duration) replication.Space {
		return replication.Space{Capacity: 500 * gib, Room: 100 * gib, Growth: bytes, GrowthTime: in}
	}
	for _, test := range []struct {
		space        replication.Space
		left, notice string
	}{
		{growing(0, 0), "", ""},
		{growing(0, time.Hour), "not growing", ""},
		{growing(2*gib, 48*time.Hour), "100", ""},
		{growing(10*gib, 12*time.Hour), "5.0", "full in 5.0 days"},
		{growing(gib, 72*time.Second), "0.1", ""}, // a burst
	} {
		n := control.NodeStatus{Up: true, Space: test.space, DaysLeft: test.space.DaysLeft()}
		notices := strings.Join(spaceNotices(control.Status{Nodes: []control.NodeStatus{n}}), "")
		if free, left := spaceCells(n); free != "100.0 GiB" || left != test.left || !strings.Contains(notices, test.notice) || (notices == "") != (test.notice == "") {
			t.Errorf("%+v gives %q, %q and %q", test.space, free, left, notices)
		}
	}
	if free, left := spaceCells(control.NodeStatus{Up: true}); free+left != "" {
		t.Errorf("a node that cannot tell has %q and %q", free, left)
	}
}
