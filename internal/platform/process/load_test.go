package process

import "testing"

func TestCoresStayFullUntilMoreIsIdleThanBatchingSaves(t *testing.T) {
	var l Load
	for i, step := range []struct {
		idle float64
		full bool
	}{{0.9, false}, {0.15, false}, {0.05, true}, {0.15, true}, {0.2, true}, {0.3, false}, {0.15, false}} {
		if l.note(step.idle); l.Full() != step.full {
			t.Errorf("in step %d, with %.2f idle, full is %t", i, step.idle, !step.full)
		}
	}
}
