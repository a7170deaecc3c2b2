package relay

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/ohttp"
)

func TestNoHandshakeIsMadeForARequestThatHasBeenServed(t *testing.T) {
	index := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer index.Close()
	transport := NewTransport(&tls.Config{RootCAs: index.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs})
	defer transport.CloseIdleConnections()
	// Only the last dial goes ahead until all requests have been served.
	dial, served := transport.DialTLSContext, make(chan struct{})
	var dials, made atomic.Int32
	var requests, dialing sync.WaitGroup
	const burst = 20
	dialing.Add(burst)
	transport.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		defer dialing.Done()
		if dials.Add(1) < burst {
			<-served
		}
		conn, err := dial(ctx, network, addr)
		if err == nil {
			made.Add(1)
		}
		return conn, err
	}
	pool := ohttp.NewPool(transport)
	for range burst {
		requests.Go(func() { post(t, pool, index.URL, "sealed") })
	}
	requests.Wait()
	close(served)
	dialing.Wait()
	if n := made.Load(); n != 1 {
		t.Errorf("%d handshakes", n)
	}
}
