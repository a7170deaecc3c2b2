package front

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"

	plaintextRefusal = "This index takes no plaintext lookups, and has not kept this one. " +
		"Use `hushdex find`, the Go client, or `hushdex gateway` on your own machine."
)

// repeatsHeader comes from a balancer that repeats every 503 at another server, and drops its connection. It gets
// 504 where the catalog says that no other would do better, or one dead group would cause a storm of handshakes.
const repeatsHeader = "hushdex-repeats-503"

// commonFields go with every response.
var commonFields = []web.Field{{Name: "Access-Control-Allow-Origin", Value: "*"}, {Name: "Cache-Control", Value: "no-store"}}

// newHead takes further fields as names and values in turn.
func newHead(code int, contentType string, more ...string) *web.Head {
	fields := slices.Clone(commonFields)
	if contentType != "" {
		more = append(more, "Content-Type", contentType)
	}
	if retries(code) {
		more = append(more, "Retry-After", "1", "Access-Control-Expose-Headers", "Retry-After")
	}
	for field := range slices.Chunk(more, 2) {
		fields = append(fields, web.Field{Name: field[0], Value: field[1]})
	}
	return web.NewHead(code, fields...)
}

func retries(code int) bool {
	return code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable || code == http.StatusGatewayTimeout
}

// A response is one that is sent whole.
type response struct {
	head *web.Head
	body []byte
}

func (r response) send(to web.Response) { to.Send(r.head, r.body, true) }

var bodies = sync.Pool{New: func() any { return new([fullFrame]byte) }}

// sendBuilt sends a response whose body may be appended to a reused buffer.
func sendBuilt(to web.Response, build func(dst []byte) response) {
	buffer := bodies.Get().(*[fullFrame]byte)
	build(buffer[:0]).send(to)
	bodies.Put(buffer)
}

// failure returns an error response. Its text must never quote the request.
func failure(code int, text string) response {
	return response{newHead(code, web.TextType), []byte(text + "\n")}
}

var (
	codes = [...]int{
		lookup.OK: http.StatusOK, lookup.Overloaded: http.StatusTooManyRequests,
		lookup.Unavailable: http.StatusServiceUnavailable, lookup.TooLarge: http.StatusUnprocessableEntity,
	}
	refusals = [...]response{
		lookup.Overloaded:  failure(codes[lookup.Overloaded], "The index is overloaded."),
		lookup.Unavailable: failure(codes[lookup.Unavailable], "No replica can answer now."),
		lookup.TooLarge:    failure(codes[lookup.TooLarge], fmt.Sprintf("The answer would exceed %d MiB.", lookup.MaxFrameSize>>20)),
	}
	deadEnd   = failure(http.StatusGatewayTimeout, "No replica can answer now.")
	preflight = response{head: newHead(http.StatusNoContent, "", "Access-Control-Allow-Headers", "*, Authorization", "Access-Control-Max-Age", "86400")}
)

// Web returns what a web.Server needs to be the find URL.
func (s *Server) Web() web.Config {
	return web.Config{Handler: s.handle, Queue: s.queue, MaxBody: lookup.MaxRequestSize, Fields: commonFields}
}

// An endpoint is a kind of request that the find URL answers. A path that ends in a slash stands for all under it.
// What serve sends from the index must pass Server.lapsed, after it has been read.
type endpoint struct {
	method, path string
	serve        func(*Server, *web.Request, *access.Account)
}

// endpoints has the most usual first.
var endpoints = []endpoint{
	{http.MethodPost, lookup.LookupPath, (*Server).native},
	{http.MethodPost, ohttp.GatewayPath, (*Server).encapsulated},
	{http.MethodGet, encryptedPath, (*Server).stock},
	{http.MethodGet, metadataPath, (*Server).stock},
	{http.MethodPost, records.Path, (*Server).records},
	{http.MethodPost, records.ProvidersPath, (*Server).providerRecords},
	{http.MethodPost, records.SignedPath, (*Server).signedRecords},
	{http.MethodGet, lookup.StreamPath, (*Server).openStream},
	{http.MethodGet, lookup.LayoutPath, describing((*Server).layout)},
	{http.MethodGet, ohttp.GatewayPath, describing((*Server).key)},
}

func (e *endpoint) takes(r *web.Request) bool {
	return (r.Method == e.method || r.Method == http.MethodHead && e.method == http.MethodGet) &&
		(r.Path == e.path || strings.HasSuffix(e.path, "/") && strings.HasPrefix(r.Path, e.path))
}

func (s *Server) handle(r *web.Request) {
	if account, ok := s.letIn(r); ok {
		s.dispatch(r, account)
	}
}

func (s *Server) dispatch(r *web.Request, account *access.Account) {
	for i := range endpoints {
		if e := &endpoints[i]; e.takes(r) {
			e.serve(s, r, account)
			return
		}
	}
	reject(r, unserved(r))
}

