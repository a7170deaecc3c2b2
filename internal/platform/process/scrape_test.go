package process

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestScrapesInARowLeaveTheCoreToOthers(t *testing.T) {
	const gathering, scrapes = 2 * time.Millisecond, 4
	h := MetricsHandler(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		time.Sleep(gathering)
		return nil, nil
	}))
	began := time.Now()
	for range scrapes {
		w := httptest.NewRecorder()
		if h.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil)); w.Code != http.StatusOK {
			t.Fatalf("a scrape got %d", w.Code)
		}
	}
	if took, least := time.Since(began), (scrapes-1)*10*gathering; took < least {
		t.Errorf("%d scrapes took %v, and their rests alone take %v", scrapes, took, least)
	}
}
