package fetch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

var errNotAskedAgain = fmt.Errorf("%w: it has yet to be asked", ErrUnreachable)

// headPastCaches repeats a request for the head with a URL that no cache has seen. If that fails, it returns the first outcome: some servers take no query.
// It tries only once, unless the answer is needed.
func (c *Client) headPastCaches(ctx context.Context, from *candidate, base string, r request, needed bool, first cid.Cid, firstErr error) (cid.Cid, error) {
	if !needed {
		r.effort = Once
	}
	head, err := c.getHead(ctx, from, r.uncached())
	if code := statusOf(err); err == nil {
		from.queryFailsSince.Store(nil)
	} else if code >= http.StatusInternalServerError {
		kind, since := ErrUnreachable, cmp.Or(from.queryFailsSince.Load(), new(time.Now()))
		from.queryFailsSince.Store(since)
		if needed && time.Since(*since) >= c.network.timeout && from.failsQueries(ctx, r, base, code) {
			kind = ErrRefused
		}
		err = failure(kind, err)
	}
	if needed && first.Defined() && (head == first || errors.Is(err, ErrRefused)) {
		post := r
		if err == nil {
			post = r.uncached()
		}
		// The same head shows nothing, since a cache can be set to keep these answers too.
		if posted := c.postForHead(ctx, from, base, post); posted.Defined() && posted != first {
			c.noteCache(from, nil)
			return posted, nil
		}
	}
	switch empty := errors.Is(firstErr, errEmptyChain); {
	case err == nil, needed && hurried(ctx, r.effort, err):
		return head, err
	case empty && errors.Is(err, errEmptyChain):
		c.noteCache(from, nil)
	case empty || firstErr == nil:
		c.noteCache(from, err)
	}
	return first, firstErr
}

// tryPost sends r as a POST. It tries no harder after a 500 or 501, which is how some servers refuse one.
func tryPost[T any](r request, send func(request) (T, error)) (T, error) {
	once := r.asPost()
	once.effort = Once
	got, err := send(once)
	if errors.Is(err, ErrUnreachable) && r.effort == Retry {
		return send(r.asPost())
	}
	return got, err
}

// timeoutsBetweenPosts spares a server that takes no POST: a minute.
const timeoutsBetweenPosts = 6

// postForHead returns the head that a POST gives, or cid.Undef. A cache may ignore a query, but must pass a POST on (RFC 9111, section 4),
// and go-libipni's publisher answers it like a GET. Others need not, so a failure means nothing unless the server behind the cache is down.
func (c *Client) postForHead(ctx context.Context, from *candidate, base string, r request) cid.Cid {
	if at := from.postFailedAt.Load(); !isHTTP(from.addr) || at != nil && time.Since(*at) < timeoutsBetweenPosts*c.network.timeout {
		return cid.Undef
	}
	send := func(post request) (cid.Cid, error) { return c.getHead(ctx, from, post) }
	head, err := tryPost(r, send)
	if isFromGateway(statusOf(err)) {
		if isFromGateway(from.statusFor(ctx, unknownBlock(r.client, base))) {
			c.noteCache(from, failure(ErrUnreachable, err))
			return cid.Undef
		}
		r.effort = Once
		head, err = tryPost(r, send) // The server may have only just returned.
	}
	if err != nil && !hurried(ctx, r.effort, err) {
		from.postFailedAt.Store(new(time.Now()))
	}
	return head
}

// failsQueries reports whether a query is what makes a request for the head fail with a status. A cache whose server is down fails any URL
// that it has not seen, or all that it passes on. So a POST must not fail so, and a block that does not exist only with a query.
func (a *candidate) failsQueries(ctx context.Context, head request, base string, code int) bool {
	plain := unknownBlock(head.client, base)
	if isFromGateway(code) || a.statusFor(ctx, head.asPost()) == code || a.statusFor(ctx, plain.uncached()) != code {
		return false
	}
	_, err := a.get(ctx, plain)
	return errors.Is(err, ErrRefused) && statusOf(err) < http.StatusInternalServerError && a.statusFor(ctx, plain.uncached()) == code
}

// isFromGateway reports whether a status may mean that a proxy cannot reach its server. CDNs have their own past 504.
func isFromGateway(code int) bool { return code >= http.StatusBadGateway }

// unknownBlock returns a request for a block that does not exist, and that no cache has been asked for.
func unknownBlock(client *http.Client, base string) request {
	nothing, _ := multihash.Sum([]byte(rand.Text()), multihash.SHA2_256, -1) // which fails only for an unknown function
	return request{client: client, url: base + "/" + cid.NewCidV1(cid.DagJSON, nothing).String(), limit: maxHeadSize, effort: Once}
}

// asPost returns r as a POST that follows no redirect.
func (r request) asPost() request {
	r.method = http.MethodPost
	r.client = &http.Client{Transport: r.client.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	r.pastCaches = false
	return r
}

// statusFor sends r once, and returns the status with which it fails, or 0.
func (a *candidate) statusFor(ctx context.Context, r request) int {
	r.effort = Once
	_, err := a.get(ctx, r)
	return statusOf(err)
}

// statusOf returns the HTTP status that err reports, or 0.
func statusOf(err error) int {
	if status, ok := errors.AsType[*statusError](err); ok {
		return status.code
	}
	return 0
}

// checkAge returns an error if a cache says that it has kept an answer.
func checkAge(header http.Header) error {
	if age := ageOf(header); age > 0 {
		return fmt.Errorf("%w: a cache has kept the answer for %d s", ErrRefused, age)
	}
	return nil
}

// ageOf returns for how many seconds a cache says that it has kept an answer, or 0. One that only passes it on may count a second.
func ageOf(header http.Header) int {
	if age, _ := strconv.Atoi(header.Get("Age")); age > 1 {
		return age
	}
	return 0
}

// CachedBefore reports whether a cache says that it has kept an answer since before t.
func CachedBefore(header http.Header, t time.Time) bool {
	return float64(ageOf(header)) > time.Since(t).Seconds()
}

// ErrCachedEarlier is for a head that a cache has kept since before the Client was made.
var ErrCachedEarlier = fmt.Errorf("%w: a cache's Age header shows an old copy, which must expire or be purged", ErrRefused)

// noteAge takes the header of an answer with a signed head.
func (c *Client) noteAge(a *candidate, header http.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.cachedEarlier = CachedBefore(header, c.made)
}

func (c *Client) noteCache(a *candidate, why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.cached = why
}

// Uncached returns why a head that was served, or an empty chain, may have come from a cache. It is nil if a request past caches gave it.
// The error wraps ErrUnreachable or ErrCachedEarlier if another try may tell more.
func (c *Client) Uncached(head cid.Cid) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.origin(head)
	if a == nil {
		return errNotAskedAgain
	} else if head.Defined() && a.cachedEarlier && !errors.Is(a.cached, ErrUnreachable) {
		return ErrCachedEarlier
	}
	return a.cached
}
