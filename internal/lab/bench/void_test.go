package bench

import (
	"testing"

	"github.com/hushdex/hushdex/internal/lab/load"
)

func TestWhatMakesARunVoid(t *testing.T) {
	usual := sample{span: samplePeriod, serversStolen: 0.05, generatorStolen: 0.05, generatorBusy: 0.8}
	for name, c := range map[string]struct {
		samples, odd int // the odd ones are in the middle
		change       func(*sample)
		lagging      float64
		want         load.Party
	}{
		"a usual run":                 {samples: 100, lagging: 0.009},
		"no time for a sample":        {},
		"the servers are in trouble":  {100, 100, func(s *sample) { s.busy, s.runQueue, s.disk, s.collection = 1, load.Never, load.Never, load.Never }, 0, ""},
		"late sends":                  {samples: 100, lagging: 0.011, want: load.Generator},
		"full for half a second":      {100, 5, func(s *sample) { s.generatorBusy = 1 }, 0, ""},
		"full for a second":           {100, 10, func(s *sample) { s.generatorBusy = 1 }, 0, load.Generator},
		"full until it gave up":       {3, 3, func(s *sample) { s.generatorBusy = 1 }, 0, load.Generator},
		"steady theft":                {100, 100, func(s *sample) { s.serversStolen = 0.12 }, 0, load.Host},
		"a moment's theft":            {100, 1, func(s *sample) { s.serversStolen = 1 }, 0, ""},
		"theft from the servers":      {100, 3, func(s *sample) { s.serversStolen = 1 }, 0, load.Host},
		"theft that delays the sends": {100, 3, func(s *sample) { s.generatorStolen = 1 }, 0.03, load.Host},
	} {
		samples := make([]sample, c.samples)
		for i := range samples {
			if samples[i] = usual; i >= (c.samples-c.odd)/2 && i < (c.samples+c.odd)/2 {
				c.change(&samples[i])
			}
		}
		if by, why := conditionsOf(samples, c.lagging).void(); by != c.want {
			t.Errorf("%s: void by %q (%s), want %q", name, by, why, c.want)
		}
	}
}
