package stream

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
)

// askedOf takes a client through a proxy's handshake, and returns the user, password and address that it gave.
func askedOf(conn net.Conn, scheme string) string {
	if strings.HasPrefix(scheme, "http") {
		request, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return err.Error()
		}
		request.Header.Set("Authorization", request.Header.Get("Proxy-Authorization"))
		user, password, _ := request.BasicAuth()
		fmt.Fprint(conn, "HTTP/1.1 200\r\n\r\n")
		return user + ":" + password + "@" + request.Host
	}
	read := func(n byte) []byte {
		b := make([]byte, n)
		_, _ = io.ReadFull(conn, b)
		return b
	}
	read(read(2)[1])
	fmt.Fprint(conn, "\x05\x02")
	user, password := read(read(2)[1]), read(read(1)[0])
	fmt.Fprint(conn, "\x01\x00")
	host, port := read(read(5)[4]), read(2)
	fmt.Fprint(conn, "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
	return fmt.Sprintf("%s:%s@%s:%d", user, password, host, int(port[0])<<8|int(port[1]))
}

func TestAStreamGoesThroughEveryKindOfProxy(t *testing.T) {
	index := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ws, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			ws.Close()
		}
	}))
	defer index.Close()
	for scheme, port := range map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"} {
		asked := make(chan string, 1)
		dialer, _ := DialerOf(&http.Transport{
			Proxy:           http.ProxyURL(&url.URL{Scheme: scheme, User: url.UserPassword("user", "secret"), Host: "proxy.example.com"}),
			TLSClientConfig: index.Client().Transport.(*http.Transport).TLSClientConfig,
			DialContext: func(_ context.Context, _, addr string) (net.Conn, error) {
				if addr != "proxy.example.com:"+port {
					return nil, errors.New("dialed " + addr)
				}
				near, far := net.Pipe()
				if scheme == "https" {
					far = tls.Server(far, index.TLS)
				}
				onward, err := net.Dial("tcp", index.Listener.Addr().String())
				if err != nil {
					return nil, err
				}
				t.Cleanup(func() { near.Close(); onward.Close() })
				go func() {
					asked <- askedOf(far, scheme)
					go func() { _, _ = io.Copy(far, onward) }()
					_, _ = io.Copy(onward, far)
				}()
				return near, nil
			},
		})
		if _, _, err := dialer.open(t.Context(), "https://example.com/stream", new(Encapsulated), 1<<10); err != nil {
			t.Errorf("%s: %v", scheme, err)
		} else if got := <-asked; got != "user:secret@example.com:443" {
			t.Errorf("%s: the proxy was asked for %s", scheme, got)
		}
	}
}
