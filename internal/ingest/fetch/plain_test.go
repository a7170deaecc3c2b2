package fetch

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedServer answers the requests, on whichever connection, with the replies in turn. An empty one hangs up.
func scriptedServer(dials *int, replies ...string) dialFunc {
	script := make(chan string, len(replies))
	for _, reply := range replies {
		script <- reply
	}
	close(script)
	return func(context.Context, string, string) (net.Conn, error) {
		*dials++
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			for in := bufio.NewReader(server); ; {
				if _, err := http.ReadRequest(in); err != nil {
					return
				}
				if reply := <-script; reply == "" {
					return
				} else if _, err := io.WriteString(server, reply); err != nil {
					return
				}
			}
		}()
		return client, nil
	}
}

func TestAConnectionIsUsedAgainOnlyAfterAWholeAnswer(t *testing.T) {
	const head, whole = "HTTP/1.1 200 OK\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
	for name, test := range map[string]struct {
		// replies come before a last one that is whole.
		replies []string
		pause   time.Duration
		fails   bool
		dials   int
	}{
		"whole":              {replies: []string{whole}, dials: 1},
		"in chunks":          {replies: []string{head + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"}, dials: 1},
		"after hints":        {replies: []string{"HTTP/1.1 103 Early Hints\r\n\r\n" + whole}, dials: 1},
		"to be closed":       {replies: []string{head + "Connection: close\r\nContent-Length: 2\r\n\r\nok"}, dials: 2},
		"closed unannounced": {replies: []string{whole, ""}, dials: 2},
		"timed out":          {replies: []string{whole, "HTTP/1.1 408 Request Timeout\r\n\r\n"}, dials: 2},
		"idle for long":      {replies: []string{whole}, pause: idleTimeout + time.Second, dials: 2},
		"with more after":    {replies: []string{whole + head + "Content-Length: 2\r\n\r\nno"}, dials: 2},
		"never finished":     {replies: []string{head + "Content-Length: 9\r\n\r\nok"}, fails: true, dials: 2},
		"endless headers":    {replies: []string{head + strings.Repeat("A: b\r\n", maxHeaderSize)}, fails: true, dials: 2},
		"endless hints":      {replies: []string{strings.Repeat("HTTP/1.1 103 Early Hints\r\n\r\n", maxHeaderSize)}, fails: true, dials: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, dials := NewNetwork(Options{}), 0
				defer n.Close()
				n.web = n.httpClient(scriptedServer(&dials, append(test.replies, whole)...))
				for _, fails := range []bool{test.fails, false} {
					body, err := n.send(t.Context(), request{client: n.web, url: "http://publisher.test/", limit: 100}, time.Second, func() {})
					if (err != nil) != fails || !fails && string(body) != "ok" {
						t.Fatalf("got %q, %v", body, err)
					}
					time.Sleep(test.pause)
				}
				if dials != test.dials {
					t.Errorf("%d connections were made, want %d", dials, test.dials)
				}
			})
		})
	}
}
