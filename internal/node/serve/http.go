package serve

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const plaintextRefusal = "This index takes no plaintext lookups, and has not kept this one. " +
	"Use `hushdex find`, the Go client, or `hushdex gateway` on your own machine."

// A failure is an HTTP status with its explanation, which never quotes the request. The zero value is success.
type failure struct {
	code int
	text string
}

var refusals = [...]failure{
	lookup.OK:          {http.StatusOK, ""},
	lookup.Overloaded:  {http.StatusTooManyRequests, "The index is overloaded."},
	lookup.Unavailable: {http.StatusServiceUnavailable, "No replica can answer now."},
	lookup.TooLarge:    {http.StatusUnprocessableEntity, fmt.Sprintf("The answer would exceed %d MiB.", lookup.MaxFrameSize>>20)},
}

// commonHeader is in every answer to a reader.
var commonHeader = [...]struct{ name, value string }{{"Access-Control-Allow-Origin", "*"}, {"Cache-Control", "no-store"}}

// An HTTPServer serves a node's find URL.
type HTTPServer struct {
	server   *Server
	operator fasthttp.RequestHandler
	http     fasthttp.Server
	life     context.Context
	end      context.CancelFunc
}

// NewHTTPServer returns the server of the find URL. It leaves /health, /ready and /metrics to operator.
func (s *Server) NewHTTPServer(operator http.Handler) *HTTPServer {
	h := &HTTPServer{server: s, operator: fasthttpadaptor.NewFastHTTPHandler(operator)}
	h.life, h.end = context.WithCancel(context.Background())
	h.http = fasthttp.Server{
		Handler:      h.handle,
		ErrorHandler: handleUnreadable,
		ConnState:    noteIdle,
		// Its messages can quote a request, and so a key or a CID.
		Logger:                       silence{},
		ReadTimeout:                  10 * time.Second,
		WriteTimeout:                 30 * time.Second,
		IdleTimeout:                  2 * time.Minute,
		Concurrency:                  1 << 15,
		ReadBufferSize:               8 << 10,  // the limit of a request's header
		WriteBufferSize:              32 << 10, // a frame of a few buckets leaves in one message, also as a chunk or under TLS
		MaxRequestBodySize:           lookup.MaxRequestSize,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
	}
	return h
}

type silence struct{}

func (silence) Printf(string, ...any) {}

// Serve answers on a listener until Shutdown.
func (h *HTTPServer) Serve(l net.Listener) error {
	// fasthttp itself would miss a Shutdown that comes before it has begun.
	defer context.AfterFunc(h.life, func() { l.Close() })()
	return h.http.Serve(expressListener{l, h.server})
}

// Shutdown closes the listener, and waits for the requests under way until ctx ends.
func (h *HTTPServer) Shutdown(ctx context.Context) error {
	defer h.end()
	return h.http.ShutdownWithContext(ctx)
}

// Close closes the listener. Requests under way are left to their timeouts.
func (h *HTTPServer) Close() error {
	h.end()
	return nil
}

func handleUnreadable(c *fasthttp.RequestCtx, err error) {
	if _, silent := errors.AsType[net.Error](err); silent {
		// Clients open spare connections. One would take a reply to its silence for the answer to its next request.
		c.Conn().Close()
	} else if errors.Is(err, fasthttp.ErrBodyTooLarge) {
		fail(c, failure{http.StatusRequestEntityTooLarge, fmt.Sprintf("A request's body may take %d bytes.", lookup.MaxRequestSize)})
	} else {
		fail(c, failure{http.StatusBadRequest, "The request is malformed, or its header exceeds 8 KiB."})
	}
}

