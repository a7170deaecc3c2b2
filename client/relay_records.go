package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/records/shared"
	"github.com/hushdex/hushdex/internal/stream"
)

// followSharedRecords gives each relay a follower. Each has a copy of its own, so that no relay's copy decides what is sent through another.
func (rs *relays) followSharedRecords(bytes int) {
	room := new(atomic.Int64)
	room.Store(int64(bytes))
	for _, r := range rs.all {
		r.shared = shared.NewFollower(room, r.postForRecords)
		rs.client.following.Go(func() {
			select {
			case <-r.bound: // Other software would pass the follower's requests on, and the index could count gateways by them.
				r.shared.Follow(rs.client.life)
			case <-rs.client.life.Done():
			}
		})
	}
}

// admitStream reports whether a stream ends at the relay.
func (r *relay) admitStream(s *stream.Encapsulated) bool {
	bound := s.Bound()
	if bound {
		r.binding.Do(func() { close(r.bound) })
	}
	return bound
}

// postForRecords takes a response only if its own connection ends at the relay. A proxy that has taken the relay's place
// might pass the request on, and the index could then give this reader a copy of its own, and tell it when to use that.
func (r *relay) postForRecords(ctx context.Context, body []byte) ([]byte, error) {
	patience := recordsSilence
	if use, _ := r.shared.Use(); use { // so that a dead connection is left before the copy is too old
		patience = 2 * moveUpdateAfter
	}
	ctx, arrived, cancel := withRecordsDeadline(ctx, patience)
	defer cancel()
	var binding atomic.Value
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { binding.Store(ohttp.Binding(got.Conn, got.Conn.LocalAddr())) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Content-Type": {shared.ContentType}, "User-Agent": nil, "Idempotency-Key": nil}
	response, err := r.pool.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch code, bound := response.StatusCode, response.Header.Get(ohttp.BindingHeader); {
	case code == http.StatusTooManyRequests || code == http.StatusRequestTimeout || code >= http.StatusInternalServerError: // which the index may cause
		return nil, statusError(r.url, code)
	case code != http.StatusOK || bound == "" || binding.Load() != bound:
		return nil, shared.ErrNotOffered
	}
	watchBody(response, func(int) { arrived() })
	return io.ReadAll(io.LimitReader(response.Body, shared.MaxResponseSize))
}

// sharedRecordsHeld is RecordsHeld for the followers.
func (rs *relays) sharedRecordsHeld() (bytes int, used bool) {
	for _, r := range rs.all {
		if recent := r.shared.Recent(); len(recent) > 0 {
			use, known := r.shared.Use()
			bytes, used = bytes+recent[0].Size(), used || use && known
		}
	}
	return bytes, used
}

// encapsulateFor encapsulates the request in the protocol that a relay asks of all its followers at this instant, and waits while that is not known.
func (t *tries) encapsulateFor(ctx context.Context, r *relay) ([]byte, ohttp.Exchange, error) {
	use, known := r.shared.Use()
	if !known {
		wait := time.Until(t.last)
		if len(t.all) > 1 {
			wait = min(wait, ohttp.HedgeAfter/2)
		}
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if use, known = r.shared.AwaitUse(ctx); !known {
			return nil, ohttp.Exchange{}, errNoStream
		}
	}
	request := t.request
	if use {
		request.Body = append([]byte{byte(lookup.Protocol5)}, request.Body[1:]...)
	}
	return t.key.Encapsulate(request)
}

// recentOfEach returns the versions that all the reader's copies keep now.
func (rs *relays) recentOfEach() (all []records.Recent) {
	for _, r := range rs.all {
		all = append(all, r.recent())
	}
	return all
}

// recent returns the versions that the copy for this relay's answers keeps now.
func (r *relay) recent() records.Recent {
	if own := r.client.records; own != nil {
		return own.Recent()
	}
	return r.shared.Recent()
}

// versionFor returns the records that complete an answer with a span. kept is what recentOfEach gave when the lookup began.
func (r *relay) versionFor(ctx context.Context, a *relayedAnswer, kept []records.Recent) (v *records.Version, err error) {
	earlier := kept[slices.Index(r.client.relays.all, r)]
	if own := r.client.records; own == nil {
		v, err = r.shared.Within(ctx, a.span, a.signer, earlier)
	} else {
		select {
		case <-own.Downloaded():
		case <-ctx.Done():
			return nil, errCopyIncomplete
		}
		v, err = own.Recent().Within(a.span, earlier)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return v, nil
}
