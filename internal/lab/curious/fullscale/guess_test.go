package fullscale

import (
	"testing"
	"time"
)

// A low figure means something only if the same operator scores highly where it should.
func TestTheOperatorNamesALoneReaderAndNotOneInACrowd(t *testing.T) {
	if alone := Who(1, time.Second/rate, 300); alone[0] < 30 || alone[1] < 90 {
		t.Errorf("a reader that is alone: %.1f", alone)
	}
	if crowd := Who(1, time.Millisecond, 50); crowd[0] > 15 {
		t.Errorf("a reader among 250: %.1f", crowd)
	}
	if what := What(1); what[0] < 35 || what[0] > 50 || what[1] < 90 {
		t.Errorf("what is fetched: %.1f", what)
	}
}
