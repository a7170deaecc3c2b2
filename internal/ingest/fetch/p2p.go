package fetch

import (
	"context"
	"net"
	"net/netip"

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

// streamHost starts the host when the first publisher needs it: most never do.
func (n *Network) streamHost() (h host.Host, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.open.Err() != nil {
		return nil, net.ErrClosed
	}
	if n.host == nil {
		n.host, err = newHost(gater{guard: n.guard})
	}
	return n.host, err
}

// learn tells the host where a publisher may be, for the next dial.
func (n *Network) learn(id peer.ID, addr multiaddr.Multiaddr) error {
	h, err := n.streamHost()
	if err == nil {
		h.Peerstore().AddAddr(id, addr, peerstore.TempAddrTTL)
	}
	return err
}

// dialStream opens an HTTP connection to the peer whose ID is address's host.
func (n *Network) dialStream(ctx context.Context, _, address string) (net.Conn, error) {
	name, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	id, err := outside.Peer(name) // a redirect can put anything here
	if err != nil {
		return nil, err
	}
	h, err := n.streamHost()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.timeout)
	defer cancel()
	// Forcing the dial skips libp2p's own back-off. The caller has one.
	return gostream.Dial(network.WithForceDirectDial(ctx, "fetch"), h, id, libp2phttp.ProtocolIDForMultistreamSelect)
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
