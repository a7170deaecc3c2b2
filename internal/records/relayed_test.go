package records

import "testing"

func TestARelayedCopyIsGivenUpOnlyWhenItIsOutgrown(t *testing.T) {
	c := NewRelayedCopy(800)
	var old *Version
	for _, step := range []struct {
		size           int
		complete, used bool
	}{{500, true, false}, {500, true, true}, {0, false, true}, {700, true, true}, {701, true, false}} {
		next := &Version{size: step.size, complete: step.complete}
		if c.decide(old, next); c.HoldsAll() != step.used {
			t.Errorf("after %+v, it is used: %t", step, c.HoldsAll())
		}
		old = next
	}
	c.Follow(t.Context(), nil, nil) // which returns without a fetch
}
