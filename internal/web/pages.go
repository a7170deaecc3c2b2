package web

import (
	"cmp"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

var (
	// privateDomains are outside the public DNS, so no site has a name in them.
	privateDomains = []string{".internal", ".local", ".localhost", ".localdomain", ".lan", ".home.arpa", ".svc"}
	// extensionSchemes are the origins of a browser's extensions, which its user has chosen.
	extensionSchemes = []string{"chrome-extension", "moz-extension", "safari-web-extension"}
)

// FromElsewhere reports whether a request may come from a web page that is not on its browser's own machine. A server
// that lends a key to whoever reaches it must refuse those. ownHosts are its names in the public DNS.
//
// A page names its origin, unless it cannot read the response or has made its own name lead to this server.
func (r *Request) FromElsewhere(ownHosts ...string) bool {
	host := hostIn(&url.URL{Host: cmp.Or(r.Header(":authority"), r.Header("host"))})
	if mayBeASites(host) && !slices.Contains(ownHosts, host) {
		return true
	}
	if origin := r.Header("origin"); origin != "" {
		scheme, _, _ := strings.Cut(origin, "://")
		return !isLocal(HostOf(origin)) && !slices.Contains(extensionSchemes, scheme)
	}
	return r.Header("sec-fetch-site") == "cross-site"
}

// mayBeASites reports whether a stranger could have a name, and make it lead anywhere.
func mayBeASites(host string) bool {
	if !strings.Contains(host, ".") || slices.ContainsFunc(privateDomains, func(domain string) bool { return strings.HasSuffix(host, domain) }) {
		return false
	}
	_, err := netip.ParseAddr(host)
	return err != nil
}

func hostIn(u *url.URL) string { return strings.ToLower(strings.TrimSuffix(u.Hostname(), ".")) }

// HostOf returns a URL's host in lower case, or "".
func HostOf(raw string) string {
	u, err := url.Parse(raw)
	if err != nil {
		return ""
	}
	return hostIn(u)
}

// isLocal does not take the names under localhost, where Kubo serves anyone's pages.
func isLocal(host string) bool {
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback()
}
