package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/wire"
)

const (
	// A request leaves at once if fewer than eagerRequests await the node's first
	// word. Otherwise lookups gather until it speaks, for maxHold at most. So a
	// lone lookup never waits, and batches grow with load.
	eagerRequests = 2
	maxHold       = 2 * time.Millisecond
	// maxBatch keeps a node's work on one request to about a millisecond.
	maxBatch = 256
	// maxRequests bounds the connections to one node.
	maxRequests = 512
	// probeEvery is how often a suspect node is asked whether it is back.
	probeEvery = 250 * time.Millisecond
)

// A link is the way to one find URL.
type link struct {
	client *Client
	url    string

	// suspect is set when a request fails or the node falls silent, until it is heard again.
	suspect atomic.Bool
	// load counts the lookups that are queued or unanswered.
	load atomic.Int64

	mu       sync.Mutex
	queue    []*request // only the last can have room
	hold     *time.Timer
	holding  bool
	requests int // under way
	silent   int // under way, and without a first word
	heard    time.Time
	probed   time.Time
	// usual is a moving average of the time to a first word.
	usual time.Duration
}

func (l *link) scheme() string {
	scheme, _, _ := strings.Cut(l.url, ":")
	return scheme
}

func (l *link) enqueue(lookup *lookup, query wire.Query) {
	l.load.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 || len(l.queue[len(l.queue)-1].lookups) == maxBatch {
		l.queue = append(l.queue, &request{link: l})
	}
	r := l.queue[len(l.queue)-1]
	r.lookups, r.queries = append(r.lookups, lookup), append(r.queries, query)
	l.flush(false)
}

// flush sends the requests that should not wait, and sets the timer for the rest. It needs mu.
func (l *link) flush(overdue bool) {
	for len(l.queue) > 0 && l.requests < maxRequests &&
		(overdue || l.silent < eagerRequests || len(l.queue[0].lookups) == maxBatch) {
		l.launch(l.queue[0])
		l.queue[0], l.queue = nil, l.queue[1:]
	}
	switch wait := len(l.queue) > 0; {
	case wait == l.holding:
	case !wait:
		l.hold.Stop()
	case l.hold == nil:
		l.hold = time.AfterFunc(maxHold, l.release)
	default:
		l.hold.Reset(maxHold)
	}
	l.holding = len(l.queue) > 0
}

func (l *link) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holding = false
	l.flush(true)
}

// launch needs mu.
func (l *link) launch(r *request) {
	l.requests++
	l.silent++
	// Twice the usual time, and 10 ms for the pauses of any busy machine, leave room for a second try within 40 ms.
	r.patience = 10*time.Millisecond + 2*l.usual
	go r.run()
}

// probe sends a request without lookups, unless one was sent lately.
func (l *link) probe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); now.Sub(l.probed) > probeEvery && l.requests < maxRequests {
		l.probed = now
		l.launch(&request{link: l})
	}
}

// firstWord notes that a request has been answered or has failed.
func (l *link) firstWord(r *request, answered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent--
	l.suspect.Store(!answered)
	if answered {
		l.heard = time.Now()
		// A thaw ends requests that are seconds old. Each may raise the average only so far.
		l.usual += (min(l.heard.Sub(r.sent), r.patience) - l.usual) / 8
	}
	l.flush(false)
}

func (l *link) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests--
	l.flush(false)
}

// mute reports whether the node has said nothing for d, and if so makes it suspect.
func (l *link) mute(d time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.silent == 0 || time.Since(l.heard) < d {
		return false
	}
	l.suspect.Store(true)
	return true
}

// request follows no redirect.
func (l *link) request(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, l.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, l.unreachable(err)
	}
	// An empty Idempotency-Key is not sent, but lets net/http retry on a connection that has gone stale.
	r.Header = http.Header{"Content-Type": {wire.ContentType}, "User-Agent": {""}, "Idempotency-Key": nil}
	response, err := l.client.options.Transport.RoundTrip(r)
	if err != nil {
		return nil, l.unreachable(err)
	}
	return response, nil
}

// unreachable hides the cause from errors.Is: a timeout here is not the caller's context ending.
func (l *link) unreachable(cause error) error {
	return fmt.Errorf("%w: %s: %s", ErrUnavailable, l.url, cause.Error())
}
