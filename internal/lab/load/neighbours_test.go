package load

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A neighbour whose requests a server cannot parse would make any server look good.
func TestNeighboursReachTheHandler(t *testing.T) {
	for habit, want := range map[string]struct {
		proto, path string
		requests    int64
	}{"flood": {"HTTP/1.1", "/health", 1000}, "zero-window": {"HTTP/2.0", "/health", 250}, "deep": {"HTTP/1.1", lookup.LookupPath, 10}} {
		t.Run(habit, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var got atomic.Int64
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Proto == want.proto && r.URL.Path == want.path && got.Add(1) == want.requests {
					cancel()
				}
				w.Write([]byte("ok"))
			}))
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetHTTP1(true)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()
			n := Neighbours{Habits: []string{habit}, Keys: 1000, Deep: make([]byte, 34)}
			if counts, err := n.Run(ctx, []string{server.URL}); err != nil || got.Load() < want.requests || len(counts) != 1 {
				t.Errorf("the handler got %d requests: %v, %v", got.Load(), counts, err)
			}
		})
	}
}
