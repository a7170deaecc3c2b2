package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
)

// Seconds are the buckets of the histograms of lookups' times.
var Seconds = []float64{.00025, .001, .0025, .005, .01, .02, .04, .1, .25, 1, 3}

type metrics struct {
	waits    [Resources]prometheus.Histogram
	reads    prometheus.Histogram
	refusals [Resources][Expired + 1]prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, s *Scheduler) (m metrics) {
	factory := promauto.With(registry)
	waits := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "hushdex_queue_wait_seconds", Help: "Time from a request's arrival until its work got a slot of a resource.", Buckets: Seconds,
	}, []string{"resource"})
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_queue_refusals_total", Help: "Jobs refused, by the resource that they waited for, and why. One job may hold many lookups.",
	}, []string{"resource", "cause"})
	m.reads = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "hushdex_lookup_disk_seconds", Help: "Time that a lookup's reads took, once it had a slot of the disk.", Buckets: Seconds,
	})
	for r := range Resources {
		m.waits[r] = waits.WithLabelValues(r.String()).(prometheus.Histogram)
		for _, cause := range []Verdict{Shed, Expired} {
			m.refusals[r][cause] = refusals.WithLabelValues(r.String(), cause.String())
		}
		for i, gauge := range [...]prometheus.GaugeOpts{
			{Name: "hushdex_queue_waiting", Help: "Jobs that wait for a resource."},
			{Name: "hushdex_queue_slots_busy", Help: "A resource's slots that are in use."},
			{Name: "hushdex_queue_slots", Help: "A resource's slots. The disk has fewer while its reads are slow."},
		} {
			gauge.ConstLabels = prometheus.Labels{"resource": r.String()}
			factory.NewGaugeFunc(gauge, func() float64 {
				waiting, busy, slots := s.use(r)
				return float64([...]int{waiting, busy, slots}[i])
			})
		}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hushdex_queue_room", Help: "Requests that each stream may have unanswered: 4, or fewer while the CPU is short.",
	}, func() float64 { return float64(s.Room()) })
	return m
}

// A Tally counts some things, and those of them that were late.
type Tally struct{ All, Late int }

// Plus returns the sum.
func (t Tally) Plus(u Tally) Tally { return Tally{t.All + u.All, t.Late + u.Late} }

// Minus returns what has been counted since u.
func (t Tally) Minus(u Tally) Tally { return Tally{t.All - u.All, t.Late - u.Late} }

// Lateness counts the jobs that have waited for a core or the disk, and the lookups that have read from it.
type Lateness struct{ CPU, DiskQueue, DiskReads Tally }

// Lateness returns the counts since the start.
func (s *Scheduler) Lateness() Lateness {
	m := &s.metrics
	return Lateness{tally(m.waits[CPU]), tally(m.waits[Disk]), tally(m.reads)}
}

// tally counts what took longer than Timely, which is one of Seconds.
func tally(h prometheus.Histogram) (t Tally) {
	var m dto.Metric
	_ = h.Write(&m) // a histogram's never fails
	t.All = int(m.GetHistogram().GetSampleCount())
	for _, b := range m.GetHistogram().GetBucket() {
		if b.GetUpperBound() <= Timely.Seconds() {
			t.Late = t.All - int(b.GetCumulativeCount())
		}
	}
	return t
}
