package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestALargeAnswerOnASlowLinkIsNotCrowdedOutByItsCopies(t *testing.T) {
	for _, firstByte := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			x := newFakeIndex(t)
			link := make(chan struct{}, 1)
			var stalls atomic.Bool
			x.respond = func(w http.ResponseWriter, r *http.Request, _ int, queries []lookup.Query) {
				var frame bytes.Buffer
				x.send(&frame, honest(queries))
				time.Sleep(firstByte)
				const parts = 100 // which take half of the timeout
				for part := range slices.Chunk(frame.Bytes(), frame.Len()/parts) {
					link <- struct{}{}
					time.Sleep(DefaultTimeout / 2 / parts)
					<-link
					if _, err := w.Write(part); err != nil || http.NewResponseController(w).Flush() != nil {
						return
					}
					if stalls.Swap(false) {
						<-r.Context().Done()
					}
				}
			}
			for _, stalling := range []bool{false, true} { // the first answer to begin may never end
				stalls.Store(stalling)
				c := x.client(0, Options{Candidates: stored})
				x.wantTruth(c, 0)
				c.Close()
				time.Sleep(time.Second)
			}
		})
	}
}

func TestALargeAnswerThatCannotArriveInTimeIsTakenFromAnotherServer(t *testing.T) {
	for _, others := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			x := newFakeIndex(t)
			var asked atomic.Int32
			x.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
				var frame bytes.Buffer
				x.send(&frame, honest(queries))
				if asked.Add(1) > 1 {
					w.Write(frame.Bytes())
					return
				}
				time.Sleep(others) // a copy may be asked for before the first byte
				const parts = 200
				for part := range slices.Chunk(frame.Bytes(), frame.Len()/parts) {
					if _, err := w.Write(part); err != nil || http.NewResponseController(w).Flush() != nil {
						return
					}
					time.Sleep(2 * DefaultTimeout / parts)
				}
			}
			c := x.client(0, Options{Candidates: stored})
			x.wantTruth(c, 0)
			c.Close()
			time.Sleep(2 * DefaultTimeout)
		})
	}
}

// narrowLink carries all responses through one queue at a rate. As with a record of TLS, a reader sees nothing of one until it is whole.
type narrowLink struct {
	next     http.RoundTripper
	kbit     int
	requests atomic.Int64
	mu       sync.Mutex
	freeAt   time.Time
}

func (l *narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		l.requests.Add(1)
	}
	response, err := l.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	response.Body.Close()
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	select {
	case <-time.After(l.queue(len(body))):
		return response, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

// queue returns how long some bytes take to get through, behind all earlier ones.
func (l *narrowLink) queue(size int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.freeAt = time.Now().Add(max(time.Until(l.freeAt), 0) + time.Duration(size)*8*time.Millisecond/time.Duration(l.kbit))
	return time.Until(l.freeAt)
}

// burst makes twenty lookups at once, and returns how many failed and how long they took.
func burst(c *Client) (failed int, took time.Duration) {
	began, errs := time.Now(), make(chan error)
	for i := range 20 {
		go func() {
			_, err := c.Find(context.Background(), hash(i))
			errs <- err
		}()
	}
	for range 20 {
		if <-errs != nil {
			failed++
		}
	}
	return failed, time.Since(began)
}

func TestABurstOfRelayedLookupsCrossesANarrowLink(t *testing.T) {
	// Each is repeated for every second that it waits, up to four tries. The relay passes on only the first.
	for kbit, most := range map[int]int64{400: 62, 128: 77} {
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			link := &narrowLink{next: g.network.Transport(), kbit: kbit}
			o := Options{Relay: g.relay, Pin: g.pin(3, 8).String(), Transport: link}
			if failed, took := burst(g.client(0, o)); failed > 0 || link.requests.Load() > most || len(g.take()) != 20 {
				t.Errorf("at %d kbit/s, %d failed, after %v and %d requests", kbit, failed, took, link.requests.Load())
			}
			o.Timeout = DefaultTimeout
			if _, took := burst(g.client(0, o)); took != DefaultTimeout {
				t.Errorf("with a timeout of its own, a burst took %v", took)
			}
		})
	}
}

func TestABurstOfDirectLookupsCrossesANarrowLink(t *testing.T) {
	for _, way := range []carrier{posts, streams} {
		synctest.Test(t, func(t *testing.T) {
			x, link := newFakeIndex(t), &narrowLink{kbit: 128}
			x.carrier = way
			x.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
				for _, answer := range honest(queries) {
					time.Sleep(link.queue(8 << 10))
					x.send(w, []lookup.Answer{answer})
					_ = http.NewResponseController(w).Flush() // a stream needs none
				}
			}
			if failed, took := burst(x.client(0, Options{})); failed > 0 {
				t.Errorf("carrier %v: %d failed, after %v", way, failed, took)
			}
			time.Sleep(2 * MaxDefaultTimeout)
		})
	}
}

func TestRelayedFailoverTakesASecondAlsoInABurst(t *testing.T) {
	for name, lost := range map[string]func(n int64) bool{"all": func(n int64) bool { return n <= 20 }, "some": func(n int64) bool { return n <= 20 && n%3 == 0 }} {
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			g.manyServers = true
			var asked atomic.Int64
			g.respond = func(w http.ResponseWriter, r *http.Request, _ int, queries []lookup.Query) {
				if lost(asked.Add(1)) {
					<-r.Context().Done()
				}
				g.send(w, honest(queries))
			}
			if failed, took := burst(g.reader(Options{Pin: g.pin(3, 8).String()})); failed > 0 || took > ohttp.HedgeAfter+2*mixed {
				t.Errorf("with %s of the first tries lost, %d failed, after %v", name, failed, took)
			}
		})
	}
}

func TestABurstOnAStreamIsNotRepeatedOnANarrowLink(t *testing.T) {
	for _, kbit := range []time.Duration{400, 128} {
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			var asked atomic.Int64
			g.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
				asked.Add(1)
				g.send(w, honest(queries))
			}
			link := &middlebox{network: g.network, perKiB: 8192 * time.Millisecond / kbit}
			o := Options{Relay: g.relay, Pin: g.pin(3, 8).String(), Transport: &http.Transport{DialContext: link.dial}}
			if failed, took := burst(g.client(0, o)); failed > 0 || asked.Load() > 21 || took < DefaultTimeout {
				t.Errorf("at %d kbit/s, %d failed, after %v and %d requests", kbit, failed, took, asked.Load())
			}
		})
	}
}
