package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

// client returns Go's client, which speaks HTTP/2 if the server has TLS, and the server's URL.
func (s *testServer) client() (*http.Client, string) {
	transport := &http.Transport{
		DialContext:     func(context.Context, string, string) (net.Conn, error) { return s.dialFrom("192.0.2.9") },
		TLSClientConfig: s.tls.Clone(), ForceAttemptHTTP2: true, ExpectContinueTimeout: time.Hour,
	}
	s.t.Cleanup(transport.CloseIdleConnections)
	if s.tls == nil {
		return &http.Client{Transport: transport}, "http://a"
	}
	return &http.Client{Transport: transport}, "https://a"
}

// A frameClient speaks HTTP/2 frame by frame.
type frameClient struct {
	*http2.Framer
	conn *tls.Conn
}

func (s *testServer) dialFrames(settings ...http2.Setting) *frameClient {
	config := s.tls.Clone()
	config.NextProtos = []string{http2Name}
	conn := tls.Client(s.dial().Conn, config)
	c := &frameClient{http2.NewFramer(conn, conn), conn}
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(headerTable, nil), true
	must(io.WriteString(conn, http2.ClientPreface))
	must(0, c.WriteSettings(settings...))
	for range 2 { // the server's settings, and its acknowledgement
		must(c.ReadFrame())
	}
	return c
}

func window(size uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}
}

func encodeFields(fields ...string) []byte {
	var block bytes.Buffer
	for f := range slices.Chunk(fields, 2) {
		must(0, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true}))
	}
	return block.Bytes()
}

// Errors in writing show in what is heard.
func (c *frameClient) headers(id uint32, end bool, fields ...string) {
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: encodeFields(fields...), EndStream: end, EndHeaders: true})
}

func (c *frameClient) ask(id uint32, path string, end bool, fields ...string) {
	c.headers(id, end, append([]string{":method", "POST", ":scheme", "https", ":path", path}, fields...)...)
}

// hear describes the frames that come within a millisecond.
func (c *frameClient) hear() string {
	var heard []string
	must(0, c.conn.SetReadDeadline(time.Now().Add(time.Millisecond)))
	defer c.conn.SetReadDeadline(time.Time{}) //nolint:errcheck // it fails once the connection has ended
	for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			heard = append(heard, fmt.Sprint(f.StreamID, ":", f.PseudoValue("status")))
		case *http2.DataFrame:
			if data := f.Data(); len(data) > 0 && bytes.Contains(noise[:1<<16], data) {
				heard = append(heard, fmt.Sprint("noise*", len(data)))
			} else if len(data) > 0 {
				heard = append(heard, strings.TrimSpace(string(data)))
			}
			if f.StreamEnded() {
				heard = append(heard, "end")
			}
		case *http2.RSTStreamFrame:
			heard = append(heard, fmt.Sprint(f.StreamID, ":", f.ErrCode))
		case *http2.GoAwayFrame:
			heard = append(heard, fmt.Sprint("goaway ", f.LastStreamID, ":", f.ErrCode))
		}
	}
	return strings.Join(heard, "|")
}

func (c *frameClient) want(t *testing.T, want string) {
	t.Helper()
	if got := c.hear(); got != want {
		t.Fatalf("heard %.300q, want %q", got, want)
	}
}

func TestGoClientsOverHTTP2(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c, url := s.client()
		r, err := c.Get(url + "/empty")
		if wantResponse(t, r, err, 204, ""); r.ProtoMajor != 2 {
			t.Fatal(r.Proto)
		}
		r, err = c.Head(url + "/noise?9")
		if wantResponse(t, r, err, 200, ""); r.ContentLength != 9 {
			t.Error(r.ContentLength)
		}
		request := must(http.NewRequest(http.MethodPost, url+"//p", io.MultiReader(bytes.NewReader(noise[:testMaxBody]))))
		request.Header, request.Trailer = http.Header{"Expect": {"100-continue"}}, http.Header{"X": {"y"}}
		began := time.Now()
		r, err = c.Do(request)
		if wantResponse(t, r, err, 200, "POST /p? "+string(noise[:testMaxBody])); time.Since(began) > 0 {
			t.Error("the client was not told to continue")
		}
		r, err = c.Post(url, "", io.MultiReader(bytes.NewReader(noise)))
		wantResponse(t, r, err, 413, tooLargeText)
		var all sync.WaitGroup
		for i := range 2 * maxStreams {
			all.Go(func() {
				r, err := c.Get(fmt.Sprint(url, []string{"/noise?", "/parts?"}[i%2], i*300))
				wantResponse(t, r, err, 200, string(noise[:i*300]))
			})
		}
		all.Wait()
	})
}

