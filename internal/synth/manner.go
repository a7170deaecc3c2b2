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
	// ManyRoundTrip is the same for those of Many.
	ManyRoundTrip = 100 * time.Millisecond
	// A flaky publisher fails one request in failEvery.
	failEvery = 50
)

// A manner is how a provider's publisher behaves. The zero value answers at once.
type manner struct {
	roundTrip    time.Duration
	flaky, hangs bool
	// batches is whether it offers them.
	batches bool
	// ownHost gives it an address of its own on loopback, since an index limits the announces from one address.
	ownHost bool
	// announcer is set for an uploader that announces each advertisement on its own, and timed if it is polled often.
	announcer, timed bool
}

// host returns the address of a provider that has its own, or shares one with a few announcers.
func (p *Provider) host() *net.TCPAddr {
	n := p.Number
	if p.announcer {
		n -= n % announcersPerHost
	}
	return &net.TCPAddr{IP: net.IPv4(127, byte(1+n/250/256), byte(n/250), byte(1+n%250))}
}

type usedKey struct{}

// trackUse lets travel tell a connection's first request from later ones.
func trackUse(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, usedKey{}, new(atomic.Bool))
}

// travel delays a request to a far publisher by a round trip, and by another for
// the handshake of a new connection. It reports whether the request is to be served.
func (p *publisher) travel(w http.ResponseWriter, r *http.Request) bool {
	delay := p.provider.roundTrip
	if !r.Context().Value(usedKey{}).(*atomic.Bool).Swap(true) {
		delay *= 2
	}
	time.Sleep(delay)
	if p.provider.flaky && p.requests.Add(1)%failEvery == 0 {
		http.Error(w, "try again", http.StatusServiceUnavailable)
		return false
	}
	return true
}
