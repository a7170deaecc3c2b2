package front

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

func TestOpenedLookupsWaitForTheOthersButNotLong(t *testing.T) {
	for name, c := range map[string]struct {
		requests int
		takes    time.Duration
		want     int
	}{
		"until the last": {100, time.Microsecond, 100},
		"until enough":   {1000, time.Microsecond, route.MaxBatch},
		"until too late": {100, holdFor / 4, 5},
		"not a lone one": {1, time.Microsecond, 1},
	} {
		var b encapsulatedBatch
		for range c.requests {
			b.expect()
		}
		var first []*exchange
		started, now := 0, time.Now()
		for range c.requests {
			now = now.Add(c.takes)
			due := b.join(new(exchange), now)
			if started += len(due); first == nil {
				first = due
			}
		}
		if len(first) != c.want || started != c.requests {
			t.Errorf("%s: %d started together, and %d in all", name, len(first), started)
		}
	}
}

func TestARefusedRequestReleasesThoseThatWaitForIt(t *testing.T) {
	var b encapsulatedBatch
	b.expect()
	b.expect()
	if early, late := b.join(new(exchange), time.Now()), b.join(nil, time.Now()); len(early) != 0 || len(late) != 1 {
		t.Fatal(early, late)
	}
}

func TestAFrontAsksAsOfItsRelayedGatewaysWhileTheyAsk(t *testing.T) {
	var b baseline
	tick := index.Position(0)
	advance := func() {
		tick++
		b.advance(lookup.Held{Mark: lookup.Mark{Cluster: 1, Position: tick}}, false)
	}
	for range 2 * longestTicks {
		advance()
	}
	theirs := b.longest.Load().Mark.Position
	for range spareTicks {
		b.noteRelayed()
		if advance(); b.old.Load().Mark.Position > theirs {
			t.Fatalf("the front asks as of %d, for a gateway that is at %d", b.old.Load().Mark.Position, theirs)
		}
	}
	if advance(); tick-b.old.Load().Mark.Position != baselineTicks || tick-b.longest.Load().Mark.Position != longestTicks {
		t.Fatalf("at %d, the baselines are %v and %v", tick, b.old.Load(), b.longest.Load())
	}
}
