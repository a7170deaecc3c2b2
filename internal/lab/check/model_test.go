package check

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/synth"
)

func TestEveryHashIsFoundInItsStretch(t *testing.T) {
	for _, c := range []synth.Config{{}, {Hashes: 5, Stream: 50}, {Hashes: 4096, Contexts: 2000, Stream: 9000}, {Hashes: 1<<30 + 1, Contexts: 9000, Replay: 10}} {
		m := newModel(synth.New(c))
		for _, start := range append(slices.Clone(m.starts), synth.Hash(c.Hashes), synth.Absent) {
			for _, h := range []synth.Hash{start - 1, start, start + 1} {
				if i := m.stretch(h); m.starts[i] > h || i+1 < len(m.starts) && m.starts[i+1] <= h {
					t.Fatalf("%+v: hash %d is not in stretch %d, from %d", c, h, i, m.starts[i])
				}
			}
		}
	}
}
