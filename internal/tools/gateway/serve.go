package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// stopTimeout bounds the wait for requests under way.
	stopTimeout = 5 * time.Second
	// maxBody is enough to tell a client that tries to PUT why it cannot.
	maxBody = 1 << 20
	// lookupCost is about the time of a core that a request takes, from its arrival to its answer.
	lookupCost = 2 * web.RequestCost
)

// commonFields go with every response. A stored answer could outlive a removal, or
// show one advertisement's effect without an earlier one's, so none may be stored.
var commonFields = []web.Field{
	{Name: "Cache-Control", Value: "no-store"},
	{Name: "Vary", Value: "Accept"},
	{Name: "Access-Control-Allow-Origin", Value: "*"},
	{Name: "Access-Control-Allow-Methods", Value: allowedMethods},
	{Name: "X-Content-Type-Options", Value: "nosniff"},
}

type headKind struct {
	status      int
	contentType string
}

var heads memo[headKind, *web.Head]

func headOf(status int, contentType string) *web.Head {
	return *heads.get(headKind{status, contentType}, func(headKind) *web.Head { return newHead(status, contentType) })
}

func newHead(status int, contentType string, more ...web.Field) *web.Head {
	fields := slices.Concat(commonFields, more)
	add := func(name, value string) { fields = append(fields, web.Field{Name: name, Value: value}) }
	switch status {
	case http.StatusNoContent:
		add("Access-Control-Allow-Headers", "*")
	case http.StatusMethodNotAllowed:
		add("Allow", allowedMethods)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		add("Retry-After", "1")
		add("Access-Control-Expose-Headers", "Retry-After")
	}
	if contentType != "" {
		add("Content-Type", contentType)
	}
	return web.NewHead(status, fields...)
}

// ipnsPreflight lets a page publish a name. Its record is signed, so any may.
var ipnsPreflight = newHead(http.StatusNoContent, "", web.Field{Name: "Access-Control-Allow-Methods", Value: http.MethodPut})

var notForPages = text(http.StatusForbidden, "This gateway listens on loopback, and it or its copy has a reader's key. "+
	"So it answers only web pages of its own machine, and to no public host name but that of its --listen.")

func (r response) send(to web.Response) { to.Send(headOf(r.status, r.contentType), r.body, true) }

// Serve answers requests on listener until ctx ends.
func (g Gateway) Serve(ctx context.Context, listener net.Listener) error {
	if g.Allowlist != nil && g.Fallback != nil {
		return errors.New("a fallback would name providers that are not on the list")
	}
	registry := cmp.Or(g.Metrics, prometheus.NewRegistry())
	s := &server{Gateway: g, metrics: newMetrics(registry)}
	s.operators = map[string]web.Handler{
		// These lack commonFields, which would let any page read them.
		"/ready":   web.Standard(&readiness{probe: s.probe}, 2*web.RequestCost),
		"/metrics": web.Standard(g.Audience.Guard(process.MetricsHandler(append(prometheus.Gatherers{registry}, g.MoreMetrics...))), process.MetricsCost),
	}
	return web.Serve(ctx, listener, web.Config{Handler: s.handle, MaxBody: maxBody, Fields: commonFields, Prompt: g.Local, Metrics: registry}, stopTimeout)
}

type server struct {
	Gateway
	large     largeAnswers
	metrics   metrics
	operators map[string]web.Handler
	stopping  sync.Once
}

func (s *server) probe(done func(error)) {
	s.Probe(func(err error) {
		s.noteFailure(err)
		done(err)
	})
}

func (s *server) noteFailure(err error) {
	if s.Stopped != nil && errors.Is(err, client.ErrMixedIndexes) {
		s.stopping.Do(func() { s.Stopped(err) })
	}
}

// An exchange is a request from its arrival until its lookup ends. It has no goroutine.
type exchange struct {
	query
	server  *server
	conn    *web.Conn
	to      web.Response
	job     admission.Job
	from    *admission.Reader
	arrived time.Time
	// record is the body of a PUT.
	record []byte
	// needsLength and fromElsewhere are as in web.Request.
	needsLength, fromElsewhere bool
}

