package archiving

import (
	"testing"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

func TestALeaderThatCannotBeginTheLogHandsOverOnce(t *testing.T) {
	r := newRig(t, 1)
	r.store.prefix.Store(new(""))
	successor := func() loop.Addr {
		r.AppendStep()
		r.until("changes have waited", func() bool { return r.member.Attached() && r.Lag() > 3*handOverAfter })
		r.NoteMember("m3", Unproven)
		return r.BetterLeader()
	}
	if first, again := successor(), successor(); first != "m3" || again != "m3" {
		t.Fatalf("it hands over to %q, and if that fails to %q", first, again)
	}
	r.lead("m2", "m3")
	if next := successor(); next != "" {
		t.Fatalf("after all have failed, it hands over to %q", next)
	}
}
