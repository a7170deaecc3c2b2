package relay

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// twoFronts is an index whose front "bad" has a fault while that is set.
type twoFronts struct {
	fault   atomic.Pointer[http.HandlerFunc]
	answers atomic.Int64 // of "bad"
}

func (f *twoFronts) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set(lookup.ClusterHeader, nameA)
	switch fault := f.fault.Load(); {
	case fault != nil && r.URL.Host == "bad":
		(*fault)(w, r)
	case r.Method == http.MethodPost:
		if r.URL.Host == "bad" {
			f.answers.Add(1)
		}
		w.Header().Set("Content-Type", ohttp.ResponseType)
		fmt.Fprint(w, "answer")
	default:
		w.Header().Set("Content-Type", ohttp.KeysType)
		w.Header().Set(ohttp.PrefixBitsHeader, "9")
		w.Body.Write(ohttp.KeyConfig{}.Keys())
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

func frozen(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func relayTo(fault http.HandlerFunc) (*Relay, *twoFronts) {
	index := new(twoFronts)
	index.fault.Store(&fault)
	return must(New([]string{"http://bad", "http://good"}, nameA, index, nil)), index
}

// asker returns a function that sends an encapsulated request, which may stay under way.
func asker(t *testing.T, r *Relay) (answeredAtOnce func() bool) {
	network := memnet.New(t)
	url, transport := serve(t, network, r), network.Transport()
	return func() bool {
		var answered atomic.Bool
		go func() {
			if response, err := ohttp.Post(t.Context(), transport, url, []byte("sealed")); err == nil {
				body, _ := io.ReadAll(response.Body)
				response.Body.Close()
				answered.Store(string(body) == "answer")
			}
		}()
		time.Sleep(mixEvery)
		synctest.Wait()
		return answered.Load()
	}
}

func TestALostFrontIsPassedOverUntilItReturns(t *testing.T) {
	for name, fault := range map[string]http.HandlerFunc{
		"frozen": frozen,
		"empty":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"cut off from the nodes": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/ready" {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			w.Header().Set("Content-Type", ohttp.ResponseType)
			fmt.Fprint(w, "a sealed refusal")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(requestTimeout)
				r, index := relayTo(fault)
				answeredAtOnce := asker(t, r)
				answeredAtOnce()
				time.Sleep(time.Second) // when a client tries again
				for i := range 300 {
					if !answeredAtOnce() {
						t.Fatalf("request %d went to the lost front", i)
					}
					time.Sleep(50 * time.Millisecond)
				}
				index.fault.Store(nil)
				for range 300 {
					answeredAtOnce()
					time.Sleep(50 * time.Millisecond)
				}
				if n := index.answers.Load(); n < 60 {
					t.Errorf("the front has returned, and got %d of 300 requests", n)
				}
			})
		})
	}
}

func TestAFrozenFrontDoesNotHoldUpThePin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(requestTimeout)
		for range 30 {
			r, _ := relayTo(frozen)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			err := r.Ready(ctx)
			cancel()
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}
