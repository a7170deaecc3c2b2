package web

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

const (
	http2Name = "h2"
	// maxStreams counts a stream until it is answered, also if its client has reset it.
	maxStreams = 128
	// streamMemory is about what a stream takes until then, with a lone lookup that waits.
	streamMemory = 1 << 10
	// maxDecodedHeader is how much of a header is read. The framer can refuse more only by ending the connection.
	maxDecodedHeader = 64 << 10
	// continuedMemory is what the framer may take for a header of more than one frame.
	continuedMemory = 4 * maxDecodedHeader
	// These are the protocol's initial values (RFC 9113, section 6.5.2), which the server keeps.
	maxFrame, initialWindow, headerTable = 16 << 10, 1<<16 - 1, 4 << 10
	maxFlow                              = 1<<31 - 1

	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
)

// An http2Conn serves HTTP/2. net/http's server passes each request between three goroutines
// and writes its header and body apart, which makes a lookup cost four times as much.
type http2Conn struct {
	*Conn
	in headerReader
	// received counts the bytes of bodies that the client has not been given back, and reading the streams whose requests are not whole.
	received, reading int
	// lastRefused is the highest stream that the server has reset. Frames up to it may have been on their way.
	lastRefused uint32
	// greeted is set once the preface has been read.
	greeted bool
	// frameBegun is when the last frame or header began, in Unix nanoseconds.
	frameBegun int64

	// The rest needs writing.
	lastID uint32
	// streams is in the order of their IDs.
	streams []*http2Stream
	// blocked lists the streams whose bodies wait for flow control.
	blocked []*http2Stream
	// flow is how much the client will take, and streamFlow the same for a new stream.
	flow, streamFlow int
	// closing is set once the client has been told the last stream, and tableShrunk while it awaits word of the smaller header table that it has asked for.
	closing, tableShrunk bool
	// These spare a client with one request at a time its allocations.
	lone     http2Stream
	loneList [1]*http2Stream
}

// An http2Stream is one request, and its Response.
type http2Stream struct {
	conn *http2Conn
	id   uint32
	// header and body are the request. They are nil once it has ended.
	header *http2Header
	body   []byte
	// received and begun are as the connection's.
	received int
	begun    int64

	// The rest needs the connection's writing. discarding is set while the rest of a refused request is still to come.
	flow                                 int
	unsent                               socket.Backlog
	bodiless, discarding, answered, gone bool
}

func newHTTP2(conn *Conn) *http2Conn {
	c := &http2Conn{Conn: conn, flow: initialWindow, streamFlow: initialWindow}
	c.streams = c.loneList[:0]
	c.control(func(out *framer) error {
		return out.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeader})
	})
	c.farewell.Store(c)
	c.begun.Store(time.Now().UnixNano())
	return c
}

// stopping implements farewell. Requests that are on their way are still served.
func (c *http2Conn) stopping() {
	c.control(func(out *framer) error {
		if c.closing {
			return nil
		}
		return out.WriteGoAway(maxFlow, http2.ErrCodeNo, nil)
	})
}

func (c *http2Conn) closingUnused() { c.goAway(http2.ErrCodeNo) }

func (c *http2Conn) serve() (open bool) {
	err := c.readFrames()
	if open = err == nil && !c.Closed(); !open {
		c.hangUp(err)
	}
	return open
}

func (c *http2Conn) hangUp(err error) {
	c.dropAll()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.goAway(http2.ErrCode(code))
		c.finish()
	}
}

// readFrames returns any error that ends the connection.
func (c *http2Conn) readFrames() (err error) {
	defer contain.Panic(&err)
	in := borrowFramer(nil, (*input)(c.Conn))
	for ; len(c.unread) > 0 && !c.Closed(); c.step() {
		if err := c.takeNext(in); err != nil {
			if err := c.resetIfOfStream(err); err != nil {
				return err
			}
			in = borrowFramer(nil, (*input)(c.Conn))
		}
	}
	in.giveBack()
	c.in.pack()
	return nil
}

// resetIfOfStream returns err unless that ends only one stream.
func (c *http2Conn) resetIfOfStream(err error) error {
	bad, ok := errors.AsType[http2.StreamError](err)
	if !ok {
		return err
	}
	c.reset(bad.StreamID)
	c.lastRefused = max(c.lastRefused, bad.StreamID)
	c.control(func(out *framer) error {
		if bad.Cause != nil { // a header that the framer has refused, which has used up its stream
			c.lastID = max(c.lastID, bad.StreamID)
		}
		return out.WriteRSTStream(bad.StreamID, bad.Code)
	})
	return nil
}

// takePreface takes the client's first bytes, and the settings that must follow them.
func (c *http2Conn) takePreface(in *framer) error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(in, preface); err != nil {
		return err
	} else if string(preface) != http2.ClientPreface {
		return errProtocol
	}
	frame, err := in.ReadFrame()
	if _, ofStream := errors.AsType[http2.StreamError](err); ofStream {
		return errProtocol
	} else if _, ok := frame.(*http2.SettingsFrame); !ok {
		return errors.Join(err, errProtocol)
	}
	c.begun.Store(0)
	c.greeted = true
	return c.take(frame)
}

