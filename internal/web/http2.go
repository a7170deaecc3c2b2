package web

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	http2Name = "h2"
	// maxStreams counts a stream until it is answered, also if its client has reset it.
	maxStreams = 128
	// These are the protocol's initial values (RFC 9113, section 6.5.2), which the server keeps.
	maxFrame, initialWindow, headerTable = 16 << 10, 1<<16 - 1, 4 << 10
	maxFlow                              = 1<<31 - 1
)

// An http2Conn serves HTTP/2. net/http's server passes each request between three goroutines
// and writes its header and body apart, which makes a lookup cost four times as much.
type http2Conn struct {
	*Conn
	framer *http2.Framer
	// received counts the bytes of bodies that the client has not been given back, and reading the streams whose requests are not whole.
	received, reading int
	request           Request

	// The rest needs writing.
	lastID  uint32
	streams map[uint32]*http2Stream
	// blocked lists the streams whose bodies wait for flow control.
	blocked []*http2Stream
	// flow is how much the client will take, and streamFlow the same for a new stream.
	flow, streamFlow int
}

// An http2Stream is one request, and its Response.
type http2Stream struct {
	conn *http2Conn
	id   uint32
	// fields and body are the request. They are nil once it has been passed on or refused.
	fields []hpack.HeaderField
	body   []byte

	// The rest needs the connection's writing.
	flow                   int
	unsent                 []byte
	isHead, answered, gone bool
}

func serveHTTP2(conn *Conn) {
	c := &http2Conn{Conn: conn, streams: map[uint32]*http2Stream{}, flow: initialWindow, streamFlow: initialWindow}
	c.framer = http2.NewFramer(frameWriter{conn}, c.stream)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(maxFrame)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(headerTable, nil), maxHeader
	defer c.dropAll()
	c.control(func() error {
		return c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeader})
	})
	// Requests that are on their way are still served.
	c.onStop.Store(new(func() { c.control(func() error { return c.framer.WriteGoAway(maxFlow, http2.ErrCodeNo, nil) }) }))
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.stream, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	for !c.Closed() {
		frame, err := c.framer.ReadFrame()
		if err == nil {
			err = c.take(frame)
		}
		if bad, ok := errors.AsType[http2.StreamError](err); ok {
			c.reset(bad.StreamID)
			c.control(func() error { return c.framer.WriteRSTStream(bad.StreamID, bad.Code) })
		} else if code, ok := errors.AsType[http2.ConnectionError](err); ok {
			c.control(func() error { return c.framer.WriteGoAway(c.lastID, http2.ErrCode(code), nil) })
			return
		} else if err != nil {
			return
		}
	}
}

type frameWriter struct{ *Conn }

func (w frameWriter) Write(frame []byte) (int, error) {
	w.write(frame, nil)
	return len(frame), nil
}

// control writes frames that are not part of a response.
func (c *http2Conn) control(write func() error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if write() != nil {
		c.Abort()
	}
}

