package fetch

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/outside"
)

// maxOffered is how many addresses of one announce are used. A libp2p host with a few interfaces lists about 20.
const maxOffered = 32

func has(addr multiaddr.Multiaddr, protocols ...int) bool {
	return slices.ContainsFunc(addr, func(c multiaddr.Component) bool { return slices.Contains(protocols, c.Code()) })
}

func isHTTP(addr multiaddr.Multiaddr) bool { return has(addr, multiaddr.P_HTTP, multiaddr.P_HTTPS) }

// parseAddr returns an address that is fit to give to readers.
func parseAddr(text string) (multiaddr.Multiaddr, error) {
	addr, err := outside.Address(text)
	if err != nil {
		return nil, err
	}
	if address.Undialable(addr) {
		return nil, fmt.Errorf("nobody can dial the address %.80q", text)
	}
	return addr, nil
}

// rank is lower for a publisher's address that is more likely to work.
func rank(addr multiaddr.Multiaddr) (r int) {
	if address.Undialable(addr) || has(addr, multiaddr.P_CIRCUIT, multiaddr.P_WEBTRANSPORT, multiaddr.P_WEBRTC, multiaddr.P_WEBRTC_DIRECT, multiaddr.P_UNIX) {
		return 4
	}
	if ip, ok := address.IP(addr[0]); ok && publicOnly(netip.AddrPortFrom(ip, 0)) != nil {
		r = 2
	}
	if !isHTTP(addr) {
		r++
	}
	return r
}

// Shortlist returns the addresses most worth trying: public before private, and plain HTTP
// before libp2p. Those that cannot work stay if there is room, so that the status can say why.
func Shortlist(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	type ranked struct {
		addr multiaddr.Multiaddr
		rank int
	}
	var all []ranked
	for _, addr := range addrs {
		if len(addr) > 0 {
			all = append(all, ranked{addr, rank(addr)})
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	var list []multiaddr.Multiaddr
	for _, r := range all {
		if len(list) < maxOffered && !slices.ContainsFunc(list, r.addr.Equal) {
			list = append(list, r.addr)
		}
	}
	return list
}
