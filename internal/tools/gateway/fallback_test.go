package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	routing "github.com/ipfs/boxo/routing/http/client"
	ipni "github.com/ipni/go-libipni/find/client"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
)

// otherRouter returns a fallback, and a function that takes the requests it has had.
func otherRouter(t *testing.T, answer http.HandlerFunc) (_ *Fallback, take func() []string) {
	var mu sync.Mutex
	var seen []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Header.Del("Accept-Encoding")
		mu.Lock()
		seen = append(seen, fmt.Sprintf("%s %s %v %s", r.Method, r.URL, r.Header, body))
		mu.Unlock()
		answer(w, r)
	}))
	t.Cleanup(server.Close)
	return must(NewFallback(server.URL + "/routing/v1/")), func() (requests []string) {
		mu.Lock()
		defer mu.Unlock()
		requests, seen = seen, nil
		return requests
	}
}

func knowsBob(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", jsonType)
	w.Header().Set("Set-Cookie", "reader=1")
	if strings.HasPrefix(r.URL.Path, "/multihash/") {
		fmt.Fprintf(w, `{"MultihashResults":[{"ProviderResults":[{"Provider":{"ID":"%s"}}]}]}`, bob)
	} else {
		fmt.Fprintf(w, `{"Providers":[{"Schema":"peer","ID":"%s"}]}`, bob)
	}
}

func TestTheFallbackIsAskedOnlyForWhatNobodyHas(t *testing.T) {
	fallback, take := otherRouter(t, knowsBob)
	for _, cause := range []error{client.ErrDenied, client.ErrUnavailable, client.ErrOverloaded, client.ErrTooLarge, client.ErrBadAnswer, client.ErrMixedIndexes, errors.New("other")} {
		failing := func(_ multihash.Multihash, done func([]client.Record, error)) { done(nil, cause) }
		url := start(t, Gateway{Providers: failing, Contexts: failing, Fallback: fallback})
		for _, path := range []string{providersDir, "/cid/"} {
			if r := send(t, "GET", url+path+absent.String(), ""); r.status < 410 {
				t.Errorf("%v at %s: %v", cause, path, r)
			}
		}
	}
	url := start(t, Gateway{Providers: holding, Contexts: holding, Fallback: fallback})
	for _, path := range []string{
		providersDir + content.String(), providersDir + content.String() + "?filter-protocols=other", "/cid/" + content.String(), providersDir + "nonsense",
		peersDir + absent.String(), ipnsDir + absent.String(), closestDir + absent.String(), "/elsewhere/" + absent.String(),
	} {
		send(t, "GET", url+path, "")
	}
	if seen := take(); len(seen) > 0 {
		t.Fatalf("the fallback got %q", seen)
	}

	if got := describePeers(must(must(routing.New(url, routing.WithAddrFilter([]string{"unknown"}))).FindProviders(t.Context(), absent))); len(got) != 1 || !strings.Contains(got[0], bob.String()) {
		t.Errorf("boxo got %q", got)
	}
	if got := must(must(ipni.New(url)).Find(t.Context(), absent.Hash())); got.MultihashResults[0].ProviderResults[0].Provider.ID != bob {
		t.Errorf("go-libipni got %v", got)
	}
	want := []string{
		"GET " + providersDir + absent.String() + "?filter-addrs=unknown&filter-protocols=unknown%2Ctransport-bitswap map[Accept:[" + ndjsonType + "]] ",
		"GET /multihash/" + absent.Hash().B58String() + " map[Accept:[" + jsonType + "]] ",
	}
	if seen := take(); !slices.Equal(seen, want) {
		t.Errorf("the fallback got\n%q, want\n%q", seen, want)
	}
	if r := send(t, "GET", url+providersDir+absent.String(), ""); r.header.Get("Set-Cookie") != "" {
		t.Error("a cookie was passed on")
	}
}

