package fetch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/ipfs/go-cid"
)

const (
	// timeoutsPerBody is how many time-outs a body may take. The usual chunk then needs 22 kB/s.
	timeoutsPerBody = 5
	// progressBytes of a body must come in each time-out, or it counts as hanging.
	progressBytes = 16 << 10
	// maxRetryAfter keeps a mistaken header from silencing a publisher for days.
	maxRetryAfter = time.Hour
)

// A request has no body.
type request struct {
	by     *Client
	client *http.Client
	url    string
	// schema is the hint that tells a publisher where to look, or empty.
	schema string
	// limit bounds the body, once it is decompressed.
	limit int
	// link is set for a block, whose answer may be waited for long: with mayDetach, even after its caller has given up.
	link      cid.Cid
	mayDetach bool
	// ad, if set, is the advertisement in whose file a CAR mirror may have the block.
	ad cid.Cid
	// toStranger is set for a block that is asked of an address which anyone may have announced.
	toStranger bool
	// pastCaches is set by uncached.
	pastCaches bool
	// method is empty for a GET.
	method string
	// newConn asks for a connection of its own.
	newConn bool
	effort  Effort
}

// uncached returns r with a URL that no cache has seen. Caches in front of a
// server, such as nginx's and most CDNs, ignore a client's Cache-Control.
func (r request) uncached() request {
	r.url, r.pastCaches = r.url+"?fresh="+rand.Text(), true
	return r
}

// A statusError is an answer other than 200.
type statusError struct {
	code int
	url  string
	// retryAfter is 0 if the answer names no time.
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return fmt.Sprintf("%v: status %d from %.300s", e.Unwrap(), e.code, e.url)
}

func (e *statusError) Unwrap() error {
	switch e.code {
	case http.StatusNotFound, http.StatusGone, http.StatusNoContent: // the last is Curio's
		return ErrMissing
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return ErrUnreachable
	}
	if e.retryAfter > 0 {
		return ErrUnreachable
	}
	return ErrRefused
}

func (e *statusError) rateLimited() bool {
	return e.code == http.StatusTooManyRequests || e.retryAfter > 0 && !errors.Is(e, ErrMissing)
}

// retryAfter reads the header of that name, which holds seconds or a date by the server's clock.
func retryAfter(h http.Header) time.Duration {
	text := h.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 64); err == nil {
		return time.Duration(min(seconds, uint64(maxRetryAfter/time.Second))) * time.Second
	}
	until, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return min(max(until.Sub(now), 0), maxRetryAfter)
}

var (
	errNoAnswer = fmt.Errorf("%w: no answer", ErrUnreachable)
	// errPending is for a request that goes on without its caller.
	errPending = fmt.Errorf("%w yet", errNoAnswer)
	errLost    = fmt.Errorf("%w: the request failed", ErrUnreachable)
	errNoRoom  = local(ErrUnreachable, "it is busy with other answers")
	// ErrTooSlow is for an answer that kept coming, and did not end in time.
	ErrTooSlow = fmt.Errorf("%w: no complete answer", ErrUnreachable)
	// ErrPaused is for a request that was never sent, because the publisher had asked for a pause.
	ErrPaused = fmt.Errorf("%w: it asked for no request", ErrUnreachable)
)

// MayCome reports whether err is from a publisher that keeps its caller waiting: by a rate limit, or with an answer that is slow or still awaited.
func MayCome(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.rateLimited() || errors.Is(err, errPending) || errors.Is(err, ErrPaused) || errors.Is(err, ErrTooSlow)
}

// Unfetched reports whether err is a failure to get a block that another worker might get.
// Even a 404 may come from a proxy or a cache that only this worker goes through.
func Unfetched(err error) bool {
	return errors.Is(err, ErrUnreachable) || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrRefused)
}

func timedOut(kind error, r request, wait time.Duration) error {
	return fmt.Errorf("%w in %v from %.300s", kind, wait, r.url)
}

// A progressReader calls progress once for each progressBytes that it reads.
type progressReader struct {
	io.ReadCloser
	progress func()
	unnoted  int
}

func (p *progressReader) Read(into []byte) (int, error) {
	n, err := p.ReadCloser.Read(into)
	if p.unnoted += n; p.unnoted >= progressBytes {
		p.unnoted = 0
		p.progress()
	}
	return n, err
}

// send makes one request, whose answer must start within wait. It calls progress when it has, and as the body goes on.
func (n *Network) send(ctx context.Context, r request, wait time.Duration, progress func()) (body, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(wait, func() { cancel(errNoAnswer) })
	defer timer.Stop()
	req, err := http.NewRequestWithContext(ctx, r.method, r.url, nil)
	if err != nil {
		return body{}, failure(ErrUnreachable, err)
	}
	req.Close = r.newConn || r.by.newConns
	req.Header = http.Header{"User-Agent": {userAgent}, "Accept-Encoding": {"gzip"}}
	if r.schema != "" {
		req.Header.Set("Ipni-Cid-Schema-Type", r.schema)
	}
	if !r.link.Defined() {
		// No If-None-Match goes with it: a head is small, and a tag such as nginx's,
		// made of a time in seconds and a size, is the same for two heads in one second.
		req.Header.Set("Cache-Control", "no-cache")
		r.by.introduce(req.Header)
	}
	resp, err := r.client.Do(req)
	_, undialed := errors.AsType[dialError](err)
	switch {
	case err == nil:
	case isShortage(err):
		return body{}, n.shortage(err)
	case errors.Is(context.Cause(ctx), errNoAnswer):
		return body{}, timedOut(errNoAnswer, r, wait)
	case undialed:
		return body{}, failure(ErrUnreachable, err)
	default:
		return body{}, failure(errLost, err)
	}
	defer resp.Body.Close()
	whole, pause := timeoutsPerBody*n.timeout, max(wait, n.timeout)
	if !r.link.Defined() {
		whole = n.timeout // it is small, and one fetch may try several places
	}
	defer time.AfterFunc(whole, func() { cancel(ErrTooSlow) }).Stop()
	timer.Reset(pause)
	progress()

	if resp.StatusCode != http.StatusOK {
		timer.Reset(n.timeout / 10)
		_, _ = io.CopyN(io.Discard, resp.Body, 4096) // so that the connection can be used again
		return body{}, &statusError{resp.StatusCode, r.url, retryAfter(resp.Header)}
	}
	decompress(resp)
	resp.Body = &progressReader{ReadCloser: resp.Body, progress: func() { timer.Reset(pause); progress() }}
	got, err := readBody(ctx, resp, r, func(wait func() error) error {
		timer.Stop() // the publisher is not the one who is late
		defer timer.Reset(pause)
		return wait()
	})
	switch cause := context.Cause(ctx); {
	case errors.Is(err, errNoRoom):
	case err != nil && errors.Is(cause, errNoAnswer):
		return body{}, fmt.Errorf("%w: it started one, which then hung", timedOut(errNoAnswer, r, pause))
	case err != nil && errors.Is(cause, ErrTooSlow):
		return body{}, timedOut(ErrTooSlow, r, whole)
	}
	return got, err
}
