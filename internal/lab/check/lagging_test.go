package check

import (
	"testing"
	"time"
)

func TestACopyMayLagForAWhileAndNeverGoBack(t *testing.T) {
	for _, shown := range []bool{false, true} {
		r := newRig(t, standard, Options{})
		ad, start := r.world.Base[0], time.Now()
		h := ad.Entries.At(0)
		early := NewLagging(r.progress, time.Minute)
		r.ingest(ad)
		passes := func(l *Lagging, answer Answer) bool { return l.Check(l.Begin(), h, answer) == nil }

		if passes(NewLagging(r.progress, time.Minute), Answer{}) {
			t.Error("a copy may lack what was acknowledged before it started")
		}
		early.Follow(start)
		if early.Follow(start.Add(59 * time.Second)); !passes(early, Answer{}) {
			t.Error("a copy may not lag")
		}
		if !shown {
			early.Follow(start.Add(time.Minute))
		} else if !passes(early, r.lookup(h)) {
			t.Error("a copy may not be up to date")
		}
		if passes(early, Answer{}) {
			t.Errorf("a copy may lack what is a minute old, or what it has shown (%v)", shown)
		}
	}
}
