package relay

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
)

// twoFronts is an index whose front "bad" has a fault while that is set.
type twoFronts struct {
	fault   atomic.Pointer[http.HandlerFunc]
	answers atomic.Int64 // of "bad"
}

func (f *twoFronts) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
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
	return must(New([]string{"http://bad", "http://good"}, index, nil)), index
}

// answeredAtOnce sends a sealed request, which may stay under way.
func answeredAtOnce(r *Relay) bool {
	var answered atomic.Bool
	go func() {
		w, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader("sealed"))
		request.Header.Set("Content-Type", ohttp.RequestType)
		r.ServeHTTP(w, request)
		answered.Store(w.Body.String() == "answer")
	}()
	synctest.Wait()
	return answered.Load()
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
				answeredAtOnce(r)
				time.Sleep(time.Second) // when a client tries again
				for i := range 300 {
					if !answeredAtOnce(r) {
						t.Fatalf("request %d went to the lost front", i)
					}
					time.Sleep(50 * time.Millisecond)
				}
				index.fault.Store(nil)
				for range 300 {
					answeredAtOnce(r)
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
