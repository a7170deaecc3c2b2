package admission

import (
	"testing"
	"time"
)

// Each app of a front that has stopped needs a handshake for its next lookup. These are the upgrade benchmark's, for one core.
func TestKnownIssueABusyServerTakesAStoppedFrontsAppsTooSlowly(t *testing.T) {
	const (
		apps, handshake = 5000, 300 * time.Microsecond
		// They come within one period, and wait for the other.
		spread, patience = 7 * time.Second, 5 * time.Second
	)
	s, now := &State{Cores: 1}, opening
	needed := (apps * handshake).Seconds() / (spread + patience).Seconds()
	if spareShare(s, &now, ms, 1) < needed {
		t.Fatal("a server whose lookups do not wait is too slow as well")
	}
	got := spareShare(s, &now, 10*ms, 2)
	if got >= needed {
		t.Fatal("the bug is gone: make this an ordinary test, and take it out of the README's known issues")
	}
	t.Logf("expected failure: the handshakes need %.3f of the core, and get %.3f", needed, got)
}
