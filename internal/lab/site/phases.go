package site

import (
	"context"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// phases has the servers' own histograms of how long work waited or took, by names such as "node queue_wait cpu".
type phases map[string]*histogram

type histogram struct {
	Count, Seconds float64
	// Within counts what took at most so many microseconds.
	Within map[int]float64
}

// add adds other's counts so many times.
func (p phases) add(other phases, times float64) {
	for name, h := range other {
		if p[name] == nil {
			p[name] = &histogram{Within: map[int]float64{}}
		}
		p[name].Count += times * h.Count
		p[name].Seconds += times * h.Seconds
		for bound, n := range h.Within {
			p[name].Within[bound] += times * n
		}
	}
}

func (p phases) report() map[string]any {
	report := map[string]any{}
	for name, h := range p {
		if h.Count > 0 {
			report[name] = map[string]any{
				"count": h.Count, "mean_ms": short(1000 * h.Seconds / h.Count), "p50_under_ms": h.bound(0.5), "p99_under_ms": h.bound(0.99),
			}
		}
	}
	return report
}

// bound returns the upper end of the bucket that holds a quantile, in milliseconds, or nil past the last.
func (h *histogram) bound(quantile float64) any {
	for _, bound := range slices.Sorted(maps.Keys(h.Within)) {
		if h.Within[bound] >= quantile*h.Count {
			return float64(bound) / 1000
		}
	}
	return nil
}

// phasesOf reads the histograms of this host's process of a role. It returns nil for one that has none, or does not answer in time.
func (s *Site) phasesOf(ctx context.Context, r role) phases {
	if r != catalog && r != node && r != front {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.urls(r)[slices.Index(s.hosts(r), s.Host)]+"/metrics", nil)
	if err != nil {
		return nil
	}
	// Metrics are served only to loopback, but the certificate has the host's name.
	_, loopback := s.addresses()
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(loopback, request.URL.Port()))
	}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	found := phases{}
	for family, metrics := range families {
		for _, m := range metrics.GetMetric() {
			if m.GetHistogram() == nil || !strings.HasSuffix(family, "_seconds") {
				continue
			}
			name := string(r) + " " + strings.TrimSuffix(strings.TrimPrefix(family, "hushdex_"), "_seconds")
			for _, label := range m.GetLabel() {
				name += " " + label.GetValue()
			}
			h := &histogram{float64(m.GetHistogram().GetSampleCount()), m.GetHistogram().GetSampleSum(), map[int]float64{}}
			for _, bucket := range m.GetHistogram().GetBucket() {
				if bound := bucket.GetUpperBound(); !math.IsInf(bound, 1) {
					h.Within[int(math.Round(bound*1e6))] = float64(bucket.GetCumulativeCount())
				}
			}
			found[name] = h
		}
	}
	return found
}