func (c *http2Conn) take(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.takeHeaders(f)
	case *http2.DataFrame:
		c.takeData(f)
	case *http2.RSTStreamFrame:
		c.reset(f.StreamID)
	case *http2.WindowUpdateFrame:
		return c.addFlow(f.StreamID, int(f.Increment), 0)
	case *http2.SettingsFrame:
		if f.IsAck() {
			return nil
		}
		if err := f.ForeachSetting(http2.Setting.Valid); err != nil {
			return err
		}
		c.control(c.framer.WriteSettingsAck)
		if size, set := f.Value(http2.SettingInitialWindowSize); set {
			return c.addFlow(0, 0, int(size)-c.streamFlow)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.control(func() error { return c.framer.WritePing(true, f.Data) })
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *http2Conn) find(id uint32) *http2Stream {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.streams[id]
}

func (c *http2Conn) takeHeaders(f *http2.MetaHeadersFrame) error {
	if f.StreamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if f.StreamID <= c.lastID { // trailers, which nobody reads
		if s := c.find(f.StreamID); s != nil && s.fields != nil && f.StreamEnded() {
			c.dispatch(s)
		}
		return nil
	}
	s := &http2Stream{conn: c, id: f.StreamID, fields: f.Fields, isHead: f.PseudoValue("method") == http.MethodHead}
	c.writing.Lock()
	full := len(c.streams) >= maxStreams
	if c.lastID = s.id; !full {
		s.flow, c.streams[s.id] = c.streamFlow, s
	}
	c.writing.Unlock()
	if full {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	}
	c.requests.Add(1)
	c.beginReading()
	switch {
	case f.Truncated || len(f.Fields) == 0:
		c.endReading(s)
		c.server.failMalformed(s)
	case f.StreamEnded():
		c.dispatch(s)
	}
	return nil
}

// beginReading and endReading count the memory of a request's header, and keep the clock running while any request is not whole.
func (c *http2Conn) beginReading() {
	c.Hold(maxHeader)
	if c.reading++; c.reading == 1 {
		c.begun.Store(time.Now().UnixNano())
	}
}

func (c *http2Conn) endReading(s *http2Stream) {
	c.Hold(-maxHeader - len(s.body))
	s.fields, s.body = nil, nil
	if c.reading--; c.reading == 0 {
		c.begun.Store(0)
	} else {
		c.begun.Store(time.Now().UnixNano())
	}
}

func (c *http2Conn) takeData(f *http2.DataFrame) {
	if c.received += int(f.Length); c.received > initialWindow/2 {
		c.control(func() error { return c.framer.WriteWindowUpdate(0, uint32(c.received)) })
		c.received = 0
	}
	s := c.find(f.StreamID)
	if s == nil || s.fields == nil {
		return
	}
	if len(s.body)+len(f.Data()) > c.server.config.MaxBody {
		c.endReading(s)
		c.server.failTooLarge(s)
		c.control(func() error { return c.framer.WriteRSTStream(s.id, http2.ErrCodeNo) })
		return
	}
	c.Hold(len(f.Data()))
	s.body = append(s.body, f.Data()...)
	if f.StreamEnded() {
		c.dispatch(s)
	} else if len(s.body) > initialWindow/2 && f.Length > 0 {
		c.control(func() error { return c.framer.WriteWindowUpdate(s.id, f.Length) })
	}
}

// dispatch passes on a request that is whole.
func (c *http2Conn) dispatch(s *http2Stream) {
	defer c.endReading(s)
	target, query, _ := strings.Cut(s.values(":path"), "?")
	path, err := url.PathUnescape(target)
	c.request = Request{Method: s.values(":method"), Path: path, RawQuery: query, Body: s.body, Response: s, header: s}
	if err != nil || path == "" || c.request.Method == "" {
		c.server.failMalformed(s)
	} else {
		c.handle(&c.request)
	}
	c.request = Request{}
}

func (s *http2Stream) values(name string) (joined string) {
	for _, f := range s.fields {
		if f.Name == name && joined == "" {
			joined = f.Value
		} else if f.Name == name {
			joined += "," + f.Value
		}
	}
	return joined
}

func (s *http2Stream) all() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, f := range s.fields {
			if f.Name == ":authority" && !yield("Host", f.Value) || !f.IsPseudo() && !yield(f.Name, f.Value) {
				return
			}
		}
	}
}

// reset drops what a stream has yet to send.
func (c *http2Conn) reset(id uint32) {
	s := c.find(id)
	if s == nil {
		return
	}
	abandoned := s.fields != nil
	if abandoned {
		c.endReading(s)
	}
	c.writing.Lock()
	dropped := len(s.unsent)
	s.gone, s.unsent, s.answered = true, nil, s.answered || abandoned
	c.blocked = slices.DeleteFunc(c.blocked, func(other *http2Stream) bool { return other == s })
	s.endIfDone()
	c.writing.Unlock()
	c.dropped(dropped)
}

