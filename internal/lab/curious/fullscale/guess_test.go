package fullscale

import (
	"testing"
	"time"
)

var anyBlock = Model{FileBlocks: 32, Candidates: 16}

// A low figure means something only if the same operator scores highly where it should.
func TestTheOperatorNamesALoneReaderAndNotOneInACrowd(t *testing.T) {
	if alone := Who(anyBlock, 1, time.Second/rate, 300); alone[0] < 30 || alone[1] < 90 {
		t.Errorf("a reader that is alone: %.1f", alone)
	}
	if crowd := Who(anyBlock, 1, time.Millisecond, 50); crowd[0] > 15 {
		t.Errorf("a reader among 250: %.1f", crowd)
	}
	if what := What(anyBlock, 1).All; what[0] < 35 || what[0] > 50 || what[1] < 90 {
		t.Errorf("what is fetched: %.1f", what)
	}
}

// With k other roots in its bucket, an unpopular root is named once in k+1 times. Each of the other candidates
// is a root with a chance of 1/32, so that comes to (1 - (31/32)^n) * 32/n for n candidates: 80% for 16, and 12% for 256.
func TestAnOperatorThatKnowsTheRootsNamesAsManyAsArithmeticSays(t *testing.T) {
	for candidates, want := range map[uint64]float64{16: 80, 256: 12} {
		m := Usual
		m.Candidates = candidates
		if got := What(m, 1); got.Unpopular[0] < want-3 || got.Unpopular[0] > want+3 || got.All[0] < got.Unpopular[0] {
			t.Errorf("%+v, want %.0f of unpopular single lookups", got, want)
		}
	}
}
