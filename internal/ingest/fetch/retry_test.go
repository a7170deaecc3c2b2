package fetch

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/maurl"

	"github.com/hushdex/hushdex/internal/platform/memnet"

	"github.com/hushdex/hushdex/internal/ingest/plainhttp"
)

// provenClient returns a client that has had c's head. Requests for blocks go to blocks.
func provenClient(t *testing.T, c *chain, timeout time.Duration, blocks http.HandlerFunc) *Client {
	n := NewNetwork(Options{AllowPrivate: true, Timeout: timeout})
	client := n.Client(c.id, listen(t, func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "head" {
			c.at(adPath)(w, r)
		} else {
			blocks(w, r)
		}
	}))
	t.Cleanup(n.Close) // before the server closes, which waits for its requests
	for {
		if _, err := client.Head(t.Context(), cid.Undef); err == nil { // a short time-out may be missed
			return client
		}
	}
}

func TestPassingFailuresAreRetried(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	for name, fault := range map[string]http.HandlerFunc{
		"404": status(404), "429": status(429), "500": status(500), "503": status(503), "504": status(504), "silence": hang,
		"reset":       func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"other bytes": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("<html>")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requests atomic.Int32
			client := provenClient(t, c, 0, func(w http.ResponseWriter, r *http.Request) {
				if requests.Add(1)%10 == 0 {
					fault(w, r)
				} else {
					c.at(adPath)(w, r)
				}
			})
			for range 20 {
				if _, err := client.Advertisement(t.Context(), c.head); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestPublisherThatTakesFewRequestsAtOnceGetsThrough(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	var active, refused atomic.Int32
	client := provenClient(t, c, 0, func(w http.ResponseWriter, r *http.Request) {
		if active.Add(1) > 2 {
			active.Add(-1)
			refused.Add(1)
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		time.Sleep(2 * time.Millisecond)
		active.Add(-1)
		c.at(adPath)(w, r)
	})
	const each = 10
	var wg sync.WaitGroup
	for range usualConcurrent {
		wg.Go(func() {
			for range each {
				if _, err := client.Advertisement(t.Context(), c.head); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if refused.Load() > 3*each*usualConcurrent {
		t.Errorf("%d requests were refused for %d blocks", refused.Load(), each*usualConcurrent)
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	var arrivals []time.Time
	pauses := []string{"1", "", time.Now().Add(30 * time.Minute).UTC().Format(http.TimeFormat)}
	client := provenClient(t, c, 0, func(w http.ResponseWriter, r *http.Request) {
		pause := pauses[len(arrivals)]
		arrivals = append(arrivals, time.Now())
		if pause == "" {
			c.at(adPath)(w, r)
			return
		}
		w.Header().Set("Retry-After", pause)
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	must(client.Advertisement(t.Context(), c.head))
	if gap := arrivals[1].Sub(arrivals[0]); gap < time.Second {
		t.Errorf("asked again after %v", gap)
	}
	for _, want := range []string{"asks for a pause", "no request before"} {
		_, err := client.Advertisement(t.Context(), c.head)
		wantKind(t, err, ErrUnreachable)
		if !strings.Contains(err.Error(), want) || len(arrivals) != 3 {
			t.Errorf("after %d requests: %v", len(arrivals), err)
		}
	}
}

func TestSlowBlockIsWaitedForAcrossCalls(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	var requests atomic.Int32
	built := make(chan struct{})
	client := provenClient(t, c, 300*time.Millisecond, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		select {
		case <-built:
			c.at(adPath)(w, r)
		case <-r.Context().Done():
		}
	})
	for range 3 {
		_, err := client.Advertisement(t.Context(), c.head)
		wantKind(t, err, ErrUnreachable)
	}
	close(built)
	must(client.Advertisement(t.Context(), c.head))
	if requests.Load() > 2 {
		t.Errorf("the block was asked for %d times", requests.Load())
	}
}

func TestPacerFindsARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, each = 20 * time.Millisecond, 30
		var p pacer
		var mu sync.Mutex
		var next time.Time
		var wg sync.WaitGroup
		began, refused := time.Now(), 0
		served := func() bool {
			time.Sleep(time.Millisecond)
			mu.Lock()
			defer mu.Unlock()
			if time.Now().Before(next) {
				refused++
				return false
			}
			next = time.Now().Add(interval)
			return true
		}
		for range usualConcurrent {
			wg.Go(func() {
				for range each {
					place := p.ticket()
					for given := must(p.acquire(t.Context(), place, time.Minute)); !served(); given = must(p.acquire(t.Context(), place, time.Minute)) {
						p.backOff(given, 0)
					}
					p.release()
				}
			})
		}
		wg.Wait()
		const blocks = each * usualConcurrent
		t.Logf("%v and %.1f refusals for each block", time.Since(began)/blocks, float64(refused)/blocks)
		if took := time.Since(began); took > 2*blocks*interval || refused > 4*blocks {
			t.Fatalf("%d blocks took %v and %d refusals", blocks, took, refused)
		}
	})
}

func TestAnswerThatHangsIsAnErrorWithinAMinute(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	dribble := func(code, size int, gap time.Duration) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			for w.WriteHeader(code); r.Context().Err() == nil; {
				_, _ = w.Write(make([]byte, size))
				_ = http.NewResponseController(w).Flush()
				select {
				case <-r.Context().Done():
				case <-time.After(gap):
				}
			}
		}
	}
	for name, answer := range map[string]http.HandlerFunc{
		"headers alone": dribble(200, 0, time.Hour), "half a body": dribble(200, 40<<10, time.Hour), "a trickle": dribble(200, 1, time.Second),
		"just enough to go on": dribble(200, progressBytes, 9*time.Second), "an error's body": dribble(503, 1, time.Hour),
	} {
		for _, what := range []string{"head", "block"} {
			t.Run(name+"/"+what, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var hangs atomic.Bool
					client := bubbledClient(t, c, func(w http.ResponseWriter, r *http.Request) {
						if hangs.Load() {
							answer(w, r)
						} else {
							c.at(adPath)(w, r)
						}
					})
					hangs.Store(true)
					began := time.Now()
					var err error
					if what == "head" {
						_, err = client.Head(t.Context(), cid.Undef)
					} else {
						_, err = client.Advertisement(t.Context(), c.head)
					}
					if took := time.Since(began); err == nil || took >= time.Minute {
						t.Fatalf("after %v: %v", took, err)
					}
				})
			})
		}
	}
}

func TestBodyThatStartsLateIsWaitedForAcrossCalls(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	synctest.Test(t, func(t *testing.T) {
		client := bubbledClient(t, c, func(w http.ResponseWriter, r *http.Request) {
			if path.Base(r.URL.Path) != "head" {
				_ = http.NewResponseController(w).Flush()
				select {
				case <-r.Context().Done():
				case <-time.After(40 * time.Second):
				}
			}
			c.at(adPath)(w, r)
		})
		for tries := 0; ; tries++ {
			if _, err := client.Advertisement(t.Context(), c.head); err == nil {
				return
			} else if tries == 5 || !MayCome(err) {
				t.Fatal(err)
			}
		}
	})
}

// bubbledClient is provenClient for a synctest bubble, with the default time-out. All requests go to handler.
func bubbledClient(t *testing.T, c *chain, handler http.HandlerFunc) *Client {
	wires, n := memnet.New(t), NewNetwork(Options{})
	n.web = n.httpClient(wires.Dial)
	client := n.Client(c.id, must(maurl.FromURL(must(url.Parse(wires.Serve(handler))))))
	t.Cleanup(n.Close)
	must(client.Head(t.Context(), cid.Undef))
	return client
}

func TestARetryAfterSilenceUsesANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 1)
		transport, cut := s.network.web.Transport.(*plainhttp.Transport), new(atomic.Bool)
		dial := transport.Usual.DialContext
		transport.CloseIdleConnections()
		transport.Usual.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if !cut.Load() {
				conn = cutConn{conn, cut}
			}
			return conn, err
		}
		s.set(0, after(time.Millisecond, c.at(adPath)))
		var opening sync.WaitGroup
		for range 3 {
			opening.Go(func() { must(s.Advertisement(t.Context(), c.head)) })
		}
		opening.Wait()
		cut.Store(true)
		if _, err := s.Advertisement(t.Context(), c.head); err != nil {
			t.Fatal(err)
		}
	})
}

// A cutConn loses all that is written once it is cut, as behind a firewall that has forgotten it.
type cutConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cutConn) Write(data []byte) (int, error) {
	if c.cut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