func (c *http2Conn) dropAll() {
	c.writing.Lock()
	ids := make([]uint32, 0, len(c.streams))
	for id := range c.streams {
		ids = append(ids, id)
	}
	c.writing.Unlock()
	for _, id := range ids {
		c.reset(id)
	}
}

// addFlow adds to the window of a stream or, for 0, of the connection, and to that of every stream. It then sends what it can.
func (c *http2Conn) addFlow(id uint32, one, every int) error {
	c.writing.Lock()
	if s := c.streams[id]; s != nil {
		s.flow += one
	} else if id == 0 {
		c.flow += one
	}
	if c.streamFlow += every; every != 0 {
		for _, s := range c.streams {
			s.flow += every
		}
	}
	var out []byte
	sent := 0
	c.blocked = slices.DeleteFunc(c.blocked, func(s *http2Stream) bool {
		sent += len(s.unsent)
		out, s.unsent = s.appendData(out, s.unsent)
		sent -= len(s.unsent)
		s.endIfDone()
		return len(s.unsent) == 0
	})
	if len(out) > 0 {
		c.write(out, nil)
	}
	overflow := c.flow > maxFlow
	c.writing.Unlock()
	if sent > 0 {
		c.sent(sent)
	}
	if overflow {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	return nil
}

// Send implements Response. The header and the body leave in one write.
func (s *http2Stream) Send(head *Head, body []byte, last bool) {
	c := s.conn
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	out := (*buffer)[:0]
	c.writing.Lock()
	defer c.writing.Unlock()
	defer s.endIfDone()
	if s.answered = last; s.gone {
		return
	}
	if head != nil {
		out = s.appendHeaders(out, head, len(body), last)
	}
	if s.isHead {
		body = nil
	}
	if len(s.unsent) == 0 {
		out, body = s.appendData(out, body)
	}
	if len(body) > 0 {
		if len(s.unsent) == 0 {
			c.blocked = append(c.blocked, s)
		}
		s.unsent = append(s.unsent, body...)
		c.keep(len(body))
	}
	if len(out) > 0 {
		c.write(out, nil)
	}
	if cap(out) <= 4*maxCopied {
		*buffer = out
	}
}

func (s *http2Stream) appendHeaders(dst []byte, head *Head, size int, whole bool) []byte {
	var room [24]byte
	length := room[:0]
	if whole && head.allowsBody() { // a literal whose name is entry 28 of the static table (RFC 7541, section 6.2.2)
		length = strconv.AppendInt(append(length, 0x0f, 28-15, 0), int64(size), 10)
		length[2] = byte(len(length) - 3)
	}
	dst = s.appendFrameHeader(dst, http2.FrameHeaders, http2.FlagHeadersEndHeaders, len(head.http2)+len(length))
	return append(append(dst, head.http2...), length...)
}

// appendData appends as much of a body as flow control allows, and with the last of an answer the stream's end.
func (s *http2Stream) appendData(dst, body []byte) (_, rest []byte) {
	for {
		n, flags := max(min(len(body), s.flow, s.conn.flow, maxFrame), 0), http2.Flags(0)
		if n == len(body) && s.answered {
			flags = http2.FlagDataEndStream
		} else if n == 0 {
			return dst, body
		}
		dst = append(s.appendFrameHeader(dst, http2.FrameData, flags, n), body[:n]...)
		s.flow, s.conn.flow = s.flow-n, s.conn.flow-n
		if body = body[n:]; len(body) == 0 {
			return dst, nil
		}
	}
}

func (s *http2Stream) appendFrameHeader(dst []byte, kind http2.FrameType, flags http2.Flags, size int) []byte {
	return binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint32(dst, uint32(size)<<8|uint32(kind)), byte(flags)), s.id)
}

func (s *http2Stream) endIfDone() {
	if s.answered && len(s.unsent) == 0 && s.conn.streams[s.id] == s {
		delete(s.conn.streams, s.id)
		s.conn.endRequest()
	}
}
