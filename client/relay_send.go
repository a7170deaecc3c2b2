package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/stream"
)

// start sends a try, on a stream if it can.
func (t *tries) start(ctx context.Context, q encapsulation) {
	t.next.Stop()
	r, streams := q.relay, q.relay.streams
	if t.request.Path == records.Path {
		streams = r.updates
	}
	for streams != nil {
		s, _, opened := streams.Get()
		if s != nil {
			if streams == r.updates && len(t.all) > 1 { // the index knows which updates are one reader's anyway
				t.next.Reset(moveUpdateAfter)
			}
			t.send(s, q)
			return
		} else if opened == nil {
			break
		}
		began := time.Now()
		select {
		case <-opened:
		case <-ctx.Done():
			return
		}
		if len(t.all) > 1 && time.Since(began) >= ohttp.HedgeAfter/2 {
			if s, _, _ = streams.Get(); s == nil { // the next relay may be quicker than a POST to this one
				t.results <- tried{encapsulation: q, err: errNoStream}
				return
			}
		}
	}
	t.post(ctx, q)
}

// A streamTry is a stream.Sink.
type streamTry struct {
	*tries
	encapsulation
	asked  time.Time
	status int
	body   []byte
	// downloading is set once an update of the records has begun to arrive. A short silence then starts no second try, which would share its link.
	downloading atomic.Bool
}

func (t *tries) send(s *stream.Encapsulated, q encapsulation) {
	added := s.Add(q.bytes, &streamTry{tries: t, encapsulation: q, asked: time.Now()})
	if s.Flush(); !added {
		t.results <- tried{encapsulation: q, err: errNoStream}
	}
}

func (s *streamTry) Take(response ohttp.StreamResponse, body io.Reader) stream.Flusher {
	s.putOffNextUpdate()
	body = watchedBody{io.NopCloser(body), func(int) { s.putOffNextUpdate(); s.arriving(s.relay, s.asked) }}
	var err error
	got := tried{encapsulation: s.encapsulation, retried: true}
	if s.claim.admits(int64(response.Size)) {
		s.status, s.body, got.streamed = response.Status, make([]byte, response.Size), s
		_, err = io.ReadFull(body, s.body)
	} else {
		got.err = errUnopened
		_, err = io.CopyN(io.Discard, body, int64(response.Size))
	}
	if err != nil {
		s.Ended()
	} else {
		s.results <- got
	}
	return nil
}

func (s *streamTry) putOffNextUpdate() {
	if s.request.Path == records.Path {
		s.downloading.Store(true)
		s.next.Reset(2 * moveUpdateAfter) // TCP may take seconds to mend a loss on a narrow link
	}
}

func (s *streamTry) Silent() {
	if !s.downloading.Load() {
		s.next.Reset(0)
	}
}

func (s *streamTry) Ended() { s.results <- tried{encapsulation: s.encapsulation, err: errStreamEnded} }

func (s *streamTry) open() (ohttp.Response, error) {
	switch s.status {
	case http.StatusOK:
		return s.exchange.OpenResponse(s.body)
	case http.StatusBadRequest:
		return ohttp.Response{}, ohttp.ErrKey
	}
	return ohttp.Response{}, ohttp.StatusError(s.status)
}

// arriving follows each part of a response. The lag puts off timeouts, and nothing that the index can see.
func (t *tries) arriving(r *relay, asked time.Time) {
	if t.arrived != nil {
		t.arrived()
	}
	r.heard.Store(true)
	r.client.lag.Note(asked, time.Now())
}

func (t *tries) post(ctx context.Context, q encapsulation) {
	if t.posts == nil {
		select {
		case t.posting <- struct{}{}:
			t.posts, t.endPosts = context.WithDeadline(t.client.life, t.end)
		case <-time.After(time.Until(t.last)):
		case <-ctx.Done():
		}
	}
	if t.posts == nil {
		t.results <- tried{encapsulation: q, err: fmt.Errorf("%w: %d lookups are waiting for the relay", ErrClientBusy, maxPosting)}
		return
	}
	t.next.Reset(ohttp.HedgeAfter)
	t.client.streams.Go(func() {
		try := &postTry{relay: q.relay, next: t.next, arriving: t.arriving, claim: t.claim}
		response, err := q.exchange.RoundTrip(t.posts, try, try.url, q.bytes)
		t.results <- tried{encapsulation: q, retried: try.retried || errors.Is(err, errUnopened), response: response, err: err}
	})
}

// A postTry puts off the next try whenever some of its response arrives, since that would tell the index that its reader is slow.
type postTry struct {
	*relay
	next     *time.Timer
	arriving func(*relay, time.Time)
	claim    *claim
	// retried is set by a response with ohttp.RetriesHeader.
	retried bool
}

func (p *postTry) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Accept", ohttp.AcceptRetries)
	asked := time.Now()
	if p.handshakes != nil {
		if len(p.client.relays.all) == 1 {
			p.next.Stop() // a copy would only wait here too
		}
		admitted, done, err := p.handshakes.admit(request)
		if p.next.Reset(ohttp.HedgeAfter); err != nil {
			return nil, err
		}
		defer done()
		request = admitted
	}
	response, err := p.pool.RoundTrip(request)
	if err == nil {
		p.retried = response.Header.Get(ohttp.RetriesHeader) != ""
		p.next.Reset(ohttp.HedgeAfter)
		watchBody(response, func(int) {
			p.next.Reset(ohttp.HedgeAfter)
			p.arriving(p.relay, asked)
		})
		p.claim.cover(response)
	}
	return response, err
}
