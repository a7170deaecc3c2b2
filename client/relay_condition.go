package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hushdex/hushdex/internal/ohttp"
)

// linkTestWait leaves a lookup time to go to another relay within DefaultTimeout.
const linkTestWait = 750 * time.Millisecond

// A condition is what a relay shows of itself, when a request through it is late or has lost its connection.
type condition struct {
	// up is set if it responded, or if its answers were arriving, which the response may be behind.
	up bool
	// gone is set if it refuses connections, or a balancer says that it does.
	gone bool
	// frozen is set if it did not respond, and a full link does not explain that.
	frozen bool
	// evicting is set if it may have closed a connection because of the index's answers.
	evicting bool
}

// examine returns a channel that gets a condition. Lookups share the request.
func (r *relay) examine() <-chan singleflight.Result {
	return r.asking.DoChan("", func() (any, error) {
		asked := time.Now()
		r.heard.Store(false)
		status, header, err := r.options(probeWait, false)
		if err != nil && !errors.Is(err, context.DeadlineExceeded) { // its own connection may have been evicted
			status, header, err = r.options(probeWait, false)
		}
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			frozen := r.client.lag.Allowance(asked) < probeWait || r.silentOnAClearLink()
			return condition{up: r.heard.Load(), frozen: frozen, evicting: true}, nil
		case err != nil || status >= http.StatusBadGateway:
			return condition{gone: true}, nil
		case status != http.StatusTooManyRequests:
			r.plain.Store(header.Get(ohttp.RetriesHeader) == "")
		}
		return condition{up: true, evicting: status == http.StatusTooManyRequests || header.Get(ohttp.EvictingHeader) != ""}, nil
	})
}

// awaitCondition assumes the least if ctx ends first.
func (r *relay) awaitCondition(ctx context.Context) condition {
	select {
	case found := <-r.examine():
		return found.Val.(condition)
	case <-ctx.Done():
		return condition{evicting: true}
	}
}

// silentOnAClearLink tells whether answers are late because of the link, or only of the index.
// It reports whether the relay stays silent while another's own response, as long as an answer, gets through.
func (r *relay) silentOnAClearLink() bool {
	if r.heard.Load() || len(r.client.relays.all) == 1 {
		return false
	}
	var passed atomic.Bool
	var testing sync.WaitGroup
	for _, other := range r.client.relays.all {
		if other != r {
			testing.Go(func() {
				if _, _, err := other.options(linkTestWait, true); err == nil {
					passed.Store(true)
				}
			})
		}
	}
	_, _, err := r.options(linkTestWait, false)
	testing.Wait()
	return passed.Load() && errors.Is(err, context.DeadlineExceeded) && !r.heard.Load()
}

// options asks the relay something that it answers by itself. A test of the link fails unless as much comes as an answer has.
func (r *relay) options(wait time.Duration, testLink bool) (status int, _ http.Header, _ error) {
	ctx, cancel := context.WithTimeout(r.client.life, wait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodOptions, r.url, nil)
	if err != nil {
		return 0, nil, err
	}
	if request.Header = (http.Header{"User-Agent": nil}); testLink {
		request.Header.Set(ohttp.LinkTestHeader, "1")
	}
	response, err := r.pool.RoundTrip(request)
	if err != nil {
		return 0, nil, cmp.Or(ctx.Err(), err)
	}
	defer response.Body.Close()
	if testLink {
		_, err = io.CopyN(io.Discard, response.Body, int64(ohttp.PaddedSize(0)))
	}
	return response.StatusCode, response.Header, err
}
