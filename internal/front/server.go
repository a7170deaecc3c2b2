// Package front faces readers. It ends their connections, charges each for its work, gets the answers
// from this process's replica or from nodes, and fills in the records that the reader lacks. Every node
// has one, and `hushdex front` runs one without shards. It never sees plaintext.
package front

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A Replica is the part of a replica.Replica that a front uses, besides the lookups of a serve.Server.
type Replica interface {
	Map() *index.Map
	Records() *replica.Records
	KeyEstimate() uint64
	IsFront() bool
	Fronts() []index.Node
}

// Config is what a Server needs of its process.
type Config struct {
	// Name is the process's name, and URL its find URL.
	Name, URL string
	Replica   Replica
	// Local answers from Replica.
	Local   *serve.Server
	Network loop.Network
	// TrustedProxies may say in X-Forwarded-For whose request they pass on.
	TrustedProxies []netip.Prefix
	RelayShares    []RelayShare
	// OHTTPSecret is the same on every node and front.
	OHTTPSecret [32]byte
	Metrics     prometheus.Registerer
	Log         *slog.Logger
}

// A Server answers readers.
type Server struct {
	name, url      string
	replica        Replica
	local          *serve.Server
	network        loop.Network
	trustedProxies []netip.Prefix
	relayShares    []RelayShare
	ohttpSecret    [32]byte
	replays        ohttp.Replays
	log            *slog.Logger
	warnings       rate.Sometimes
	metrics        *metrics

	forwarder   *forwarder
	shares      *admission.Shares
	pacer       admission.Pacer
	connections connections
	// Large lookups take turns, by whether they are greedy.
	greedyTurns, defaultTurns turns
	recordsTurns              turns
	placement                 atomic.Pointer[placement]
	lastKeyring               atomic.Pointer[mapKeyring]
	// placing keeps the routers' tables and the placement from following two maps in opposite orders.
	placing   sync.Mutex
	exchanges sync.Pool
	// open counts the lookups under way.
	open atomic.Int64
	// Lookups in this process's replica may wait for the disk until coldUntil, in Unix nanoseconds.
	coldUntil atomic.Int64

	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// New returns a Server. It must be given the process's loop.ForwardProtocol messages.
func New(c Config) *Server {
	s := &Server{
		name: c.Name, url: c.URL, replica: c.Replica, local: c.Local, network: c.Network, trustedProxies: c.TrustedProxies, log: c.Log,
		relayShares: c.RelayShares, ohttpSecret: c.OHTTPSecret,
		warnings: rate.Sometimes{First: 5, Interval: 10 * time.Second},
		shares:   admission.NewShares(), pacer: admission.Pacer{Yield: yield.ToNetwork},
		greedyTurns: newTurns(greedyAtOnce, greedyAtOnce), defaultTurns: newTurns(largeAtOnce, largeEach), recordsTurns: newTurns(1, 1),
	}
	s.metrics = newMetrics(c.Metrics, s)
	s.connections = connections{limit: connectionLimit(), open: map[*connection]struct{}{}, evicted: s.metrics.evicted.Inc}
	s.forwarder = newForwarder(s)
	var life context.Context
	life, s.stop = context.WithCancel(context.Background())
	s.tasks.Go(func() { s.upkeep(life) })
	return s
}

const (
	upkeepEvery = 100 * time.Millisecond
	// coldFor keeps a store that is nearly all in memory from moving every connection to and fro.
	coldFor = 10 * time.Second
)

// upkeep moves the baseline on, and keeps the key estimate fresh in a process that cannot make its own, so that no reader
// waits for one. It asks one group only: when many nodes are in trouble at once, they must not all connect to each other.
func (s *Server) upkeep(life context.Context) {
	ticker := time.NewTicker(upkeepEvery)
	defer ticker.Stop()
	slot := index.Slot(rand.IntN(index.Slots))
	for {
		select {
		case <-life.Done():
			return
		case <-ticker.C:
		}
		if own := s.replica.Records(); own != nil {
			s.forwarder.baseline.advance(own.Held())
			if own.Cold() {
				s.coldUntil.Store(time.Now().Add(coldFor).UnixNano())
			}
			own.Release()
		}
		if s.replica.IsFront() {
			s.forwarder.followFronts(s.replica.Fronts())
		}
		if s.place() != nil && s.replica.KeyEstimate() == 0 {
			s.forwarder.usual.Probe(slot)
		}
	}
}

// Receive takes a loop.ForwardProtocol message. It does not wait for a disk or a peer.
func (s *Server) Receive(m loop.Message) {
	var err error
	switch {
	case forward.IsReply(m.Payload):
		err = s.forwarder.receive(m.Payload)
	case s.replica.IsFront():
		err = s.takePassed(m)
	default:
		s.local.Receive(m)
	}
	if err != nil {
		s.log.Warn("a message about forwarded lookups is malformed", "error", err)
	}
}

// Close refuses the lookups that wait for nodes. Once the last HTTP request has ended too, nothing holds the replica's records.
func (s *Server) Close() {
	s.stop()
	s.forwarder.close()
	s.tasks.Wait()
}

// A placement is a shard map, with this process's place in it.
type placement struct {
	*index.Map
	// grouped is false for a spare or a front.
	grouped bool
}

// place returns the last map seen, or nil. A replica that starts again with an empty
// store forgets its map, while answers read before that still need their format.
func (s *Server) place() *placement {
	if last := s.placement.Load(); last != nil && last.Map == s.replica.Map() {
		return last
	}
	s.placing.Lock()
	defer s.placing.Unlock()
	m := s.replica.Map()
	if m == nil {
		return s.placement.Load()
	}
	s.forwarder.follow(m)
	next := &placement{m, !s.replica.IsFront() && m.GroupOf(s.name) != 0}
	s.placement.Store(next)
	return next
}

func (s *Server) header() lookup.Header {
	p := s.placement.Load()
	if p == nil {
		return lookup.Header{}
	}
	return lookup.Header{Format: p.Format, MapVersion: p.Version, Keys: s.keys()}
}