func (s *Server) openStream(r *web.Request, account *access.Account) {
	switch {
	case !r.Turn(web.RequestCost):
	case streamserver.Wanted(r):
		s.encapsulatedStream(r, account)
	case r.Method == http.MethodGet:
		s.stream(r, account)
	default:
		unserved(r).send(r.Response)
	}
}

// describing serves a request that holds no lookup.
func describing(describe func(*Server) response) func(*Server, *web.Request, *access.Account) {
	return func(s *Server, r *web.Request, account *access.Account) {
		if !r.Turn(s.costOf(r.Path)) {
			return
		}
		answer := describe(s)
		if s.lapsed(account) {
			answer = refusals[lookup.Unavailable]
		}
		answer.send(r.Response)
	}
}

// costOf returns the cost of a request that holds no lookup. A layout takes about a microsecond for each node.
func (s *Server) costOf(path string) time.Duration {
	if p := s.placement.Load(); p != nil && path == lookup.LayoutPath {
		return web.RequestCost + time.Duration(3*len(p.Groups)+len(p.Shards))*time.Microsecond
	}
	return web.RequestCost
}

// unserved answers a request that no endpoint takes. It must say nothing of the index.
func unserved(r *web.Request) response {
	get := r.Method == http.MethodGet || r.Method == http.MethodHead
	switch path := r.Path; {
	case r.Method == http.MethodOptions:
		return preflight
	case path == ohttp.GatewayPath:
		return failure(http.StatusMethodNotAllowed, "POST a sealed request, or GET the key.")
	case strings.HasPrefix(path, "/multihash"), strings.HasPrefix(path, "/cid/"), strings.HasPrefix(path, "/routing/v1/providers/"):
		return failure(http.StatusBadRequest, plaintextRefusal)
	case path == lookup.LookupPath || path == records.Path || !get:
		return failure(http.StatusMethodNotAllowed, "This is a find URL: use POST for "+lookup.LookupPath+" and "+records.Path+", and GET for all else. Announces go to an ingest URL.")
	case strings.HasPrefix(path, "/providers"):
		return failure(http.StatusBadRequest, "Providers are listed at an ingest URL, not at a find URL.")
	}
	return failure(http.StatusBadRequest, "This is a Hushdex find URL, and it has no such path.")
}

// reject answers a bad request, in its turn.
func reject(r *web.Request, why response) {
	if r.Turn(web.RequestCost) {
		why.send(r.Response)
	}
}

func badLookup(err error) string { return "Bad lookup request: " + err.Error() + "." }

// A post carries the frames of one POST.
type post struct {
	output
	response web.Response
	begun    bool
	// repeated has the lookups of a request with repeatsHeader.
	repeated []forward.Query
}

// pageful is about the most lookups that an app makes at once.
const pageful = 16

var parsedRequests = sync.Pool{New: func() any { return new(lookup.Request) }}

func (s *Server) native(r *web.Request, account *access.Account) {
	parsed := parsedRequests.Get().(*lookup.Request)
	defer parsedRequests.Put(parsed)
	if err := parsed.Parse(r.Body); err != nil {
		reject(r, failure(http.StatusBadRequest, badLookup(err)))
		return
	}
	x := s.newExchange(r.Conn, r.Reader, r.Arrived, len(parsed.Queries))
	out := &x.lonePost
	if !x.lone() { // the answers of several may linger, and so outlast the exchange
		out = new(post)
	}
	if out.response = r.Response; r.Header(repeatsHeader) != "" {
		out.repeated = x.Queries
	}
	x.life.usual.Store(x.lone() || out.repeated == nil)
	out.output = output{server: s, conn: r.Conn, protocol: parsed.Protocol, carrier: out, open: len(parsed.Queries), positions: parsed.HasPositions()}
	x.setQueries(parsed)
	x.out, x.account = &out.output, account
	x.Spare = len(parsed.Queries) > pageful && r.Unproven()
	x.Patient = x.Spare
	r.Conn.Submit(x.prepare())
}

// allDown reports whether there are queries, and the catalog says of each that its group is down.
func (s *Server) allDown(queries []forward.Query) bool {
	return len(queries) > 0 && !slices.ContainsFunc(queries, func(q forward.Query) bool { return !s.replica.Down(q.Key.Slot()) })
}

type headKind struct {
	refusal      lookup.Status
	behind, last bool
	// deadEnd is set for a refusal that no other server would spare the reader.
	deadEnd bool
}

func (p *post) carry(frame []byte, behind, last bool, refusal lookup.Status) {
	var head *web.Head
	if !p.begun {
		final := refusal == lookup.Unavailable && p.server.allDown(p.repeated)
		head, p.begun = p.server.identity().lookupHeads[headKind{refusal, behind, last, final}], true
	}
	p.response.Send(head, frame, last)
}
