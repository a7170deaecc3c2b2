package relay

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver/streamtest"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/stream"
	"github.com/hushdex/hushdex/internal/web"
)

// A streaming is a relay before some fronts that take streams.
type streaming struct {
	*testing.T
	network *memnet.Network
	url     string
}

// startStreaming has a front for each cluster. Their streams are of those, and all else says that it is of the first.
func startStreaming(t *testing.T, answer func(front int, encapsulated string, r *http.Request) (status int, body string), clusters ...string) streaming {
	network := memnet.New(t)
	var urls []string
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for front, cluster := range clusters {
		listener, config := network.Listen(), streamtest.Web(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(lookup.ClusterHeader, clusters[0])
			if w.Header().Set("Content-Type", ohttp.ResponseType); r.Method == http.MethodPost {
				status, body := answer(front, string(must(io.ReadAll(r.Body))), r)
				w.WriteHeader(status)
				fmt.Fprint(w, body)
			}
		}), http.Header{lookup.ClusterHeader: {cluster}})
		serving.Go(func() { _ = web.Serve(t.Context(), listener, config, 0) }) // requests fail if it does
		urls = append(urls, "http://"+listener.Addr().String())
	}
	return streaming{t, network, serve(t, network, must(New(urls, "", network.Transport(), nil)))}
}

type textSink chan string

func (s textSink) Take(r ohttp.StreamResponse, body io.Reader) stream.Flusher {
	s <- fmt.Sprintf("%d %s", r.Status, must(io.ReadAll(body)))
	return nil
}
func (s textSink) Silent() { s <- "silent" }
func (s textSink) Ended()  { s <- "ended" }

// reader returns a function that sends a request on a stream of its own.
func (s streaming) reader() func(encapsulated string) <-chan string {
	pool := stream.NewEncapsulatedPool(stream.EncapsulatedConfig{Dialer: stream.Dialer{Dial: s.network.Dial}, URL: s.url, Streams: 1, Admit: (*stream.Encapsulated).Bound})
	s.Cleanup(pool.Close)
	_, _, opened := pool.Get()
	<-opened
	own, _, _ := pool.Get()
	return func(encapsulated string) <-chan string {
		sink := make(textSink, 2)
		if !own.Add([]byte(encapsulated), sink) {
			sink.Ended()
		}
		own.Flush()
		return sink
	}
}

func TestAllReadersRequestsAreGatheredAndShuffled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var order []string
		times := map[time.Time]bool{}
		s := startStreaming(t, func(_ int, encapsulated string, r *http.Request) (int, string) {
			mu.Lock()
			defer mu.Unlock()
			if order, times[time.Now().Round(time.Microsecond)] = append(order, encapsulated[:1]), true; !streamtest.Streamed(r) {
				t.Error("a request came as a POST")
			}
			return http.StatusOK, "to " + encapsulated[:1]
		}, "a")
		first, second, places := s.reader(), s.reader(), map[string]int{}
		const rounds = 600
		for round := range rounds {
			time.Sleep(time.Until(time.Now().Add(2 * mixEvery).Truncate(mixEvery)))
			a := first(fmt.Sprint("a", round))
			time.Sleep(time.Millisecond)
			b := second(fmt.Sprint("b", round))
			time.Sleep(time.Millisecond)
			if got := fmt.Sprint(post(t, s.network.Transport(), s.url, fmt.Sprint("c", round)), <-a, <-b); got != "200200 to a200 to b" {
				t.Fatal(got)
			}
			places[strings.Join(order, "")]++
			order = nil
		}
		if len(times) != rounds || len(places) != 6 {
			t.Errorf("%d rounds came at %d times, in the orders %v", rounds, len(times), places)
		}
	})
}

