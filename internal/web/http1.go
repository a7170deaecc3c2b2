package web

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"

	"github.com/hushdex/hushdex/internal/platform/contain"
)

// maxStrayLines is how many empty lines are skipped between requests. More count towards the size and the time of the next header.
const maxStrayLines = 4

var (
	errFraming    = errors.New("the request could be framed in more than one way")
	errHost       = errors.New("the request's Host is no host")
	errVersion    = errors.New("the request is not of HTTP/1")
	errLongTarget = errors.New("the request's first line is too long")
)

// An http1Conn serves HTTP/1.1, and is the Response to its one request at a time.
type http1Conn struct {
	*Conn
	// answered is nil unless a request is under way. It is then unawaited, or a signal to resume with the answer.
	answered atomic.Pointer[signal]
	// These describe that request. Without chunks, the end of the connection ends a body of unknown length.
	bodiless, chunks, closes bool
	// upgraded is set once the connection no longer speaks HTTP.
	upgraded bool
	// strayLines counts the empty lines that were skipped since the last request.
	strayLines uint8
}

// An http1Request is the memory for reading requests.
type http1Request struct {
	Request
	conn   *http1Conn
	in     *bufio.Reader
	parsed fasthttp.Request
	// method, target, host and value, of the last field asked for, are often the same in the next request.
	method, target, host, value string
}

var http1Requests = sync.Pool{New: func() any { return &http1Request{in: bufio.NewReaderSize(nil, maxHeader)} }}

var unawaited = new(signal)

func (c *http1Conn) serve() (open bool) {
	r := http1Requests.Get().(*http1Request)
	r.conn = c
	r.in.Reset((*input)(c.Conn))
	for open = c.serveNext(r); open && r.in.Buffered() > 0; {
		c.step()
		open = c.serveNext(r)
	}
	r.in.Reset(nil)
	r.conn, r.Request = nil, Request{}
	http1Requests.Put(r)
	return open
}

func (c *http1Conn) hangUp(why error) {
	if c.endInput(); errors.Is(why, io.EOF) && c.awaitAnswer() { // a client may close its side after its request
		c.finish()
	}
}

// serveNext takes a request, or an empty line, which some clients put after a body (RFC 9112, section 2.2).
func (c *http1Conn) serveNext(r *http1Request) (open bool) {
	if first, _ := r.in.Peek(1); string(first) == "\r" && c.strayLines < maxStrayLines {
		if line, _ := r.in.Peek(2); string(line) == "\r\n" {
			c.strayLines++
			_, err := r.in.Discard(len(line))
			return err == nil
		}
	}
	c.strayLines = 0
	return c.serveRequest(r)
}

// awaitAnswer waits until the last request is answered, and the client has taken enough to be sent more.
func (c *http1Conn) awaitAnswer() bool {
	if c.answered.Load() == nil && c.unsent.Load() == 0 {
		return !c.Closed()
	}
	c.socket.Detach()
	if answered := make(signal); c.answered.CompareAndSwap(unawaited, &answered) {
		select {
		case <-answered:
		case <-c.life().Done():
			return false
		}
	}
	return c.AwaitRoom()
}

// serveRequest reads one request, and reports whether the connection may have another.
func (c *http1Conn) serveRequest(r *http1Request) bool {
	if !c.awaitAnswer() {
		return false
	}
	if c.closes {
		c.finish()
		return false
	}
	c.answered.Store(unawaited)
	c.requests.Add(1)
	now := time.Now()
	c.begun.Store(now.UnixNano())
	err := r.read()
	c.begun.Store(0)
	// What a request waited behind its connection's last one is not the queue's. It would pass for an overload.
	if ready := max(c.used.Load(), c.progress.Load()); c.served.Load() && ready > c.arrived.UnixNano() {
		c.arrived = now.Add(min(time.Duration(ready-now.UnixNano()), 0))
	}
	h := &r.parsed.Header
	r.Request = Request{Method: reuse(&r.method, h.Method()), Body: r.parsed.Body(), Response: c, header: r}
	wellFormed := err == nil && r.setTarget(reuse(&r.target, h.RequestURI()))
	closes := !wellFormed || h.ConnectionClose() || !h.IsHTTP11()
	c.bodiless, c.chunks, c.closes = h.IsHead(), h.IsHTTP11(), closes
	if wellFormed {
		c.handle(&r.Request)
	} else if !c.refuse(err) {
		return false
	}
	if c.protocol != c {
		return true
	}
	if c.upgraded || closes && c.awaitAnswer() {
		c.finish()
	}
	return !closes && !c.upgraded
}

// refuse answers a request that cannot be read, unless its client has gone or fallen silent. The error can quote the request, and so a key or a CID.
func (c *http1Conn) refuse(err error) (answered bool) {
	_, gone := errors.AsType[net.Error](err)
	switch {
	case gone || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return false
	case errors.Is(err, errVersion):
		c.server.fail(c, http.StatusHTTPVersionNotSupported, "This connection speaks HTTP/1.1.")
	case errors.Is(err, errLongTarget):
		c.server.failLongTarget(c)
	case errors.Is(err, bufio.ErrBufferFull):
		c.server.failLongHeader(c)
	case errors.Is(err, fasthttp.ErrBodyTooLarge):
		c.server.failTooLarge(c)
	default:
		c.server.failMalformed(c)
	}
	return true
}