func TestFaultyFrames(t *testing.T) {
	const answered, refused = "1:200|POST /p?|end", "1:PROTOCOL_ERROR"
	for name, tc := range map[string]struct {
		send func(*frameClient)
		want string
	}{
		"no path":                  {func(c *frameClient) { c.headers(1, true, ":method", "GET", ":scheme", "https") }, refused},
		"no fields":                {func(c *frameClient) { c.headers(1, false) }, refused},
		"a field of HTTP/1.1":      {func(c *frameClient) { c.ask(1, "/p", true, "transfer-encoding", "chunked") }, refused},
		"capitals, and their body": {func(c *frameClient) { c.ask(1, "/p", false, "X", "y"); _ = c.WriteData(1, true, nil) }, refused},
		"a wrong length": {func(c *frameClient) {
			c.ask(1, "/p", false, "content-length", "2")
			_ = c.WriteData(1, true, []byte("a"))
		}, refused},
		"trailers that go on": {func(c *frameClient) { c.ask(1, "/p", false); c.headers(1, false, "x", "y") }, refused},
		"a long header": {
			func(c *frameClient) {
				c.ask(1, "/p", false, "x", strings.Repeat("y", maxHeader-100))
				c.headers(1, true, "x", "y")
			},
			"1:431|A request's header may take 8 KiB.|end",
		},
		"one long field": {
			func(c *frameClient) {
				block := encodeFields(":method", "GET", ":scheme", "https", ":path", "/p", "cookie", strings.Repeat("~", 60_000))
				_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true})
				for part := range slices.Chunk(block, maxFrame) {
					_ = c.WriteContinuation(1, len(part) < maxFrame, part)
				}
			},
			"1:431|A request's header may take 8 KiB.|end",
		},
		"more after the end":  {func(c *frameClient) { c.ask(1, "/p", true); _ = c.WriteData(1, true, nil) }, answered + "|1:STREAM_CLOSED"},
		"a stream twice":      {func(c *frameClient) { c.ask(1, "/p", true); c.ask(1, "/p", true) }, answered + "|goaway 1:STREAM_CLOSED"},
		"an even stream":      {func(c *frameClient) { c.ask(2, "/p", true) }, "goaway 0:PROTOCOL_ERROR"},
		"data for no stream":  {func(c *frameClient) { _ = c.WriteData(1, true, nil) }, "goaway 0:PROTOCOL_ERROR"},
		"a long frame":        {func(c *frameClient) { _ = c.WriteData(1, true, noise[:maxFrame+1]) }, "goaway 0:FRAME_SIZE_ERROR"},
		"a stream's overflow": {func(c *frameClient) { c.ask(1, "/p", false); _ = c.WriteWindowUpdate(1, maxFlow) }, "1:FLOW_CONTROL_ERROR"},
		"a total overflow":    {func(c *frameClient) { _ = c.WriteWindowUpdate(0, maxFlow) }, "goaway 0:FLOW_CONTROL_ERROR"},
		"endless continuations": {func(c *frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range 100 {
				_ = c.WriteContinuation(1, false, encodeFields("x", strings.Repeat("y", 1000)))
			}
		}, "goaway 0:PROTOCOL_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, true, func(t *testing.T, s *testServer) {
				c := s.dialFrames()
				tc.send(c)
				if c.want(t, tc.want); !strings.Contains(tc.want, "goaway") {
					c.ask(3, "/p", true)
					c.want(t, "3:200|POST /p?|end")
				}
			})
		})
	}
}

func TestNoUnfinishedRequestOutlastsItsTime(t *testing.T) {
	for name, send := range map[string]func(*frameClient){
		"a header that never ends": func(c *frameClient) { _ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}) },
		"half a frame": func(c *frameClient) {
			_, _ = c.conn.Write([]byte{0, 0, 9, byte(http2.FrameHeaders), 5, 0, 0, 0, 1, 0x82})
		},
		"half a frame's own header": func(c *frameClient) { _, _ = c.conn.Write([]byte{0, 0, 9}) },
		"half a ping":               func(c *frameClient) { _, _ = c.conn.Write([]byte{0, 0, 8, byte(http2.FramePing), 0, 0, 0, 0, 0, 1}) },
		"a body, beside whole requests": func(c *frameClient) {
			c.ask(1, "/p", false)
			time.Sleep(readTimeout - time.Second)
			c.ask(3, "/p", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, true, func(t *testing.T, s *testServer) {
				c, began := s.dialFrames(), time.Now()
				send(c)
				_, _ = io.Copy(io.Discard, c.conn)
				if took := time.Since(began); took < readTimeout || took > readTimeout+2*time.Second {
					t.Errorf("the connection ended after %v", took)
				}
			})
		})
	}
}

func TestFlowControl(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames(window(50), window(10))
		c.ask(1, "/parts?100", true)
		c.want(t, "1:200|noise*10")
		must(0, c.WriteSettings(window(0)))
		must(0, c.WriteWindowUpdate(1, 30))
		c.want(t, "noise*20")
		must(0, c.WriteSettings(window(1000)))
		c.want(t, "noise*70|end")

		must(0, c.WriteSettings(window(0)))
		c.ask(3, "/p", false, "content-length", "999999")
		c.want(t, "3:413")
		must(0, c.WriteWindowUpdate(3, 100))
		c.want(t, strings.TrimSpace(tooLargeText)+"|end")
		must(0, c.WriteData(3, true, noise[:maxFrame]))
		if c.want(t, ""); s.conns.held.Load() != 0 {
			t.Errorf("%d bytes are held", s.conns.held.Load())
		}
	})
}

