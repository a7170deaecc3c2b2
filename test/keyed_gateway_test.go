package test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestAGatewayLendsItsKeyToNoOtherSitesPage(t *testing.T) {
	t.Parallel()
	for _, token := range []string{"", access.NewToken()} {
		gateway := startDaemon(t, "env", "HUSHDEX_TOKEN="+token, localtest.Binary(t), "gateway", "--listen", "127.0.0.1:0", "--index", "http://127.0.0.1:1")
		url := strings.TrimSpace(gateway.await(`http://\S+\n`)) + "/cid/nonsense"
		for origin, refused := range map[string]bool{"https://site.example": token != "", "http://localhost:5173": false} {
			if r, err := get(url, "Origin", origin); err != nil || (r.StatusCode == http.StatusForbidden) != refused {
				t.Errorf("with a key %t, a page of %s gets %s, %v", token != "", origin, r.body, err)
			}
		}
	}
}

// The page's request is the gateway's first, so only its own lookup shows what the URL leads to.
func TestAGatewayLendsItsCopysKeyToNoOtherSitesPage(t *testing.T) {
	t.Parallel()
	for _, keyed := range []bool{false, true} {
		localCopy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set(lookup.CopyHeader, "1"); keyed {
				w.Header().Set(lookup.KeyedHeader, "1")
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		defer localCopy.Close()
		gateway := startDaemon(t, localtest.Binary(t), "gateway", "--listen", "127.0.0.1:0", "--index", localCopy.URL)
		url := strings.TrimSpace(gateway.await(`http://\S+\n`)) + "/cid/QmX4zTUJa1vDXjw3mTxwXBdCd9gThbggaHFGhA1QpnKdK6"
		for _, origin := range []string{"https://site.example", "https://site.example", "http://localhost:5173"} {
			if r, err := get(url, "Origin", origin); err != nil || (r.StatusCode == http.StatusForbidden) != (keyed && origin == "https://site.example") {
				t.Errorf("with a keyed copy %t, a page of %s gets %s, %v", keyed, origin, r.body, err)
			}
		}
	}
}
