package serve

import (
	"bufio"
	"bytes"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/index"
)

// expressFor is how long a connection goes without fasthttp seeing a request, and so renewing
// its deadlines. It is short against the write timeout and the idle timeout.
const expressFor = 5 * time.Second

// An expressListener makes expressConns of plain TCP connections, in format ipni. In another they
// would only cost: fasthttp sends a large response in one call only to a bare connection.
type expressListener struct {
	net.Listener
	server *Server
}

func (l expressListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	tcp, ok := conn.(*net.TCPConn)
	if !ok || l.server.header().Format != index.IPNI {
		return conn, err
	}
	raw, err := tcp.SyscallConn()
	return &expressConn{TCPConn: tcp, raw: raw, server: l.server}, err
}

// An expressConn answers the usual stock requests by itself, while fasthttp waits for the next
// request. They come one to a message, so what HTTP costs around them is most of what they cost.
// Anything else, and whatever the replica cannot answer at once, reaches fasthttp untouched.
type expressConn struct {
	*net.TCPConn
	raw    syscall.RawConn
	server *Server
	// idle is set between requests. If fasthttp reads then, it holds no byte unparsed or unsent.
	idle bool
}

// noteIdle is a fasthttp.Server's ConnState.
func noteIdle(conn net.Conn, state fasthttp.ConnState) {
	if c, ok := conn.(*expressConn); ok {
		c.idle = state == fasthttp.StateIdle
	}
}

func (c *expressConn) Read(p []byte) (n int, err error) {
	if !c.idle {
		return c.TCPConn.Read(p)
	}
	until := time.Now().Add(expressFor)
	var previous time.Time // when the last request was read
	var writeErr error
	// serve answers what was read, or reports that Read must return.
	serve := func(fd uintptr) (done bool) {
		now := time.Now()
		if n == len(p) || now.After(until) {
			return true
		}
		e := expresses.Get().(*express)
		defer expresses.Put(e)
		// A request is newer than the one before it, so the kernel need not be asked about one that follows closely.
		var waitedIn net.Conn
		if now.Sub(previous) > shedAfter {
			waitedIn = c.TCPConn
		}
		previous = now
		if !e.answer(c.server, waitedIn, p[:n], now) {
			return true
		}
		if sent, _ := writeSocket(fd, e.response); sent < len(e.response) { // Conn.Write waits for room, or names the failure
			_, writeErr = c.Write(e.response[max(sent, 0):])
		}
		return writeErr != nil
	}
	// Only a read that fails may be followed by a wait: a short one can leave the stream's end unread.
	err = c.raw.Read(func(fd uintptr) (done bool) {
		for !done {
			var readErr error
			n, readErr = readSocket(fd, p)
			if n <= 0 {
				return readErr != syscall.EAGAIN //nolint:errorlint // it is a bare errno
			}
			done = serve(fd)
		}
		return true
	})
	switch {
	case err != nil:
		return 0, err
	case writeErr != nil:
		return 0, writeErr
	case n <= 0: // Conn.Read meets the same end, and names it
		return c.TCPConn.Read(p)
	}
	return n, nil
}

// An express is the memory for one request. It is shared by connections, so it stays in the processor's cache.
type express struct {
	message        bytes.Reader
	buffered       bufio.Reader
	header         fasthttp.RequestHeader
	body, response []byte
	date           []byte
	dated          int64 // the second that date gives
}

var expresses = sync.Pool{New: func() any { return new(express) }}

// answer sets e.response, if message is one whole request that can be answered at once.
func (e *express) answer(s *Server, conn net.Conn, message []byte, now time.Time) bool {
	const noBody = -2 // as a content length
	if !bytes.HasPrefix(message, []byte("GET /")) {
		return false
	}
	e.message.Reset(message)
	e.buffered.Reset(&e.message)
	h := &e.header
	if h.Read(&e.buffered) != nil || e.buffered.Buffered()+e.message.Len() > 0 ||
		!h.IsHTTP11() || h.ConnectionClose() || h.ContentLength() != noBody {
		return false
	}
	request := stockRequest{path: string(h.RequestURI()), accept: string(h.Peek("Accept")), conn: conn, read: now, atOnce: true}
	var contentType string
	var f failure
	status := "200 OK"
	e.body, contentType, f = s.stock(e.body[:0], request)
	if f == notStored {
		status, contentType, e.body = "404 Not Found", textType, append(append(e.body[:0], f.text...), '\n')
	} else if f.code != 0 {
		return false
	}
	r := append(append(e.response[:0], "HTTP/1.1 "...), status...)
	if e.dated != now.Unix() {
		e.dated, e.date = now.Unix(), fasthttp.AppendHTTPDate(e.date[:0], now)
	}
	r = append(append(r, "\r\nDate: "...), e.date...)
	r = append(append(r, "\r\nContent-Type: "...), contentType...)
	r = strconv.AppendInt(append(r, "\r\nContent-Length: "...), int64(len(e.body)), 10)
	for _, field := range commonHeader {
		r = append(append(append(append(r, "\r\n"...), field.name...), ": "...), field.value...)
	}
	e.response = append(append(r, "\r\n\r\n"...), e.body...)
	return true
}
