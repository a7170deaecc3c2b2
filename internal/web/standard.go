package web

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

const (
	// goroutineMemory is about what a request takes while its handler runs.
	goroutineMemory = 32 << 10
	// maxHandlers bounds those that run. They are outside the queue, and closing their connections does not end them.
	maxHandlers = MaxHeld / goroutineMemory
)

// Standard serves requests by a handler of net/http, each on a goroutine, after a turn of the given cost.
// Its response is sent whole when it returns, and its panic is a 500. The request's context ends with the connection.
func Standard(h http.Handler, cost time.Duration) Handler {
	running := NewGate(maxHandlers)
	return func(r *Request) {
		if !r.Turn(cost) {
			return
		}
		from := r.Network()
		if !running.Enter(from) {
			r.Conn.server.fail(r.Response, http.StatusTooManyRequests, fmt.Sprintf("This server runs %d such requests at once, and half as many from one address.", maxHandlers))
			return
		}
		c, response, request := r.Conn, r.Response, r.standard()
		memory := goroutineMemory + len(r.Body)
		c.Hold(memory)
		if request.Method == http.MethodHead { // so that the length is known
			request.Method = http.MethodGet
		}
		c.Go(func(context.Context) {
			w := recorder{conn: c, header: http.Header{}}
			completed := w.record(h, request)
			running.Leave(from)
			c.Hold(-memory - w.body.Len())
			if completed {
				response.Send(w.head(), w.body.Bytes(), true)
			} else {
				c.server.fail(response, http.StatusInternalServerError, "The server has a bug, and has logged it.")
			}
		})
	}
}

func (w *recorder) record(h http.Handler, r *http.Request) (completed bool) {
	defer func() {
		if recover() != nil { // whose value can quote the request
			cmp.Or(w.conn.server.config.Log, slog.Default()).Error("a handler panicked", "stack", string(debug.Stack()))
		}
	}()
	h.ServeHTTP(w, r)
	return true
}

// ServeStandard is Serve for a handler of net/http that takes no bodies. It cuts its clients off when ctx ends.
func ServeStandard(ctx context.Context, l net.Listener, h http.Handler) error {
	return Serve(ctx, l, Config{Handler: Standard(h, 2*RequestCost), MaxBody: maxHeader}, 0)
}

// standard copies the request.
func (r *Request) standard() *http.Request {
	request := &http.Request{
		Method: r.Method, URL: &url.URL{Path: r.Path, RawQuery: r.RawQuery}, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(bytes.Clone(r.Body))), ContentLength: int64(len(r.Body)),
		RemoteAddr: r.Conn.socket.RemoteAddr().String(),
	}
	for name, value := range r.header.all() {
		request.Header.Add(name, value)
	}
	if r.NeedsLength() {
		request.Proto, request.ProtoMinor = "HTTP/1.0", 0
	}
	request.Host, request.RequestURI = request.Header.Get("Host"), request.URL.RequestURI()
	request.Header.Del("Host")
	return request.WithContext(context.WithValue(r.Conn.life(), originKey{}, origin{r.Conn, r.Network()}))
}

type originKey struct{}

type origin struct {
	conn    *Conn
	network *admission.Reader
}

// NetworkOf is Request.Network for a Standard handler.
func NetworkOf(r *http.Request) *admission.Reader {
	from, _ := r.Context().Value(originKey{}).(origin)
	return from.network
}

// HasMemoryFor is Conn.HasMemory for a Standard handler.
func HasMemoryFor(r *http.Request) bool {
	from, known := r.Context().Value(originKey{}).(origin)
	return !known || from.conn.HasMemory()
}

type recorder struct {
	conn   *Conn
	code   int
	header http.Header
	body   bytes.Buffer
}

func (w *recorder) Header() http.Header  { return w.header }
func (w *recorder) WriteHeader(code int) { w.code = cmp.Or(w.code, code) }

func (w *recorder) Write(p []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.conn.Closed() {
		return 0, net.ErrClosed
	}
	w.conn.Hold(len(p))
	return w.body.Write(p)
}

func (w *recorder) head() *Head {
	if w.header.Get("Content-Type") == "" && w.body.Len() > 0 {
		w.header.Set("Content-Type", http.DetectContentType(w.body.Bytes()))
	}
	for _, own := range []string{"Content-Length", "Transfer-Encoding", "Connection", "Date"} {
		w.header.Del(own)
	}
	var fields []Field
	for name, values := range w.header {
		for _, value := range values {
			fields = append(fields, Field{name, value})
		}
	}
	return NewHead(cmp.Or(w.code, http.StatusOK), fields...)
}
