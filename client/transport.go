package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/route"
)

type (
	request = route.Request[lookup.Query]
	target  = route.Target[lookup.Query]
)

// largeAnswer is the size, in entries of the whole bucket, from which an answer is opened apart from the rest of its response.
const largeAnswer = 512

// A receiver is the reusable memory of one response.
type receiver struct {
	client  *Client
	request *request
	// held is the version of the records that the request said it holds. If it is nil, the request was of protocol 1.
	held    *records.Version
	frame   bytes.Buffer
	parser  lookup.Parser
	replies lookup.Replies
	entries []lookup.Entry
	// lent is set if another goroutine still reads the frame.
	lent bool
}

var receivers = sync.Pool{New: func() any { return new(receiver) }}

// send carries one of the router's requests as one POST.
func (c *Client) send(r *request) {
	go func() {
		ctx, cancel := context.WithTimeout(c.life, c.options.Timeout)
		defer cancel()
		in := receivers.Get().(*receiver)
		in.client, in.request, in.held = c, r, c.held()
		r.End(in.exchange(ctx))
		in.client, in.request, in.held = nil, nil, nil
		receivers.Put(in)
	}()
}

// exchange passes on the answers that come, and returns the error for those that do not.
func (in *receiver) exchange(ctx context.Context) error {
	r, deliver := in.request, in.deliverAnswers
	body := lookup.Request{Protocol: lookup.Protocol1, Queries: r.Queries}
	if in.held != nil {
		body.Protocol, body.Held, deliver = lookup.Protocol2, in.held.Held(), in.deliverReplies
	}
	url := r.To.Addr
	response, err := in.client.roundTrip(ctx, http.MethodPost, url, lookup.LookupPath, lookup.ContentType, body.Append(make([]byte, 0, 64+5*len(r.Queries))))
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
		err := deliver()
		if in.lent {
			in.frame, in.lent = bytes.Buffer{}, false
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
	}
}

// deliverAnswers passes on the answers of a frame of protocol 1.
func (in *receiver) deliverAnswers() error {
	p := &in.parser
	p.Reset(in.frame.Bytes())
	if p.Err() != nil {
		return p.Err()
	}
	in.client.learn(p.Header, in.request.To.Addr)
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		if err := in.deliver(a.ID, a.Status, candidates{format: p.Format, entries: a.Entries}); err != nil {
			return err
		}
	}
	return p.Err()
}

// deliverReplies passes on the answers of a frame of protocol 2.
func (in *receiver) deliverReplies() error {
	p := &in.replies
	p.Reset(in.frame.Bytes())
	if p.Err() != nil {
		return p.Err()
	}
	in.client.learn(p.Header, in.request.To.Addr)
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		if err := in.deliver(a.ID, a.Status, candidates{format: p.Format, bucket: a.Bucket, held: in.held}); err != nil {
			return err
		}
	}
	return p.Err()
}

func (in *receiver) deliver(id int, status lookup.Status, found candidates) error {
	r := in.request
	_, unknownFormat := index.ParseFormat(string(found.format))
	switch {
	case !r.Awaits(id):
		return errors.New("an answer that was not asked for")
	case status == lookup.Overloaded:
		r.Refused(id, ErrOverloaded)
	case status == lookup.Unavailable:
		r.Refused(id, route.ErrRefused)
	case status == lookup.TooLarge:
		for l := range r.Answered(id) {
			l.(*call).tooLarge()
		}
	case unknownFormat != nil:
		return unknownFormat
	case found.large():
		in.lent, found.entries = true, slices.Clone(found.entries)
		go in.client.openLarge(slices.Collect(r.Answered(id)), found)
	default:
		for l := range r.Answered(id) {
			l.(*call).open(&found, &in.entries)
		}
	}
	return nil
}

// openLarge opens a large answer, while few others are opened. Which answers
// those are depends on the whole bucket, so the timing of the rest gives nothing away.
func (c *Client) openLarge(callers []route.Caller, found candidates) {
	var entries []lookup.Entry
	if len(callers) > 1 {
		found.opened = map[string][]Record{}
	}
	for _, l := range callers {
		c.largeOpeners <- struct{}{}
		l.(*call).open(&found, &entries)
		<-c.largeOpeners
	}
}

// candidates is a bucket as either protocol has it.
type candidates struct {
	format index.Format
	// Protocol 1 has entries. Protocol 2 has a bucket, which was made for held.
	entries []lookup.Entry
	bucket  lookup.Bucket
	held    *records.Version
	// opened, unless it is nil, keeps the records of the last hash for others who want the same.
	opened map[string][]Record
}

func (c *candidates) large() bool {
	return len(c.entries) >= largeAnswer || len(c.bucket) >= largeAnswer*lookup.NamedEntrySize
}

// of returns entries with whole records, among which are all those of key. It may use room for them.
func (c *candidates) of(key index.Key, room *[]lookup.Entry) (_ []lookup.Entry, err error) {
	if c.held == nil {
		return c.entries, nil
	}
	*room, err = c.bucket.AppendEntriesOf((*room)[:0], key)
	if err == nil {
		err = c.held.Resolve(*room)
	}
	return *room, err
}

// fetch returns the body of a 200, cut at limit.
func (c *Client) fetch(ctx context.Context, method, url, path, contentType string, request []byte, limit int64) ([]byte, error) {
	response, err := c.roundTrip(ctx, method, url, path, contentType, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, statusError(url, response.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, limit))
	if err != nil {
		return nil, unreachable(url, err)
	}
	return body, nil
}

// roundTrip follows no redirect.
func (c *Client) roundTrip(ctx context.Context, method, url, path, contentType string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, url+path, bytes.NewReader(body))
	if err != nil {
		return nil, unreachable(url, err)
	}
	// An empty Idempotency-Key is not sent, but lets net/http retry on a connection that has gone stale.
	r.Header = http.Header{"Content-Type": {contentType}, "User-Agent": {""}, "Idempotency-Key": nil}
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
