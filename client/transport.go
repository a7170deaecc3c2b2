package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/stream"
)

type (
	request    = route.Request[lookup.Query]
	target     = route.Target[lookup.Query]
	routedCall = route.Call[lookup.Query]
)

// A receiver is the reusable memory of one response.
type receiver struct {
	client   *Client
	request  *request
	held     holding
	protocol lookup.Protocol
	frame    bytes.Buffer
	parser   lookup.Parser
	replies  lookup.Replies
}

var receivers = sync.Pool{New: func() any { return new(receiver) }}

// newRequest returns a request of protocol 6 or 4, or of 2 for an index that lacks that.
func (c *Client) newRequest(queries []lookup.Query, held holding) lookup.Request {
	request := lookup.Request{Protocol: lookup.Protocol2, Held: held.version.Held(), Queries: queries}
	if id := c.cluster.Load(); id.positions {
		if mark := request.Held.Mark; mark.Cluster == id.number {
			c.watermark.Follow(mark.Position)
		}
		request.Protocol, request.Published = lookup.Protocol4, c.watermark.Position()
	}
	if held.providers.Holds() {
		request.Protocol, request.Claim = lookup.Protocol6, held.providers.Claim
	}
	return request
}

// post carries one of the router's requests as one POST.
func (c *Client) post(r *request) {
	started := c.streams.Go(func() {
		ctx, cancel := c.withDeadline(time.Now())
		defer cancel()
		in := receivers.Get().(*receiver)
		in.client, in.request, in.held = c, r, c.hold(len(r.Queries))
		r.End(in.exchange(ctx))
		c.router.Flush()
		in.client, in.request, in.held = nil, nil, holding{}
		receivers.Put(in)
	})
	if !started {
		r.End(ErrClosed)
		c.router.Flush()
	}
}

