package fetch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	gorilla "github.com/gorilla/websocket"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

// This test only asks the guard. It dials nothing.
func TestGuardAdmitsOnlyPublicAddresses(t *testing.T) {
	for want, list := range map[bool]string{
		true: "8.8.8.8 100.128.0.1 172.32.0.1 223.255.255.1 2606:4700::1 ::ffff:8.8.8.8 64:ff9b::808:808",
		false: `0.0.0.0 0.1.2.3 127.0.0.1 127.9.9.9 10.1.1.1 172.31.0.1 192.168.0.1 100.100.100.200 169.254.169.254
			168.63.129.16 192.0.0.192 198.18.0.1 224.0.0.1 255.255.255.255 :: ::1 ::127.0.0.1 ::ffff:127.0.0.1
			fe80::1 fec0::1 fd00:ec2::254 ff02::1 64:ff9b::a00:1 64:ff9b:1::1 2002:7f00:1:: 2001::1`,
	} {
		for text := range strings.FieldsSeq(list) {
			ip := netip.MustParseAddr(text)
			if err := publicOnly(netip.AddrPortFrom(ip, 80)); (err == nil) != want {
				t.Errorf("%s: %v", ip, err)
			}
			family := map[bool]string{true: "/ip4/", false: "/ip6/"}[ip.Is4()]
			for _, transport := range []string{"/tcp/1", "/udp/1/quic-v1", "/tcp/1/ws"} {
				if addr := multiaddr.StringCast(family + text + transport); (gater{guard: publicOnly}).InterceptAddrDial("", addr) != want {
					t.Errorf("libp2p: %s", addr)
				}
			}
		}
	}
	for _, addr := range []string{"/dns4/name.example/tcp/1", "/ip6zone/eth0/ip6/fe80::1/tcp/1", "/unix/socket"} {
		if (gater{guard: publicOnly}).InterceptAddrDial("", multiaddr.StringCast(addr)) {
			t.Errorf("libp2p: %s", addr)
		}
	}
}

// forbidden returns a server on loopback, and fails the test if anything connects to it.
func forbidden(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(status(404))
	var connections atomic.Int32
	server.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
	server.Start()
	t.Cleanup(func() {
		server.Close()
		if connections.Load() > 0 {
			t.Error("the guard let a connection through")
		}
	})
	return server
}

func TestLoopbackIsRefusedByDefault(t *testing.T) {
	_, port, _ := net.SplitHostPort(forbidden(t).Listener.Addr().String())
	n := NewNetwork(Options{})
	defer n.Close()
	for _, machine := range []string{"/ip4/127.0.0.1", "/dns4/localhost"} {
		for protocol, reason := range map[string]string{"/http": "--allow-private", "/https": "--allow-private", "": "gater", "/ws": "gater"} {
			addr := multiaddr.StringCast(machine + "/tcp/" + port + protocol)
			if _, err := n.Client(newIdentity(1).id, addr).Head(t.Context(), cid.Undef); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), reason) {
				t.Errorf("%s: %v", addr, err)
			}
		}
	}
}

func TestTheEnvironmentsProxyIsNotUsed(t *testing.T) {
	t.Setenv("HTTP_PROXY", forbidden(t).URL)
	n := NewNetwork(Options{})
	defer n.Close()
	var dialed []string
	n.web = n.httpClient(func(_ context.Context, _, address string) (net.Conn, error) {
		dialed = append(dialed, address)
		return nil, net.ErrClosed
	})
	_, _ = n.Client(newIdentity(1).id, multiaddr.StringCast("/dns4/publisher.example/http")).Head(t.Context(), cid.Undef)
	if !slices.Equal(dialed, []string{"publisher.example:80"}) || gorilla.DefaultDialer.Proxy != nil {
		t.Errorf("dialed %v", dialed)
	}
}

func TestRedirectIsGuarded(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	target := forbidden(t)
	n := NewNetwork(Options{})
	defer n.Close()
	// Every server of this test but the target stands in for a public one.
	n.guard = func(to netip.AddrPort) error {
		if to.String() == target.Listener.Addr().String() {
			return publicOnly(to)
		}
		return nil
	}
	redirectTo := func(to *httptest.Server) *Client {
		return n.Client(c.id, listen(t, func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, to.URL+r.URL.Path, http.StatusFound)
		}))
	}
	public := httptest.NewServer(c.at(adPath))
	defer public.Close()
	wantHead(t, redirectTo(public), c.head)
	_, err := redirectTo(target).Head(t.Context(), cid.Undef)
	wantKind(t, err, ErrUnreachable)
}