// goAway tells the client which streams have been taken, so that it may send the others again elsewhere.
func (c *http2Conn) goAway(code http2.ErrCode) {
	c.control(func(out *framer) error {
		c.closing = true
		return out.WriteGoAway(c.lastID, code, nil)
	})
}

type frameWriter struct{ *Conn }

func (w frameWriter) Write(frame []byte) (int, error) {
	w.write(frame, nil)
	return len(frame), nil
}

// control writes frames that are not part of a response.
func (c *http2Conn) control(write func(*framer) error) {
	out := borrowFramer(frameWriter{c.Conn}, nil)
	defer out.giveBack()
	c.writing.Lock()
	defer c.writing.Unlock()
	if write(out) != nil {
		c.Abort()
	}
}

func (c *http2Conn) takeNext(in *framer) error {
	if !c.greeted {
		return c.takePreface(in)
	}
	h, header, frame, err := c.readNext(in)
	if err != nil {
		return err
	}
	if header != nil {
		return c.takeHeaders(h.StreamID, header, h.Flags.Has(http2.FlagHeadersEndStream))
	}
	return c.take(frame)
}

// readNext returns a header or another frame. It keeps the clock running, and the memory counted, until that is whole.
func (c *http2Conn) readNext(in *framer) (h http2.FrameHeader, header *http2Header, frame http2.Frame, err error) {
	if c.frameBegun = time.Now().UnixNano(); c.reading == 0 {
		c.begun.Store(c.frameBegun)
		defer c.begun.Store(0)
	}
	switch h, err = in.ReadFrameHeader(); {
	case err != nil:
	case h.Type != http2.FrameHeaders:
		frame, err = in.ReadFrameForHeader(h)
	case h.Flags.Has(http2.FlagHeadersEndHeaders):
		header, err = c.in.readHeader(in, h)
	default:
		c.Hold(continuedMemory)
		defer c.Hold(-continuedMemory)
		header, err = c.in.readContinued(in, h)
	}
	return h, header, frame, err
}

func (c *http2Conn) take(frame http2.Frame) error {
	h := frame.Header()
	if h.Type == http2.FrameData { // even one that is dropped has used the connection's window
		c.giveBack(0, &c.received, h.Length)
	}
	idle := h.StreamID > c.lastID || h.StreamID%2 == 0 && h.StreamID != 0
	if idle && (h.Type == http2.FrameData || h.Type == http2.FrameRSTStream || h.Type == http2.FrameWindowUpdate) {
		if h.StreamID <= c.lastRefused {
			return nil
		}
		return errProtocol
	}
	switch f := frame.(type) {
	case *http2.DataFrame:
		return c.takeData(f)
	case *http2.RSTStreamFrame:
		c.reset(f.StreamID)
	case *http2.WindowUpdateFrame:
		return c.addFlow(f.StreamID, int(f.Increment), 0)
	case *http2.SettingsFrame:
		return c.takeSettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			c.control(func(out *framer) error { return out.WritePing(true, f.Data) })
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *http2Conn) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	window, shrunk := c.streamFlow, false
	err := f.ForeachSetting(func(s http2.Setting) error {
		if s.ID == http2.SettingInitialWindowSize {
			window = int(s.Val)
		}
		shrunk = shrunk || s.ID == http2.SettingHeaderTableSize && s.Val < headerTable
		return s.Valid()
	})
	if err != nil {
		return err
	}
	// A smaller window holds before the acknowledgement, and a larger one after.
	change := window - c.streamFlow
	if change < 0 {
		err = c.addFlow(0, 0, change)
	}
	c.control(func(out *framer) error {
		c.tableShrunk = c.tableShrunk || shrunk
		return out.WriteSettingsAck()
	})
	if change > 0 {
		err = c.addFlow(0, 0, change)
	}
	return err
}

func (c *http2Conn) find(id uint32) *http2Stream {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.findLocked(id)
}

// findLocked returns nil if there is none. It needs writing.
func (c *http2Conn) findLocked(id uint32) *http2Stream {
	if i, found := slices.BinarySearchFunc(c.streams, id, func(s *http2Stream, id uint32) int { return cmp.Compare(s.id, id) }); found {
		return c.streams[i]
	}
	return nil
}

// open returns nil if the stream is refused.
func (c *http2Conn) open(id uint32, h *http2Header) *http2Stream {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.closing {
		return nil
	}
	if c.lastID = id; len(c.streams) >= maxStreams {
		return nil
	}
	s := &c.lone
	if c.findLocked(s.id) == s {
		s = new(http2Stream)
	}
	*s = http2Stream{conn: c, id: id, header: h, begun: c.frameBegun, bodiless: h.method == http.MethodHead, flow: c.streamFlow}
	c.streams = append(c.streams, s)
	c.requests.Add(1)
	return s
}

func malformed(id uint32) error { return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol} }

