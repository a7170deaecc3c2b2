package publisher

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAFailedRequestDoesNotSkipTheCheckOfInheritedMetadata(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer failing.Close()
	s := settling{chain: p.chain, index: must(NewIndex(failing.URL)), confirmed: true}
	if s.correctInherited(t.Context()) == nil {
		t.Error("the announce would have followed")
	}
}
