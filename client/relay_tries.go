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

const (
	// maxRelayed bounds the lookups that are under way, so that a relay takes them all, and maxPosting those that are using POSTs. Others wait their turn.
	maxRelayed, maxPosting = 2000, 512
	// relayTries bounds one lookup's requests, unless there are more relays than that.
	relayTries = 4
	// moveUpdateAfter is how long an update of the records waits in silence before it goes to another relay too. The copy lasts 10 s.
	moveUpdateAfter = 2 * time.Second
)

var (
	errNoStream    = errors.New("no connection was made in time")
	errStreamEnded = errors.New("the connection was lost")
)

// tries are those of one request through the relays.
//
// The index sees when each try comes. If it could move one lookup's tries by how it answers another, it would learn that both
// are one reader's. On a stream, a request is therefore sent again only if the relay is lost or has not passed it on, and
// the relay repeats what the index has failed. A POST is sent again when it is itself late or fails, which a full link can cause.
type tries struct {
	*relays
	key     ohttp.KeyConfig
	request ohttp.Request
	// No try begins after last, and none lasts past end. Unlike the deadline, neither moves with what arrives.
	last, end time.Time
	// take reads a response, and may fail as a try does.
	take func(r *relay, response ohttp.Response) error
	// arrived, if set, is called for each part of a response.
	arrived func()

	results chan tried
	// next fires when another try is due.
	next *time.Timer
	// posts is nil until the first POST.
	posts    context.Context
	endPosts context.CancelFunc
}

// tried is the end of one try. On a stream, the response is still to be opened.
type tried struct {
	relay    *relay
	streamed *streamTry
	response ohttp.Response
	err      error
}

// run returns nil once take has, or else the error of the last try.
func (t *tries) run(ctx context.Context) error {
	order, _ := t.order()
	most := max(relayTries, len(order))
	t.results, t.next = make(chan tried, most), time.NewTimer(ohttp.HedgeAfter)
	defer t.stop(ctx)
	for started, failed := 0, 0; ; {
		if started < most && time.Now().Before(t.last) {
			t.start(ctx, order[started%len(order)])
			started++
		}
		if started == failed {
			return late(order[0])
		}
		select {
		case got := <-t.results:
			again, err := t.judge(ctx, got)
			if failed++; !again || failed == most || ctx.Err() != nil {
				return err
			}
		case <-t.next.C:
			order[(started-1)%len(order)].suspect()
		case <-ctx.Done():
			return late(order[0])
		}
	}
}

func late(r *relay) error {
	return fmt.Errorf("%w: no answer in time through the relay %s", ErrUnavailable, r.url)
}

// stop leaves the POSTs of a lookup that has timed out to run until t.end. The deadline has moved with other
// lookups' answers, and a relay may show the index when its reader hangs up.
func (t *tries) stop(ctx context.Context) {
	if t.next.Stop(); t.posts == nil {
		return
	}
	if <-t.posting; ctx.Err() != nil && t.request.Path != records.Path {
		select {
		case t.abandoned <- struct{}{}:
			context.AfterFunc(t.posts, func() { <-t.abandoned })
			return
		default:
		}
	}
	t.endPosts()
}

// start seals the request anew, since no front answers the same bytes twice.
func (t *tries) start(ctx context.Context, r *relay) {
	t.next.Stop()
	streams := r.streams
	if t.request.Path == records.Path {
		streams = r.updates
	}
	for streams != nil {
		s, _, opened := streams.Get()
		if s != nil {
			if streams == r.updates && len(t.all) > 1 { // the index knows which updates are one reader's anyway
				t.next.Reset(moveUpdateAfter)
			}
			t.send(s, r)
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
				t.results <- tried{relay: r, err: errNoStream}
				return
			}
		}
	}
	t.post(ctx, r)
}

