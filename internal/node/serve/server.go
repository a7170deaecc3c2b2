// Package serve answers lookups from a node's own replica, and has them wait for the disk
// or the catalog without holding a thread. It never forwards one, and never sees plaintext.
package serve

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A Replica is the part of a replica.Replica that lookups use. Tests put in one that fails on demand.
type Replica interface {
	Begin() (Reading, error)
	ReadIndex(done func(Reading, error))
}

// A Reading is a replica.Reading.
type Reading interface {
	// Append is s.Append on this reading.
	Append(dst []byte, s *scan.Scanner, q lookup.Query, held *lookup.Held, budget int) ([]byte, error)
	Prefetch([]index.Range)
	Alias(alias []byte, fetch *store.Fetch) (c index.Context, found bool, err error)
	Sparse() bool
	Bound() index.Position
	Answered(lookups int, took time.Duration, shedding bool)
	Source
}

// Readings come from a replica.Replica or a replica.Mirror.
type Readings interface {
	Begin() (*replica.Reading, error)
	ReadIndex(done func(*replica.Reading, error))
}

// ReplicaOf returns r as a Replica.
func ReplicaOf(r Readings) Replica { return realReplica{r} }

type realReplica struct{ Readings }

func (r realReplica) Begin() (Reading, error) {
	v, err := r.Readings.Begin()
	return realReading{v}, err
}

func (r realReplica) ReadIndex(done func(Reading, error)) {
	r.Readings.ReadIndex(func(v *replica.Reading, err error) { done(realReading{v}, err) })
}

type realReading struct{ *replica.Reading }

func (v realReading) Append(dst []byte, s *scan.Scanner, q lookup.Query, held *lookup.Held, budget int) ([]byte, error) {
	return s.Append(dst, v.Reading, q, held, budget)
}

// A Server is the lookup side of one replica.
type Server struct {
	replica Replica
	queue   *admission.Scheduler
	// pins counts the views that lookups hold.
	pins        atomic.Int64
	longBuckets longBuckets

	read, asked, large prometheus.Counter
	askingSeconds      prometheus.Histogram
}

// New returns a Server.
func New(r Replica, queue *admission.Scheduler, metrics prometheus.Registerer) *Server {
	factory := promauto.With(metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Server{
		replica: r, queue: queue, longBuckets: longBuckets{of: map[index.Range]*longBucket{}},
		read:  counter("hushdex_lookups_read_total", "Lookups answered from this node's replica, for readers and peers."),
		asked: counter("hushdex_lookups_asked_total", "Lookups that had to ask the catalog. Divide by hushdex_lookups_read_total for their share."),
		large: counter("hushdex_lookups_crowded_total", "Lookups that read thousands of entries, and so had a slot for large work."),
		askingSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hushdex_lookup_asking_seconds", Buckets: admission.Seconds,
			Help: "Time that lookups in doubt waited for the catalog to give the visible position, and for the store to reach it.",
		}),
	}
}

// Close waits until no lookup holds a view of the replica. Nothing may bring it more, and its queue must be closed.
func (s *Server) Close() {
	for s.pins.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}
