// Package front faces readers. It takes their lookups through the queue, gets the answers
// from this process's replica or from nodes, and fills in the records that the reader lacks. Every node
// has one, and `hushdex front` runs one without shards. It never sees plaintext.
package front

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/web"
)

// A Replica is the part of a replica.Replica that a front uses, besides the lookups of a serve.Server.
type Replica interface {
	Map() *index.Map
	Cluster() replication.ClusterID
	ClusterVersion() uint64
	Published() index.Position
	Records() *replica.Records
	KeyEstimate() uint64
	IsFront() bool
	Fronts() []index.Node
	KnownURLs() []string
	Ready() error
	Suspect(index.Slot)
	Down(index.Slot) bool
	ReachesAllGroups() bool
	AwaitAllGroups(done func(reached bool))
	WorkerUp() bool
	AwaitWorker(done func(up bool))
}

// Config is what a Server needs of its process.
type Config struct {
	// Name is the process's name, and URL its find URL.
	Name, URL string
	// OwnZone, if set, is the zone whose nodes are asked while they are well. Readers are then told to keep to theirs.
	OwnZone string
	// Copy tells readers that this is a local copy.
	Copy bool
	// Keyed says that the copy was made with a reader's key. It then refuses other sites' web pages, which have none.
	Keyed bool
	// ListenHost is a name by which readers may reach a Keyed copy, besides that in URL.
	ListenHost string
	Replica    Replica
	// Local answers from Replica.
	Local *serve.Server
	Queue *admission.Scheduler
	// Dial and TLS reach nodes at their mesh addresses.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	TLS  *tls.Config
	// OHTTPSecrets are the same on every node and front.
	OHTTPSecrets auth.Secrets
	Metrics      prometheus.Registerer
	Log          *slog.Logger
	// Accounts is made if it is nil.
	Accounts *access.Accounts
	// Report, if set, is given the process's vitals every second.
	Report func(replication.Vitals)
}

// A Server answers readers, and the cluster's other processes.
type Server struct {
	name, url string
	ownZone   string
	isCopy    bool
	// ownHosts is nil unless the server is Keyed.
	ownHosts     []string
	replica      Replica
	local        *serve.Server
	queue        *admission.Scheduler
	forwarder    *forwarder
	accounts     *access.Accounts
	ohttpSecrets auth.Secrets
	replays      ohttp.Replays
	log          *slog.Logger
	warnings     rate.Sometimes
	metrics      *metrics
	prefixes     prefixes
	gateways     relayedGateways
	apps         apps
	keyBatches   keyBatches
	opened       encapsulatedBatch
	padding      padding

	placement atomic.Pointer[placement]
	// placing keeps the routers' tables and the placement from following two maps in opposite orders.
	placing sync.Mutex
	// catchingUp is set in a front that is not ready.
	catchingUp atomic.Bool
	// unfit is set in a process that has not been ready for unfitAfter, and in a front that has never been.
	unfit      atomic.Bool
	stockDrain stockDrain
	// wasReady belongs to knowsReaders.
	wasReady atomic.Bool
	// readyAt is when upkeep last found the server ready, with the placement's map or an earlier one. It needs placing.
	readyAt time.Time
	// open counts the lookups of the requests that are under way.
	open atomic.Int64

	stop  context.CancelFunc
	tasks sync.WaitGroup
	// estimateOwed is set from when a layout lacks the key estimate until there is one.
	estimateOwed atomic.Bool
}

// New returns a Server.
func New(c Config) *Server {
	s := &Server{
		name: c.Name, url: c.URL, isCopy: c.Copy, ownZone: c.OwnZone, replica: c.Replica, local: c.Local, queue: c.Queue, ohttpSecrets: c.OHTTPSecrets, log: c.Log,
		warnings: rate.Sometimes{First: 5, Interval: 10 * time.Second},
	}
	if c.Keyed {
		s.ownHosts = []string{web.HostOf(c.URL), c.ListenHost}
	}
	if s.accounts = c.Accounts; s.accounts == nil {
		s.accounts = access.NewAccounts()
	} else {
		c.Metrics.MustRegister(s.accounts)
	}
	s.metrics = newMetrics(c.Metrics, s)
	s.forwarder = newForwarder(s, c.Dial, c.TLS)
	s.catchingUp.Store(c.Replica.IsFront())
	s.unfit.Store(c.Replica.IsFront() && c.Replica.Ready() != nil)
	var life context.Context
	life, s.stop = context.WithCancel(context.Background())
	vitals := newVitals(s, c.Metrics, c.Report)
	s.padding.wanted = make(chan struct{}, 1)
	s.gateways.init(c.Metrics)
	s.tasks.Go(func() { s.upkeep(life, vitals) })
	s.tasks.Go(func() { s.keepPadding(life) })
	return s
}

// upkeepEvery is out of step with the 100 ms of a CPU quota, so that its ticks are a fair sample of the process's time.
const upkeepEvery = 97 * time.Millisecond

// ticksPerGroup lets each node of a group be asked for its estimate three times.
const ticksPerGroup = 9

// unfitAfter outlasts most elections, during which all readers would otherwise lose their streams at once.
const unfitAfter = time.Second

