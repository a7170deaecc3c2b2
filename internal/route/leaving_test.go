package route

import (
	"testing"
	"time"
)

// withGiven returns a rig of three groups, whose last is also the reader's given URLs.
func withGiven(t *testing.T) *rig {
	r := newRig(t, 3)
	table := *r.Table()
	table.Forwarders = table.Groups[2]
	r.SetTable(&table)
	return r
}

func TestTheLastTryIsKeptForAGivenURL(t *testing.T) {
	r := withGiven(t)
	groups := r.Table().Groups
	groups[1] = []*Target[int]{groups[0][1], groups[0][2], groups[1][0]} // as in a layout of fronts
	for _, p := range r.peers[:4] {
		p.failure = ErrUnavailable
	}
	for i := range 10 {
		if l := r.find(1); l.outcome != nil {
			t.Errorf("lookup %d: %v", i, l.outcome)
		}
		r.wait(shunFor + 100*time.Millisecond)
	}
}

func TestARefusalByTargetsThatAreBehindIsNotTheLastWord(t *testing.T) {
	r := withGiven(t)
	for _, p := range r.peers[:3] {
		p.refusal, p.word.Behind = ErrRefused, true
	}
	for i := range 10 {
		if l := r.find(1); l.outcome != nil {
			t.Errorf("lookup %d: %v", i, l.outcome)
		}
		r.wait(300 * time.Millisecond)
	}
}