// exchange passes on the answers that come, and returns the error for those that do not.
func (in *receiver) exchange(ctx context.Context) error {
	r := in.request
	body := in.client.newRequest(r.Queries, in.held)
	if body.Protocol == lookup.Protocol2 && in.held.version == nil {
		body.Protocol = lookup.Protocol1
	}
	in.protocol = body.Protocol
	url := r.To.Addr
	response, err := in.client.roundTrip(ctx, http.MethodPost, url, lookup.LookupPath, lookup.ContentType, body.Append(make([]byte, 0, 64+5*len(r.Queries))))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// A server that refuses everything says so in its status too, but still sends frames.
	if response.Header.Get("Content-Type") != lookup.ContentType {
		if response.StatusCode == http.StatusBadRequest && body.Protocol == lookup.Protocol6 { // as from an older server
			in.client.providers.Drop()
		}
		return statusError(url, response.StatusCode)
	}
	if err := in.client.admit(url, lookup.IdentityIn(response.Header)); err != nil {
		return err
	}
	watchBody(response, func(int) { r.Receiving() })
	for behind := response.Header.Get(lookup.BehindHeader) != ""; ; {
		switch err := lookup.ReadFrame(&paced{in: in, body: response.Body}, &in.frame); {
		case errors.Is(err, route.ErrUnwanted):
			return err
		case errors.Is(err, io.EOF):
			return errUnanswered
		case err != nil:
			return unreachable(url, err)
		}
		now, d := time.Now(), deliveries.Get().(*delivery)
		r.To.Hear(route.Word{Arrived: now, Behind: behind})
		header, err := in.read(d, now)
		if err == nil {
			in.client.learn(header, url, now)
		}
		if lent := d.open(in.client); lent {
			in.frame = bytes.Buffer{}
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
	}
}

const (
	// A frame of largeFrame bytes can take longer on a slow link than a target may be silent.
	largeFrame = 64 << 10
	// copyWaits is how often a second copy of a large frame is checked for being needed.
	copyWaits = 20 * time.Millisecond
	// rateKnownAfter is how long a frame is read before its rate counts.
	rateKnownAfter = 250 * time.Millisecond
)

// paced reads a response into its receiver's frame. It tells the router while a large one arrives, and leaves a second copy unread.
type paced struct {
	in   *receiver
	body io.Reader
	// spent is how long reads have waited for the frame since it began.
	spent time.Duration
}

func (p *paced) Read(dst []byte) (int, error) {
	size, got := lookup.FrameSize(p.in.frame.Bytes()), float64(p.in.frame.Len())
	if size < largeFrame {
		return p.body.Read(dst)
	}
	var needs time.Duration
	if p.spent >= rateKnownAfter {
		needs = time.Duration(float64(p.spent) * (float64(size) - got) / got)
	}
	for {
		wanted, duplicate := p.in.request.Arriving(needs)
		if !wanted {
			return 0, route.ErrUnwanted
		}
		if !duplicate {
			break
		}
		time.Sleep(copyWaits)
	}
	began := time.Now()
	n, err := p.body.Read(dst)
	p.spent += time.Since(began)
	return n, err
}

// read adds the frame's answers to d.
func (in *receiver) read(d *delivery, arrived time.Time) (_ lookup.Header, err error) {
	take := func(id int, status lookup.Status, found candidates) {
		if !in.request.Awaits(id) {
			err = stream.ErrUnasked
		} else if !stream.Refuse(in.request, id, status) {
			err = d.add(in.request, id, status, found)
		}
	}
	if in.protocol == lookup.Protocol1 {
		p := &in.parser
		p.Reset(in.frame.Bytes())
		for a, ok := p.Next(); ok && err == nil; a, ok = p.Next() {
			take(a.ID, a.Status, candidates{format: p.Format, entries: a.Entries})
		}
		return p.Header, errors.Join(err, p.Err())
	}
	p, watermark := &in.replies, &in.client.watermark
	p.Reset(in.frame.Bytes())
	watermark.Raise(p.Published)
	for a, ok := p.Next(); ok && err == nil; a, ok = p.Next() {
		watermark.NoteReply(a.Status, p.Published, arrived)
		var found candidates
		if found, err = in.client.candidatesIn(a, p.Format, in.held, arrived); err == nil {
			take(a.ID, a.Status, found)
		}
	}
	return p.Header, errors.Join(err, p.Err())
}

// fetch returns the body of a 200, cut at limit, and its header.
func (c *Client) fetch(ctx context.Context, method, url, path, contentType string, request []byte, limit int64, arrived func()) ([]byte, http.Header, error) {
	asked := time.Now()
	response, err := c.roundTrip(ctx, method, url, path, contentType, request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if path == lookup.LayoutPath {
		c.noteSource(url, response)
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, statusError(url, response.StatusCode)
	}
	// A body that is left unread ends its connection, so that the next try may reach the right index through a balancer.
	if from := lookup.IdentityIn(response.Header); c.tally.Expects() && (from.Name() != "" || path == lookup.LayoutPath) {
		if err := c.tally.Check(url, from); err != nil {
			return nil, nil, asLookupError(err)
		}
	}
	watchBody(response, func(int) { c.lag.Note(asked, time.Now()); arrived() })
	body, err := io.ReadAll(io.LimitReader(response.Body, limit))
	if err != nil {
		return nil, nil, unreachable(url, err)
	}
	return body, response.Header, nil
}

// roundTrip follows no redirect.
func (c *Client) roundTrip(ctx context.Context, method, url, path, contentType string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, url+path, bytes.NewReader(body))
	if err != nil {
		return nil, unreachable(url, err)
	}
	// An empty Idempotency-Key is not sent, but lets net/http retry on a connection that has gone stale.
	r.Header = http.Header{"Content-Type": {contentType}, "User-Agent": {""}, "Idempotency-Key": nil}
	if c.authorization != "" {
		r.Header.Set("Authorization", c.authorization)
	}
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
