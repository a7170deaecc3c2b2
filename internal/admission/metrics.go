package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Seconds are the buckets of the histograms of lookups' times.
var Seconds = bounds[:]

type metrics struct {
	// The histograms need the scheduler's lock.
	waits    [Resources]histogram
	reads    histogram
	refusals [Resources][Expired + 1]prometheus.Counter
}

func (m *metrics) register(registry prometheus.Registerer, s *Scheduler) {
	factory := promauto.With(registry)
	if registry != nil {
		registry.MustRegister(histograms{s})
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_queue_refusals_total", Help: "Jobs refused, by the resource that they waited for, and why. One job may hold many lookups.",
	}, []string{"resource", "cause"})
	for r := range Resources {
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
	s.mu.Lock()
	defer s.mu.Unlock()
	m := &s.metrics
	return Lateness{m.waits[CPU].tally(), m.waits[Disk].tally(), m.reads.tally()}
}
