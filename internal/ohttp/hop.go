package ohttp

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
)

// ErrPlainHTTP reports a hop without TLS that leaves the machine. A relay passes
// encapsulated bytes on unchanged, so whoever sees them on both hops knows who asked.
var ErrPlainHTTP = errors.New("plain HTTP would let an observer match sealed requests across the relay")

// CheckHop returns ErrPlainHTTP for a URL of plain HTTP, unless its host is loopback. Malformed URLs are for the caller to refuse.
func CheckHop(raw string) error {
	if u, _ := url.Parse(raw); u != nil && u.Scheme == "http" && !IsLoopback(raw) {
		return fmt.Errorf("%s: %w", u.Redacted(), ErrPlainHTTP)
	}
	return nil
}

// IsLoopback reports whether a URL's host is this machine. It looks up no name, since one could lead elsewhere later.
func IsLoopback(raw string) bool {
	u, err := url.Parse(raw)
	if err != nil {
		return false
	}
	address, _ := netip.ParseAddr(u.Hostname())
	return u.Hostname() == "localhost" || address.IsLoopback()
}
