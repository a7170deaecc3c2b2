package test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
)

// Each request that is under way at a server takes a connection, and so a handshake, which other readers' would wait behind.
func TestHAProxyBoundsWhatOneAddressHasAtTheServers(t *testing.T) {
	t.Parallel()
	const sent, bound = 400, 256 + 64
	var held atomic.Int64
	filled, release := make(chan struct{}), make(chan struct{})
	fill := sync.OnceFunc(func() { close(filled) })
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/held" {
			if held.Add(1) >= bound {
				fill()
			}
			<-release
		}
	}))
	dir := t.TempDir()
	must(local.WriteCertificate(dir+"/server.crt", dir+"/server.key"))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(dir+"/server.crt", dir+"/server.key"))}}
	server.StartTLS()
	defer server.Close()
	s := balancerSite{dir, loopback(reservePorts(t)), []string{server.URL}, dir + "/server.crt", "localhost"}
	patient := strings.NewReplacer(" 3s", " 5m", "connect 500ms", "connect 5m", "inter 500ms", "inter 5m")
	trust := s.start(t, "haproxy", patient.Replace(s.fill("haproxy.cfg")))

	ask := func(from byte, path string, written func()) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}
		transport := &http.Transport{TLSClientConfig: trust.Clone(), DialContext: dialer.DialContext, DisableKeepAlives: true}
		ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { written() }})
		r, err := transport.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+s.listen+path, nil)))
		if written(); err != nil || r.Body.Close() != nil || r.StatusCode != http.StatusOK {
			t.Errorf("%s got %v, %v", path, r, err)
			fill()
		}
	}
	var writing, asking sync.WaitGroup
	for range sent {
		writing.Add(1)
		asking.Go(func() { ask(2, "/held", sync.OnceFunc(writing.Done)) })
		writing.Wait()
	}
	<-filled
	ask(3, "/other", func() {})
	most := held.Load()
	close(release)
	if asking.Wait(); most > bound {
		t.Errorf("one address had %d requests at the server", most)
	}
}
