package worker

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/admission"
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

func TestOneAddressCannotFillAGate(t *testing.T) {
	g, flooder, other := newGate(maxLists), new(admission.Reader), new(admission.Reader)
	entered := 0
	for ; g.enter(flooder); entered++ {
	}
	if entered != maxLists/2 || !g.enter(other) {
		t.Errorf("one address got %d of %d places, or another got none", entered, maxLists)
	}
	for range entered {
		g.leave(flooder)
	}
	if g.leave(other); g.total != 0 || len(g.open) != 0 {
		t.Errorf("%d places are still taken, by %d addresses", g.total, len(g.open))
	}
}
