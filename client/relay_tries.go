package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/records"
)

const (
	// maxRelayed bounds the lookups that are under way, so that a relay takes them all, and maxPosting those that are using POSTs. Others wait their turn.
	maxRelayed, maxPosting = 2000, 512
	// relayTries bounds one lookup's requests. Each relay past the second adds one.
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
// are one reader's. So the relay repeats what the index has failed, and a request that is late goes to the same relay
// as the same bytes, which that passes on once. It is encapsulated anew only if the relay is lost, has not passed it on, or is plain.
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
	// claim is nil for an update of the records, of which only one is under way.
	claim *claim

	// order has the relays in turn, and newest is the last of some encapsulations.
	order          []*relay
	newest         encapsulation
	encapsulations int
	// copied is set once any has been sent twice.
	copied bool
	// left counts the tries that may still begin, and pending those that have not ended.
	left, pending int
	results       chan tried
	// examined gets the condition of newest's relay, while that is being asked for.
	examined <-chan singleflight.Result
	// others has those of the relays that were yet to be tried at the first silence, so that frozen ones are waited for together.
	others map[*relay]<-chan singleflight.Result
	// next fires when another try is due.
	next *time.Timer
	// posts is nil until the first POST.
	posts    context.Context
	endPosts context.CancelFunc
}

// An encapsulation is the request as it goes to one relay. No front answers the same one twice.
type encapsulation struct {
	relay    *relay
	bytes    []byte
	exchange ohttp.Exchange
	// isCopy is set for each try of it but the first.
	isCopy bool
}

// tried is the end of one try. On a stream, the response is still to be opened.
type tried struct {
	encapsulation
	streamed *streamTry
	// retried is set for a response of a relay that has made the retries.
	retried  bool
	response ohttp.Response
	err      error
}

// run returns nil once a response was taken, or else the error of the last try.
func (t *tries) run(ctx context.Context) (err error) {
	t.order, _ = t.relays.order()
	t.left = relayTries + max(len(t.order)-2, 0)
	t.results, t.next = make(chan tried, t.left), time.NewTimer(ohttp.HedgeAfter)
	defer t.stop(ctx)
	for t.encapsulateAnew(ctx); t.pending > 0; {
		select {
		case got := <-t.results:
			if t.pending--; got.streamed != nil {
				got.response, got.err = got.streamed.open()
			}
			if got.retried && errors.Is(got.err, ohttp.StatusError(http.StatusConflict)) { // another try has the answer coming
				continue
			}
			var again bool
			if again, err = t.judge(ctx, got); again && ctx.Err() == nil {
				t.encapsulateAnew(ctx)
			} else if got.retried || got.err == nil {
				return err
			}
		case <-t.next.C:
			t.afterSilence(ctx)
		case found := <-t.examined:
			t.examined = nil
			if c := found.Val.(condition); c.gone || c.frozen && len(t.order) > 1 {
				t.encapsulateAnew(ctx)
			}
		case <-ctx.Done():
			return late(t.order[0])
		}
	}
	return cmp.Or(err, late(t.order[0]))
}

// encapsulateAnew starts a try at the next relay, if there may be one.
func (t *tries) encapsulateAnew(ctx context.Context) {
	if !t.admitTry(0) {
		return
	}
	r := t.order[t.encapsulations%len(t.order)]
	encapsulated, exchange, err := t.encapsulateFor(ctx, r)
	t.newest, t.examined = encapsulation{relay: r, bytes: encapsulated, exchange: exchange}, t.others[r]
	delete(t.others, r)
	if t.encapsulations++; err != nil {
		t.results <- tried{encapsulation: t.newest, err: err}
	} else {
		t.start(ctx, t.newest)
	}
}

func (t *tries) afterSilence(ctx context.Context) {
	again := t.newest
	if again.relay.suspect(); t.examined == nil {
		t.examined = again.relay.examine()
	}
	if t.others == nil {
		t.others = map[*relay]<-chan singleflight.Result{}
		for i := t.encapsulations; i < len(t.order)-1; i++ { // none comes after the last
			t.others[t.order[i]] = t.order[i].examine()
		}
	}
	if again.relay.plain.Load() || t.request.Path == records.Path { // the index knows which updates are one reader's anyway
		t.encapsulateAnew(ctx)
	} else if again.isCopy = true; t.admitTry(max(len(t.order)-t.encapsulations, 0)) {
		t.copied = true
		t.start(ctx, again)
	}
}

// admitTry counts a try, unless it is too late, or fewer than spare would be left.
func (t *tries) admitTry(spare int) bool {
	if t.left <= spare || !time.Now().Before(t.last) {
		return false
	}
	t.left--
	t.pending++
	return true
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

// judge returns a try's error, and whether that is a reason to encapsulate the request anew.
func (t *tries) judge(ctx context.Context, got tried) (again bool, err error) {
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
		_, unsent := errors.AsType[ohttp.NotSentError](got.err)
		again = !got.isCopy && (unsent || errors.Is(got.err, errNoStream) || !got.relay.awaitCondition(ctx).evicting)
		return again, fmt.Errorf("%w: through the relay %s: %w", ErrUnavailable, got.relay.url, got.err)
	}
	if got.streamed != nil && status == http.StatusServiceUnavailable {
		got.relay.avoid()
		return true, err
	}
	if got.streamed != nil && status == http.StatusBadGateway && t.copied { // a plain relay has passed both on, and a front has refused the second
		got.relay.awaitCondition(ctx)
		return got.relay.plain.Load(), err
	}
	return !got.retried && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrStalePin)), err
}