func TestTheRelayRepeatsAStreamsRequestsButNoPlainPOST(t *testing.T) {
	for name, fault := range map[string]func(context.Context) (int, string){
		"held":           func(ctx context.Context) (int, string) { <-ctx.Done(); return http.StatusOK, "" },
		"dropped":        func(context.Context) (int, string) { return streamtest.Drop, "" },
		"not ready":      func(context.Context) (int, string) { return http.StatusServiceUnavailable, "" },
		"sealed refusal": func(context.Context) (int, string) { return http.StatusServiceUnavailable, "refusal" },
	} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			fronts := map[string][]int{}
			s := startStreaming(t, func(front int, encapsulated string, r *http.Request) (int, string) {
				mu.Lock()
				fronts[encapsulated] = append(fronts[encapsulated], front)
				again := len(fronts[encapsulated]) > 1
				mu.Unlock()
				if again && encapsulated != "hopeless" {
					return http.StatusOK, "answer"
				}
				return fault(r.Context())
			}, "a", "a")
			ask := s.reader()
			if got := <-ask("streamed"); got != "200 answer" {
				t.Errorf("%s: %s", name, got)
			}
			time.Sleep(time.Second)
			post(t, s.network.Transport(), s.url, "posted")
			time.Sleep(time.Second)
			if got := <-ask("hopeless"); got != "502 " && got != "200 refusal" { // either of which is final
				t.Errorf("%s: %s", name, got)
			}
			mu.Lock()
			defer mu.Unlock()
			if len(slices.Compact(fronts["streamed"])) != 2 || len(fronts["posted"]) != 1 || len(fronts["hopeless"]) != maxTries {
				t.Errorf("%s: the requests went to the fronts %v", name, fronts)
			}
		})
	}
}

func TestNoAnswerIsTakenFromAnotherIndexsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var foreign atomic.Int32
		ask := startStreaming(t, func(front int, _ string, r *http.Request) (int, string) {
			if front == 1 && streamtest.Streamed(r) {
				foreign.Add(1)
				return http.StatusOK, "foreign"
			}
			return http.StatusOK, "answer"
		}, "a", "b").reader()
		for i := range 100 {
			if time.Sleep(time.Second); <-ask(fmt.Sprint(i)) == "200 foreign" {
				t.Fatal("the reader got another index's answer")
			}
		}
		if foreign.Load() == 0 {
			t.Error("the other index was never asked")
		}
	})
}

func TestAFloodOnAStreamIsBoundedAndFailsNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held atomic.Int32
		s := startStreaming(t, func(_ int, encapsulated string, _ *http.Request) (int, string) {
			if strings.HasPrefix(encapsulated, "held") {
				held.Add(1)
				time.Sleep(time.Second / 2)
			}
			return http.StatusOK, "answer"
		}, "a")
		flood, got := s.reader(), map[string]int{}
		var responses []<-chan string
		for i := range full {
			responses = append(responses, flood(fmt.Sprint("held", i)))
		}
		for _, response := range responses {
			got[<-response]++
		}
		if held.Load() != full/2 || got["429 "] != full/2 {
			t.Errorf("%d reached the index, and the reader got %v", held.Load(), got)
		}

		// What a front would close its stream for must stop at the relay, since that stream is everybody's.
		beside := flood("held")
		for name, message := range map[string][]byte{
			"too long":  ohttp.StreamRequest{Encapsulated: make([]byte, ohttp.MaxRequestSize+1)}.Append(nil),
			"too many":  make([]byte, 2*ohttp.MaxStreamRequests+2),
			"cut short": {1, 9, 0},
		} {
			ws, response, err := (&websocket.Dialer{NetDialContext: s.network.Dial, Subprotocols: []string{ohttp.StreamProtocol}}).Dial("ws"+s.url[len("http"):], nil)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			_ = ws.WriteMessage(websocket.BinaryMessage, message) // the read shows
			if _, _, err := ws.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseProtocolError) {
				t.Errorf("%s: %v", name, err)
			}
			ws.Close()
		}
		responses = []<-chan string{beside, flood("")}
		for i := range 2 * partWeight {
			responses = append(responses, flood(fmt.Sprintf("%*d", ohttp.MaxRequestSize, i)), flood(fmt.Sprint(i)))
		}
		for _, response := range responses {
			if got := <-response; got != "200 answer" || held.Load() != full/2+1 {
				t.Fatal(got, held.Load())
			}
		}
	})
}
