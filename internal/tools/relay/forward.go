package relay

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/stream"
)

const (
	// maxStreams bounds those to one find URL.
	maxStreams = 64
	// A batch is sent in parts of partWeight, each on the stream with the least load among those of a few gateways.
	partWeight, fewGateways = 128, 3
	// A request for whole records weighs wholeWeight, and any other 1. One goroutine reads a stream's answers and passes
	// them on, so a long part of large answers would make its last ones late. See journal/relayed-messages.md.
	wholeWeight = 4
	// openingWait is how long requests wait for a first stream. To a distant index they leave as POSTs meanwhile.
	openingWait = 100 * time.Millisecond
)

func (r *Relay) dispatch(batch []*request) { r.dispatchAvoiding(batch, nil) }

// dispatchAvoiding starts a try of each request, at a gateway other than avoid if there is one.
func (r *Relay) dispatchAvoiding(batch []*request, avoid *gateway) {
	if r.index.check() != nil {
		for _, q := range batch {
			q.fail(notOneIndex)
		}
		return
	}
	patience := openingWait
	for part := range partsOf(batch) {
		order, sound := r.gatewayOrder(avoid)
		var s *stream.Encapsulated
		var g *gateway
		if order[0] != avoid { // whose stream leads to the server that has had the request. A balancer may give a POST to another.
			s, g = bestStream(order[:min(max(sound, 1), fewGateways)], patience)
		}
		for _, q := range part {
			if s != nil && !q.sending(g) {
				continue
			}
			if s != nil && s.Add(q.encapsulated, &streamTry{q, g, s}) {
				r.streamed.Inc()
			} else {
				q.conn.Go(func(server context.Context) { r.post(server, q, order) })
			}
		}
		if s != nil {
			s.Flush()
		} else {
			patience = 0
		}
	}
}

// partsOf goes only by the requests' sizes, which the index sees anyway.
func partsOf(batch []*request) iter.Seq[[]*request] {
	return func(yield func([]*request) bool) {
		first, weight := 0, 0
		for i, q := range batch {
			if len(q.encapsulated) > ohttp.NamedRequestSize {
				weight += wholeWeight
			} else {
				weight++
			}
			if weight >= partWeight || i == len(batch)-1 {
				if !yield(batch[first : i+1]) {
					return
				}
				first, weight = i+1, 0
			}
		}
	}
}

// bestStream returns nil if no stream is open, or opens in time.
func bestStream(gateways []*gateway, patience time.Duration) (best *stream.Encapsulated, at *gateway) {
	var least int64
	var opened <-chan struct{}
	for _, g := range gateways {
		if g.streams == nil {
			continue
		}
		if s, load, soon := g.streams.Get(); s != nil && (best == nil || load < least) {
			best, at, least = s, g, load
		} else if soon != nil {
			opened = soon
		}
	}
	if best != nil || opened == nil || patience == 0 {
		return best, at
	}
	select {
	case <-opened:
	case <-time.After(patience):
	}
	return bestStream(gateways, 0)
}

// A streamTry is a stream.Sink.
type streamTry struct {
	*request
	gateway *gateway
	stream  *stream.Encapsulated
}

func (t *streamTry) Take(response ohttp.StreamResponse, body io.Reader) stream.Flusher {
	switch status := response.Status; {
	case t.relay.index.admit(t.gateway.base, lookup.IdentityIn(t.stream.Header())) != nil:
		t.stream.Abort()
		t.Ended()
	case status == http.StatusOK, status == http.StatusServiceUnavailable && response.Size > 0:
		t.takeEncapsulated(body, int64(response.Size), status != http.StatusOK)
	case status == keyProblem.status:
		t.settle(keyProblem)
	default:
		t.takeRefusal(status)
	}
	return t.to
}

func (t *streamTry) Silent() { t.gateway.failed() }

func (t *streamTry) Ended() {
	t.gateway.failed()
	t.fail(lost)
}

func (q *request) takeEncapsulated(from io.Reader, size int64, passing bool) {
	body := spool{conn: q.conn}
	defer body.close()
	switch err := body.fill(from, size); {
	case errors.Is(err, errNoRoom):
		q.settle(noRoom)
	case err != nil:
		q.settle(cutShort)
	default:
		body.handOver()
		q.settle(outcome{status: http.StatusOK, encapsulated: body.body, passing: passing})
	}
}

func (q *request) takeRefusal(status int) {
	switch status {
	case http.StatusTooManyRequests:
		q.relay.gate.pushBack()
	case http.StatusConflict:
		q.replayed()
	}
	q.settle(refusal(status))
}

// post makes one try as a POST. It turns to another gateway only if it got no connection to the last.
func (r *Relay) post(ctx context.Context, q *request, order []*gateway) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	defer q.to.Flush()
	r.posted.Inc()
	for _, g := range order {
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
			if !q.sending(g) {
				cancel()
			}
		}}
		response, err := ohttp.Post(httptrace.WithClientTrace(ctx, trace), &r.index, g.url, q.encapsulated)
		if err == nil {
			defer response.Body.Close()
			q.sending(g) // for a transport that does not tell of its connections
			q.takePosted(response)
			return
		}
		g.failed()
		if _, notSent := errors.AsType[ohttp.NotSentError](err); !notSent {
			q.settle(lost)
			return
		} else if ctx.Err() != nil {
			break
		}
	}
	q.settle(unreachable)
}

func (q *request) takePosted(response *http.Response) {
	switch {
	case response.StatusCode == http.StatusOK && ohttp.IsType(response.Header.Get("Content-Type"), ohttp.ResponseType):
		q.takeEncapsulated(response.Body, response.ContentLength, false)
	case ohttp.IsKeyProblem(response):
		q.settle(keyProblem)
	default:
		q.takeRefusal(response.StatusCode)
	}
}
