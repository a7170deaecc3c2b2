package front

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/x25519"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestRequestsInTheQueueShareTheirKeyExchanges(t *testing.T) {
	keys, err := ohttp.NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{})
	if err != nil || x25519.Lanes() == 1 {
		t.Skip("this processor does one exchange at a time", err)
	}
	var batches keyBatches
	arrive := func() *encapsulatedLookup {
		encapsulated, _, _ := keys.Offered.Encapsulate(ohttp.Request{})
		l := &encapsulatedLookup{keys: keys, request: encapsulated}
		batches.add(l)
		return l
	}
	expect := func(l *encapsulatedLookup, want batchState) {
		t.Helper()
		if got := batches.turn(l); got != want {
			t.Fatalf("the batch was in state %d, and not %d", got, want)
		}
	}
	early, parked, first := arrive(), arrive(), arrive()
	batches.add(&encapsulatedLookup{}) // while the process was not ready
	expect(first, batchWaiting)
	expect(parked, batchUnderWay)
	late := arrive()
	if got := batches.exchange(first.batch); !slices.Equal(got, []*encapsulatedLookup{parked}) {
		t.Fatalf("%d requests were handed over", len(got))
	}
	expect(early, batchDone)
	for i, l := range []*encapsulatedLookup{early, parked, first} {
		if _, _, err := l.received.Open(); err != nil {
			t.Errorf("request %d: %v", i, err)
		}
	}
	for i := 1; i <= x25519.Lanes(); i++ {
		if shares := arrive().batch == late.batch; shares != (i < x25519.Lanes()) {
			t.Fatalf("request %d of the next batch shares it: %t", i, shares)
		}
	}
	expect(late, batchWaiting)
}
