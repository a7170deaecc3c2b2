package plainhttp

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/platform/socket"
)

const (
	ok = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
	// hangUp at the end of an answer closes the connection.
	hangUp = "\x00"
)

// A server gives its answers in turn, on any connection.
type server struct {
	Transport
	answers      chan string
	dialed, open atomic.Int32
}

func newServer(answers ...string) *server {
	s := &server{answers: make(chan string, len(answers))}
	for _, answer := range answers {
		s.answers <- answer
	}
	close(s.answers)
	s.Usual = &http.Transport{MaxIdleConns: 2, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: 1000, DialContext: s.dial}
	return s
}

func (s *server) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	s.dialed.Add(1)
	s.open.Add(1)
	go func() {
		defer s.open.Add(-1)
		defer far.Close()
		for in, last := bufio.NewReader(far), false; !last; {
			if _, err := http.ReadRequest(in); err != nil {
				return
			}
			var answer string
			answer, last = strings.CutSuffix(<-s.answers, hangUp)
			_, _ = io.WriteString(far, answer)
		}
	}()
	return near, nil
}

func (s *server) get(ctx context.Context, host string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return s.getWithin(ctx, host)
}

func (s *server) getWithin(ctx context.Context, host string) (string, error) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+host, nil)
	resp, err := s.RoundTrip(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 4))
	return string(body), err
}

func TestNoAnswerSpoilsTheNext(t *testing.T) {
	for name, test := range map[string]struct {
		answer, want string
		dials        int32
	}{
		"plain":           {ok, "ok", 1},
		"chunked":         {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\nA: b\r\n\r\n", "ok", 1},
		"empty":           {"HTTP/1.1 204 No Content\r\n\r\n", "<nil>", 1},
		"after a hint":    {"HTTP/1.1 103 Early Hints\r\n\r\n" + ok, "ok", 1},
		"until closed":    {"HTTP/1.0 200 OK\r\n\r\nok" + hangUp, "ok", 2},
		"closed if idle":  {ok + hangUp, "ok", 2},
		"two":             {ok + "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n", "ok", 2},
		"not read to end": {"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nlong", "long", 2},
		"cut short":       {ok[:len(ok)-1] + hangUp, "unexpected EOF", 2},
		"none":            {hangUp, "EOF", 2},
		"endless hints":   {strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", 100), "too long", 2},
		"hanging":         {"HTTP/1.1 200", "deadline", 2},
		"hanging body":    {ok[:len(ok)-1], "deadline", 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newServer(test.answer, ok)
			defer s.CloseIdleConnections()
			if got := fmt.Sprint(s.get(t.Context(), "a")); !strings.Contains(got, test.want) {
				t.Errorf("%s: got %q", name, got)
			}
			if got, err := s.get(t.Context(), "a"); got != "ok" || err != nil || s.dialed.Load() != test.dials {
				t.Errorf("%s: the next got %q, %v after %d dials", name, got, err, s.dialed.Load())
			}
		})
	}
}

func TestATimeOutOfAnIdleConnectionIsNoAnswer(t *testing.T) {
	s := newServer(ok, "HTTP/1.1 408 Request Timeout\r\nConnection: close\r\n\r\n"+hangUp, ok)
	defer s.CloseIdleConnections()
	for range 2 {
		if got, err := s.get(t.Context(), "a"); got != "ok" {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestIdleConnectionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(ok, ok, ok, ok)
		var failed error
		for _, host := range []string{"a", "b", "c", "b"} {
			_, err := s.get(t.Context(), host)
			failed = errors.Join(failed, err)
		}
		if synctest.Wait(); failed != nil || s.dialed.Load() != 3 || s.open.Load() != 2 {
			t.Errorf("%d of %d are open: %v", s.open.Load(), s.dialed.Load(), failed)
		}
		if time.Sleep(2 * time.Minute); s.open.Load() != 0 || len(s.idle.byHost) != 0 {
			t.Error("some stay for ever")
		}
	})
}

// A stray 404 would count as the publisher's word that a block is missing.
func TestWhatArrivesOnAnIdleConnectionIsNoAnswer(t *testing.T) {
	accepted := make(chan net.Conn, 2)
	origin := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") }))
	origin.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context { accepted <- conn; return ctx }
	origin.Start()
	defer origin.Close()
	s := newServer()
	defer s.CloseIdleConnections()
	var raw syscall.RawConn
	s.Usual.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		if err == nil {
			raw, err = conn.(syscall.Conn).SyscallConn()
		}
		return socket.New(conn), err
	}
	for range 2 {
		if got, err := s.getWithin(t.Context(), origin.Listener.Addr().String()); got != "ok" {
			t.Fatalf("got %q, %v", got, err)
		}
		_, _ = io.WriteString(<-accepted, "HTTP/1.1 404 Not Found\r\nContent-Length: 4\r\n\r\ngone")
		_ = raw.Read(func(fd uintptr) bool { // until it has arrived
			n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			return n > 0
		})
	}
}
