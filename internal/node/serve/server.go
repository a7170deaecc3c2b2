// Package serve answers lookups from a node's own replica, for the node's front
// and for other processes. It never forwards one, and never sees plaintext.
package serve

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A Replica is the part of a replica.Replica that lookups use. Tests put in one that fails on demand.
type Replica interface {
	Begin() (Reading, error)
	ReadIndex(done func(Reading, error))
	KeyEstimate() uint64
}

// A Reading is a replica.Reading.
type Reading interface {
	// Append is s.Append on this reading.
	Append(dst []byte, s *scan.Scanner, q lookup.Query, held *lookup.Held, budget int) ([]byte, error)
	Prefetch([]index.Range)
	Alias(alias []byte, fetch *store.Fetch) (c index.Context, found bool, err error)
	Sparse() bool
	Cold() bool
	Answered(lookups int, took time.Duration, shedding bool)
	Release()
}

// ReplicaOf returns r as a Replica.
func ReplicaOf(r *replica.Replica) Replica { return realReplica{r} }

type realReplica struct{ *replica.Replica }

func (r realReplica) Begin() (Reading, error) {
	v, err := r.Replica.Begin()
	return realReading{v}, err
}

func (r realReplica) ReadIndex(done func(Reading, error)) {
	r.Replica.ReadIndex(func(v *replica.Reading, err error) { done(realReading{v}, err) })
}

type realReading struct{ *replica.Reading }

func (v realReading) Append(dst []byte, s *scan.Scanner, q lookup.Query, held *lookup.Held, budget int) ([]byte, error) {
	return s.Append(dst, v.Reading, q, held, budget)
}

// Config is what a Server needs of its node.
type Config struct {
	Replica Replica
	Network loop.Network
	Metrics prometheus.Registerer
	Log     *slog.Logger
}

// A Server is the lookup side of one replica.
type Server struct {
	// Gate is for all the lookups that this process works on.
	Gate admission.Gate

	replica Replica
	network loop.Network
	log     *slog.Logger
	large   largeQueue
	workers workers
	// warm is set if the last reading had no need of the disk.
	warm atomic.Bool

	read, asked, queued prometheus.Counter
	askingSeconds       prometheus.Histogram
}

// Seconds are the buckets of the histograms of lookups' times.
var Seconds = []float64{.00025, .001, .0025, .005, .01, .02, .04, .1, .25, 1, 3}

// New returns a Server. It must be given the node's requests of loop.ForwardProtocol.
func New(c Config) *Server {
	factory := promauto.With(c.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Server{
		replica: c.Replica, network: c.Network, log: c.Log, workers: workers{handoff: make(chan func())},
		read:   counter("hushdex_lookups_read_total", "Lookups answered from this node's replica, for readers and peers."),
		asked:  counter("hushdex_lookups_asked_total", "Lookups that had to ask the catalog. Divide by hushdex_lookups_read_total for their share."),
		queued: counter("hushdex_lookups_crowded_total", "Lookups put in the queue for those that read thousands of entries."),
		askingSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hushdex_lookup_asking_seconds", Buckets: Seconds,
			Help: "Time that lookups in doubt waited for the catalog's word, and for the store to reach it.",
		}),
	}
}

// Close waits for the work that requests left behind. Afterwards the server holds no reading of the replica.
func (s *Server) Close() { s.workers.close() }