func TestAFailureOfTheFallbackIsNoEmptyAnswer(t *testing.T) {
	with := func(status int, name, value, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", ndjsonType)
			w.Header().Set(name, value)
			w.WriteHeader(status)
			fmt.Fprint(w, body)
		}
	}
	const cut = 0
	for name, test := range map[string]struct {
		answer http.HandlerFunc
		status int
	}{
		"nobody":     {http.NotFound, 200},
		"an error":   {with(500, "A", "b", ""), 502},
		"overloaded": {with(429, "A", "b", ""), 429},
		"a page":     {with(200, "Content-Type", "text/html", "<script>"), 502},
		"a redirect": {with(307, "Location", "/elsewhere", ""), 502},
		"a hang-up":  {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, 502},
		"no body":    {with(200, "Content-Length", "9", ""), 502},
		"cut short":  {with(200, "Content-Length", "9", "{}\n"), cut},
		"endless":    {with(200, "A", "b", strings.Repeat("{}\n", maxFallbackAnswer/2)), cut},
	} {
		fallback, take := otherRouter(t, test.answer)
		status := cut
		if response, err := http.Get(start(t, Gateway{Providers: holding, Fallback: fallback}) + providersDir + absent.String()); err == nil {
			if _, err := io.ReadAll(response.Body); err == nil {
				status = response.StatusCode
			}
			response.Body.Close()
		}
		if seen := take(); status != test.status || len(seen) != 1 {
			t.Errorf("%s: got %d after %q, want %d", name, status, seen, test.status)
		}
	}
}

func TestPeersAndIPNSGoToTheFallback(t *testing.T) {
	fallback, take := otherRouter(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Accept"))
		fmt.Fprint(w, "answer")
	})
	url := start(t, Gateway{Fallback: fallback})
	for dir, contentType := range map[string]string{peersDir: jsonType, ipnsDir: ipnsType} {
		if r := send(t, "GET", url+dir+alice.String(), contentType); r.body != "answer" || r.header.Get("Content-Type") != contentType || len(take()) != 1 {
			t.Errorf("%s: %v", dir, r)
		}
	}
	for record, want := range map[string]int{"record": 200, strings.Repeat("a", maxIPNSRecord+1): 413} {
		response, err := http.DefaultClient.Do(must(http.NewRequest(http.MethodPut, url+ipnsDir+alice.String(), strings.NewReader(record))))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("a record of %d bytes got %d", len(record), response.StatusCode)
		}
	}
	if seen := take(); len(seen) != 1 || !strings.HasPrefix(seen[0], "PUT "+ipnsDir) || !strings.HasSuffix(seen[0], "Content-Type:["+ipnsType+"]] record") {
		t.Errorf("the fallback got %q", seen)
	}
	if r := send(t, "OPTIONS", url+ipnsDir+alice.String(), ""); !slices.Contains(r.header.Values("Access-Control-Allow-Methods"), "PUT") {
		t.Errorf("a page may not publish: %v", r)
	}
}

func TestAReaderThatHangsUpFreesItsPlaceAtASilentFallback(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	freed := make(chan bool)
	fallback, _ := otherRouter(t, func(_ http.ResponseWriter, r *http.Request) {
		hangUp()
		select {
		case <-r.Context().Done():
			freed <- true
		case <-time.After(fallbackTimeout / 6):
			freed <- false
		}
	})
	url := start(t, Gateway{Providers: holding, Fallback: fallback}) + providersDir + absent.String()
	if response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))); err == nil {
		response.Body.Close()
	}
	if !<-freed {
		t.Error("the request to the fallback went on without its reader")
	}
}

func TestAReaderThatHangsUpEndsItsRequestToTheFallback(t *testing.T) {
	ended := make(chan struct{})
	fallback, _ := otherRouter(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", ndjsonType)
		for r.Context().Err() == nil {
			fmt.Fprintln(w, "{}")
			_ = http.NewResponseController(w).Flush() // until the gateway has gone
			time.Sleep(time.Millisecond)
		}
		close(ended)
	})
	response, err := http.Get(start(t, Gateway{Providers: holding, Fallback: fallback}) + providersDir + absent.String())
	if err != nil {
		t.Fatal(err)
	}
	must(io.ReadFull(response.Body, make([]byte, 3))) // before the fallback is done
	response.Body.Close()
	<-ended
}

func TestAFallbackMayConfirmARecordWithAnySuccess(t *testing.T) {
	for _, status := range []int{http.StatusCreated, http.StatusNoContent} {
		fallback, _ := otherRouter(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		if r := send(t, http.MethodPut, start(t, Gateway{Fallback: fallback})+ipnsDir+alice.String(), ""); r.status != http.StatusOK {
			t.Errorf("%d became %v", status, r)
		}
	}
}
