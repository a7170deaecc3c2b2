package curious

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/synth"
)

// figures plays the adversaries on traffic that is made up, with the given leaks.
func figures(fingerprint func(session int) string, size func(bucket) int) []Figures {
	const bits = 12
	progress := synth.NewProgress(synth.New(synth.Config{Seed: 1, Hashes: 16 << bits, Contexts: 4000}))
	t := newTable(progress, bits)
	sizes := make([]responseSizes, 1<<bits)
	for b := range sizes {
		sizes[b].padded = size(bucket(b))
	}
	sessions := t.drawSessions(progress, 1000)
	for i, s := range slices.Concat(sessions...) {
		for _, h := range s.hashes {
			s.exchanges = append(s.exchanges, exchange{sizes[t.buckets[h]], t.buckets[h], fingerprint(i)})
		}
	}
	return t.play(sessions, sizes).ByLength
}

// A low figure means something only if the same adversary scores highly where there is a leak.
func TestTheAdversariesFindLeaksAndNothingElse(t *testing.T) {
	tight := figures(func(int) string { return "" }, func(bucket) int { return 1 })
	if f := tight[0]; f.Operator != f.Blind || f.Relay != f.Blind || f.Blind > 8 || f.Linked < 30 || tight[2].Linked < 80 {
		t.Errorf("with no leak: %+v", tight)
	}
	leaky := figures(func(session int) string { return fmt.Sprint(session) }, func(b bucket) int { return int(b) })
	if f := leaky[0]; f.Operator != f.Linked || f.Relay != f.Linked || leaky[2].Relay != leaky[2].Linked {
		t.Errorf("with tagged readers and sizes that name the bucket: %+v", leaky)
	}
}
