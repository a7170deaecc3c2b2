package tape

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// A restore would refuse a sound backup.
func TestNoStateOfTheLedgerIsTakenForAMixOfSeveral(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, events []Event, _ []byte) {
		p := NewPlayer()
		for i, e := range events {
			if _, _ = p.call(e); i%16 != 0 && i != len(events)-1 {
				continue
			}
			if err := ledger.CheckOneState(p.table); err != nil {
				t.Fatalf("after event %d: %v", i, err)
			}
		}
	}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { check(t, Generate(seed, nil), nil) })
	}
	eachReleasedTape(t, check)
}