func (s *server) handle(r *web.Request) {
	if operator := s.operators[r.Path]; operator != nil && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
		operator(r)
		return
	}
	q, immediate := s.parse(request{r.Method, r.Path, r.RawQuery, r.Header("accept")})
	fromElsewhere := s.LendsKey != nil && r.FromElsewhere(s.OwnHost)
	if fromElsewhere && s.LendsKey() {
		immediate = notForPages
	}
	if immediate.status == 0 && q.put && len(r.Body) > maxIPNSRecord {
		immediate = text(http.StatusRequestEntityTooLarge, "An IPNS record has 10 KiB at most.")
	}
	switch {
	case immediate.status == 0:
		x := &exchange{query: q, server: s, conn: r.Conn, to: r.Response, from: r.Network(), arrived: r.Arrived, needsLength: r.NeedsLength(), fromElsewhere: fromElsewhere}
		if q.put {
			x.record = bytes.Clone(r.Body)
		}
		r.Submit(&x.job, x, lookupCost)
	case !r.Turn(web.RequestCost):
	case r.Method == http.MethodOptions && q.dir == ipnsDir && s.Fallback != nil:
		r.Response.Send(ipnsPreflight, nil, true)
	default:
		immediate.send(r.Response)
	}
}

// Run implements admission.Task. The client bounds the lookup's time.
// Requests that have queued make one pass, and their lookups leave together at its end.
func (x *exchange) Run(p *admission.Pass) time.Duration {
	defer contain.Abort(x.conn)
	if x.hash == nil {
		x.askFallback()
		return 0
	}
	x.server.metrics.underWay.Inc()
	if p.Scratch == nil && x.server.Gather != nil {
		p.Scratch = x.server
		p.Finally(flusher(x.server.Gather()))
	}
	if x.routing {
		x.server.Providers(x.hash, x.answer)
	} else {
		x.server.Contexts(x.hash, x.answer)
	}
	return 0
}

type flusher func()

func (f flusher) Finish(*admission.Pass) { f() }

// Refuse implements admission.Task.
func (x *exchange) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	x.server.metrics.lookups.WithLabelValues(overloaded).Inc()
	text(http.StatusTooManyRequests, "The gateway is overloaded.").send(x.to)
}

var bodies = sync.Pool{New: func() any { return new(encoder) }}

// answer must not block, since other lookups wait for it.
func (x *exchange) answer(records []client.Record, err error) {
	defer contain.Abort(x.conn)
	err = hashlist.LookupError(err)
	m := &x.server.metrics
	m.underWay.Dec()
	m.seconds.Observe(time.Since(x.arrived).Seconds())
	if x.server.PublicAddrs {
		records = withPublicAddrs(records)
	}
	outcome, list := outcomeOf(records, err), x.server.Allowlist
	if list != nil && outcome == found {
		if records = list.apply(records); len(records) == 0 {
			outcome = unlisted
		}
	}
	m.lookups.WithLabelValues(outcome).Inc()
	switch {
	case x.fromElsewhere && x.server.LendsKey():
		notForPages.send(x.to)
	case err != nil:
		x.server.noteFailure(err)
		failure(err).send(x.to)
	case x.conn.Closed():
		x.to.Send(headOf(http.StatusServiceUnavailable, ""), nil, true)
	// A takedown is an error, and providers that a filter removes are still records. So neither comes here.
	case len(records) == 0 && x.server.Fallback != nil:
		x.askFallback()
	case len(records) == 0:
		x.nobody().send(x.to)
	case x.routing:
		peers := peersOf(records, x.protocols, x.addrs, list == nil)
		if text, memory := sizeOfPeers(peers); text > partSize {
			x.sendLargePeers(peers, memory)
			return
		}
		e := bodies.Get().(*encoder)
		e.peers(x.contentType, peers)
		x.sendWhole(e)
	default:
		if text, memory := sizeOfRecords(records); text > partSize {
			x.sendLargeRecords(records, memory)
			return
		}
		e := bodies.Get().(*encoder)
		e.results(x.contentType, x.hash, orderRecords(records))
		x.sendWhole(e)
	}
}

func (x *exchange) sendWhole(e *encoder) {
	response{http.StatusOK, x.contentType, e.out}.send(x.to)
	e.out = e.out[:0]
	bodies.Put(e)
}
