package loop

import (
	"math/rand/v2"
	"testing"
	"time"
)

// ratedLinks carry so many bytes a second from each peer. One with no rate is dead.
type ratedLinks struct {
	Env
	rates map[Addr]float64
	now   time.Duration
	rand  *rand.Rand
}

func (l *ratedLinks) Now() time.Duration { return l.now }
func (l *ratedLinks) Rand() *rand.Rand   { return l.rand }
func (l *ratedLinks) HangUp(Addr, Lane)  {}

func (l *ratedLinks) Progress(with Addr, _ Lane) Progress {
	return Progress{Moving: l.rates[with] > 0, Received: uint64(l.rates[with] * l.now.Seconds())}
}

func TestATransferSettlesOnTheBestWayThatItHasTried(t *testing.T) {
	for name, c := range map[string]struct {
		a, b, c, want float64
		turns         int
	}{
		"fast enough":         {1e6, 1e9, 1e9, 1e6, 0},
		"the others are fast": {1e5, 1e9, 1e9, 1e9, 1},
		"all are as slow":     {1e5, 1e5, 1e5, 1e5, 1},
		"the first is best":   {1e5, 1e3, 1e3, 1e5, 2},
		"the others are dead": {1e5, 0, 0, 1e5, 2},
	} {
		links := &ratedLinks{rates: map[Addr]float64{"a": c.a, "b": c.b, "c": c.c}, rand: rand.New(rand.NewPCG(1, 1))}
		var ways Ways
		with, turns := Addr("a"), 0
		for ; links.now < time.Hour; links.now += 100 * time.Millisecond {
			if better := ways.Leave(links, with, Bulk, []Addr{"a", "b", "c"}); better != "" {
				if turns++; links.rates[better] > 0 {
					with = better
				}
			}
		}
		if links.rates[with] != c.want || turns != c.turns {
			t.Errorf("%s: it has %v bytes a second after %d turns", name, links.rates[with], turns)
		}
	}
}
