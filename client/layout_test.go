package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestAFailedLookupBringsTheLayoutFromTheGivenURLs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		c := x.client(0, Options{})
		x.wantTruth(c, 0)
		x.mu.Lock()
		x.layout.Groups = [][]string{{x.urls[3]}}
		x.respond = func(w http.ResponseWriter, _ *http.Request, node int, queries []lookup.Query) {
			if node == 3 {
				x.send(w, honest(queries))
			} else {
				w.Header().Set("Content-Type", "text/plain")
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}
		x.mu.Unlock()
		time.Sleep(2 * refreshEvery)
		if _, err := c.Find(t.Context(), hash(1)); err == nil {
			t.Fatal("it knew of the new server")
		}
		time.Sleep(refreshEvery)
		x.wantTruth(c, 1)
	})
}

func TestFrontsThatShareABalancersURLLeaveSomewhereToTryAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		x.layout.Groups = [][]string{{x.urls[0], x.urls[0], x.urls[0]}}
		var tries atomic.Int64
		x.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
			if tries.Add(1) == 1 {
				x.send(w, refused(queries, lookup.Unavailable))
			} else {
				x.send(w, honest(queries))
			}
		}
		x.wantTruth(x.client(0, Options{}), 0)
	})
}

func TestAReaderThatWasGivenOnlyASpareOutlivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		x.layout.Groups, x.layout.Away = [][]string{x.urls[1:4]}, []string{lookup.URLDigest(x.urls[0])}
		x.respond = func(w http.ResponseWriter, _ *http.Request, node int, queries []lookup.Query) {
			if node == 0 {
				x.send(w, refused(queries, lookup.Unavailable))
			} else {
				x.send(w, honest(queries))
			}
		}
		x.wantTruth(x.client(0, Options{}), 0)
	})
}
