package worker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func TestASampleOfTheProvidersIsTheWholeOfAShortListAndCostsLittleOfALongOne(t *testing.T) {
	for providers, wantLists := range map[int]int{3: 10, 5000: 1} {
		synctest.Test(t, func(t *testing.T) {
			lists := 0
			sample := newProviderSample(func(context.Context) ([]wire.ProviderStatus, error) {
				lists++
				return make([]wire.ProviderStatus, providers), nil
			})
			for range 10 {
				response := httptest.NewRecorder()
				sampleOr(sample.get, nil).ServeHTTP(response, httptest.NewRequest(http.MethodGet, samplePath, nil))
				if size := response.Body.Len(); response.Code != 200 || size > 2*sampleBytes || size < min(50*providers, sampleBytes) {
					t.Fatalf("%d providers give %d, with %d bytes", providers, response.Code, size)
				}
				time.Sleep(runningTriedEvery / 2)
			}
			if lists != wantLists {
				t.Errorf("%d providers were listed %d times", providers, lists)
			}
		})
	}
}
