package process

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
)

func TestWhoMayReadMetrics(t *testing.T) {
	audience := Audience{
		Allowed: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")},
		Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("10.1.0.9/32")},
	}
	for _, c := range []struct {
		peer, fields string
		want         bool
	}{
		{"127.0.0.1", "", true},
		{"[::1]", "", true},
		{"[::ffff:10.1.2.3]", "", true},
		{"10.2.0.1", "", false},
		{"192.0.2.1", "X-Forwarded-For: 127.0.0.1", false},
		{"192.0.2.1", "X-Forwarded-For: 10.1.2.3", false},
		{"127.0.0.1", "X-Forwarded-For: 10.1.2.3", true},
		{"127.0.0.2", "X-Forwarded-For: 10.1.2.3", false},
		{"127.0.0.1", "X-Forwarded-For: 192.0.2.1", false},
		{"10.1.0.9", "X-Forwarded-For: 192.0.2.1", false},
		{"10.1.0.9", "X-Forwarded-For: 127.0.0.1", false},
		{"127.0.0.1", "X-Forwarded-For: 10.1.2.3, 192.0.2.1", false},
		{"127.0.0.1", "X-Forwarded-For: 10.1.2.3\nX-Forwarded-For: 192.0.2.1", false},
		{"127.0.0.1", "X-Forwarded-For: ", false},
		{"127.0.0.1", "Forwarded: for=192.0.2.1", false},
		{"127.0.0.1", "X-Forwarded-Proto: https", false},
		{"127.0.0.1", "X-Real-IP: 192.0.2.1", false},
		{"127.0.0.1", "Via: 1.1 proxy", false},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/metrics", nil)
		r.RemoteAddr = c.peer + ":1"
		for field := range strings.Lines(c.fields) {
			name, value, _ := strings.Cut(field, ":")
			r.Header.Add(name, strings.TrimSpace(value))
		}
		served := false
		audience.Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true })).ServeHTTP(w, r)
		if served != c.want || !served && w.Code != http.StatusForbidden {
			t.Errorf("from %s with %q: served %t, with status %d", c.peer, c.fields, served, w.Code)
		}
	}
}