func (c *http2Conn) takeHeaders(id uint32, h *http2Header, ended bool) error {
	if id%2 == 0 || h.dependsOn == id {
		return errProtocol
	}
	if id <= c.lastID {
		return c.takeTrailers(id, h, ended)
	}
	s := c.open(id, h)
	if s == nil {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	c.beginReading()
	switch {
	case h.truncated && h.path == "":
		c.refuse(s, c.server.failLongTarget)
	case h.truncated:
		c.refuse(s, c.server.failLongHeader)
	case !h.wellFormed:
		return malformed(id)
	case h.length > c.server.config.MaxBody:
		c.refuse(s, c.server.failTooLarge)
	case !ended && h.expectsContinue:
		c.control(func(*framer) error { c.write(s.appendHeaders(nil, continueHead, 0, false), nil); return nil })
	}
	if ended {
		return c.dispatch(s)
	}
	return nil
}

var continueHead = NewHead(http.StatusContinue)

// takeTrailers reads none of their fields.
func (c *http2Conn) takeTrailers(id uint32, h *http2Header, ended bool) error {
	switch s := c.find(id); {
	case s == nil && id > c.lastRefused:
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
	case s == nil || s.header == nil:
		return c.unexpected(id)
	case !ended || h.hasPseudo:
		return malformed(s.id)
	default:
		return c.dispatch(s)
	}
}

// unexpected deals with more of a request that has ended or been reset.
func (c *http2Conn) unexpected(id uint32) error {
	if id <= c.lastRefused {
		return nil
	}
	return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
}

// refuse answers a request at once, and has the rest of it thrown away. Resetting the stream would make curl 7 lose the answer.
func (c *http2Conn) refuse(s *http2Stream, fail func(Response)) {
	c.control(func(*framer) error { s.discarding = true; return nil })
	fail(s)
}

// beginReading and endReading count the memory of a request's header, and keep the clock running for the oldest request that is not whole.
func (c *http2Conn) beginReading() {
	c.Hold(streamMemory + maxHeader)
	if c.reading++; c.reading == 1 {
		c.begun.Store(c.frameBegun)
	}
}

func (c *http2Conn) endReading(s *http2Stream) {
	c.Hold(-maxHeader - len(s.body))
	s.header, s.body = nil, nil
	if c.reading--; c.reading == 0 {
		c.begun.Store(0)
		return
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	oldest := c.frameBegun
	for _, other := range c.streams {
		if other.header != nil {
			oldest = min(oldest, other.begun)
		}
	}
	c.begun.Store(oldest)
}

func (c *http2Conn) takeData(f *http2.DataFrame) error {
	s := c.find(f.StreamID)
	if s == nil || s.header == nil {
		return c.unexpected(f.StreamID)
	}
	switch {
	case s.discarding:
	case len(s.body)+len(f.Data()) > c.server.config.MaxBody:
		c.refuse(s, c.server.failTooLarge)
	default:
		c.Hold(len(f.Data()))
		if s.body == nil && f.StreamEnded() { // it is only lent to the handler
			s.body = f.Data()
		} else {
			s.body = append(s.body, f.Data()...)
		}
	}
	if f.StreamEnded() {
		return c.dispatch(s)
	}
	c.giveBack(s.id, &s.received, f.Length)
	return nil
}

// giveBack opens a window again once half of it is used. MaxBody and the count of memory bound what is kept.
func (c *http2Conn) giveBack(id uint32, received *int, more uint32) {
	if *received += int(more); *received > initialWindow/2 {
		c.control(func(out *framer) error { return out.WriteWindowUpdate(id, uint32(*received)) })
		*received = 0
	}
}

var http2Requests = sync.Pool{New: func() any { return new(Request) }}

// dispatch passes on a request that is whole.
func (c *http2Conn) dispatch(s *http2Stream) error {
	if s.discarding {
		c.endReading(s)
		c.control(func(*framer) error { s.discarding = false; s.endIfDone(); return nil })
		return nil
	}
	if s.header.length >= 0 && s.header.length != len(s.body) {
		return malformed(s.id)
	}
	r := http2Requests.Get().(*Request)
	*r = Request{Method: s.header.method, Body: s.body, Response: s, header: s.header}
	if !r.setTarget(s.header.path) {
		c.server.failMalformed(s)
	} else if !c.handle(r) {
		return contain.ErrBug // and the stream is dropped as one that was never passed on
	}
	*r = Request{}
	http2Requests.Put(r)
	c.endReading(s)
	return nil
}

// reset drops what a stream has yet to send.
func (c *http2Conn) reset(id uint32) {
	s := c.find(id)
	if s == nil {
		return
	}
	abandoned := s.header != nil
	if abandoned {
		c.endReading(s)
	}
	c.writing.Lock()
	dropped := s.unsent.Len()
	s.gone, s.discarding, s.unsent, s.answered = true, false, nil, s.answered || abandoned
	c.blocked = slices.DeleteFunc(c.blocked, func(other *http2Stream) bool { return other == s })
	s.endIfDone()
	c.writing.Unlock()
	c.dropped(dropped)
}

func (c *http2Conn) dropAll() {
	c.writing.Lock()
	streams := slices.Clone(c.streams)
	c.writing.Unlock()
	for _, s := range streams {
		c.reset(s.id)
	}
}
