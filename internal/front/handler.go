package front

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

const (
	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"
	textType   = "text/plain; charset=utf-8"

	plaintextRefusal = "This index takes no plaintext lookups, and has not kept this one. " +
		"Use `hushdex find`, the Go client, or `hushdex gateway` on your own machine."
)

// A request is a reader's HTTP request, by any version of HTTP. It is only lent to respond.
type request struct {
	asker
	method, path, accept string
	body                 []byte
}

// A response is the answer to a request. Its body, and then its rest, must be sent with send, or closed.
type response struct {
	// code is 200 if it is 0.
	code        int
	contentType string
	behind      bool
	// lone is set if the request was one lookup of the usual size.
	lone bool
	// prefixBits comes with the Oblivious HTTP key.
	prefixBits string
	body       []byte
	// buffer, if set, takes the body's memory back.
	buffer *[]byte
	// rest, if set, has more frames.
	rest *exchange
}

// buffers has two sizes, so that a small body that waits for its reader does not hold a large buffer.
var buffers sizedPool[[]byte]

const smallBuffer = 2 * smallFrame

// failure returns an error response. Its text must never quote the request.
func failure(code int, text string) response {
	return response{code: code, contentType: textType, body: []byte(text + "\n")}
}

var refusals = [...]struct {
	code int
	text string
}{
	lookup.OK:          {http.StatusOK, ""},
	lookup.Overloaded:  {http.StatusTooManyRequests, "The index is overloaded."},
	lookup.Unavailable: {http.StatusServiceUnavailable, "No replica can answer now."},
	lookup.TooLarge:    {http.StatusUnprocessableEntity, fmt.Sprintf("The answer would exceed %d MiB.", lookup.MaxFrameSize>>20)},
}

func refusal(why lookup.Status) response { return failure(refusals[why].code, refusals[why].text) }

var (
	bodyTooLarge = failure(http.StatusRequestEntityTooLarge, fmt.Sprintf("A request's body may take %d bytes.", lookup.MaxRequestSize))
	malformed    = failure(http.StatusBadRequest, "The request is malformed, or its header exceeds 8 KiB.")
)

// headers passes set each field of the response's header but its type and length.
func (r *response) headers(set func(name, value string)) {
	set("Access-Control-Allow-Origin", "*")
	set("Cache-Control", "no-store")
	switch r.code {
	case http.StatusNoContent:
		set("Access-Control-Allow-Headers", "*")
		set("Access-Control-Max-Age", "86400")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		set("Retry-After", "1")
		set("Access-Control-Expose-Headers", "Retry-After")
	}
	if r.prefixBits != "" {
		set(ohttp.PrefixBitsHeader, r.prefixBits)
		set("Access-Control-Expose-Headers", ohttp.PrefixBitsHeader)
	}
	if r.behind {
		set(lookup.BehindHeader, "1")
	}
	if r.rest != nil {
		set("X-Accel-Buffering", "no") // or nginx holds early answers back for late ones
	}
}

// send writes the body, and each further frame once the reader has taken the last.
func (s *Server) send(r *response, c *connection, w io.Writer, flush func() error) (total int64, err error) {
	for {
		size := cap(r.body)
		if r.rest != nil {
			size += r.rest.memory()
		}
		err = s.connections.await(c, size, func() error {
			n, err := w.Write(r.body)
			total += int64(n)
			c.sent.Add(int64(n))
			if err != nil {
				return err
			}
			return flush()
		})
		if err != nil || r.rest == nil || r.rest.done() {
			return total, err
		}
		if cap(r.body) > 2*fullFrame {
			r.body = nil
		}
		r.body = r.rest.next(r.body[:0])
	}
}

func (r *response) close() {
	if r.rest != nil {
		r.rest.close()
	}
	if r.buffer != nil && cap(r.body) <= 2*fullFrame {
		*r.buffer = r.body[:0]
		buffers.put(r.buffer, cap(r.body) > smallBuffer)
	}
	*r = response{}
}

func isOperatorPath(path string) bool {
	return path == "/health" || path == "/ready" || path == "/metrics"
}

// pace charges a reader for work that is done, and waits until more work may begin. It returns the reader's limit.
func (s *Server) pace(from *asker, done, next admission.Cost) time.Duration {
	now := time.Now()
	rank := s.shares.Charge(from.Reader, done, now)
	if ready := s.pacer.Enter(rank, next, now); ready != nil {
		s.connections.awaitTurn(from.conn, ready)
	}
	return rank.Limit
}

