package relay

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/redact"
	"github.com/hushdex/hushdex/internal/stream"
)

const (
	// While requests come, each gateway is asked every probeEvery whether it is ready. The two
	// together are under a second, so a client's second try does not go where its first is stuck.
	probeEvery  = 250 * time.Millisecond
	silentAfter = 500 * time.Millisecond
	// probeTimeout allows for a new connection.
	probeTimeout = 2 * dialTimeout
)

// A gateway is one find URL. The relay cannot read a refusal, and may not send a POST
// twice. So it learns of a gateway that is frozen or cut off by asking /ready.
type gateway struct {
	base, url, readyURL string
	// streams is nil if the transport allows none.
	streams *stream.EncapsulatedPool

	mu       sync.Mutex
	probedAt time.Time
	probing  bool
	unready  bool
}

func newGateway(raw string) (*gateway, error) {
	u, err := url.Parse(raw)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(raw, "?#") {
		return nil, fmt.Errorf("find URL %q must look like https://host[:port][/path]", redact.Malformed(raw))
	}
	base := strings.TrimSuffix(strings.TrimRight(raw, "/"), ohttp.GatewayPath)
	return &gateway{base: base, url: base + ohttp.GatewayPath, readyURL: base + "/ready"}, nil
}

// gatewayOrder returns the gateways in random order, but first those that are sound and not to be avoided, and their number.
func (r *Relay) gatewayOrder(avoid *gateway) (order []*gateway, sound int) {
	if len(r.gateways) == 1 {
		return r.gateways, 0
	}
	order = slices.Clone(r.gateways)
	rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for i, g := range order {
		if g.sound(&r.index) && g != avoid {
			order[sound], order[i] = g, order[sound]
			sound++
		}
	}
	return order, sound
}

// sound reports what the probes have shown, and starts the next if it is due.
func (g *gateway) sound(index *oneIndex) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	age := time.Since(g.probedAt)
	if g.probing {
		return !g.unready && age < silentAfter
	}
	if age >= probeEvery {
		g.probing, g.probedAt = true, time.Now()
		go func() {
			ready := g.probe(context.Background(), index.next) && !index.leadsElsewhere(context.Background(), g.base)
			g.mu.Lock()
			defer g.mu.Unlock()
			g.probing, g.unready = false, !ready
		}()
	}
	return !g.unready
}

// failed keeps the reader's next try away from a gateway, until a probe has found it ready.
func (g *gateway) failed() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.unready, g.probedAt = true, time.Time{}
}

// probe takes any status under 500 for ready, since a proxy may hide that path.
func (g *gateway) probe(ctx context.Context, transport http.RoundTripper) (ready bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.readyURL, nil)
	if err != nil {
		return false
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, chunkSize)) // so that the connection is kept
	return err == nil && response.StatusCode < http.StatusInternalServerError
}
