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

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// While a request awaits the node's first word, lookups gather until it speaks,
	// or for hold. So a lone lookup never waits, and batches grow with load.
	hold = 2 * time.Millisecond
	// Each request sent since the node last spoke doubles the hold, up to this many
	// times. A stall then takes a few connections, not one for every hold.
	maxDoublings = 9
	// From calmRequests to busyRequests under way to other nodes, lookups come to gather for busyDelays
	// times a node's usual delay. On 72 machines, 1.5 and 2 times left the slowest of them overloaded.
	calmRequests, busyRequests = 4, 16
	busyDelays                 = 3
	maxBusyHold                = 16 * time.Millisecond
	// maxRequests bounds the connections to one node. The first fewRequests may skip the hold.
	maxRequests = 256
	fewRequests = 16
	// Once a client has manyRequests under way, a node gets another only if it has answered
	// all of its own. With maxIdle, that keeps a client of 1,000 nodes under 4,000 connections.
	manyRequests = 1024
	maxIdle      = 1536
	// probeEvery is how often a suspect node is asked whether it is back.
	probeEvery = 500 * time.Millisecond
)

// A link is the way to one find URL.
type link struct {
	client *Client
	url    string

	// suspected is when a request failed, or the node fell silent or said that it is behind. It is nil once it answers well again.
	suspected atomic.Pointer[time.Time]
	// load counts the lookups that are queued or unanswered.
	load     atomic.Int64
	throttle throttle
	// usual is a moving average of the nanoseconds to a first word. Changing it needs mu.
	usual atomic.Int64

	mu       sync.Mutex
	queue    []*request // only the last can have room
	timer    *time.Timer
	alarm    time.Time // when timer goes off, or zero
	requests int       // under way
	silent   int       // under way, and without a first word
	unheard  int       // sent since the last first word
	launched time.Time
	heard    time.Time
	probed   time.Time
}

func (l *link) scheme() string {
	scheme, _, _ := strings.Cut(l.url, ":")
	return scheme
}

func (l *link) delay() time.Duration { return time.Duration(l.usual.Load()) }

func (l *link) sound() bool { return l.suspected.Load() == nil }

func (l *link) suspect() { l.suspected.CompareAndSwap(nil, new(time.Now())) }

// hopeful reports whether the node may be only slow, as every node of a busy machine is now and then.
func (l *link) hopeful() bool {
	since := l.suspected.Load()
	return since == nil || time.Since(*since) < freeHedgeAfter
}

func (l *link) enqueue(call *call, query lookup.Query) {
	l.load.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 || len(l.queue[len(l.queue)-1].lookups) == maxBatch {
		l.queue = append(l.queue, &request{link: l, begun: time.Now()})
	}
	r := l.queue[len(l.queue)-1]
	r.add(call, query)
	hurries := call.tries > 1 && !r.urgent
	r.urgent = r.urgent || hurries
	if n := len(r.lookups); n == 1 || n == maxBatch || hurries {
		l.flush()
	}
}

// flush sends the requests that should not wait, and sets the timer for the rest. It needs mu.
func (l *link) flush() {
	var due time.Time
	// When a limit stops the loop, the end of one of this link's requests resumes it.
	for len(l.queue) > 0 && l.requests < maxRequests && (l.silent == 0 || l.client.requests.Load() < manyRequests) {
		r := l.queue[0]
		if at := r.begun.Add(l.gathering(r)); time.Until(at) > 0 {
			due = at
			break
		}
		l.launch(r)
		l.queue[0], l.queue = nil, l.queue[1:]
	}
	switch {
	case due.Equal(l.alarm):
	case due.IsZero():
		l.timer.Stop()
	case l.timer == nil:
		l.timer = time.AfterFunc(time.Until(due), l.release)
	default:
		l.timer.Reset(time.Until(due))
	}
	l.alarm = due
}

// gathering returns how long r may gather lookups. It needs mu.
func (l *link) gathering(r *request) time.Duration {
	full := len(r.lookups) == maxBatch
	var wait time.Duration
	if !full && !r.urgent {
		wait = busyHold(l.delay(), l.client.requests.Load()-int64(l.requests), r.begun.Sub(l.launched))
	}
	if l.requests >= fewRequests || l.silent > 0 && !full {
		wait = max(wait, hold<<min(max(l.unheard-1, 0), maxDoublings))
	}
	return wait
}

// busyHold returns how long a busy client gathers lookups even for a node that has answered all.
// Spread over many nodes, they would each travel alone, and a message costs a node several lookups' work.
// The wait follows the node's delay, so a node that messages slow down gets fewer. There is none
// if the last request left so long ago that no other lookup is likely to come.
func busyHold(delay time.Duration, underWay int64, sinceLast time.Duration) time.Duration {
	busy := max(min(underWay, busyRequests)-calmRequests, 0)
	wait := min(delay*time.Duration(busyDelays*busy)/(busyRequests-calmRequests), maxBusyHold)
	if sinceLast > 2*wait {
		return 0
	}
	return wait
}

func (l *link) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.alarm = time.Time{}
	l.flush()
}

// launch needs mu.
func (l *link) launch(r *request) {
	l.requests++
	l.silent++
	l.unheard++
	l.launched = time.Now()
	l.client.requests.Add(1)
	// Twice the usual time, and 10 ms for the pauses of any busy machine, leave room for a second try within 40 ms.
	r.patience = 10*time.Millisecond + 2*l.delay()
	go r.run()
}

// probe sends a request without lookups, unless one was sent lately or connections are scarce.
func (l *link) probe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); now.Sub(l.probed) > probeEvery && l.client.requests.Load() < manyRequests/2 {
		l.probed = now
		l.launch(&request{link: l})
	}
}

// firstWord notes that a request has been answered or has failed.
func (l *link) firstWord(r *request, answered, behind bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent--
	l.unheard = 0
	if answered && !behind {
		l.suspected.Store(nil)
	} else {
		l.suspect()
	}
	if answered {
		l.heard = time.Now()
		// A thaw ends requests that are seconds old. Each may raise the average only so far.
		l.usual.Add(int64(min(l.heard.Sub(r.sent), r.patience)-l.delay()) / 8)
	}
	l.flush()
}

func (l *link) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests--
	l.client.requests.Add(-1)
	l.flush()
}

// mute reports whether the node has said nothing for d, and if so makes it suspect.
func (l *link) mute(d time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.silent == 0 || time.Since(l.heard) < d {
		return false
	}
	l.suspect()
	return true
}

// request follows no redirect.
func (l *link) request(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, l.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, l.unreachable(err)
	}
	// An empty Idempotency-Key is not sent, but lets net/http retry on a connection that has gone stale.
	r.Header = http.Header{"Content-Type": {lookup.ContentType}, "User-Agent": {""}, "Idempotency-Key": nil}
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
