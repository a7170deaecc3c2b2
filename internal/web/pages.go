package web

import (
	"cmp"
	"net/netip"
	"net/url"
	"strings"
)

// FromElsewhere reports whether a request may come from a web page that is not on its browser's own machine. A server
// that lends its key to whoever reaches it must refuse those. ownHost is the one name that it has besides localhost.
//
// A page names its origin, unless it cannot read the response or has made its own name lead to this server.
func (r *Request) FromElsewhere(ownHost string) bool {
	host := HostOf("//" + cmp.Or(r.Header(":authority"), r.Header("host")))
	if _, err := netip.ParseAddr(host); err != nil && host != ownHost && !isLocal(host) {
		return true
	}
	if origin := r.Header("origin"); origin != "" {
		return !isLocal(HostOf(origin))
	}
	return r.Header("sec-fetch-site") == "cross-site"
}

// HostOf returns a URL's host in lower case, or "".
func HostOf(raw string) string {
	u, err := url.Parse(raw)
	if err != nil {
		return ""
	}
	return strings.ToLower(u.Hostname())
}

// isLocal does not take the names under localhost, where Kubo serves anyone's pages.
func isLocal(host string) bool {
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback()
}
