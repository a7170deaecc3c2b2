package web

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/platform/contain"
)

// A Stream is a WebSocket that carries binary messages.
type Stream struct {
	conn   *Conn
	socket *websocket.Conn
	// in is the socket's buffer.
	in      *bufio.Reader
	receive Receiver
}

// A Receiver takes a Stream's message, which is only lent, with the time when the kernel got it. It runs as a Handler does, and returns false to end the stream.
type Receiver func(message []byte, arrived time.Time) (open bool)

var upgrader = websocket.Upgrader{
	WriteBufferSize: maxRecord - 16, WriteBufferPool: new(sync.Pool),
	Error:       func(http.ResponseWriter, *http.Request, int, error) {},
	CheckOrigin: func(*http.Request) bool { return true }, // no cookie or address gives a page any right here
}

// Upgrade makes the request's connection a Stream of messages of a bounded size, or answers with an error and returns nil.
// The header goes with the response. The first message is received after the handler has returned.
func (r *Request) Upgrade(maxMessage int, header http.Header, receive Receiver) *Stream {
	c, isHTTP1 := r.Response.(*http1Conn)
	in := bufio.NewReaderSize((*input)(r.Conn), 512) // the library would replace one of 256 or less
	var socket *websocket.Conn
	if isHTTP1 {
		if r.header.(*http1Request).in.Buffered() > 0 { // which the stream would never read
			r.Conn.server.fail(c, http.StatusBadRequest, "A WebSocket's client must wait for the handshake's answer before it sends.")
			return nil
		}
		socket, _ = upgrader.Upgrade(&hijacker{conn: c, in: in}, r.standard(), header)
	}
	if socket == nil {
		if !isHTTP1 || !c.upgraded {
			r.Conn.server.fail(r.Response, http.StatusBadRequest, "This path takes a WebSocket, over HTTP/1.1.", Field{"Sec-WebSocket-Version", "13"})
		}
		return nil
	}
	socket.SetReadLimit(int64(maxMessage))
	pong := socket.PingHandler()
	socket.SetPingHandler(func(data string) error { c.step(); return pong(data) })
	s := &Stream{c.Conn, socket, in, receive}
	c.protocol = s
	c.farewell.Store(s)
	c.endRequest()
	return s
}

// stopping implements farewell. Whoever keeps a stream asks elsewhere for what is unanswered when it ends.
func (s *Stream) stopping()      { s.conn.socket.CloseWhenSent() }
func (s *Stream) closingUnused() {}

type hijacker struct {
	http.ResponseWriter // which only upgrader.Error would use
	conn                *http1Conn
	in                  *bufio.Reader
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	h.conn.upgraded = true
	conn := streamConn{h.conn.stream, h.conn.Conn}
	return conn, bufio.NewReadWriter(h.in, bufio.NewWriterSize(conn, 256)), nil
}

// A streamConn is a Conn as the library sees it. The window grows with what it writes.
type streamConn struct {
	net.Conn
	owner *Conn
}

func (c streamConn) Read(p []byte) (int, error) { return (*input)(c.owner).Read(p) }

func (c streamConn) Write(p []byte) (int, error) {
	c.owner.written.Add(int64(len(p)))
	return c.Conn.Write(p)
}

var messages = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (s *Stream) serve() (open bool) {
	buffer := messages.Get().(*bytes.Buffer)
	if contain.Call(func() error {
		for open = true; open && len(s.conn.unread)+s.in.Buffered() > 0; s.conn.step() {
			open = s.read(buffer) && s.receive(buffer.Bytes(), s.conn.arrived)
		}
		return nil
	}) != nil {
		s.conn.Abort()
		return false
	}
	if messages.Put(buffer); !open {
		s.conn.finish()
	}
	return open
}

func (s *Stream) hangUp(error) { s.conn.finish() }

// read puts a message into buffer, or returns false at the stream's end.
func (s *Stream) read(buffer *bytes.Buffer) bool {
	c := s.conn
	kind, message, err := s.socket.NextReader()
	if err != nil {
		return false
	}
	if kind != websocket.BinaryMessage {
		s.sendClose(websocket.CloseUnsupportedData, "only binary messages are taken")
		return false
	}
	c.begun.Store(c.arrived.UnixNano())
	c.used.Store(c.arrived.UnixNano())
	buffer.Reset()
	_, err = buffer.ReadFrom(message)
	c.begun.Store(0)
	return err == nil
}

// Send copies a message. Any goroutine may call it, and it never blocks.
func (s *Stream) Send(message []byte) {
	c := s.conn
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(message) > upgrader.WriteBufferSize {
		c.socket.Gather()
		defer c.socket.Flush()
	}
	// A stream that is ending has yet to tell the client why.
	if err := s.socket.WriteMessage(websocket.BinaryMessage, message); err != nil && !errors.Is(err, websocket.ErrCloseSent) {
		c.Abort()
	}
}

// Reject ends the stream, and tells the client why.
func (s *Stream) Reject(why string) { s.sendClose(websocket.CloseProtocolError, why) }

func (s *Stream) sendClose(code int, why string) {
	_ = s.socket.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(code, why), time.Time{}) // it ends anyway
}