func (h *HTTPServer) handle(c *fasthttp.RequestCtx) {
	s, header := h.server, &c.Response.Header
	path := string(c.Path())
	if path == "/health" || path == "/ready" || path == "/metrics" {
		h.operator(c)
		return
	}
	for _, field := range commonHeader {
		header.Add(field.name, field.value)
	}
	// The body's buffer is the connection's own, and is borrowed to build the answer in.
	body, contentType := c.Response.SwapBody(nil)[:0], jsonType
	var f failure
	switch {
	case c.IsOptions():
		header.Add("Access-Control-Allow-Headers", "*")
		header.Add("Access-Control-Max-Age", "86400")
		c.SetStatusCode(http.StatusNoContent)
		return
	case path == lookup.LookupPath && c.IsPost():
		s.native(c, body)
		return
	case strings.HasPrefix(path, "/multihash"), strings.HasPrefix(path, "/cid/"), strings.HasPrefix(path, "/routing/v1/providers/"):
		f = failure{http.StatusBadRequest, plaintextRefusal}
	case path == lookup.LookupPath || !c.IsGet() && !c.IsHead():
		f = failure{http.StatusMethodNotAllowed, "This is a find URL: use POST for " + lookup.LookupPath + ", and GET for all else. Announces go to an ingest URL."}
	case path == lookup.LayoutPath:
		body, f = s.layout(c.Time())
	case strings.HasPrefix(path, "/providers"):
		f = failure{http.StatusBadRequest, "Providers are listed at an ingest URL, not at a find URL."}
	default:
		body, contentType, f = s.stock(body, stockRequest{path: path, accept: string(c.Request.Header.Peek("Accept")), conn: c.Conn(), read: c.Time()})
	}
	if len(body) < fullFrame {
		c.Response.SwapBody(body)
	} else {
		s.held.Add(int64(len(body)))
		c.SetBodyStream(heldBody{bytes.NewReader(body), s}, len(body))
	}
	c.SetContentType(contentType)
	if f.code != 0 {
		fail(c, f)
	}
}

// A heldBody counts against maxHeld until it is sent, and is not kept for the connection's next answer.
type heldBody struct {
	*bytes.Reader
	server *Server
}

func (b heldBody) Close() error {
	b.server.held.Add(-b.Size())
	return nil
}

func fail(c *fasthttp.RequestCtx, f failure) {
	setStatus(c, f.code)
	c.SetContentType(textType)
	c.SetBodyString(f.text)
	c.Response.AppendBodyString("\n")
}

func setStatus(c *fasthttp.RequestCtx, code int) {
	c.SetStatusCode(code)
	if code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
		c.Response.Header.Add("Retry-After", "1")
		c.Response.Header.Add("Access-Control-Expose-Headers", "Retry-After")
	}
}

func (s *Server) layout(now time.Time) ([]byte, failure) {
	m := s.shardMap()
	if m == nil {
		return nil, refusals[lookup.Unavailable]
	}
	s.awaitCensus(now.Add(-freshCensus))
	body, _ := json.Marshal(lookup.NewLayout(m, s.census.keys.Load())) // it holds only numbers and strings
	return body, failure{}
}

func (s *Server) native(c *fasthttp.RequestCtx, buf []byte) {
	queries, err := lookup.ParseRequest(c.PostBody())
	if err != nil {
		fail(c, failure{http.StatusBadRequest, "Bad lookup request: " + err.Error() + "."})
		return
	}
	lookups := make([]query, len(queries))
	for i, q := range queries {
		lookups[i].Range = q.Range()
		if q.All {
			lookups[i].kind = allContexts
		}
	}
	s.refreshCensus(c.Time())
	x := s.start(fromReader, lookups, arrival(c.Conn(), c.Time()))
	frame, more := x.next(buf)
	setStatus(c, refusals[x.refusal()].code)
	c.SetContentType(lookup.ContentType)
	if x.behind {
		c.Response.Header.Add(lookup.BehindHeader, "1")
	}
	if more || len(frame) >= fullFrame {
		c.Response.Header.Add("X-Accel-Buffering", "no") // or nginx holds early answers back for late ones
		// The stream takes the connection's buffer, and leaves it that of a stream that has ended.
		stream := streams.Get().(*frameStream)
		c.Response.SwapBody(stream.frame)
		*stream = frameStream{x, frame, more}
		c.SetBodyStream(stream, -1)
		return
	}
	x.close()
	c.Response.SwapBody(frame)
}

// A frameStream is a response that is large, or whose later answers are still to
// come. fasthttp sends each write at once, as a chunk, and closes the stream however it ends.
type frameStream struct {
	x     *exchange
	frame []byte
	more  bool
}

var streams = sync.Pool{New: func() any { return new(frameStream) }}

func (f *frameStream) WriteTo(w io.Writer) (total int64, err error) {
	for frame, more := f.frame, f.more; ; frame, more = f.x.next(frame[:0]) {
		n, err := w.Write(frame)
		total += int64(n)
		if err != nil || !more {
			return total, err
		}
	}
}

func (f *frameStream) SupportsBodyWriteTo() bool { return true }

func (f *frameStream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (f *frameStream) Close() error {
	f.x.close()
	f.x = nil
	if cap(f.frame) < fullFrame {
		streams.Put(f)
	}
	return nil
}