func TestASmallerHeaderTableIsAcknowledgedOnce(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames(http2.Setting{ID: http2.SettingHeaderTableSize})
		c.ReadMetaHeaders = nil
		for id, want := range []bool{true, false} {
			c.ask(uint32(2*id+1), "/p", true)
			if block := must(c.ReadFrame()).(*http2.HeadersFrame).HeaderBlockFragment(); block[0] == 0x20 != want {
				t.Errorf("header %d is %x", id, block)
			}
			c.want(t, "POST /p?|end")
		}
	})
}

func TestAResetStreamCountsUntilItsWorkIsDone(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c, id := s.dialFrames(), uint32(1)
		for ; id < 2*maxStreams; id += 2 {
			c.ask(id, "/after?1000", true)
			must(0, c.WriteRSTStream(id, http2.ErrCodeCancel))
		}
		c.ask(id, "/p", true)
		if c.want(t, fmt.Sprint(id, ":REFUSED_STREAM")); s.conns.held.Load() < maxStreams*streamMemory {
			t.Errorf("only %d bytes are counted", s.conns.held.Load())
		}
		time.Sleep(time.Second)
		c.ask(id+2, "/p", true)
		c.want(t, fmt.Sprint(id+2, ":200|POST /p?|end"))
	})
}

func TestAnAnswerThatIsNearlyTakenKeepsNoMemory(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		const size = 1 << 20
		live := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		c, before := s.dialFrames(window(0)), live()
		must(0, c.WriteWindowUpdate(0, 1<<30))
		for id := uint32(1); id < 64; id += 2 {
			c.ask(id, fmt.Sprint("/noise?", size), true)
			must(0, c.WriteWindowUpdate(id, size-1))
			for taken := 0; taken < size-1; {
				if f, ok := must(c.ReadFrame()).(*http2.DataFrame); ok {
					taken += len(f.Data())
				}
			}
		}
		if grown := live() - before; grown > 8*size {
			t.Errorf("32 bytes that are not taken keep %d", grown)
		}
	})
}

func TestFloodsWithoutReadingAreClosedAndOthersAreServed(t *testing.T) {
	for name, flood := range map[string]func(c *frameClient, id uint32){
		"zero windows": func(c *frameClient, id uint32) { c.ask(id, "/noise?30000", true) },
		"pings": func(c *frameClient, _ uint32) {
			var pings bytes.Buffer
			for range 900 {
				_ = http2.NewFramer(&pings, nil).WritePing(false, [8]byte{})
			}
			_, _ = c.conn.Write(pings.Bytes())
		},
		"half requests": func(c *frameClient, id uint32) { c.ask(id, "/p", false); _ = c.WriteData(id, false, noise[:maxFrame]) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, true, func(t *testing.T, s *testServer) {
				s.conns.maxHeld = 1 << 20
				honest, c := s.dialFrames(), s.dialFrames(window(0))
				for id := uint32(1); len(s.conns.list()) == 2; id += 2 {
					flood(c, id)
					if synctest.Wait(); s.conns.held.Load() > s.conns.maxHeld || id > 2*maxStreams {
						t.Fatalf("%d bytes are held after %d rounds", s.conns.held.Load(), id/2)
					}
				}
				honest.ask(1, "/p", true)
				honest.want(t, "1:200|POST /p?|end")
			})
		})
	}
}

func TestAnIdleConnectionIsToldItsLastStream(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames()
		c.ask(1, "/p", true)
		c.want(t, "1:200|POST /p?|end")
		time.Sleep(idleTimeout + 2*time.Second)
		c.want(t, "goaway 1:NO_ERROR")
	})
}

// FuzzHTTP2 wants only valid frames back, and the connection to end with nothing held.
func FuzzHTTP2(f *testing.F) {
	var seed bytes.Buffer
	c := &frameClient{Framer: http2.NewFramer(&seed, nil)}
	must(0, c.WriteSettings(window(3)))
	c.ask(1, "/p", false, "content-length", "2", "expect", "100-continue")
	must(0, c.WriteData(1, false, []byte("ab")))
	c.headers(1, true, "x", "y")
	c.ask(3, "/p", true)
	must(0, c.WriteWindowUpdate(1, 100))
	must(0, c.WriteRSTStream(3, http2.ErrCodeCancel))
	must(0, c.WritePing(false, [8]byte{}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, sent []byte) {
		defer fuzzing.Bound(t, len(sent))()
		synctest.Test(t, func(t *testing.T) {
			s := start(t, Config{Handler: func(r *Request) { r.Response.Send(okHead, noise[:100], true) }}, true)
			c := s.dialFrames()
			go c.conn.Write(sent) //nolint:errcheck // the server may close first
			got, _ := io.ReadAll(c.conn)
			frames := http2.NewFramer(nil, bytes.NewReader(got))
			frames.ReadMetaHeaders = hpack.NewDecoder(headerTable, nil)
			var err error
			for err == nil {
				_, err = frames.ReadFrame()
			}
			if err != io.EOF { //nolint:errorlint // as it is
				t.Fatal(err)
			}
		})
	})
}
