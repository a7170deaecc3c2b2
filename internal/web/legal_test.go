package web

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func TestEmptyLinesBeginNoRequest(t *testing.T) {
	for _, packets := range [][]string{{"\r\n"}, {"\r", "\n"}, {"\r\n\r\n"}} {
		run(t, false, func(_ *testing.T, s *testServer) {
			c := s.dial()
			c.send(get("/p")).want(200, "GET /p? ")
			for _, packet := range packets {
				c.send(packet)
			}
			time.Sleep(2 * readTimeout)
			c.send(get("/p")).want(200, "GET /p? ")
		})
	}
}

func TestAHeaderMayBeginWithTwoUpdatesOfTheTablesSize(t *testing.T) {
	const newest, literal = "\x82\x87\xbe", "\x82\x87\x44\x02/p"
	for _, header := range []http2.HeadersFrameParam{
		{BlockFragment: []byte("\x3f\x45\x3f\xe1\x1f" + newest)},
		{BlockFragment: []byte("\x3f\x45\x3f\xe1\x1f" + newest), PadLength: 200, Priority: http2.PriorityParam{Weight: 9}},
		{BlockFragment: []byte("\x20\x3f\xe1\x1f" + literal)},
	} {
		run(t, true, func(t *testing.T, s *testServer) {
			c := s.dialFrames()
			must(0, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(literal), EndStream: true, EndHeaders: true}))
			c.want(t, "1:200|GET /p?|end")
			header.StreamID, header.EndStream, header.EndHeaders = 3, true, true
			must(0, c.WriteHeaders(header))
			c.want(t, "3:200|GET /p?|end")
		})
	}
}

func TestAHeaderOfSeveralFramesHoldsNoMemoryOnceItIsRead(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c, block := s.dialFrames(), encodeFields(":method", "GET", ":scheme", "https", ":path", "/p", "x", strings.Repeat("y", 5000))
		must(0, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:100], EndStream: true}))
		must(0, c.WriteContinuation(1, true, block[100:]))
		if c.want(t, "1:200|GET /p?|end"); s.conns.held.Load() != 0 {
			t.Errorf("%d bytes are held", s.conns.held.Load())
		}
	})
}

func TestTheBodyOfAStreamRefusedAfterGoAwayIsGivenBackToTheWindow(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames()
		s.conns.list()[0].farewell.Load().(farewell).closingUnused()
		c.ask(1, "/p", false)
		c.want(t, "goaway 0:NO_ERROR|1:REFUSED_STREAM")
		for range 2 {
			must(0, c.WriteData(1, false, noise[:maxFrame]))
		}
		frame, err := c.ReadFrame()
		if update, ok := frame.(*http2.WindowUpdateFrame); !ok || update.Increment != 2*maxFrame {
			t.Errorf("got %v, %v", frame, err)
		}
	})
}

func TestOneUnreadStreamDoesNotEndABusyConnection(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames(window(100))
		c.ask(1, "/noise?200", true)
		c.want(t, "1:200|noise*100")
		time.Sleep(writeTimeout / 2)
		c.ask(3, "/p", true)
		c.want(t, "3:200|POST /p?|end")
		time.Sleep(writeTimeout)
		c.ask(5, "/p", true)
		c.want(t, "1:CANCEL|5:200|POST /p?|end")
		if synctest.Wait(); s.conns.held.Load() != 0 {
			t.Errorf("%d bytes are held", s.conns.held.Load())
		}
	})
}
