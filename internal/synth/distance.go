package synth

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// FarRoundTrip is how far away the publisher of the script Far is.
	FarRoundTrip = 20 * time.Millisecond
	// It fails one request in farFailEvery.
	farFailEvery = 50
)

type usedKey struct{}

// trackUse lets travel tell a connection's first request from later ones.
func trackUse(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, usedKey{}, new(atomic.Bool))
}

// travel delays a request to a far publisher by a round trip, and by another for
// the handshake of a new connection. It reports whether the request is to be served.
func (p *publisher) travel(w http.ResponseWriter, r *http.Request) bool {
	delay := FarRoundTrip
	if !r.Context().Value(usedKey{}).(*atomic.Bool).Swap(true) {
		delay *= 2
	}
	time.Sleep(delay)
	if p.requests.Add(1)%farFailEvery == 0 {
		http.Error(w, "try again", http.StatusServiceUnavailable)
		return false
	}
	return true
}
