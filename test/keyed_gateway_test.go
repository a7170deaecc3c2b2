package test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/access"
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
