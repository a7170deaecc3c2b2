package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var bounds = [...]float64{.00025, .001, .0025, .005, .01, .02, .04, .1, .25, 1, 3}

// A histogram counts times under the scheduler's lock. One of Prometheus's would add three atomic
// writes for each job and each read to the time for which that lock is held.
type histogram struct {
	// counts has one more than bounds, for what is above them all.
	counts  [len(bounds) + 1]uint64
	seconds float64
}

func (h *histogram) observe(d time.Duration) {
	seconds, i := float64(max(d, 0))/float64(time.Second), 0
	for i < len(bounds) && seconds > bounds[i] {
		i++
	}
	h.counts[i]++
	h.seconds += seconds
}

// cumulative returns how many times were at most each bound, and how many there were.
func (h *histogram) cumulative() (buckets map[float64]uint64, all uint64) {
	buckets = map[float64]uint64{}
	for i, bound := range bounds {
		all += h.counts[i]
		buckets[bound] = all
	}
	return buckets, all + h.counts[len(bounds)]
}

// tally counts what took longer than Timely, which is one of the bounds.
func (h *histogram) tally() Tally {
	buckets, all := h.cumulative()
	return Tally{int(all), int(all - buckets[Timely.Seconds()])}
}

func (h *histogram) metric(desc *prometheus.Desc, labels ...string) prometheus.Metric {
	buckets, all := h.cumulative()
	return prometheus.MustNewConstHistogram(desc, all, h.seconds, buckets, labels...)
}

var (
	waitsDesc = prometheus.NewDesc("hushdex_queue_wait_seconds",
		"Time from a request's arrival until its work got a slot of a resource.", []string{"resource"}, nil)
	readsDesc = prometheus.NewDesc("hushdex_lookup_disk_seconds", "Time that a lookup's reads took, once it had a slot of the disk.", nil, nil)
)

// histograms is the prometheus.Collector of a scheduler's.
type histograms struct{ *Scheduler }

func (histograms) Describe(to chan<- *prometheus.Desc) {
	to <- waitsDesc
	to <- readsDesc
}

func (s histograms) Collect(to chan<- prometheus.Metric) {
	s.mu.Lock()
	waits, reads := s.metrics.waits, s.metrics.reads
	s.mu.Unlock()
	for r := range Resources {
		to <- waits[r].metric(waitsDesc, r.String())
	}
	to <- reads.metric(readsDesc)
}
