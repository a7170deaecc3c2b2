package fetch

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// ReportTo has a meter told of the client's requests. Call it before the first.
func (c *Client) ReportTo(m *delay.Meter) { c.meter = m }

// measure tells the meter how a request has ended. took is the time until its reply started, or 0 if none did.
func (a *candidate) measure(ctx context.Context, took time.Duration, err error) {
	// A 4xx status is the usual reply to a search for the chain's path, and to an attempt to pass caches.
	status, replied := errors.AsType[*statusError](err)
	failed := errors.Is(err, ErrUnreachable) || replied && status.code >= http.StatusInternalServerError
	// A request that the worker gave up early says nothing of the publisher, and nor does an address that anyone may have announced.
	gaveUp := failed && (ctx.Err() != nil || errors.Is(err, errNoAnswer) || errors.Is(err, ErrLocal))
	if a.client.meter != nil && !gaveUp && a == a.client.first() {
		a.client.meter.Replied(time.Now(), took, failed)
	}
}

// CauseOf returns whose fault a failure to fetch is, or "" for any other error.
func CauseOf(err error) delay.Cause {
	switch {
	case errors.Is(err, ErrLocal):
		return delay.Index
	case errors.Is(err, errPending), errors.Is(err, ErrTooSlow):
		return delay.PublisherLatency
	case Unfetched(err), errors.Is(err, ErrMalformed), errors.Is(err, ErrLimit):
		return delay.PublisherErrors
	}
	return ""
}