// upkeep moves the baseline on, and keeps the key estimate fresh in a process that cannot make its own, so that no reader
// waits for one. It asks one group only: when many nodes are in trouble at once, they must not all connect to each other.
// Only while a reader lacks the estimate does it draw another group, about once a second.
func (s *Server) upkeep(life context.Context, vitals *vitals) {
	ticker := time.NewTicker(upkeepEvery)
	defer ticker.Stop()
	f, slot := s.forwarder, index.Slot(rand.IntN(index.Slots))
	for tick, readyAt := 0, time.Now(); ; tick++ {
		select {
		case <-life.Done():
			return
		case due := <-ticker.C:
			vitals.tick(due, time.Now())
		}
		now := time.Now()
		ready := s.replica.Ready() == nil
		if ready {
			readyAt = now
			s.noteReady(now)
		}
		s.unfit.Store(!ready && (s.unfit.Load() || time.Since(readyAt) > unfitAfter))
		catchingUp := s.replica.IsFront() && !ready
		if own := s.replica.Records(); own != nil {
			f.baseline.advance(own.Held(), s.catchingUp.Load())
			s.gateways.advance(own.Position(), f.published())
			s.apps.advance(own, tick, ready && !s.gateways.behind.Load())
			own.Release()
		} else {
			s.apps.withdraw()
		}
		s.catchingUp.Store(catchingUp)
		if s.keys() > 0 {
			s.estimateOwed.Store(false)
		} else if s.estimateOwed.Load() && tick%ticksPerGroup == 0 {
			slot = index.Slot(rand.IntN(index.Slots))
		}
		if s.place() != nil && s.replica.KeyEstimate() == 0 && !f.heard.Swap(false) {
			if replicas := f.usual.router.Table().Replicas(slot); len(replicas) > 0 {
				f.usual.streams.Ask(replicas[tick%len(replicas)])
			}
		}
	}
}

// Close refuses the lookups that wait for nodes, and all that come later.
func (s *Server) Close() {
	s.stop()
	s.tasks.Wait()
	for _, l := range s.forwarder.lanes() {
		l.streams.Close()
	}
}

func (s *Server) warn(what string, err error) {
	s.warnings.Do(func() { s.log.Warn(what, "error", err) })
}

// A placement is a shard map, with this process's place in it.
type placement struct {
	*index.Map
	// grouped is false for a spare or a front.
	grouped  bool
	group    index.GroupID
	identity *identity
	// nodeDigests has the lookup.URLDigest of each node.
	nodeDigests func() []string
	// keyring is nil if the Oblivious HTTP keys cannot be derived.
	keyring func() *ohttp.Keyring
	// signer is the records.SignerOf its signing key, or "".
	signer func() string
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
	if last := s.placement.Load(); m == nil || last != nil && last.Map == m {
		return last
	}
	s.forwarder.follow(m)
	s.accounts.Follow(m.Readers, s.readyAt)
	next := &placement{Map: m, identity: newIdentity(s.replica.Cluster(), m.Name), group: m.GroupOf(s.name), keyring: sync.OnceValue(func() *ohttp.Keyring {
		keys, err := ohttp.NewKeyring(s.ohttpSecrets, m.OHTTP)
		if err != nil {
			s.warn("could not derive the Oblivious HTTP keys", err)
		}
		return keys
	})}
	next.signer = sync.OnceValue(func() string { return signerOf(next.keyring()) })
	s.gateways.noteKeys(s.placement.Load(), next)
	next.nodeDigests = sync.OnceValue(func() []string { return nodeDigests(m) })
	next.grouped = !s.replica.IsFront() && next.group != 0
	s.placement.Store(next)
	return next
}

func (p *placement) owns(slot index.Slot) bool {
	return p.grouped && p.Overlapping(index.Span{First: slot, Last: slot})[0].Owner == p.group
}

// joining reports whether the process is in a group that owns no shard. p may be nil.
func (p *placement) joining() bool {
	return p != nil && p.grouped && !slices.ContainsFunc(p.Shards, func(s index.Shard) bool { return s.Owner == p.group })
}

// frontRoom is how many times a node's room a front grants. Its replies take a round trip to a node longer.
const frontRoom = 4

func (s *Server) room(hurries bool) uint8 {
	room := s.queue.Room()
	if hurries {
		room = admission.MaxRoom
	}
	if p := s.placement.Load(); p != nil && !p.grouped {
		room *= frontRoom
	}
	return uint8(room)
}

// published returns a position for a frame, which covers its answers, be they this node's own or another's.
// A node's refusal has only its own, or nodes could keep telling each other of a position that a rollback has undone.
func (s *Server) published(answers bool) index.Position {
	switch p := s.placement.Load(); {
	case s.isCopy: // It asks no node, so nothing would lower its watermark after a rollback.
	case p == nil || !p.grouped:
		return s.forwarder.published()
	case answers:
		return max(s.forwarder.watermark.Position(), s.replica.Published())
	}
	return s.replica.Published()
}

// header never gives the estimate of a replica that is behind, unless a peer's is lower. One that is still replaying its log
// has a small part of its keys, and would talk readers into prefixes that are far too short.
func (s *Server) header(behind bool) lookup.Header {
	p := s.placement.Load()
	if p == nil {
		return lookup.Header{}
	}
	h := lookup.Header{Format: p.Format, MapVersion: p.Version, Keys: s.keys()}
	if heard := s.forwarder.keys.Load(); behind && heard == 0 {
		h.Keys = 0
	} else if behind { // A node that seldom forwards may have heard that long ago.
		h.Keys = max(h.Keys, heard)
	}
	return h
}
