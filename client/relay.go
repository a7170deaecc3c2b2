package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/redact"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records/shared"
	"github.com/hushdex/hushdex/internal/stream"
)

const (
	// relaySpacing lets a busy reader's lookups share messages. The relay holds each for longer anyway.
	relaySpacing = 2 * time.Millisecond
	// A relay that is suspected has probeWait to show that it is there. One that is down is asked again after downFor.
	probeWait = 2 * time.Second
	downFor   = 3 * time.Second
)

// relays take the router's place. Each lookup is encapsulated by itself, since a batch would tell the index
// that its lookups are one reader's. Nothing in an answer reaches another lookup's request.
type relays struct {
	// shuffle is rand.Shuffle, unless a test sets the order.
	shuffle func(n int, swap func(i, j int))
	client  *Client
	all     []*relay
	// offered holds the relays' pin, for a reader that gave none.
	offered ohttp.PinCache
	// turns has a value for each lookup that is under way, posting for each that is using POSTs, and abandoned for each whose POSTs outlast it.
	turns, posting, abandoned chan struct{}
}

// A relay is the way to one of them.
type relay struct {
	client *Client
	url    string
	pool   *ohttp.Pool
	// Lookups and updates of the records have a stream each, so that neither waits behind the other. Both are nil if the transport allows none.
	streams, updates *stream.EncapsulatedPool
	// shared is nil unless the reader may keep this relay's copy of the records.
	shared *shared.Follower
	// bound is closed by the first stream that is shown to end at it.
	bound   chan struct{}
	binding sync.Once
	// handshakes is nil without TLS, and for a transport that does not tell of its connections.
	handshakes handshakes
	// heard is set by any response since it was last examined, and probing while it is being found out whether the relay is down.
	heard, probing, down atomic.Bool
	// plain is set if its last response to OPTIONS showed other software, which retries nothing and passes copies on.
	plain  atomic.Bool
	asking singleflight.Group
	// offer is what came with its last pin, and offering is closed when the newest request for one has ended. Both are nil at first.
	offer    atomic.Pointer[lookup.Identity]
	offering atomic.Pointer[chan struct{}]
}

func newRelays(c *Client, urls []string) (*relays, error) {
	o := &c.options
	rs := &relays{shuffle: rand.Shuffle, client: c, turns: make(chan struct{}, maxRelayed), posting: make(chan struct{}, maxPosting), abandoned: make(chan struct{}, maxPosting)}
	rs.offered.Fetch = rs.fetchPin
	dialer, dials := stream.DialerOf(o.Transport)
	for _, raw := range urls {
		u, err := url.Parse(raw)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("relay URL %q must look like https://host[:port][/path]", redact.Malformed(raw))
		}
		if err := ohttp.CheckHop(raw); err != nil && !o.AllowPlainHTTP {
			return nil, fmt.Errorf("relay %w: use https, or allow it with --allow-plain-http or Options.AllowPlainHTTP", err)
		}
		r := &relay{client: c, url: raw, pool: ohttp.NewPool(o.Transport), bound: make(chan struct{})}
		if _, standard := o.Transport.(*http.Transport); standard && u.Scheme == "https" {
			r.handshakes = newHandshakes()
		}
		if dials {
			config := stream.EncapsulatedConfig{Dialer: dialer, URL: u.String(), Streams: 1, Spacing: relaySpacing, Admit: r.admitStream}
			r.streams = stream.NewEncapsulatedPool(config)
			config.SlowBodies = true
			r.updates = stream.NewEncapsulatedPool(config)
		}
		rs.all = append(rs.all, r)
	}
	return rs, nil
}

func (rs *relays) close() {
	for _, r := range rs.all {
		if r.pool.CloseIdleConnections(); r.streams != nil {
			r.streams.Close()
			r.updates.Close()
		}
	}
}

// order returns the relays for one lookup's tries, those that are up first, and their number. It is drawn anew
// each time: the index sees which relay a request comes through, so a reader that kept to one would be in a smaller crowd.
func (rs *relays) order() (order []*relay, up int) {
	if len(rs.all) == 1 {
		return rs.all, 1
	}
	order = slices.Clone(rs.all)
	rs.shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for i, r := range order {
		if _, known := r.shared.Use(); known && !r.down.Load() && !r.offersAnotherIndex() {
			order[up], order[i] = r, order[up]
			up++
		}
	}
	return order, up
}

// suspect follows a try that has failed or is late. The index can cause that, and must not be able to move one reader
// off a relay. So the relay counts as down only if nothing comes from it, although it is asked what it answers by itself.
func (r *relay) suspect() {
	if len(r.client.relays.all) == 1 || r.probing.Swap(true) {
		return
	}
	r.client.streams.Go(func() {
		for life := r.client.life; life.Err() == nil; r.down.Store(true) {
			if r.down.Load() {
				sleep(life, downFor)
			}
			if (<-r.examine()).Val.(condition).up {
				if r.client.pin == nil { // it may have been started again, for another index
					r.askForPin(time.Now().Add(probeWait), func(offeredPin) {})
				}
				r.down.Store(false)
				if r.probing.Store(false); r.down.Load() { // avoid has come in between, and left the probing to this goroutine
					r.suspect()
				}
				return
			}
		}
	})
}

// avoid is for a relay that says that it cannot reach the index.
func (r *relay) avoid() {
	r.down.Store(true)
	r.suspect()
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
