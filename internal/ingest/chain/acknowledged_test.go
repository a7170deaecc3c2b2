package chain

import (
	"math"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

func allAcknowledged() (_, _ index.Position) { return math.MaxUint64, math.MaxUint64 }

func TestADenialShowsInStatusWhileAcknowledgementsWait(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	ad := p.add("a", "m", 1)
	p.sync()
	w.Acknowledged = p.chain().Drained
	w.setStanding(p.id, operator.Denied)
	w.wantState(wire.Hidden, ad)
	w.setStanding(p.id, operator.Allowed)
	w.wantState(wire.Acknowledged, ad)
}
