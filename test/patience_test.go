package test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A busy machine or a fault may cause refusals, so tests wait them out. But an index that refuses as a habit must not pass.

func isRefusal(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded)
}

// A patience counts one test's lookups, and those that were refused at first. A stall, however long, adds one for each reader.
type patience struct{ lookups, refused atomic.Int64 }

var patiences sync.Map // by *testing.T

// patiently repeats a lookup for as long as it returns a refusal. It fails the test once over a tenth of its lookups, and a few more, have needed that.
func patiently(t *testing.T, lookUp func() (refusal error)) {
	t.Helper()
	stored, _ := patiences.LoadOrStore(t, new(patience))
	p := stored.(*patience)
	lookups, refusal := p.lookups.Add(1), lookUp()
	if refusal == nil {
		return
	}
	if refused := p.refused.Add(1); refused > 8+lookups/10 {
		t.Fatalf("%d of %d lookups were refused at first, the last with: %v", refused, lookups, refusal)
	}
	localtest.Eventually(t, lookUp)
}

// keepFinding makes lookups in the background until stop is called. Each must find something or be refused, and most must find.
func keepFinding(t *testing.T, find func(i int) ([]client.Record, error)) (stop func()) {
	var stopped atomic.Bool
	var looking sync.WaitGroup
	looking.Go(func() {
		found, refused := 0, 0
		for i := 0; i == 0 || !stopped.Load(); i++ {
			switch records, err := find(i); {
			case isRefusal(err):
				refused++
			case err != nil || len(records) == 0:
				t.Errorf("lookup %d in the background: %v, %v", i, records, err)
				return
			default:
				found++
			}
		}
		if found <= refused {
			t.Errorf("in the background, %d lookups were answered and %d refused", found, refused)
		}
	})
	stop = func() {
		stopped.Store(true)
		looking.Wait()
	}
	t.Cleanup(stop)
	return stop
}
