package web

import (
	"encoding/binary"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
)

// addFlow adds to the window of a stream or, for 0, of the connection, and to that of every stream. It then sends what it can.
func (c *http2Conn) addFlow(id uint32, one, every int) (err error) {
	c.writing.Lock()
	if s := c.findLocked(id); s != nil {
		if s.flow += one; s.flow > maxFlow {
			err = http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
	} else if id == 0 {
		c.flow += one
	}
	overflow := c.flow > maxFlow
	if c.streamFlow += every; every != 0 {
		for _, s := range c.streams {
			s.flow += every
			overflow = overflow || s.flow > maxFlow
		}
	}
	if overflow {
		err = http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	sent := 0
	if err == nil && len(c.blocked) > 0 {
		sent = c.sendBlocked()
	}
	c.writing.Unlock()
	if sent > 0 {
		c.sent(sent)
	}
	return err
}

// sendBlocked needs writing.
func (c *http2Conn) sendBlocked() (sent int) {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	out := (*buffer)[:0]
	c.blocked = slices.DeleteFunc(c.blocked, func(s *http2Stream) bool {
		for len(s.unsent) > 0 {
			piece := s.unsent[0]
			out, s.unsent[0] = s.appendData(out, piece, s.answered && len(s.unsent) == 1)
			if sent += len(piece) - len(s.unsent[0]); len(s.unsent[0]) > 0 {
				return false
			}
			s.unsent = s.unsent[1:]
		}
		s.endIfDone()
		return true
	})
	if *buffer = out; len(out) > 0 {
		c.write(out, nil)
	}
	return sent
}

// cancelBlocked resets the streams whose own windows are shut, and reports whether there were any.
func (c *http2Conn) cancelBlocked() bool {
	dropped := 0
	c.control(func(out *framer) (err error) {
		c.blocked = slices.DeleteFunc(c.blocked, func(s *http2Stream) bool {
			if s.flow > 0 || s.discarding {
				return false
			}
			dropped += s.unsent.Len()
			s.gone, s.unsent = true, nil
			err = out.WriteRSTStream(s.id, http2.ErrCodeCancel)
			s.endIfDone()
			return true
		})
		return err
	})
	c.dropped(dropped)
	return dropped > 0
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
		out, s.bodiless = s.appendHeaders(out, head, len(body), last), s.bodiless || !head.allowsBody()
	}
	if s.bodiless {
		body = nil
	}
	if len(s.unsent) == 0 {
		if out, body = s.appendData(out, body, last); len(body) > 0 {
			c.blocked = append(c.blocked, s)
		}
	}
	if len(body) > 0 {
		s.unsent.Add(body)
		c.keep(len(body))
	}
	if *buffer = out; len(out) > 0 {
		c.write(out, nil)
	}
}

// The methods from here on need the connection's writing.

func (s *http2Stream) appendHeaders(dst []byte, head *Head, size int, whole bool) []byte {
	var room [24]byte
	length := room[:0]
	if whole && head.allowsBody() { // a literal whose name is entry 28 of the static table (RFC 7541, section 6.2.2)
		length = strconv.AppendInt(append(length, 0x0f, 28-15, 0), int64(size), 10)
		length[2] = byte(len(length) - 3)
	}
	update := ""
	if s.conn.tableShrunk { // to 0, since it is never used (RFC 7541, section 4.2)
		update, s.conn.tableShrunk = "\x20", false
	}
	date := s.conn.server.date.Load().http2
	dst = s.appendFrameHeader(dst, http2.FrameHeaders, http2.FlagHeadersEndHeaders, len(update)+len(head.http2)+len(date)+len(length))
	return append(append(append(append(dst, update...), head.http2...), date...), length...)
}

// appendData appends as much of a body as flow control allows, and with all of the last the stream's end. It writes dst out when that grows long.
func (s *http2Stream) appendData(dst, body []byte, last bool) (_, rest []byte) {
	for {
		n, flags := max(min(len(body), s.flow, s.conn.flow, maxFrame), 0), http2.Flags(0)
		if n == len(body) && last {
			flags = http2.FlagDataEndStream
		} else if n == 0 {
			return dst, body
		}
		if len(dst) > 2*maxCopied {
			s.conn.write(dst, nil)
			dst = dst[:0]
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
	if i := slices.Index(s.conn.streams, s); s.answered && !s.discarding && len(s.unsent) == 0 && i >= 0 {
		s.conn.streams = slices.Delete(s.conn.streams, i, i+1)
		s.conn.Hold(-streamMemory)
		s.conn.endRequest()
	}
}
