package relay

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// start returns the URL of a relay that knows one dead find URL and one that index serves, and a client that reaches it. It needs testing/synctest.
func start(t *testing.T, index http.HandlerFunc) (url string, reader *http.Client) {
	const cluster, dead = "00000000000000c1", "http://127.0.0.1:1" // nothing in the network has that port
	routes := http.NewServeMux()
	routes.Handle("/", index)
	routes.Handle(lookup.StreamPath, http.NotFoundHandler())
	routes.HandleFunc("GET /ready", func(http.ResponseWriter, *http.Request) {})
	marked := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(lookup.ClusterHeader, cluster)
		routes.ServeHTTP(w, r)
	})
	network, transport := memnet.New(t), NewTransport(nil)
	transport.Proxy, transport.DialContext = nil, network.Dial
	return serve(t, network, must(New([]string{dead, network.Serve(marked)}, cluster, transport, nil))), &http.Client{Transport: network.Transport()}
}

func serve(t *testing.T, network *memnet.Network, r *Relay) (url string) {
	listener, done := network.Listen(), make(chan error)
	go func() { done <- web.Serve(t.Context(), listener, r.Web(), 0) }()
	t.Cleanup(func() {
		defer r.Close()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return "http://" + listener.Addr().String()
}

func TestOnlyEncapsulatedBytesPassEitherWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, reader := start(t, func(w http.ResponseWriter, r *http.Request) {
			seen := fmt.Sprint(r.URL, r.Header, string(must(io.ReadAll(r.Body))))
			if want := ohttp.GatewayPath + " map[Content-Length:[6] Content-Type:[message/ohttp-req]]sealed"; seen != want {
				t.Errorf("the index saw %s", seen)
			}
			w.Header().Set("Content-Type", ohttp.ResponseType+"; tag=secret")
			w.Header().Set("Set-Cookie", "secret")
			w.Header().Set("Alt-Svc", "secret")
			fmt.Fprint(w, "answer")
		})
		for range 10 {
			request := must(http.NewRequest(http.MethodPost, url+"/path?query", strings.NewReader("sealed")))
			request.Header = http.Header{"Content-Type": {ohttp.RequestType + "; a=b"}, "Cookie": {"c"}, "X-Forwarded-For": {"d"}}
			response, err := reader.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			body := must(io.ReadAll(response.Body))
			response.Body.Close()
			if string(body) != "answer" || strings.Contains(fmt.Sprint(response.Header), "secret") {
				t.Fatalf("the reader got %v %q", response.Header, body)
			}
		}
	})
}

func TestAReaderCanTimeItsLinkWithoutTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, reader := start(t, func(http.ResponseWriter, *http.Request) { t.Error("the index was asked") })
		test := must(http.NewRequest(http.MethodOptions, url, nil))
		test.Header.Set(ohttp.LinkTestHeader, "1")
		response, err := reader.Do(test)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if size := len(must(io.ReadAll(response.Body))); size != 16<<10 {
			t.Errorf("a test of the link got %d bytes", size)
		}
	})
}

func TestErrorsOfTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := ohttp.KeyConfig{Public: [32]byte{9}}
		for status, want := range map[int]error{
			200: ohttp.StatusError(502), 307: ohttp.StatusError(502), 404: ohttp.StatusError(502),
			400: ohttp.ErrKey, 429: ohttp.StatusError(429), 503: ohttp.StatusError(503),
		} {
			url, reader := start(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Location", "/elsewhere")
				w.WriteHeader(status)
				if status == http.StatusBadRequest {
					fmt.Fprint(w, ohttp.KeyProblem)
				}
			})
			if _, err := ohttp.RoundTrip(t.Context(), reader.Transport, url, key, ohttp.Request{}); !errors.Is(err, want) {
				t.Errorf("%d from the index gives %v, want %v", status, err, want)
			}
		}
	})
}

func TestBadRequestsStopAtTheRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, reader := start(t, func(http.ResponseWriter, *http.Request) { t.Error("a bad request reached the index") })
		for contentType, want := range map[string]int{"text/plain": 415, ohttp.RequestType: 413} {
			size := ohttp.MaxRequestSize
			if want == http.StatusRequestEntityTooLarge {
				size++
			}
			response, err := reader.Post(url, contentType, bytes.NewReader(make([]byte, size)))
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != want {
				t.Errorf("%s: %s", contentType, response.Status)
			}
		}
	})
}

func TestReadersShareOnePinAndItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		url, reader := start(t, func(w http.ResponseWriter, _ *http.Request) {
			n := asked.Add(1)
			w.Header().Set("Content-Type", ohttp.KeysType)
			w.Header().Set("Cache-Control", "max-age=60000")
			w.Header().Set(ohttp.PrefixBitsHeader, fmt.Sprint(n))
			w.Write(ohttp.KeyConfig{ID: uint8(n)}.Keys())
		})
		expires, pins := time.Now().Add(pinLifetime), map[ohttp.Pin]bool{}
		for range 20 {
			pin, offer, err := ohttp.FetchPin(t.Context(), reader.Transport, url)
			if err != nil || offer.Lifetime > time.Until(expires) {
				t.Fatalf("a pin for %s: %v", offer.Lifetime, err)
			}
			pins[pin] = true
			time.Sleep(pinLifetime / 20)
		}
		if len(pins) != 1 {
			t.Fatalf("readers got %d pins", len(pins))
		}
	})
}

func TestOneReaderCannotTakeTheRelay(t *testing.T) {
	var a gate
	heavy, light := new(admission.Reader), new(admission.Reader)
	admitted := func(r reader) (n int) {
		for a.enter(r) {
			n++
		}
		return n
	}
	if n := admitted(heavy); n != full/2 {
		t.Fatalf("one network got %d", n)
	}
	if n := admitted(light); n < few {
		t.Fatalf("another reader got %d", n)
	}

	a = gate{}
	for range 100 {
		a.enter(heavy)
	}
	a.enter(light)
	a.pushBack()
	if a.enter(heavy) || !a.enter(light) {
		t.Fatal("when the index is overloaded, the heavier reader must be the one refused")
	}
}
