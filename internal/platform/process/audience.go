package process

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/web"
)

// An Audience is who may read metrics that show single lookups to anyone who reads them often enough.
// The zero value admits only programs that connect over loopback themselves.
type Audience struct {
	// Allowed may read too.
	Allowed []netip.Prefix
	// Proxies are believed about whose request they pass on.
	Proxies []netip.Prefix
	// Anyone, unless it is nil, reports whether the metrics are no secret now.
	Anyone func() bool
}

// Guard refuses everyone else.
func (a Audience) Guard(metrics http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !a.admits(r) && (a.Anyone == nil || !a.Anyone()) {
			http.Error(w, "Metrics are only for loopback and for --metrics-allow. A proxy's own address does not count.", http.StatusForbidden)
			return
		}
		metrics.ServeHTTP(w, r)
	})
}

func (a Audience) admits(r *http.Request) bool {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // no network holds the zero address
	peer := remote.Addr()
	if !isProxied(r) {
		return peer.IsLoopback() || contains(a.Allowed, peer)
	}
	// A reader can put what it likes before its own address, so every one must be allowed.
	for hop := range strings.SplitSeq(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",") {
		if !contains(a.Allowed, web.ParseHop(hop)) {
			return false
		}
	}
	return contains(a.Proxies, peer)
}

// isProxied looks for a proxy's traces: one on this machine brings the whole world's requests over loopback.
func isProxied(r *http.Request) bool {
	for name := range r.Header {
		if strings.Contains(name, "Forwarded") || strings.HasSuffix(name, "-Ip") || name == "Via" {
			return true
		}
	}
	return r.Proto == "HTTP/1.0" // which is the only trace of an nginx with nothing but proxy_pass
}

func contains(networks []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Contains(address.Unmap().WithZone("")) })
}
