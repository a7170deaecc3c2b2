package web

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/net/http2"
)

func (c *rawClient) head() (status int, _ http.Header) {
	r, err := http.ReadResponse(c.in, nil)
	must(0, err)
	r.Body.Close()
	return r.StatusCode, r.Header
}

func TestARequestThatHTTPForbidsGetsItsOwnStatus(t *testing.T) {
	for request, want := range map[string]int{
		"GET /p HTTP/1.1\r\nHost: [::1]:80\r\n\r\n":     200,
		"GET /p HTTP/1.0\r\n\r\n":                       200,
		"GET /p HTTP/1.1\r\n\r\n":                       400,
		"GET /p HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n": 400,
		"GET /p HTTP/1.1\r\nHost: a b/@\r\n\r\n":        400,
		"GET /p HTTP/3.0\r\nHost: a\r\n\r\n":            505,
		"GET /p HTTP/0.9\r\nHost: a\r\n\r\n":            505,
		get("/" + strings.Repeat("p", maxHeader)):       414,
	} {
		run(t, false, func(t *testing.T, s *testServer) {
			if status, _ := s.dial().send(request).head(); status != want {
				t.Errorf("%.50q gets %d, want %d", request, status, want)
			}
		})
	}
}

func TestHTTP2ChecksTheAuthorityAndTheTargetsLength(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		c := s.dialFrames()
		ask := func(id uint32, authority, path string) {
			block := encodeFields(":method", "GET", ":scheme", "https", ":authority", authority, ":path", path)
			must(0, c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndStream: true, EndHeaders: true}))
		}
		ask(1, "a b/@", "/p")
		c.want(t, "1:PROTOCOL_ERROR")
		ask(3, "a", "/"+strings.Repeat("p", maxHeader-100))
		c.want(t, "3:414|A request's target may take 8 KiB.|end")
	})
}

func TestEveryResponseHasTheDate(t *testing.T) {
	run(t, true, func(t *testing.T, s *testServer) {
		dial := func(context.Context, string, string) (net.Conn, error) { return s.dialFrom("192.0.2.1") }
		for _, second := range []bool{false, true} {
			transport := &http.Transport{TLSClientConfig: s.tls.Clone(), ForceAttemptHTTP2: second, DialContext: dial}
			for _, path := range []string{"/p", "/stream", "/empty"} {
				time.Sleep(5 * time.Second)
				r, err := (&http.Client{Transport: transport}).Get("https://" + s.Addr().String() + path)
				must(0, err)
				r.Body.Close()
				if date, err := http.ParseTime(r.Header.Get("Date")); err != nil || time.Since(date).Abs() > 2*time.Second || second != (r.ProtoMajor == 2) {
					t.Errorf("%s by %s has the date %q", path, r.Proto, r.Header["Date"])
				}
			}
			transport.CloseIdleConnections()
		}
	})
}

func TestAWebSocketSaysWhyItRefuses(t *testing.T) {
	const handshake = "GET /stream HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: "
	run(t, false, func(t *testing.T, s *testServer) {
		if status, header := s.dial().send(handshake + "8\r\n\r\n").head(); status != 400 || header.Get("Sec-WebSocket-Version") != "13" {
			t.Errorf("version 8 gets %d and %v", status, header)
		}
		c := s.dial().send(handshake + "13\r\n\r\n")
		c.head()
		const text = "\x81\x81\x00\x00\x00\x00a"
		if got, _ := io.ReadAll(c.send(text).in); len(got) < 4 || got[0] != 0x80|websocket.CloseMessage || binary.BigEndian.Uint16(got[2:]) != websocket.CloseUnsupportedData {
			t.Errorf("a text frame gets %q", got)
		}
	})
}
