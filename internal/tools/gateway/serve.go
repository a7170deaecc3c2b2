package gateway

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/admission"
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

func (r response) send(to web.Response) { to.Send(headOf(r.status, r.contentType), r.body, true) }

// Serve answers requests on listener until ctx ends.
func (g Gateway) Serve(ctx context.Context, listener net.Listener) error {
	s := &server{Gateway: g}
	return web.Serve(ctx, listener, web.Config{Handler: s.handle, MaxBody: maxBody, Fields: commonFields}, stopTimeout)
}

type server struct {
	Gateway
	large largeAnswers
}

// An exchange is a request from its arrival until its lookup ends. It has no goroutine.
type exchange struct {
	query
	server *server
	conn   *web.Conn
	to     web.Response
	job    admission.Job
	// needsLength is as in web.Request.
	needsLength bool
}

func (s *server) handle(r *web.Request) {
	q, immediate := parse(request{r.Method, r.Path, r.RawQuery, r.Header("accept")})
	if immediate.status == 0 {
		x := &exchange{query: q, server: s, conn: r.Conn, to: r.Response, needsLength: r.NeedsLength()}
		r.Submit(&x.job, x, lookupCost)
	} else if r.Turn(web.RequestCost) {
		immediate.send(r.Response)
	}
}

// Run implements admission.Task. The client bounds the lookup's time.
// Requests that have queued make one pass, and their lookups leave together at its end.
func (x *exchange) Run(p *admission.Pass) time.Duration {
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
	text(http.StatusTooManyRequests, "The gateway is overloaded.").send(x.to)
}

var bodies = sync.Pool{New: func() any { return new(encoder) }}

// answer must not block, since other lookups wait for it.
func (x *exchange) answer(records []client.Record, err error) {
	switch {
	case err != nil:
		failure(err).send(x.to)
	case x.conn.Closed():
		x.to.Send(headOf(http.StatusServiceUnavailable, ""), nil, true)
	case x.routing:
		peers := peersOf(records, x.protocols, x.addrs)
		if text, memory := sizeOfPeers(peers); text > partSize {
			x.sendLargePeers(peers, memory)
			return
		}
		e := bodies.Get().(*encoder)
		e.peers(x.contentType, peers)
		x.sendWhole(e)
	case len(records) == 0:
		text(http.StatusNotFound, "Nobody has this content.").send(x.to)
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
