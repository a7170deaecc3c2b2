package dial

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestATransportGivesUpAConnectionOnWhichNothingArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, dials := NewTransport(), 0
		transport.Proxy, transport.Protocols = nil, new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			t.Cleanup(func() { _ = far.Close() })
			go func() { _, _ = io.Copy(io.Discard, far) }()
			dials++
			return near, nil
		}
		client := http.Client{Transport: transport, Timeout: 5 * time.Second}
		for range 6 {
			if response, err := client.Get("http://index.example"); err == nil {
				_ = response.Body.Close()
				t.Fatal("a request succeeded")
			}
		}
		if dials < 2 {
			t.Error("all requests of 30 s went into one dead connection")
		}
	})
}
