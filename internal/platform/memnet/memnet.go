// Package memnet is a network in memory, for tests under testing/synctest. A goroutine that
// waits for a socket stops the simulated clock for good, and one that waits here does not.
package memnet

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// A connection takes heldWrites writes of up to writeSize bytes that its other end has not read.
const (
	heldWrites = 8
	writeSize  = 16 << 10
)

// A Network connects its own listeners and dialers. A listener has a loopback address with port 0, which no real socket has.
type Network struct {
	t     testing.TB
	life  context.Context
	dials atomic.Int32

	mu        sync.Mutex
	last      netip.Addr
	listeners map[string]*listener
}

// New returns a network whose listeners and connections are closed when the test ends.
func New(t testing.TB) *Network {
	life, end := context.WithCancel(context.Background()) // t.Context would end before the test's other cleanups
	t.Cleanup(end)
	return &Network{t: t, life: life, last: netip.AddrFrom4([4]byte{127, 0, 0, 0}), listeners: map[string]*listener{}}
}

// Listen returns a listener on a new address.
func (n *Network) Listen() net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = n.last.Next()
	l := &listener{addr: &net.TCPAddr{IP: n.last.AsSlice()}, conns: make(chan net.Conn)}
	l.life, l.end = context.WithCancel(n.life)
	n.listeners[l.addr.String()] = l
	return l
}

// Dial is as net.Dialer.DialContext. It returns once the connection is accepted. All connections come from 127.0.0.0.
func (n *Network) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[addr]
	n.mu.Unlock()
	refused := &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	if l == nil {
		return nil, refused
	}
	near, far := n.pipe()
	from := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 0), Port: int(n.dials.Add(1))}
	var err error
	select {
	case l.conns <- conn{far, l.addr, from}:
		return conn{near, from, l.addr}, nil
	case <-l.life.Done():
		err = refused
	case <-ctx.Done():
		err = ctx.Err()
	}
	return nil, errors.Join(err, near.Close(), far.Close())
}

// Serve serves HTTP until the test ends, and returns the URL.
func (n *Network) Serve(handler http.Handler) string {
	l, server := n.Listen(), &http.Server{Handler: handler}
	go server.Serve(l) //nolint:errcheck // it ends only when it is closed
	n.t.Cleanup(func() { server.Close() })
	return "http://" + l.Addr().String()
}

// Transport returns a new pool of connections to this network's servers.
func (n *Network) Transport() *http.Transport { return &http.Transport{DialContext: n.Dial} }

// TLS returns a configuration for either end of a connection, with a certificate that it trusts for any address.
func (n *Network) TLS() *tls.Config {
	donor := &httptest.Server{Listener: n.Listen(), Config: new(http.Server)}
	donor.StartTLS()
	donor.Close()
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	return &tls.Config{Certificates: donor.TLS.Certificates, RootCAs: roots, ServerName: "example.com"}
}

// pipe is net.Pipe with a buffer, without which both ends of TLS may wait to write.
func (n *Network) pipe() (near, far net.Conn) {
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	go n.carry(farInside, nearInside)
	go n.carry(nearInside, farInside)
	return near, far
}

// carry closes to once all that came from the other has been read.
func (n *Network) carry(to, from net.Conn) {
	defer context.AfterFunc(n.life, func() { to.Close() })()
	defer to.Close()
	held := make(chan []byte, heldWrites)
	go func() {
		defer close(held)
		for buf := make([]byte, writeSize); ; {
			size, err := from.Read(buf)
			if err != nil {
				return
			}
			held <- bytes.Clone(buf[:size])
		}
	}()
	for data := range held {
		_, _ = to.Write(data) // what is sent to a closed end is lost
	}
}

type conn struct {
	net.Conn
	local, remote net.Addr
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }

type listener struct {
	addr  *net.TCPAddr
	conns chan net.Conn
	life  context.Context
	end   context.CancelFunc
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.life.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.end()
	return nil
}
