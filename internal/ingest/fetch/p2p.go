package fetch

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"

	gorilla "github.com/gorilla/websocket"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	libp2phttp "github.com/libp2p/go-libp2p/p2p/http"
	"github.com/libp2p/go-libp2p/p2p/net/gostream"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/libp2p/go-libp2p/p2p/transport/websocket"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/hushdex/hushdex/internal/outside"
)

// libp2p takes its WebSocket proxy from here, and has no option for it. A proxy
// would be asked for a name that the guard has not seen resolved.
func init() { gorilla.DefaultDialer.Proxy = nil }

// newHost returns a libp2p host that only dials out, and never through a relay.
func newHost(g gater) (host.Host, error) {
	return libp2p.New(
		libp2p.NoListenAddrs,
		libp2p.DisableRelay(),
		libp2p.DisableMetrics(),
		libp2p.Transport(tcp.NewTCPTransport),
		libp2p.Transport(quic.NewTransport),
		libp2p.Transport(websocket.New),
		libp2p.ConnectionGater(g),
		libp2p.UserAgent(userAgent),
	)
}

// A lane is a host that dials each peer at one address. A host reuses any connection that it has to a peer, so with
// only one, a process that a publisher has left behind would answer for all its addresses.
type lane struct {
	host.Host
	mu    sync.Mutex
	addrs map[peer.ID]multiaddr.Multiaddr
}

// firstLanePort is the port that stands for lane 0 in a URL.
const firstLanePort = 80

// lane starts a host when the first publisher needs it: most never do.
func (n *Network) lane(i int) (*lane, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.open.Err() != nil {
		return nil, net.ErrClosed
	}
	if n.lanes[i] == nil {
		h, err := newHost(gater{guard: n.guard})
		if err != nil {
			return nil, err
		}
		n.lanes[i] = &lane{Host: h, addrs: map[peer.ID]multiaddr.Multiaddr{}}
	}
	return n.lanes[i], nil
}

// streamRoute makes addr the one at which a lane dials a publisher.
func (n *Network) streamRoute(id peer.ID, addr multiaddr.Multiaddr, i int) (route, error) {
	l, err := n.lane(i)
	if err != nil {
		return route{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.addrs[id].Equal(addr) {
		_ = l.Network().ClosePeer(id) // its connections are dropped even if closing one fails
		l.addrs[id] = addr
	}
	// In this form a peer ID survives the case folding of host names.
	return route{n.streams, &url.URL{Scheme: "http", Host: net.JoinHostPort(peer.ToCid(id).String(), strconv.Itoa(firstLanePort+i))}}, nil
}

// hangUp closes a lane's connection to a publisher.
func (n *Network) hangUp(id peer.ID, i int) {
	if l, err := n.lane(i); err == nil {
		_ = l.Network().ClosePeer(id) // as above
	}
}

// dialStream opens an HTTP connection to the peer whose ID is address's host, from the lane that its port names.
func (n *Network) dialStream(ctx context.Context, _, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address) // a redirect can put anything here
	if err != nil {
		return nil, err
	}
	id, err := outside.Peer(name)
	if err != nil {
		return nil, err
	}
	i, _ := strconv.Atoi(port)
	if i -= firstLanePort; i < 0 || i >= len(n.lanes) {
		return nil, fmt.Errorf("a peer has no port %.10s", port)
	}
	l, err := n.lane(i)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	if addr := l.addrs[id]; addr != nil {
		// The peer's other addresses, which it tells when it is dialed, have lanes of their own.
		l.Peerstore().AddAddr(id, addr, peerstore.TempAddrTTL)
		l.Peerstore().SetAddrs(id, slices.DeleteFunc(l.Peerstore().Addrs(id), addr.Equal), 0)
	}
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, n.timeout)
	defer cancel()
	// Forcing the dial skips libp2p's own back-off. The caller has one.
	return gostream.Dial(network.WithForceDirectDial(ctx, "fetch"), l, id, libp2phttp.ProtocolIDForMultistreamSelect)
}

// A gater puts a guard before every libp2p dial, whoever supplied the address.
type gater struct {
	guard guard
	// chosen peers were named by the operator, and may be anywhere.
	chosen map[peer.ID]bool
}

// InterceptAddrDial is called once names are resolved.
func (g gater) InterceptAddrDial(id peer.ID, addr multiaddr.Multiaddr) bool {
	raw, _ := manet.ToIP(addr) // nil unless addr starts with an IP address
	ip, ok := netip.AddrFromSlice(raw)
	return g.chosen[id] || ok && g.guard(netip.AddrPortFrom(ip, 0)) == nil
}

func (gater) InterceptPeerDial(peer.ID) bool                                           { return true }
func (gater) InterceptAccept(network.ConnMultiaddrs) bool                              { return false }
func (gater) InterceptSecured(network.Direction, peer.ID, network.ConnMultiaddrs) bool { return true }
func (gater) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason)          { return true, 0 }
