// Package address judges the multiaddrs that providers advertise.
// The catalog's outcomes depend on it, so changing it changes the ledger's rules.
package address

import (
	"net/netip"
	"slices"

	"github.com/multiformats/go-multiaddr"
)

// IP returns the IP address in c, if it holds one.
func IP(c multiaddr.Component) (netip.Addr, bool) {
	if c.Code() != multiaddr.P_IP4 && c.Code() != multiaddr.P_IP6 {
		return netip.Addr{}, false
	}
	ip, ok := netip.AddrFromSlice(c.RawValue())
	return ip.Unmap(), ok
}

var broadcast = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// Undialable reports whether addr leads nowhere from any machine, as one to listen on does. A private one may suit some reader.
func Undialable(addr multiaddr.Multiaddr) bool {
	return slices.ContainsFunc(addr, func(c multiaddr.Component) bool {
		if ip, ok := IP(c); ok {
			return ip.IsUnspecified() || ip.IsMulticast() || ip == broadcast
		}
		switch c.Code() {
		case multiaddr.P_TCP, multiaddr.P_UDP:
			return c.Value() == "0"
		case multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6:
			ip, err := netip.ParseAddr(c.Value())
			return err == nil && ip.IsUnspecified()
		}
		return false
	})
}

// Dialable returns a copy of addrs without those that are Undialable.
func Dialable(addrs []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(text string) bool {
		addr, err := multiaddr.NewMultiaddr(text)
		return err == nil && Undialable(addr)
	})
}

// Protocols returns the names of the protocols in an address, which are all that a reader's
// filter can select it by. One that does not parse has none.
func Protocols(text string) (names []string) {
	addr, _ := multiaddr.NewMultiaddr(text)
	for _, c := range addr {
		names = append(names, c.Protocol().Name)
	}
	return names
}