func (s *Server) respond(r *request) response {
	cost := admission.RequestCost + admission.BodyCost(len(r.body))
	r.limit = s.pace(&r.asker, cost, cost)
	if r.conn.aborted() {
		return refusal(lookup.Overloaded)
	}
	switch path := r.path; {
	case r.method == http.MethodOptions:
		return response{code: http.StatusNoContent}
	case path == lookup.LookupPath && r.method == http.MethodPost:
		return s.native(r)
	case path == ohttp.GatewayPath:
		return s.oblivious(r)
	case path == records.Path && r.method == http.MethodPost:
		return s.records(r)
	case strings.HasPrefix(path, "/multihash"), strings.HasPrefix(path, "/cid/"), strings.HasPrefix(path, "/routing/v1/providers/"):
		return failure(http.StatusBadRequest, plaintextRefusal)
	case path == lookup.LookupPath || path == records.Path || r.method != http.MethodGet && r.method != http.MethodHead:
		return failure(http.StatusMethodNotAllowed, "This is a find URL: use POST for "+lookup.LookupPath+" and "+records.Path+", and GET for all else. Announces go to an ingest URL.")
	case path == lookup.LayoutPath:
		return s.layout()
	case strings.HasPrefix(path, "/providers"):
		return failure(http.StatusBadRequest, "Providers are listed at an ingest URL, not at a find URL.")
	default:
		return s.stock(r)
	}
}

// header leaves out the estimate of a replica that is behind. One that is still replaying its log
// has a small part of its keys, and would talk readers into prefixes that are far too short.
func (x *exchange) header() lookup.Header {
	h := x.server.header()
	if x.behind {
		h.Keys = x.server.forwarder.keys.Load()
	}
	return h
}

// next waits for a frame, and appends it to dst.
func (x *exchange) next(dst []byte) []byte {
	x.frames.limit = x.asker.conn.frameSize()
	x.advance()
	return x.frames.appendFrame(dst, x.header())
}

var parsedRequests = sync.Pool{New: func() any { return new(lookup.Request) }}

func (s *Server) native(r *request) response {
	parsed := parsedRequests.Get().(*lookup.Request)
	if err := parsed.Parse(r.body); err != nil {
		parsedRequests.Put(parsed)
		return failure(http.StatusBadRequest, "Bad lookup request: "+err.Error()+".")
	}
	if r.sealed && (len(parsed.Queries) != 1 || parsed.Protocol != lookup.Protocol1) {
		parsedRequests.Put(parsed)
		return failure(http.StatusBadRequest, "A sealed request holds one lookup, in protocol 1.")
	}
	x := s.nativeExchange(r.asker, parsed)
	parsedRequests.Put(parsed)
	return x.respond()
}

// isLone reports whether a request is one lookup of the usual size, whose work counts as part of the request's.
func (s *Server) isLone(r *lookup.Request) bool {
	return len(r.Queries) == 1 && (&forward.Query{Query: r.Queries[0]}).ExpectedKeys(s.keys()) < usualKeys
}

func (s *Server) nativeExchange(from asker, r *lookup.Request) *exchange {
	x := s.newExchange(from, len(r.Queries), r.Held, nil)
	x.frames.protocol, x.lone = r.Protocol, s.isLone(r)
	for i, q := range r.Queries {
		x.batch.Queries[i].Query = q
	}
	return x
}

// respond waits for the first frame. The response takes over the exchange.
func (x *exchange) respond() response {
	x.advance()
	out := response{code: refusals[x.refusal()].code, contentType: lookup.ContentType, behind: x.behind, lone: x.lone, buffer: buffers.get(x.frames.size() > smallBuffer)}
	out.body = x.frames.appendFrame(*out.buffer, x.header())
	if x.done() {
		x.close()
	} else {
		out.rest = x
	}
	return out
}

// reader returns who a request on c is from. forwardedFor returns its X-Forwarded-For fields, joined by commas.
func (s *Server) reader(c *connection, forwardedFor func() string) admission.Reader {
	reader := c.reader(time.Now())
	if !s.trusts(c.address) {
		return reader
	}
	// Each proxy appends the address that it was reached from, so only the end of the list can be believed.
	for hops := forwardedFor(); hops != "" && s.trusts(reader.Address); {
		cut := strings.LastIndexByte(hops, ',')
		address, err := netip.ParseAddr(strings.TrimSpace(hops[cut+1:]))
		if err != nil {
			break
		}
		reader, hops = admission.Reader{Address: address.Unmap()}, hops[:max(cut, 0)]
	}
	return reader
}

func (s *Server) trusts(a netip.Addr) bool {
	return slices.ContainsFunc(s.trustedProxies, func(p netip.Prefix) bool { return p.Contains(a) })
}