// judge returns a try's error, and whether that is a reason for another.
func (t *tries) judge(ctx context.Context, got tried) (again bool, err error) {
	if got.streamed != nil {
		got.response, got.err = got.streamed.open()
	}
	status, refused := errors.AsType[ohttp.StatusError](got.err)
	switch {
	case got.err == nil:
		err = t.take(got.relay, got.response)
	case refused && status == http.StatusTooManyRequests:
		err = ErrOverloaded
	case refused && status == http.StatusMethodNotAllowed: // as a find URL answers
		err = fmt.Errorf("%w: %s answered %w: check that it is a relay", ErrUnavailable, got.relay.url, got.err)
	case refused:
		err = fmt.Errorf("%w: the relay %s answered %w", ErrUnavailable, got.relay.url, got.err)
	case errors.Is(got.err, ErrOverloaded):
		err = got.err
	case errors.Is(got.err, ohttp.ErrKey):
		err = ErrStalePin
	case errors.Is(got.err, ohttp.ErrForged), errors.Is(got.err, ohttp.ErrMalformed):
		err = fmt.Errorf("%w: %w", ErrBadAnswer, got.err)
	default:
		got.relay.suspect()
		again = !errors.Is(got.err, errStreamEnded) || !got.relay.mayHaveEvicted(ctx)
		return again, fmt.Errorf("%w: through the relay %s: %w", ErrUnavailable, got.relay.url, got.err)
	}
	if got.streamed == nil {
		return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrStalePin), err
	}
	if again = status == http.StatusServiceUnavailable; again {
		got.relay.avoid()
	}
	return again, err
}

// A streamTry is a stream.Sink.
type streamTry struct {
	*tries
	relay    *relay
	exchange ohttp.Exchange
	asked    time.Time
	status   int
	body     []byte
	// downloading is set once an update of the records has begun to arrive. A short silence then starts no second try, which would share its link.
	downloading atomic.Bool
}

func (t *tries) send(s *stream.Sealed, r *relay) {
	sealed, exchange, err := t.key.Seal(t.request)
	if err == nil && !s.Add(sealed, &streamTry{tries: t, relay: r, exchange: exchange, asked: time.Now()}) {
		err = errNoStream
	}
	if s.Flush(); err != nil {
		t.results <- tried{relay: r, err: err}
	}
}

func (s *streamTry) Take(response ohttp.StreamResponse, body io.Reader) stream.Flusher {
	s.putOffNextUpdate()
	s.status, s.body = response.Status, make([]byte, response.Size)
	if _, err := io.ReadFull(watchedBody{io.NopCloser(body), func(int) { s.putOffNextUpdate(); s.arriving(s.relay, s.asked) }}, s.body); err != nil {
		s.Ended()
	} else {
		s.results <- tried{relay: s.relay, streamed: s}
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

func (s *streamTry) Ended() { s.results <- tried{relay: s.relay, err: errStreamEnded} }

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

func (t *tries) post(ctx context.Context, r *relay) {
	if t.posts == nil {
		select {
		case t.posting <- struct{}{}:
			t.posts, t.endPosts = context.WithDeadline(t.client.life, t.end)
		case <-time.After(time.Until(t.last)):
		case <-ctx.Done():
		}
	}
	if t.posts == nil {
		t.results <- tried{relay: r, err: fmt.Errorf("%w: %d lookups are waiting for the relay", ErrClientBusy, maxPosting)}
		return
	}
	t.next.Reset(ohttp.HedgeAfter)
	t.client.streams.Go(func() {
		response, err := ohttp.RoundTrip(t.posts, postTry{r, t.next, t.arriving}, r.url, t.key, t.request)
		t.results <- tried{relay: r, response: response, err: err}
	})
}

// A postTry puts off the next try whenever some of its response arrives, since that would tell the index that its reader is slow.
type postTry struct {
	*relay
	next     *time.Timer
	arriving func(*relay, time.Time)
}

func (p postTry) RoundTrip(request *http.Request) (*http.Response, error) {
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
		p.next.Reset(ohttp.HedgeAfter)
		watchBody(response, func(int) {
			p.next.Reset(ohttp.HedgeAfter)
			p.arriving(p.relay, asked)
		})
	}
	return response, err
}
