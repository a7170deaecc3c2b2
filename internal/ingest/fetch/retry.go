package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// An Effort is how hard a block is asked for.
type Effort uint8

const (
	// Retry asks again after a failure that may pass, for a few seconds.
	Retry Effort = iota
	// Once asks once, and waits only as long as the address usually needs.
	Once
	// Aside is Retry for a caller with other work. It waits only as long as the address usually needs, and leaves the request going for the next.
	Aside
)

const (
	// retryErrors and retryRateLimits are how long a request is tried again after its first failure.
	// Past that the caller hears of it, and can put it on the record and try other addresses.
	retryErrors     = 2 * time.Second
	retryRateLimits = 10 * time.Second
	// detachedTimeouts makes the longest wait for a block 270 s. storetheindex has
	// needed 180 s for a provider that builds all entries when the first chunk is asked for.
	detachedTimeouts = 27
	// maxDetached bounds the requests of one client that go on with no caller.
	maxDetached = 4
)

// get returns the body of a 200 from a.
func (a *candidate) get(ctx context.Context, r request) (body, error) {
	n, place, proven := a.client.network, a.pacer.ticket(), a.proven()
	r.by = a.client
	defer a.client.meter.OnPublisher()()
	longest := min(retryRateLimits, n.timeout)
	// A request that hangs is most often just lost, so the first gets little time.
	wait := n.timeout
	if proven && (r.effort == Aside || !a.client.detached.has(r.url)) {
		wait = min(max(4*time.Duration(a.slowest.Load()), n.timeout/10), n.timeout)
	}
	var firstFailure time.Time
	second := false
	for {
		given, err := a.pacer.acquire(ctx, place, longest)
		if err != nil {
			return body{}, err
		}
		connection := room{client: a.client}
		if err := a.takeConnection(ctx, &connection); err != nil {
			a.pacer.release()
			return body{}, err
		}
		began := time.Now()
		trying, end := ctx, func() {}
		if second {
			trying, end = n.budget.secondTries.begin(ctx)
		}
		got, err := a.try(trying, r, wait, proven)
		end()
		connection.release()
		if second = false; err != nil && errors.Is(context.Cause(trying), errDisplaced) {
			a.unanswered.Store(true)
			a.pacer.release()
			continue
		}
		status, _ := errors.AsType[*statusError](err)
		status = cmp.Or(status, &statusError{})
		limited, silent := status.rateLimited(), errors.Is(err, errNoAnswer)
		// A try that has used up much time is not followed by another before the caller hears of it.
		last := r.effort == Once || errors.Is(err, errPending) || silent && wait == n.timeout || time.Since(began) > n.timeout*3/2
		second = silent && !last && ctx.Err() == nil && !a.unanswered.Load()
		if !second && (ctx.Err() == nil || time.Since(began) >= n.timeout/10) {
			a.unanswered.Store(silent || ctx.Err() != nil || errors.Is(err, ErrUnreachable) && time.Since(began) >= wait)
		}
		// An address that has never delivered may not be a publisher's at all.
		passing := limited || status.code != 0 && errors.Is(err, ErrUnreachable) ||
			proven && (silent || errors.Is(err, errLost) || status.code >= http.StatusInternalServerError)
		passing = passing && ctx.Err() == nil
		// Silence is no reason to slow down: the wait for it has done that.
		if limited || passing && !silent && r.effort != Once {
			a.pacer.backOff(given, status.retryAfter)
		} else {
			a.pacer.release()
		}
		if !passing {
			return got, err
		}

		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		budget := min(retryErrors, n.timeout)
		if limited {
			budget = longest
		}
		switch {
		case last:
			return body{}, err
		case silent: // whatever has cut one idle connection has cut the others too
			wait, r.newConn = n.timeout, true
		case status.retryAfter > longest:
			return body{}, fmt.Errorf("%w, which asks for a pause of %v", err, status.retryAfter)
		case time.Since(firstFailure) > budget:
			return body{}, err
		}
	}
}

// takeConnection waits until the worker has one to spare for a request. That wait is no part of any time-out.
func (a *candidate) takeConnection(ctx context.Context, into *room) (err error) {
	budget := a.client.network.budget
	if a.unanswered.Load() {
		err = into.take(ctx, &budget.unanswered)
	}
	if err == nil {
		err = into.take(ctx, &budget.requests)
	}
	if err != nil {
		into.release()
	}
	return err
}

// try sends r once.
func (a *candidate) try(ctx context.Context, r request, wait time.Duration, proven bool) (body, error) {
	if r.mayDetach && proven && (wait == a.client.network.timeout || r.effort == Aside) {
		return a.tryDetached(ctx, r, wait)
	}
	return a.send(ctx, r, wait, func() {})
}

