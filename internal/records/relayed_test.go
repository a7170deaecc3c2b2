package records

import "testing"

func TestARelayedCopyThatIsInUseIsNeverGivenUp(t *testing.T) {
	c := NewRelayedCopy(800)
	var old *Version
	for _, step := range []struct {
		size           int
		complete, used bool
	}{{500, true, false}, {500, true, true}, {0, false, true}, {701, true, true}, {800, false, true}} {
		next := &Version{size: step.size, complete: step.complete}
		if c.decide(old, next); c.HoldsAll() != step.used || c.tooSmall {
			t.Errorf("after %+v, it is used: %t", step, c.HoldsAll())
		}
		old = next
	}
}

func TestARelayedCopyWithoutRoomToGrowIsNotFollowed(t *testing.T) {
	c := NewRelayedCopy(800)
	c.decide(nil, &Version{size: 601, complete: true})
	c.Follow(t.Context(), nil, nil) // which returns without a fetch
}
