package web

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// lingerTimeout is how long the rest of a refused request is read. Closing on unread bytes would reset the connection, and could lose the refusal.
const lingerTimeout = 500 * time.Millisecond

// An http1Conn serves HTTP/1.1, and is the Response to its one request at a time.
type http1Conn struct {
	*Conn
	// first holds the start of a request, so that an idle connection needs no buffer.
	first  [1]byte
	unread bool
	// answered has a value unless a request is under way.
	answered chan struct{}
	// These describe that request. Without chunks, the end of the connection ends a body of unknown length.
	isHead, chunks, closes bool
	// upgraded is set once the connection no longer speaks HTTP.
	upgraded bool
}

// An http1Request is the memory for reading requests.
type http1Request struct {
	Request
	conn   *http1Conn
	in     *bufio.Reader
	parsed fasthttp.Request
	// method and path are those of the last request.
	method, path string
}

var http1Requests = sync.Pool{New: func() any { return &http1Request{in: bufio.NewReaderSize(nil, maxHeader)} }}

func serveHTTP1(conn *Conn) {
	c := &http1Conn{Conn: conn, answered: make(chan struct{}, 1)}
	c.answered <- struct{}{}
	for open := true; open; {
		if _, err := io.ReadFull(c.stream, c.first[:]); err != nil {
			if errors.Is(err, io.EOF) && c.awaitAnswer() { // a client may close its side after its request
				c.finish()
			}
			return
		}
		r := http1Requests.Get().(*http1Request)
		c.unread, r.conn = true, c
		r.in.Reset(c)
		for open = c.serveRequest(r); open && r.in.Buffered() > 0; {
			open = c.serveRequest(r)
		}
		r.in.Reset(nil)
		r.conn, r.Request = nil, Request{}
		http1Requests.Put(r)
	}
}

func (c *http1Conn) Read(p []byte) (n int, err error) {
	if !c.unread {
		return c.stream.Read(p)
	}
	c.unread, p[0] = false, c.first[0]
	n, err = c.stream.Read(p[1:])
	return n + 1, err
}

// awaitAnswer waits until the last request is answered, and the client has taken enough to be sent more.
func (c *http1Conn) awaitAnswer() bool {
	select {
	case <-c.answered:
	default:
		select {
		case <-c.answered:
		case <-c.life.Done():
			return false
		}
	}
	return c.awaitRoom()
}

// finish waits until the client has taken all, and has closed the connection or had its time to.
func (c *http1Conn) finish() {
	for c.unsent.Load() > 0 && !c.Closed() {
		time.Sleep(stallAfter / 10)
	}
	if secure, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = secure.CloseWrite() // the connection is closed next, whatever happens
	} else if tcp, ok := c.socket.Conn.(*net.TCPConn); ok {
		_ = tcp.CloseWrite()
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.socket)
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
	c.requests.Add(1)
	c.begun.Store(time.Now().UnixNano())
	err := r.read()
	c.begun.Store(0)
	h := &r.parsed.Header
	c.isHead, c.chunks, c.closes = h.IsHead(), h.IsHTTP11(), err != nil || h.ConnectionClose() || !h.IsHTTP11()
	closes := c.closes
	if _, gone := errors.AsType[net.Error](err); gone || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return false
	} else if errors.Is(err, fasthttp.ErrBodyTooLarge) {
		c.server.failTooLarge(c)
	} else if err != nil { // its text can quote the request, and so a key or a CID
		c.server.failMalformed(c)
	} else {
		uri := r.parsed.URI()
		r.Request = Request{
			Method: reuse(&r.method, h.Method()), Path: reuse(&r.path, uri.Path()), RawQuery: string(uri.QueryString()),
			Body: r.parsed.Body(), Response: c, header: r,
		}
		c.handle(&r.Request)
	}
	if closes && !c.upgraded && c.awaitAnswer() {
		c.finish()
	}
	return !closes && !c.upgraded
}

func (r *http1Request) read() error {
	c, parsed := r.conn, &r.parsed
	limit := max(c.server.config.MaxBody, 1) // fasthttp takes 0 for no limit
	parsed.Reset()
	if err := parsed.Header.Read(r.in); err != nil {
		return err
	}
	size := parsed.Header.ContentLength()
	if size > limit {
		return fasthttp.ErrBodyTooLarge
	}
	if parsed.MayContinue() {
		c.writing.Lock()
		c.write([]byte("HTTP/1.1 100 Continue\r\n\r\n"), nil)
		c.writing.Unlock()
	}
	if chunked := size == -1; chunked || size > r.in.Buffered() { // the client may take its time
		if chunked {
			size = limit
		}
		c.Hold(size)
		defer c.Hold(-size)
	}
	return parsed.ContinueReadBody(r.in, limit, false)
}

func (r *http1Request) values(name string) string {
	return string(bytes.Join(r.parsed.Header.PeekAll(name), []byte{','}))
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
		out = append(out, head.http1...)
		if c.closes = c.closes || c.server.stopping.Load(); c.closes {
			out = append(out, "Connection: close\r\n"...)
		}
		if whole && head.allowsBody() {
			out = append(strconv.AppendInt(append(out, "Content-Length: "...), int64(len(body)), 10), "\r\n"...)
		} else if !whole && c.chunks {
			out = append(out, "Transfer-Encoding: chunked\r\n"...)
		}
		out = append(out, "\r\n"...)
	}
	switch {
	case c.isHead:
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
		c.answered <- struct{}{}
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
