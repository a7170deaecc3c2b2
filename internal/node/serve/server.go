// Package serve answers lookups on a node: from its replica when the reading
// rule allows, and otherwise from the node's peers. It never sees plaintext.
package serve

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// Config is what a Server needs of its node.
type Config struct {
	// Name is the node's name in the shard map.
	Name    string
	Replica *replica.Replica
	Network loop.Network
	Metrics prometheus.Registerer
	Log     *slog.Logger
}

// A source is the part of a replica that lookups use. Tests put in one that fails on demand.
type source interface {
	begin() (reading, error)
	settle(done func(reading, error))
	Map() *index.Map
}

// A reading is a replica.Reading.
type reading interface {
	Find(r index.Range, maxKeys int, buf *store.Buffer) (more bool, err error)
	Prefetch([]index.Range)
	Provider(index.ProviderNumber) []byte
	Alias(alias []byte) (c index.Context, found bool, err error)
	Sparse() bool
	Answered(lookups int, took time.Duration)
	Release()
}

type replicaSource struct{ *replica.Replica }

func (r replicaSource) begin() (reading, error) { return r.Begin() }

func (r replicaSource) settle(done func(reading, error)) {
	r.ReadIndex(func(v *replica.Reading, err error) { done(v, err) })
}

// A Server is the lookup side of one node.
type Server struct {
	name      string
	source    source
	log       *slog.Logger
	metrics   *metrics
	forwarder *forwarder
	gate      gate
	lastMap   atomic.Pointer[index.Map]
	crowd     crowd
	census    census

	// open counts the lookups under way, and held the bytes of large answers that are not yet sent.
	open, held atomic.Int64

	mu     sync.Mutex
	closed bool
	tasks  sync.WaitGroup
}

// New returns a Server. It handles a find URL, and must be given the node's loop.ForwardProtocol messages.
func New(c Config) *Server { return newServer(c, replicaSource{c.Replica}) }

func newServer(c Config, source source) *Server {
	s := &Server{name: c.Name, source: source, log: c.Log}
	s.metrics = newMetrics(c.Metrics, s)
	s.forwarder = newForwarder(s, c.Network)
	return s
}

// Close waits for the work that requests left behind. After it, and after the
// last HTTP request, the server holds no reading of the replica.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.tasks.Wait()
}

// spawn runs f on a goroutine of its own, or returns false if the server is closed.
func (s *Server) spawn(f func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.tasks.Go(f)
	}
	return !s.closed
}

// shardMap returns the last map seen, or nil. A replica that starts again with an empty
// store forgets its map, while answers read before that still need their format.
func (s *Server) shardMap() *index.Map {
	if m := s.source.Map(); m != nil && m != s.lastMap.Load() {
		s.lastMap.Store(m)
	}
	return s.lastMap.Load()
}

func (s *Server) header() lookup.Header {
	m := s.shardMap()
	if m == nil {
		return lookup.Header{}
	}
	return lookup.Header{Format: m.Format, MapVersion: m.Version, Keys: s.census.keys.Load()}
}
