package process

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

const (
	// MetricsCost is about the time of a core that gathering a process's metrics takes.
	MetricsCost = 2 * time.Millisecond
	// maxScrapeRest keeps a process that was paused during a scrape from delaying the next for long.
	maxScrapeRest = 100 * time.Millisecond
)

// MetricsHandler serves scrapes one at a time, and rests after each for nine times as long.
// Gathering reads /proc on several goroutines that the queue cannot order, so a flood of scrapes would take the core from lookups.
func MetricsHandler(g prometheus.Gatherer) http.Handler {
	var turn sync.Mutex
	return promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		turn.Lock()
		began := time.Now()
		defer func() { time.AfterFunc(min(9*time.Since(began), maxScrapeRest), turn.Unlock) }()
		return g.Gather()
	}), promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}
