package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

type (
	request = route.Request[lookup.Query]
	target  = route.Target[lookup.Query]
)

// A receiver is the reusable memory of one response.
type receiver struct {
	frame  bytes.Buffer
	parser lookup.Parser
}

var receivers = sync.Pool{New: func() any { return new(receiver) }}

// send carries one of the router's requests as one POST.
func (c *Client) send(r *request) {
	go func() {
		ctx, cancel := context.WithTimeout(c.life, c.options.Timeout)
		defer cancel()
		in := receivers.Get().(*receiver)
		defer receivers.Put(in)
		r.End(c.exchange(ctx, r, in))
	}()
}

// exchange passes on the answers that come, and returns the error for those that do not.
func (c *Client) exchange(ctx context.Context, r *request, in *receiver) error {
	url := r.To.Addr
	response, err := c.roundTrip(ctx, http.MethodPost, url, lookup.LookupPath, lookup.AppendRequest(nil, r.Queries))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// A server that refuses everything says so in its status too, but still sends frames.
	native := response.Header.Get("Content-Type") == lookup.ContentType
	r.Heard(native && response.Header.Get(lookup.BehindHeader) == "")
	if !native {
		return statusError(url, response.StatusCode)
	}
	for {
		switch err := lookup.ReadFrame(response.Body, &in.frame); {
		case errors.Is(err, io.EOF):
			return errUnanswered
		case err != nil:
			return unreachable(url, err)
		}
		if err := c.deliver(r, in); err != nil {
			return fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
	}
}

// deliver passes on the answers of one frame.
func (c *Client) deliver(r *request, in *receiver) error {
	p := &in.parser
	p.Reset(in.frame.Bytes())
	if p.Err() != nil {
		return p.Err()
	}
	c.learn(p.Header, r.To.Addr)
	_, unknownFormat := index.ParseFormat(string(p.Format))
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		switch {
		case !r.Awaits(a.ID):
			return errors.New("an answer that was not asked for")
		case a.Status == lookup.OK && unknownFormat != nil:
			return unknownFormat
		case a.Status == lookup.Overloaded:
			r.Refused(a.ID, ErrOverloaded)
		case a.Status == lookup.Unavailable:
			r.Refused(a.ID, route.ErrRefused)
		default:
			for l := range r.Answered(a.ID) {
				l.(*call).answer(p.Format, a)
			}
		}
	}
	return p.Err()
}

// roundTrip follows no redirect.
func (c *Client) roundTrip(ctx context.Context, method, url, path string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, url+path, bytes.NewReader(body))
	if err != nil {
		return nil, unreachable(url, err)
	}
	// An empty Idempotency-Key is not sent, but lets net/http retry on a connection that has gone stale.
	r.Header = http.Header{"Content-Type": {lookup.ContentType}, "User-Agent": {""}, "Idempotency-Key": nil}
	response, err := c.options.Transport.RoundTrip(r)
	if err != nil {
		return nil, unreachable(url, err)
	}
	return response, nil
}

// unreachable hides the cause from errors.Is: a timeout here is not the caller's context ending.
func unreachable(url string, cause error) error {
	return fmt.Errorf("%w: %s: %s", ErrUnavailable, url, cause.Error())
}
