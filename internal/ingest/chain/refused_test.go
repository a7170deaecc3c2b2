package chain

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestARefusedStepShowsAsWaiting(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	ad := p.add("a", "m", 1)
	w.Intercept = func(step control.Step, apply func() control.Receipt) (control.Receipt, error) {
		if len(step.Runs) > 0 {
			return control.Receipt{}, fmt.Errorf("%w: the step is too large", control.ErrRefused)
		}
		return apply(), nil
	}
	_ = p.try()
	w.wantState(wire.Waiting, ad)
	wantText(t, w.status(ad).Reason, "too large")
	w.Intercept = nil
	p.sync()
	w.wantFound(1, "a=m@")
}
