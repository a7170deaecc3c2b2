package publisher

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"

	"github.com/ipfs/go-cid"
)

func TestARequestAfterAnOutageTakesANewConnection(t *testing.T) {
	var first sync.Once
	var cutOff string
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first.Do(func() { cutOff = r.RemoteAddr }); r.RemoteAddr == cutOff {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer balancer.Close()
	index := Index{must(url.Parse(balancer.URL))}
	for i := range 2 {
		if _, err := index.status(t.Context(), cid.Undef); (err == nil) != (i == 1) {
			t.Errorf("request %d gave %v", i, err)
		}
	}
}
