package front

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

// relayedGateways is what a front keeps for the readers of protocol 5.
type relayedGateways struct {
	// followers has the share of the requests that keep a copy of the records up to date.
	followers *admission.Network
	// No record is named before namesFrom, in Unix nanoseconds.
	namesFrom atomic.Int64
	// behind is set while the process's records lack what it knew to be published behindTicks ago, which is the first of published.
	behind    atomic.Bool
	published []index.Position
	named     prometheus.Counter
}

func (g *relayedGateways) init(metrics prometheus.Registerer) {
	g.followers = admission.NewNetwork(followersWeight)
	g.named = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "hushdex_sealed_named_total", Help: "Answers through a relay that name records, and so take a fraction of the bytes.",
	})
}

// behindTicks is a second. A gateway keeps its versions for over two.
const behindTicks = 10

// advance is called once a tick. A front that is cut off from the catalog still answers, through the nodes. But its
// records stand still, so it can neither update a copy nor name records in a version that gateways still have.
func (g *relayedGateways) advance(own, published index.Position) {
	g.published = append(g.published[max(len(g.published)-behindTicks, 0):], published)
	g.behind.Store(own < g.published[0])
}

// A naming says which records an answer of protocol 5 may name: those that have not changed from the front's
// longest baseline to its present version. It is the same for every reader. The zero naming names none.
type naming struct {
	from lookup.Held
	to   lookup.Mark
	span lookup.Span
	// signer is that of when the lookup began. No reader can yet have the records under a later one.
	signer string
}

// naming must be called before the lookup begins, so that its answer is made from this version or a later one.
func (s *Server) naming() *naming {
	p := s.place() // first, since a new signer sets namesFrom
	if p == nil || s.gateways.behind.Load() || time.Now().UnixNano() < s.gateways.namesFrom.Load() {
		return new(naming)
	}
	n := s.usualNaming()
	n.signer = p.signer()
	return n
}

func (s *Server) usualNaming() *naming {
	own, from := s.replica.Records(), s.forwarder.baseline.longest.Load()
	if own == nil {
		return new(naming)
	}
	defer own.Release()
	present := own.Held()
	if from == nil || !present.Includes(from) || !own.Knows(from.Mark) {
		return new(naming)
	}
	return &naming{from: *from, to: present.Mark, span: own.Since(from.Mark.Position)}
}

// holds reports whether the span still lies on the front's log. A replica that starts again may follow another.
func (n *naming) holds(s *Server) bool { return n.span.IsZero() || s.knows(n.to) }

func (s *Server) knows(m lookup.Mark) bool {
	own := s.replica.Records()
	if own == nil {
		return false
	}
	defer own.Release()
	return own.Knows(m)
}

// encapsulateNamed ends a request with a response that has a frame of protocol 2, as one of protocol 5.
func (l *encapsulatedLookup) encapsulateNamed(plain ohttp.Response) {
	if l.naming.holds(l.server) {
		plain.Body = slices.Concat(l.naming.span.Append(make([]byte, 0, 64)), plain.Body)
	} else {
		plain = ohttp.Response{Status: http.StatusServiceUnavailable, ContentType: web.TextType}
	}
	named := !l.naming.span.IsZero()
	if named {
		l.server.gateways.named.Inc()
		plain.Signer = l.naming.signer
	}
	l.encapsulateAnswer(plain, named)
}