func (r *http1Request) read() (err error) {
	defer contain.Panic(&err)
	c, parsed, h := r.conn, &r.parsed, &r.parsed.Header
	limit := c.server.config.MaxBody
	parsed.Reset()
	if err := awaitLines(r.in, true); err != nil {
		return err
	}
	if err := h.Read(r.in); err != nil {
		return err
	}
	size := h.ContentLength()
	chunked := size == -1
	switch {
	case !h.IsHTTP11() && !bytes.HasPrefix(h.Protocol(), []byte("HTTP/1.")):
		return errVersion
	case !httpguts.ValidHostHeader(reuse(&r.host, h.Host())):
		return errHost
	case !plainlyFramed(h.RawHeaders(), chunked):
		return errFraming
	case size > limit:
		return fasthttp.ErrBodyTooLarge
	case chunked || size > r.in.Buffered(): // the client may take its time
		if h.IsHTTP11() && bytes.EqualFold(h.Peek("Expect"), []byte("100-continue")) {
			c.writing.Lock()
			c.write([]byte("HTTP/1.1 100 Continue\r\n\r\n"), nil)
			c.writing.Unlock()
		}
		if chunked {
			size = limit
		}
		c.Hold(size)
		defer c.Hold(-size)
	}
	if size <= 0 && !chunked {
		return nil
	}
	// ContinueReadBody would put trailers into the header, where they could pass for a proxy's word. 0 would mean no limit.
	if err := parsed.ReadBody(r.in, h.ContentLength(), max(limit, 1)); err != nil || !chunked {
		return err
	}
	if err := awaitLines(r.in, false); err != nil {
		return err
	}
	return new(fasthttp.RequestHeader).ReadTrailer(r.in)
}

// awaitLines waits until in holds a whole header or trailer, and refuses a line that does not end in CRLF. fasthttp would take
// a bare line feed, where a proxy might see no end of a line.
func awaitLines(in *bufio.Reader, requestLine bool) error {
	for start, seen := 0, 0; ; {
		if _, err := in.Peek(seen + 1); err != nil {
			if requestLine && seen-start > maxHeader/2 && errors.Is(err, bufio.ErrBufferFull) {
				return errLongTarget
			}
			return err
		}
		text, _ := in.Peek(in.Buffered())
		length := bytes.IndexByte(text[seen:], '\n')
		if length < 0 {
			seen = len(text)
			continue
		}
		seen += length + 1
		line, whole := bytes.CutSuffix(text[start:seen], []byte("\r\n"))
		switch start = seen; {
		case !whole, requestLine && len(line) > 0 && !bytes.Contains(line, []byte(" HTTP/")):
			return errFraming
		case len(line) > 0:
			requestLine = false
		case !requestLine:
			return nil
		}
	}
}

// plainlyFramed refuses what fasthttp lets pass, and a proxy might read otherwise (RFC 9112, sections 5.2 and 6.3):
// a folded line, a coding other than chunked, and a length beside chunks.
func plainlyFramed(header []byte, chunked bool) bool {
	wrong := []byte("transfer-encoding:")
	if chunked {
		wrong = []byte("content-length:")
	}
	for line := range bytes.Lines(header) {
		if line[0] == ' ' || line[0] == '\t' || len(line) > len(wrong) && line[len(wrong)-1] == ':' && bytes.EqualFold(line[:len(wrong)], wrong) {
			return false
		}
	}
	return true
}

func (r *http1Request) values(name string) string {
	values := r.parsed.Header.PeekAll(name)
	if len(values) == 1 {
		return reuse(&r.value, values[0])
	}
	return string(bytes.Join(values, []byte{','}))
}

func (r *http1Request) all() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for name, value := range r.parsed.Header.All() {
			if !yield(string(name), string(value)) {
				return
			}
		}
	}
}

// Send implements Response.
func (c *http1Conn) Send(head *Head, body []byte, last bool) {
	buffer := buffers.Get().(*[]byte)
	out, whole := (*buffer)[:0], head != nil && last
	if head != nil {
		out, c.bodiless = append(append(out, head.http1...), c.server.date.Load().http1...), c.bodiless || !head.allowsBody()
		if c.closes = c.closes || c.server.stopping.Load(); c.closes {
			out = append(out, "Connection: close\r\n"...)
		}
		if whole && head.allowsBody() {
			out = append(strconv.AppendInt(append(out, "Content-Length: "...), int64(len(body)), 10), "\r\n"...)
		} else if !whole && c.chunks && head.allowsBody() {
			out = append(out, "Transfer-Encoding: chunked\r\n"...)
		}
		out = append(out, "\r\n"...)
	}
	switch {
	case c.bodiless:
		body = nil
	case !whole && c.chunks:
		out, body = appendChunk(out, body, last), nil
	case len(body) <= maxCopied:
		out, body = append(out, body...), nil
	}
	c.writing.Lock()
	c.write(out, body)
	c.writing.Unlock()
	if cap(out) <= 4*maxCopied {
		*buffer = out
	}
	buffers.Put(buffer)
	if last {
		if c.closes && c.server.stopping.Load() {
			c.socket.CloseWhenSent()
		}
		c.endRequest()
		if answered := c.answered.Swap(nil); answered != unawaited {
			answered.Resume()
		}
	}
}

func appendChunk(dst, body []byte, last bool) []byte {
	if len(body) > 0 {
		dst = append(append(append(strconv.AppendInt(dst, int64(len(body)), 16), "\r\n"...), body...), "\r\n"...)
	}
	if last {
		dst = append(dst, "0\r\n\r\n"...)
	}
	return dst
}

// reuse returns text as a string, without allocating if it is the same as the last.
func reuse(last *string, text []byte) string {
	if *last != string(text) {
		*last = string(text)
	}
	return *last
}
