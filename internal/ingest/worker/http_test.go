package worker

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/web"
)

func TestAnnouncesAreLimitedBySender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // no time passes, so no allowance comes back
		announce := new(Worker).takeAnnounce(newSenders(), nil)
		from := func(addr string) *httptest.ResponseRecorder {
			r, answer := httptest.NewRequest(http.MethodPut, "/announce", nil), httptest.NewRecorder()
			r.RemoteAddr = addr
			announce.ServeHTTP(answer, r)
			return answer
		}
		for range announceBurst {
			if code := from("[2001:db8::1]:1").Code; code != http.StatusBadRequest {
				t.Fatalf("within the burst: %d", code)
			}
		}
		over := from("[2001:db8::2]:2")
		if over.Code != http.StatusTooManyRequests || over.Header().Get("Retry-After") == "" || !strings.Contains(over.Body.String(), "500 announces") {
			t.Fatalf("past the burst: %d %s", over.Code, over.Body)
		}
		// Any one other sender shares the allowance once in 4,096 runs.
		if from("192.0.2.1:1").Code == over.Code && from("192.0.2.2:1").Code == over.Code {
			t.Fatal("other senders are refused too")
		}
	})
}

func TestLargeAnnouncesUseUpMoreOfTheAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		announce, taken := new(Worker).takeAnnounce(newSenders(), nil), 0
		for ; taken < 20; taken++ {
			answer := httptest.NewRecorder()
			announce.ServeHTTP(answer, httptest.NewRequest(http.MethodPut, "/announce", bytes.NewReader(make([]byte, fetch.MaxAnnounceSize))))
			if answer.Code == http.StatusTooManyRequests {
				break
			}
		}
		if taken == 0 || taken > 8 {
			t.Errorf("one address had %d MiB decoded at once", taken)
		}
	})
}

func TestHangingUpFreesNoPlaceWhileTheCatalogIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := gated(web.NewGate(1), func(r *http.Request) (any, error) { <-r.Context().Done(); return nil, nil })
		ctx, hangUp := context.WithCancel(t.Context())
		hangUp()
		gone := httptest.NewRequestWithContext(ctx, http.MethodGet, "/providers", nil)
		go e(gone) //nolint:errcheck // nobody is left to hear it
		synctest.Wait()
		if _, err := e(gone); err == nil {
			t.Error("its place was free at once")
		}
		time.Sleep(2 * afterHangUp)
		if _, err := e(gone); err != nil {
			t.Error(err)
		}
	})
}
