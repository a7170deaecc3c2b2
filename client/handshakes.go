package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
)

// firstHandshakes leaves a spare for a connection that is lost on the way.
const firstHandshakes = 2

// handshakes has a value for each request that may be waiting for a TLS connection. Without it net/http dials for
// every request of a burst, although one of HTTP/2 would do, and those handshakes alone fill a narrow link for seconds.
type handshakes chan struct{}

func newHandshakes() handshakes {
	h := make(handshakes, maxPosting*relayTries)
	for range firstHandshakes {
		h.add()
	}
	return h
}

func (h handshakes) add() {
	select {
	case h <- struct{}{}:
	default:
	}
}

// admit waits for a turn, and returns the request to send. The turn ends when that has a
// connection, when done is called, or after a silence. Each new connection of HTTP/1.1 adds a turn.
func (h handshakes) admit(request *http.Request) (_ *http.Request, done func(), _ error) {
	select {
	case <-h:
	case <-request.Context().Done():
		return nil, nil, context.Cause(request.Context())
	}
	release := sync.OnceFunc(h.add)
	silence := time.AfterFunc(ohttp.HedgeAfter, release)
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		release()
		if secure, ok := got.Conn.(*tls.Conn); ok && !got.Reused && secure.ConnectionState().NegotiatedProtocol != "h2" {
			h.add()
		}
	}}
	return request.WithContext(httptrace.WithClientTrace(request.Context(), trace)), func() {
		silence.Stop()
		release()
	}, nil
}