// send is Network.send, and learns how long the address needs. One slow answer is forgotten over some dozens.
func (a *candidate) send(ctx context.Context, r request, wait time.Duration, progress func()) (body, error) {
	n, began := a.client.network, time.Now()
	inAll := n.requests.Add(1)
	defer n.requests.Add(-1)
	var took time.Duration
	started := sync.OnceFunc(func() {
		slowest := a.slowest.Load()
		took = time.Since(began)
		a.slowest.Store(max(slowest-slowest/32, int64(took)))
		a.pacer.answered(took, inAll)
	})
	got, err := a.blameResolver(ctx, func(ctx context.Context) (body, error) {
		return n.send(ctx, r, wait, func() { started(); progress() })
	})
	err = a.unlessByAddress(err)
	a.measure(ctx, took, err)
	return got, err
}

// A detachedRequest goes on when its caller gives up, for the next caller to take over.
// So a publisher that needs minutes for a block gets them, while the chain's status
// says what it waits for, and a new head can still withdraw the block.
type detachedRequest struct {
	network *Network
	cancel  context.CancelFunc
	// One of these is closed once the first caller has taken the answer, or has left without it.
	taken, left chan struct{}
	// progress holds a token when more of the answer has come. The fields below are set once done is closed.
	progress, done chan struct{}
	body           body
	err            error
}

// detachedRequests are those of one client that have no caller, by URL.
type detachedRequests struct {
	mu    sync.Mutex
	byURL map[string]*detachedRequest
}

func (d *detachedRequests) has(url string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byURL[url] != nil
}

// take removes and returns the request for url, or nil. If only is set, it takes no other.
func (d *detachedRequests) take(url string, only *detachedRequest) *detachedRequest {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.byURL[url]
	if only != nil && r != only {
		return nil
	}
	if r != nil {
		delete(d.byURL, url)
		r.network.kept.Add(-1)
	}
	return r
}

// keep holds r for the next caller, or ends it if there is no room. Strangers leave half of that, and all clients keep at most half as many as the worker has connections.
func (d *detachedRequests) keep(sent request, r *detachedRequest) {
	n, url, room := r.network, sent.url, maxDetached
	if sent.toStranger {
		room /= 2
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byURL == nil {
		d.byURL = map[string]*detachedRequest{}
	}
	if len(d.byURL) < room && n.kept.Load() < int64(n.connections/2) && d.byURL[url] == nil {
		d.byURL[url] = r
		n.kept.Add(1)
	} else {
		r.cancel()
	}
}

func (a *candidate) detach(r request) *detachedRequest {
	n := a.client.network
	// What nobody has come back for by twice the longest wait is dropped.
	ctx, cancel := context.WithTimeout(n.open, 2*detachedTimeouts*n.timeout)
	d := &detachedRequest{network: n, cancel: cancel, progress: make(chan struct{}, 1), done: make(chan struct{}), taken: make(chan struct{}), left: make(chan struct{})}
	n.detached.Go(func() {
		d.body, d.err = a.send(ctx, r, detachedTimeouts*n.timeout, func() {
			select {
			case d.progress <- struct{}{}:
			default:
			}
		})
		close(d.done)
		if d.err == nil {
			// A caller that is waiting takes over the body's room. The next may take minutes to come, and maxDetached bounds what waits for it.
			select {
			case <-d.taken:
			case <-d.left:
				d.body.release()
			}
			<-ctx.Done()
		}
		a.client.detached.take(r.url, d)
	})
	return d
}

func (a *candidate) tryDetached(ctx context.Context, r request, wait time.Duration) (body, error) {
	d := a.client.detached.take(r.url, nil)
	adopted := d != nil
	outcome := make(chan struct{})
	if !adopted {
		d = a.detach(r)
		outcome = d.left
	}
	defer func() { close(outcome) }()
	if r.effort == Once {
		wait /= 10
	}
	for ctx.Err() == nil {
		select {
		case <-d.progress:
			wait = a.client.network.timeout
		case <-d.done:
			if d.cancel(); !adopted {
				outcome = d.taken
			}
			return d.body, d.err
		case <-time.After(wait):
			if r.effort == Once {
				d.cancel()
				return body{}, timedOut(errNoAnswer, r, wait)
			}
			a.client.detached.keep(r, d)
			return body{}, timedOut(errPending, r, wait)
		case <-ctx.Done():
		}
	}
	if adopted {
		a.client.detached.keep(r, d)
	} else {
		d.cancel()
	}
	return body{}, failure(ErrUnreachable, ctx.Err())
}
